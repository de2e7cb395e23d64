package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// restoreNotes must precede a tenant's points, so that no answer has those without their warnings.
// A retention of the source's that is not in force here becomes a former one, since the source lacks what it deleted.
func (r *restore) restoreNotes(ctx context.Context, t *tenant.Tenant, now tenant.Settings) error {
	ended := cmp.Or(r.Ended, time.Now())
	former := t.FormerRules.After(ended.UnixMilli(), t.Settings.RetentionRules, now.RetentionRules)
	keepsLonger := now.RetentionDays > t.Settings.RetentionDays
	if t.Expiring && keepsLonger {
		former = former.With(tenant.FormerRule{DeletedBefore: ended.Add(-t.Settings.Retention()).UnixMilli()})
	}
	_, wasHere := r.here.Tenants[t.ID]
	notes := catalog.Notes{Rejections: t.Rejections, FormerRules: former, Learned: t.Learned, Running: wasHere, Expiring: t.Expiring && !keepsLonger}
	notes.Samplings = t.Samplings.Ended(ended.UnixMilli(), func(uint64) bool { return true })
	notes.TagKeys, notes.ShortRecords = t.TagKeys, t.ShortRecords
	notes.TakenAt = ended.UnixMilli()
	if notes.IsEmpty() {
		return nil
	}
	body, err := json.Marshal(notes)
	if err == nil {
		_, err = call(ctx, r.to, http.MethodPost, tenantPath(t.ID)+"/notes", body, client.Verbatim()...)
	}
	return r.goOn(err, "the warnings and the hosts' tags of tenant %s", t.ID)
}
