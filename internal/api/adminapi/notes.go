package adminapi

import (
	"errors"
	"net/http"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// adoptNotes is for a restore.
func (s server) adoptNotes(w http.ResponseWriter, r *http.Request, _ string) {
	var notes catalog.Notes
	if err := rest.ReadRestoredJSON(w, r, &notes); err != nil {
		rest.Fail(w, http.StatusBadRequest, "the body must be a tenant's notes from a backup: %v", err)
		return
	}
	s.adopt(w, r, r.PathValue("id"), notes)
}

func (s server) adopt(w http.ResponseWriter, r *http.Request, id string, notes catalog.Notes) {
	t, ok := s.currentTenant(w, r, id)
	if !ok {
		return
	}
	err := s.catalog.RestoreNotes(r.Context(), t, notes, s.date.Now().UnixMilli())
	switch _, isInvalid := errors.AsType[*catalog.Invalid](err); {
	case isInvalid, errors.Is(err, tenant.ErrLearnedFull), errors.Is(err, tenant.ErrTooManyTagKeys):
		rest.Fail(w, http.StatusBadRequest, "%v", err)
	case err != nil:
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}
