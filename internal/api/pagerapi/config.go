package pagerapi

import (
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/notify/pager"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

func (a api) masked(r *request, source *catalog.Pager) (amconfig.Document, error) {
	d, err := r.document(source)
	if err != nil {
		return d, err
	}
	err = a.Pagers.Parsing(r.ctx, r.tenant, false, func() (err error) {
		d, err = d.Masked()
		return err
	})
	return d, err
}

func (a api) getConfig(r *request) error {
	// What is read here may be edited and posted again, so an old copy will not do.
	if err := a.Catalog.Sync(r.ctx); err != nil {
		return err
	}
	source := a.Catalog.Pager(r.tenant)
	if source == nil {
		return refuse(http.StatusNotFound, "%v", pager.ErrNotConfigured)
	}
	d, err := a.masked(r, source)
	if err != nil {
		return err
	}
	text, err := d.YAML()
	if err != nil {
		return err
	}
	r.w.Header().Set("ETag", strconv.Quote(source.ETag()))
	r.w.Header().Set("Content-Type", "application/yaml")
	_, _ = r.w.Write(text) // Fails only if the client has gone.
	return nil
}

// accept checks the configuration in a request's body, and returns it as it would be stored.
func (a api) accept(r *request) (catalog.Pager, error) {
	posted, err := r.body()
	if err != nil {
		return catalog.Pager{}, err
	}
	if err := a.Catalog.Sync(r.ctx); err != nil {
		return catalog.Pager{}, err
	}
	var stored []byte
	if source := a.Catalog.Pager(r.tenant); source != nil {
		stored = source.Config
	}
	accepted, err := a.Sandbox.Accept(r.ctx, r.tenant, posted, stored)
	if accepted.Flaw != "" && r.URL.Query().Get("restored") != "true" { // Earlier releases took such configurations.
		return catalog.Pager{}, refuse(http.StatusBadRequest, "%s", accepted.Flaw)
	}
	return catalog.Pager{Tenant: r.tenant, Config: accepted.Encoded, ParsedBytes: int(accepted.ParsedBytes), UpdatedAt: a.Pagers.Now()}, err
}

func (a api) postConfig(r *request) error {
	p, err := a.accept(r)
	if err != nil {
		return err
	}
	if err := a.Catalog.PutPager(r.ctx, p, rest.IfMatch(r.Request)); err != nil {
		return err
	}
	r.w.WriteHeader(http.StatusCreated)
	return nil
}

func (a api) deleteConfig(r *request) error {
	if err := a.Catalog.Apply(r.ctx, catalog.Change{DeletePager: r.tenant, IfMatch: rest.IfMatch(r.Request)}); err != nil {
		return err
	}
	if err := a.Pagers.Retire(r.ctx, r.tenant); err != nil {
		return fmt.Errorf("the configuration is deleted, but the pager's partition has not recorded that, so repeat the request: %w", err)
	}
	return nil
}

// status gives the version of Alertmanager's packages, since amtool compares that with its own.
func (a api) status(r *request) error {
	var d amconfig.Document
	since := a.Pagers.Now()
	source, err := a.source(r)
	if err == nil {
		since = source.UpdatedAt
		d, err = a.masked(r, source)
	}
	if err != nil && !errors.Is(err, pager.ErrNotConfigured) {
		return err
	}
	type object = map[string]any
	return r.answer(object{
		"cluster": object{"status": "ready", "peers": []struct{}{}},
		"config":  object{"original": d.Config},
		"uptime":  timeOf(since),
		"versionInfo": object{
			"version": alertmanagerVersion(), "goVersion": runtime.Version(), "branch": "tidemark", "revision": "", "buildUser": "", "buildDate": "",
		},
	})
}

func alertmanagerVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, module := range info.Deps {
			if module.Path == "github.com/prometheus/alertmanager" {
				return strings.TrimPrefix(module.Version, "v")
			}
		}
	}
	return "unknown"
}

// A Receiver is as in Alertmanager's API. Only the list of receivers has their integrations.
type Receiver struct {
	Name         string        `json:"name"`
	Integrations []Integration `json:"integrations,omitempty"`
}

// An Integration says how one of a receiver's integrations has fared with the groups that there are now.
type Integration struct {
	Name         string `json:"name"`
	LastNotified Time   `json:"lastNotified,omitzero"`
	// These are set while any group's notification fails.
	FailingSince  Time   `json:"failingSince,omitzero"`
	FailingGroups int    `json:"failingGroups,omitempty"`
	Error         string `json:"lastNotifyAttemptError,omitempty"`
	// TemplateError is set if the last notification was sent without the text of a template, or was refused and sent shorter.
	TemplateError string `json:"templateError,omitempty"`
}

func (a api) receivers(r *request) error {
	_, c, err := a.config(r)
	if err != nil {
		return r.orEmpty(err)
	}
	state, err := a.read(r, false)
	if err != nil {
		return err
	}
	records := map[[2]string][]*pagerstate.Record{}
	for _, record := range state.Records {
		key := [2]string{record.Receiver, record.Integration}
		records[key] = append(records[key], record)
	}
	list := make([]Receiver, len(c.Receivers))
	for i, receiver := range c.Receivers {
		list[i].Name = receiver.Name
		for _, in := range receiver.Integrations {
			list[i].Integrations = append(list[i].Integrations, summarize(in.Name, records[[2]string{receiver.Name, in.Name}]))
		}
	}
	return r.answer(list)
}

func summarize(name string, records []*pagerstate.Record) Integration {
	in := Integration{Name: name}
	var notifiedAt, attemptedAt int64
	for _, record := range records {
		if record.NotifiedAt > notifiedAt {
			notifiedAt = record.NotifiedAt
			in.LastNotified = timeOf(notifiedAt)
			in.TemplateError = record.TemplateError
		}
		f := record.Failure
		if f == nil {
			continue
		}
		in.FailingGroups++
		if in.FailingSince.IsZero() || f.Since < in.FailingSince.UnixMilli() {
			in.FailingSince = timeOf(f.Since)
		}
		if f.AttemptedAt > attemptedAt {
			attemptedAt = f.AttemptedAt
			in.Error = f.Error
		}
	}
	return in
}
