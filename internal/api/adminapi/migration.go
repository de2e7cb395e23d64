package adminapi

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// beginsMigration reports whether a change of settings is that with which b60e70b's restore begins a tenant. That program
// sends no header of its own, not even a Content-Type, and lifts all six of its write limits at once.
func beginsMigration(r *http.Request, changes tenant.Overrides) bool {
	if rest.IsVerbatim(r) || r.Header.Get("Content-Type") != "" || !strings.HasPrefix(r.UserAgent(), "Go-http-client/") {
		return false
	}
	limits := []string{"max_series", "max_new_series_per_second", "max_points_per_second", "max_labels_per_series", "max_label_bytes", "max_rules"}
	return r.PathValue("id") != tenant.Template && !slices.ContainsFunc(limits, func(name string) bool { return string(changes[name]) != "0" })
}

// keepMigratedNames adds to the changes of a tenant that comes from b60e70b those by which its senders go on with their
// series. It returns false if it has answered.
func (s server) keepMigratedNames(w http.ResponseWriter, r *http.Request, changes tenant.Overrides) bool {
	if !beginsMigration(r, changes) {
		return true
	}
	if !s.current(w, r) {
		return false
	}
	id := r.PathValue("id")
	present := s.settingsOf(id)
	maps.Copy(changes, present.OldestNames(slices.Collect(maps.Keys(s.catalog.Overrides(id)))))
	return true
}
