package adminapi

import (
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// lowerFutureAcceptances is part of finalizing. The last release took any loss_accepted_until, and one in the future hides every later loss.
func (s server) lowerFutureAcceptances(w http.ResponseWriter, r *http.Request) bool {
	now := s.date.Now()
	template, _ := s.lookUp(tenant.Template)
	for _, t := range append(s.catalog.Tenants(), template) {
		if t.Overrides[lossAcceptedUntil] == nil || t.Settings.LossAcceptedUntil <= now.Unix() {
			continue
		}
		lowered := tenant.Overrides{lossAcceptedUntil: json.RawMessage(fmt.Sprint(now.Unix()))}
		if !s.change(w, r, catalog.Change{Configure: &catalog.Configure{Tenant: t.ID, Overrides: lowered, At: now.UnixMilli()}}) {
			return false
		}
	}
	return true
}
