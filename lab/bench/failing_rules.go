package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/harborlight/tidemark/lab/fleet"
)

// auditRules notes each of a tenant's rules whose last evaluation failed. Unless an incident happens to fall to such a rule,
// nothing else would show that it costs less than it should, and could not page.
func (r *run) auditRules(ctx context.Context, t *fleet.Tenant) {
	if !r.system.tidemark || r.rules == 0 {
		return
	}
	var listing struct {
		Data struct {
			Groups []struct {
				Rules []struct {
					Name, Query, LastError string
					Labels                 struct{ Window string }
				}
			}
		}
	}
	e := event{at: time.Now().UnixNano(), outcome: failed}
	body, err := r.system.operate(ctx, http.MethodGet, "/api/v1/rules", t.ID, "")
	if err == nil {
		err = json.Unmarshal(body, &listing)
	}
	if err != nil {
		r.audits.add(e, fmt.Sprintf("the rules of %s: %v", t.ID, err))
	}
	for _, g := range listing.Data.Groups {
		for _, rule := range g.Rules {
			// A canary pages all the same, but shows an error where its ALERTS find no room.
			if rule.LastError != "" && rule.Labels.Window == "" {
				r.failingRules.add(e, fmt.Sprintf("rule %s of %s fails: %s: %s", rule.Name, t.ID, rule.LastError, rule.Query))
			}
		}
	}
}
