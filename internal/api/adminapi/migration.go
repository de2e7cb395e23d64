package adminapi

import (
	"maps"
	"net/http"
	"slices"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/tenant"
)

// keepMigratedNames adds to the changes of a tenant that comes from b60e70b those by which its senders go on with their
// series. It returns false if it has answered.
func (s server) keepMigratedNames(w http.ResponseWriter, r *http.Request, changes tenant.Overrides) bool {
	if r.PathValue("id") == tenant.Template || !rest.MayBeOfB60e70b(r) || !changes.AreOfAMigration() {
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
