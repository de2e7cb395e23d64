package adminapi

import (
	"encoding/json"
	"errors"
	"net/http"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/maintenance/losses"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/tenant"
)

const lossAcceptedUntil = "loss_accepted_until"

func (s server) recovery(w http.ResponseWriter, r *http.Request, _ string) {
	rest.JSON(w, http.StatusOK, s.losses.Status(r.Context()))
}

// An OpenRecovery is an element of the answer of GET /admin/recovery/open.
type OpenRecovery struct {
	Tenant string `json:"tenant"`
	// At is the time of its latest loss, in Unix seconds.
	At int64 `json:"at"`
	// HasOwnValue says that the loss_accepted_until of the template does not reach it.
	HasOwnValue bool `json:"has_own_value"`
}

// openRecoveries needs neither the bucket nor a leader, so that it answers in an outage.
func (s server) openRecoveries(w http.ResponseWriter, r *http.Request, _ string) {
	_ = s.refresh(r.Context()) // An old copy is the best that there is then.
	groups, open := s.pollStatus(r.Context(), statuspoll.Request{}).Groups(), []OpenRecovery{}
	for _, t := range s.catalog.Tenants() {
		at := t.LatestLoss()
		for _, p := range t.Layout.Partitions() {
			at = max(at, groups[multiraft.Group(p)].RecoveredAt)
		}
		if t.IsMended(at) {
			at = 0
		}
		if at = max(at, t.Settings.RestoredLossAt*1000); at != 0 && !t.Settings.AcceptsLoss(at) {
			open = append(open, OpenRecovery{t.ID, at / 1000, t.Overrides[lossAcceptedUntil] != nil})
		}
	}
	rest.JSON(w, http.StatusOK, open)
}

// noteRestored is for a restore.
func (s server) noteRestored(w http.ResponseWriter, r *http.Request, _ string) {
	var note catalog.NoteRestored
	if err := rest.ReadRestoredJSON(w, r, &note); err != nil {
		rest.Fail(w, http.StatusBadRequest, "the body must say which tenants have been restored: %v", err)
	} else if s.change(w, r, catalog.Change{NoteRestored: &note}) {
		w.WriteHeader(http.StatusNoContent)
	}
}

// closeRecovery precedes a change of settings, and answers if that accepts a loss which cannot be accepted yet.
func (s server) closeRecovery(w http.ResponseWriter, r *http.Request, overrides tenant.Overrides) bool {
	if overrides[lossAcceptedUntil] == nil {
		return true
	}
	if !s.current(w, r) {
		return false
	}
	a := losses.Acceptance{Tenant: r.PathValue("id"), Discard: r.URL.Query().Get("discard") == "true"}
	if a.Tenant != tenant.Template {
		a.Until = s.catalog.Template().LossAcceptedUntil // A null leaves the tenant with this.
	}
	// Nothing may be discarded for a change that the catalog is going to refuse.
	_, err := tenant.Defaults().With(s.catalog.Overrides(tenant.Template).Merge(s.catalog.Overrides(a.Tenant).Merge(overrides)))
	if err != nil || json.Unmarshal(overrides[lossAcceptedUntil], &a.Until) != nil {
		return true
	}
	err = s.losses.Close(r.Context(), a)
	failForLoss(w, err)
	return err == nil
}

// failForLoss answers with an error of package losses, unless that is nil.
func failForLoss(w http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, losses.ErrFuture):
		rest.Fail(w, http.StatusBadRequest, "%v", err)
	case losses.IsRefusal(err):
		rest.Fail(w, http.StatusConflict, "%v", err)
	case err != nil:
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
	}
}
