package adminapi

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has what import and export need of a tenant, beside its samples.

// ImportPath and NotesPath are the routes of this file.
const ImportPath, NotesPath = "/api/v1/import", "/api/v1/notes"

// ImportTarget is the answer of GET ImportPath.
type ImportTarget struct {
	Tenant string `json:"tenant"`
	// History stays the same only while the tenant has all that it was sent, and would store it under the same labels
	// again. What its present retention takes does not count.
	History string `json:"history"`
}

func (s server) importTarget(w http.ResponseWriter, r *http.Request, id string) {
	t, ok := s.currentTenant(w, r, id)
	if !ok {
		return
	}
	groups := s.pollHolders(r.Context(), t)
	lostAt := max(t.LatestLoss(), t.Region.PromotedAt)
	for _, p := range t.Layout.Partitions() {
		g := groups[multiraft.Group(p)]
		if g.Leader == 0 {
			rest.Fail(w, http.StatusServiceUnavailable, "partition %d has no leader, so it is not known whether it has lost samples", p)
			return
		}
		lostAt = max(lostAt, g.RecoveredAt)
	}
	deletions := []any{t.Deletions.Asked}
	if s.catalog.Versions().Current.WritesV11() {
		deletions = append(deletions, t.Deletions.Steps, t.FormerRules) // An import may change the former rules itself.
	}
	facts, _ := json.Marshal([]any{ // All of these are stored as JSON.
		s.uidOf(t), lostAt, deletions, t.Settings.HAReplicaLabel, t.Settings.MetricRelabelConfigs,
	})
	rest.JSON(w, http.StatusOK, ImportTarget{id, fmt.Sprintf("%.16x", sha256.Sum256(facts))})
}

// importTagKeys takes no other notes, since a sender could not have made those, and nothing takes them back.
func (s server) importTagKeys(w http.ResponseWriter, r *http.Request, id string) {
	var keys tenant.TagKeys
	if err := rest.ReadJSON(w, r, &keys); err != nil {
		rest.Fail(w, http.StatusBadRequest, "the body must be the tag_keys of %s: %v", NotesPath, err)
		return
	}
	s.adopt(w, r, id, catalog.Notes{TagKeys: tenant.TagKeys{Repeated: keys.Repeated}})
}

// ownNotes answers with the notes of a copy that is taken now, whose retention rules and recording rules do not go with it.
func (s server) ownNotes(w http.ResponseWriter, r *http.Request, id string) {
	w.Header().Set(client.NotesHeader, "true")
	if !s.current(w, r) {
		return
	}
	var notes catalog.Notes
	if t, ok := s.catalog.Tenant(id); ok {
		now := s.date.Now().UnixMilli()
		notes = catalog.Notes{
			TagKeys: t.TagKeys, Rejections: t.Rejections, FormerRules: t.FormerRules.After(now, t.Settings.RetentionRules, nil),
			Samplings: t.Samplings.Ended(now, func(uint64) bool { return true }),
		}
	}
	rest.JSON(w, http.StatusOK, notes)
}

// currentTenant returns a tenant as it is now, or answers with the reason why it can't.
func (s server) currentTenant(w http.ResponseWriter, r *http.Request, id string) (*tenant.Tenant, bool) {
	if !s.current(w, r) {
		return nil, false
	}
	t, ok := s.catalog.Tenant(id)
	if !ok {
		rest.Fail(w, http.StatusNotFound, "there is no tenant %q", id)
	}
	return t, ok
}
