// Package rulesapi serves a tenant's rule groups over HTTP: their definitions, as
// Mimir's ruler does, and their state, as Prometheus does. Any node answers.
//
// A group is stored as it was sent, and only if it parses.
package rulesapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/rulefmt"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/alert"
	"github.com/harborlight/tidemark/internal/alert/rule"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

const (
	maxNamespaceBytes = 1024
	// syncTimeout is how long a read of the state waits for the catalog before it makes do with this node's copy.
	syncTimeout = time.Second
)

// Catalog keeps the definitions.
type Catalog interface {
	Sync(ctx context.Context) error
	RuleGroups(tenant string) []*catalog.RuleGroup
	PutRuleGroup(ctx context.Context, g catalog.RuleGroup) error
	DeleteRuleGroups(ctx context.Context, tenant, namespace, name string) error
}

// Reporter tells the state of groups.
type Reporter interface {
	Status(ctx context.Context, groups []*catalog.RuleGroup) []alert.GroupStatus
	// Now is the time from which a group made at this moment is to judge.
	Now() int64
}

type api struct {
	catalog   Catalog
	reporter  Reporter
	watermark func(ctx context.Context, tenant string) int64
}

// Routes returns the endpoints for rules and alerts. watermark gives a tenant's, or 0.
func Routes(c Catalog, r Reporter, watermark func(ctx context.Context, tenant string) int64) []rest.Route {
	a := api{c, r, watermark}
	const root = "/prometheus/config/v1/rules"
	return []rest.Route{
		{Pattern: "GET " + root, Scope: rest.Rules, Serve: a.list},
		{Pattern: "GET " + root + "/{namespace}", Scope: rest.Rules, Serve: a.list},
		{Pattern: "GET " + root + "/{namespace}/{group}", Scope: rest.Rules, Serve: a.get},
		{Pattern: "POST " + root + "/{namespace}", Scope: rest.Rules, Serve: a.put},
		{Pattern: "DELETE " + root + "/{namespace}", Scope: rest.Rules, Serve: a.delete},
		{Pattern: "DELETE " + root + "/{namespace}/{group}", Scope: rest.Rules, Serve: a.delete},
		{Pattern: "GET /api/v1/rules", Scope: rest.Read, Serve: a.rules},
		{Pattern: "GET /api/v1/alerts", Scope: rest.Read, Serve: a.alerts},
	}
}

// groups returns the tenant's groups, and whether the list is sure to be current.
func (a api) groups(r *http.Request, tenant string) (groups []*catalog.RuleGroup, current bool) {
	ctx, cancel := context.WithTimeout(r.Context(), syncTimeout)
	defer cancel()
	current = a.catalog.Sync(ctx) == nil
	return a.named(r, tenant), current
}

// named returns the tenant's groups that the path names, from this node's copy of the catalog.
func (a api) named(r *http.Request, tenant string) []*catalog.RuleGroup {
	namespace, name := r.PathValue("namespace"), r.PathValue("group")
	return slices.DeleteFunc(slices.Clone(a.catalog.RuleGroups(tenant)), func(g *catalog.RuleGroup) bool {
		return (namespace != "" && g.Namespace != namespace) || (name != "" && g.Name != name)
	})
}

// configured is groups for the configuration endpoints. Their YAML has no place for a warning, and tools
// decide from it what to delete. So it answers 503 and returns false unless the list is sure to be current.
func (a api) configured(w http.ResponseWriter, r *http.Request, tenant string) ([]*catalog.RuleGroup, bool) {
	if err := a.catalog.Sync(r.Context()); err != nil {
		fail(w, err)
		return nil, false
	}
	groups := a.named(r, tenant)
	if len(groups) == 0 && r.PathValue("namespace") != "" {
		rest.Fail(w, http.StatusNotFound, "no rule groups found")
		return nil, false
	}
	return groups, true
}

func (a api) list(w http.ResponseWriter, r *http.Request, tenant string) {
	groups, ok := a.configured(w, r, tenant)
	if !ok {
		return
	}
	namespaces := map[string][]rulefmt.RuleGroup{}
	for _, g := range groups {
		var written rulefmt.RuleGroup
		if err := yaml.Unmarshal(g.YAML, &written); err != nil {
			rest.Fail(w, http.StatusInternalServerError, "group %s/%s: %v", g.Namespace, g.Name, err)
			return
		}
		namespaces[g.Namespace] = append(namespaces[g.Namespace], written)
	}
	text, err := yaml.Marshal(namespaces)
	if err != nil {
		rest.Fail(w, http.StatusInternalServerError, "%v", err)
		return
	}
	writeYAML(w, text)
}

func (a api) get(w http.ResponseWriter, r *http.Request, tenant string) {
	if groups, ok := a.configured(w, r, tenant); ok {
		writeYAML(w, groups[0].YAML)
	}
}

func writeYAML(w http.ResponseWriter, text []byte) {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = w.Write(text) // the client has gone
}

func (a api) put(w http.ResponseWriter, r *http.Request, tenant string) {
	namespace := r.PathValue("namespace")
	if len(namespace) > maxNamespaceBytes || !utf8.ValidString(namespace) {
		rest.Fail(w, http.StatusBadRequest, "a namespace is at most %d bytes of UTF-8", maxNamespaceBytes)
		return
	}
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, rule.MaxBytes))
	if errors.As(err, new(*http.MaxBytesError)) {
		rest.Fail(w, http.StatusRequestEntityTooLarge, "a rule group may have %d bytes at most: split it", rule.MaxBytes)
		return
	}
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "reading the rule group: %v", err)
		return
	}
	now := a.reporter.Now()
	g, err := rule.Parse(text)
	if err == nil {
		err = g.CheckPinned(now)
	}
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "invalid rule group: %v", err)
		return
	}
	accepted(w, a.catalog.PutRuleGroup(r.Context(), catalog.RuleGroup{
		Tenant: tenant, Namespace: namespace, Name: g.Name, YAML: text, Rules: len(g.Rules), UpdatedAt: now,
	}))
}

func (a api) delete(w http.ResponseWriter, r *http.Request, tenant string) {
	if _, ok := a.configured(w, r, tenant); !ok {
		return
	}
	accepted(w, a.catalog.DeleteRuleGroups(r.Context(), tenant, r.PathValue("namespace"), r.PathValue("group")))
}

func accepted(w http.ResponseWriter, err error) {
	if err != nil {
		fail(w, err)
		return
	}
	rest.JSON(w, http.StatusAccepted, map[string]string{"status": "success"})
}

func fail(w http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	if errors.As(err, new(*catalog.Invalid)) {
		status = http.StatusBadRequest
	}
	rest.Fail(w, status, "%v", err)
}
