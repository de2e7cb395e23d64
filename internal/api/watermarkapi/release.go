package watermarkapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Release is the body of POST /api/v1/watermark/release, which also takes the source as a parameter.
type Release struct {
	// Source is the one source to give up. Without it, all that holds the tenant is let go.
	Source string `json:"source,omitempty"`
}

// Dead is the body of POST /admin/dead. In its answer, Nodes include those of the zone.
type Dead struct {
	Nodes []rpc.NodeID `json:"nodes,omitempty"`
	Zone  string       `json:"zone,omitempty"`
}

func (cfg Config) releaseTenant(w http.ResponseWriter, r *http.Request, _ string) {
	cfg.release(w, r, r.PathValue("id"))
}

func (cfg Config) release(w http.ResponseWriter, r *http.Request, id string) {
	source, err := readSource(w, r)
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
		return
	}
	t, err := cfg.find(r.Context(), id)
	switch {
	case err == nil && t == nil:
		rest.Fail(w, http.StatusNotFound, "there is no tenant %q", id)
		return
	case err == nil && source == "":
		t, err = cfg.releaseAll(r.Context(), t)
	case err == nil && !cfg.awaits(r.Context(), t, source):
		rest.Fail(w, http.StatusConflict, "source %q is not awaited, so nothing was released; the Alerts page names "+
			"those that are. If it has only just fallen silent, or nodes are away or just back, try again in a minute", source)
		return
	case err == nil:
		rest.Describe(r, "source", source)
		err = cfg.Watermarks.ReleaseSource(r.Context(), t, source)
	}
	if err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "releasing tenant %q: %v", id, err)
		return
	}
	status := cfg.status(r.Context(), t)
	if r.PathValue("id") == "" {
		status.anonymize()
	}
	rest.JSON(w, http.StatusOK, status)
}

// releaseAll returns the tenant as it then is.
func (cfg Config) releaseAll(ctx context.Context, t *tenant.Tenant) (*tenant.Tenant, error) {
	now := cfg.Clock.Now().UnixMilli()
	if _, lasts := watermark.RestoredWait(t, now); lasts || t.HasGap() {
		end := catalog.EndAwaiting{Tenants: []string{t.ID}, At: now, Release: true}
		if err := cfg.Tenants.Apply(ctx, catalog.Change{EndAwaiting: &end}); err != nil {
			return nil, err
		}
		t = new(*t)
		t.Awaiting.Released = now
	}
	return t, cfg.Watermarks.Release(ctx, t)
}

func (cfg Config) awaits(ctx context.Context, t *tenant.Tenant, source string) bool {
	waits := cfg.Watermarks.Outlooks(ctx, []*tenant.Tenant{t})[0].Waits
	return slices.ContainsFunc(waits, func(w watermark.Wait) bool { return w.Source == source })
}

// readSource refuses whatever it does not understand, since a source that is overlooked would release all the others
// too. It goes by the body and not by its type, which is a form's if curl sent the JSON.
func readSource(w http.ResponseWriter, r *http.Request) (string, error) {
	const maxBytes = 4096
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBytes))
	if err != nil {
		return "", err
	}
	var release Release
	if body = bytes.TrimSpace(body); bytes.HasPrefix(body, []byte("{")) {
		r.Body, body = io.NopCloser(bytes.NewReader(body)), nil
		if err := rest.ReadJSON(w, r, &release); err != nil {
			return "", err
		}
	}
	form, err := url.ParseQuery(r.URL.RawQuery + "&" + string(body))
	for name, values := range form {
		if name != "source" || len(values) > 1 {
			return "", fmt.Errorf("a release takes one source at most, and no other parameter; it was given %q", name)
		}
	}
	return cmp.Or(release.Source, form.Get("source")), err
}

// declareDead ends every tenant's wait for the senders that were lost with some nodes.
func (cfg Config) declareDead(w http.ResponseWriter, r *http.Request, _ string) {
	var dead Dead
	if err := rest.ReadJSON(w, r, &dead); err != nil {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
		return
	}
	nodes, err := dead.among(cfg.Tenants.Members())
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "%v; tidemark node list shows the nodes and their zones", err)
		return
	}
	rest.Describe(r, "nodes", nodes)
	if err := cfg.Watermarks.DeclareDead(r.Context(), cfg.Tenants.Cluster().Partitions, nodes); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "not every partition has been told, so try again: %v", err)
		return
	}
	rest.JSON(w, http.StatusOK, Dead{Nodes: nodes, Zone: dead.Zone})
}

// among returns the members that are meant.
func (d Dead) among(members []catalog.Member) (nodes []rpc.NodeID, _ error) {
	inZone := func(m catalog.Member) bool { return d.Zone != "" && m.Zone == d.Zone }
	for _, m := range members {
		if inZone(m) || slices.Contains(d.Nodes, m.ID) {
			nodes = append(nodes, m.ID)
		}
	}
	for _, id := range d.Nodes {
		if !slices.Contains(nodes, id) {
			return nil, fmt.Errorf("there is no node %v", id)
		}
	}
	if d.Zone != "" && !slices.ContainsFunc(members, inZone) {
		return nil, fmt.Errorf("no node is in zone %q", d.Zone)
	}
	if len(nodes) == 0 {
		return nil, errors.New("give some nodes or a zone")
	}
	return nodes, nil
}
