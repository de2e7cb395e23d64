package intake

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/tenant"
)

// In Datadog, service checks and metrics have name spaces of their own, and some integrations use one name in both. Here a
// check keeps its name until a metric is seen to have that too. For that the catalog lists a tenant's checks.

// noteChecks notes the names that a request has shown to be checks', or to be shared.
func (in *Intake) noteChecks(ctx context.Context, b *decode.Builder, r *request) error {
	if len(b.NewChecks)+len(b.SharedChecks) == 0 || r.Verbatim || in.version().WritesV11() {
		return nil
	}
	r.Task.StepAside()
	r.Task = nil
	if len(b.SharedChecks) == 0 {
		// Hardly any name is shared, so a check does not wait for the catalog. Its next point tries again.
		if err := in.noteKeys(ctx, r.tenant, tenant.TagKeys{Checks: b.NewChecks}); errors.Is(err, tenant.ErrTooManyTagKeys) {
			r.warning = fmt.Sprintf("the tenant has over %d names of service checks, so give no metric the name %.200q", tenant.MaxTagKeys, b.NewChecks[0])
		}
		return nil
	}
	// What the checks have stored so far stays in the metric's series.
	now := in.now().UnixMilli()
	mixed := tenant.Rejection{Causes: tenant.ConflictingSenders, From: min(b.Oldest, now) - tenant.RenamingLasts.Milliseconds(), Until: now, Metrics: b.SharedChecks}
	noting, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	err := in.noteRejected(noting, r.tenant, mixed)
	if err == nil {
		err = in.noteKeys(ctx, r.tenant, tenant.TagKeys{SharedChecks: b.SharedChecks})
	}
	if err != nil {
		return limits.Refuse(limits.Unavailable, time.Second, "the metric %.200q has the name of a service check, which cannot be noted just now: %v", b.SharedChecks[0], err)
	}
	r.warning = fmt.Sprintf("the metric %.200q has the name of a service check, which gets the prefix %q from now on", b.SharedChecks[0], decode.SharedCheckPrefix)
	return nil
}
