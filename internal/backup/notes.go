package backup

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// restoreNotes must precede a tenant's points, so that no answer has those without their warnings.
func (r *restore) restoreNotes(ctx context.Context, t *tenant.Tenant) error {
	_, wasHere := r.here.Tenants[t.ID]
	notes := catalog.Notes{Rejections: t.Rejections, FormerRules: t.FormerRules, Learned: t.Learned, Running: wasHere}
	if notes.IsEmpty() {
		return nil
	}
	body, err := json.Marshal(notes)
	if err == nil {
		_, err = call(ctx, r.to, http.MethodPost, tenantPath(t.ID)+"/notes", body, verbatim()...)
	}
	return r.goOn(err, "the warnings and the hosts' tags of tenant %s", t.ID)
}
