package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// findTarget asks whether what an earlier run of an import has stored is still there. If the cluster cannot say, as one of an
// older release does not, the target is like no other, and the import copies everything.
func (r *transferRun) findTarget() error {
	err := r.patiently(func(ctx context.Context) error { return r.cluster.Get(ctx, adminapi.ImportPath, &r.target) })
	if hasStatus(err, http.StatusNotFound) {
		r.target, err = adminapi.ImportTarget{Tenant: r.cluster.Tenant, History: rand.Text()}, nil
	}
	return err
}

func (r *transferRun) patiently(call func(context.Context) error) error {
	return client.Retry(r.ctx, busyTimeout, r.waiting, func() error {
		ctx, cancel := context.WithTimeout(r.ctx, busyTimeout)
		defer cancel()
		return call(ctx)
	})
}

// importNotes must precede the points, so that no answer has those without their meaning. It returns what the cluster has refused.
func (r *transferRun) importNotes(all ...catalog.Notes) (refused, _ error) {
	post := func(what, path string, v any) error {
		body, _ := json.Marshal(v) // It came as JSON.
		err := r.patiently(func(ctx context.Context) error {
			_, err := r.cluster.Send(ctx, http.MethodPost, path, body)
			return err
		})
		if client.StatusOf(err)/100 != 4 {
			return err
		}
		refused = attention("the import leaves out %s: %v", what, err)
		fmt.Fprintln(r.log, refused)
		return nil
	}
	for _, notes := range all {
		var err error
		if keys := notes.TagKeys.Repeated; len(keys) > 0 {
			err = post("which of Datadog's tags have several values, so that matchers miss those", adminapi.ImportPath, tenant.TagKeys{Repeated: keys})
		}
		if warnings := (catalog.Notes{Rejections: notes.Rejections, Samplings: notes.Samplings, FormerRules: notes.FormerRules}); err == nil && !warnings.IsEmpty() {
			path := "/admin/tenants/" + url.PathEscape(cmp.Or(r.target.Tenant, tenant.Default)) + "/notes"
			err = post("the source's warnings of rejected, expired and sampled points, which take an administrator's token", path, warnings)
		}
		if err != nil {
			return nil, err
		}
	}
	return refused, nil
}
