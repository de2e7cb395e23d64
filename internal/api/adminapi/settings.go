package adminapi

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// OwnSettings is the answer of GET and PUT /api/v1/settings.
type OwnSettings struct {
	tenant.Settings
	// AlertmanagerURLs hides that setting, since any part of an address may be a credential of the operator's.
	AlertmanagerURLs *struct{} `json:"alertmanager_urls,omitempty"`
	// Changeable names the settings that the team may change.
	Changeable []string `json:"changeable"`
}

// settingsOf returns those that a tenant has, or would be created with.
func (s server) settingsOf(id string) OwnSettings {
	own := OwnSettings{Settings: s.catalog.Template()}
	if t, ok := s.catalog.Tenant(id); ok {
		own.Settings = t.Settings
	}
	own.Changeable = slices.DeleteFunc(tenant.SettingNames(), func(name string) bool { return !tenant.MayChange(name) })
	return own
}

func (s server) ownSettings(w http.ResponseWriter, r *http.Request, id string) {
	if s.current(w, r) {
		rest.JSON(w, http.StatusOK, s.settingsOf(id))
	}
}

func (s server) configureOwn(w http.ResponseWriter, r *http.Request, id string) {
	var asked tenant.Overrides
	if err := rest.ReadJSON(w, r, &asked); err != nil {
		rest.Fail(w, http.StatusBadRequest, `the body must be a JSON object of settings, such as {"lateness_seconds": 60}: %v`, err)
		return
	}
	if !s.current(w, r) {
		return
	}
	// What the team cannot change is passed over if it is as GET gave it, so that an answer can be edited and sent back.
	delete(asked, "changeable")
	present := s.settingsOf(id)
	for _, name := range slices.Sorted(maps.Keys(asked)) {
		switch {
		case tenant.MayChange(name) || !slices.Contains(tenant.SettingNames(), name):
			rest.Describe(r, name, string(asked[name]))
		case name != "alertmanager_urls" && present.Has(name, asked[name]):
			delete(asked, name)
		default:
			rest.Fail(w, http.StatusForbidden, "only an administrator may change %s", name)
			return
		}
	}
	change := catalog.Configure{
		Tenant: id, Overrides: present.TeamsEdits(asked), ByTenant: true, At: s.date.Now().UnixMilli(),
		KeepEqual: true,
	}
	if !s.change(w, r, catalog.Change{Configure: &change}) {
		return
	}
	if err := s.bind(r.Context(), id, asked); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	// The answer must not be about a later tenant of the name.
	answer := s.settingsOf(id)
	if err := tenant.CheckCaller(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	rest.JSON(w, http.StatusOK, answer)
}

// operatorsEdits returns the settings that a PUT for a tenant means to change, or answers with the reason why it can't.
// What GET has added is left out, so that its answer can be edited and sent back.
func (s server) operatorsEdits(w http.ResponseWriter, r *http.Request, body tenant.Overrides) (tenant.Overrides, bool) {
	var of, uid string
	var overridden []string
	// Only an answer of GET has these.
	_, _, _ = json.Unmarshal(body["id"], &of), json.Unmarshal(body["uid"], &uid), json.Unmarshal(body["overridden"], &overridden)
	for _, name := range []string{"id", "uid", "overridden", "partition_ids", "usage"} {
		delete(body, name)
	}
	if of != r.PathValue("id") || rest.IsVerbatim(r) {
		return body, true
	}
	if !s.current(w, r) {
		return nil, false
	}
	t, exists := s.catalog.Tenant(of)
	if !exists || (uid != "" && uid != s.uidOf(t)) {
		return body, true // It is a copy from another cluster, or of a deleted tenant.
	}
	edits, err := t.OperatorsEdits(body, s.catalog.Template(), slices.Contains(overridden, "own_limits"))
	if err != nil {
		rest.Fail(w, http.StatusConflict, "%v", err)
	}
	return edits, err == nil
}
