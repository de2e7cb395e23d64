package serieslimit

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

type tenantWithoutRules struct{ known tenant.Tenant }

func (c *tenantWithoutRules) Tenant(string) (*tenant.Tenant, bool)   { return &c.known, true }
func (c *tenantWithoutRules) RuleGroups(string) []*catalog.RuleGroup { return nil }

func (c *tenantWithoutRules) Apply(_ context.Context, change catalog.Change) error {
	c.known.Rejections = c.known.Rejections.With(change.NoteRejection.Rejection)
	return nil
}

// The rejection ended two hours ago.
func TestARecorderThatIsSavedAfterARejectionDoesNotHideIt(t *testing.T) {
	now := (1000 * time.Hour).Milliseconds()
	for expr, readsIt := range map[string]bool{"rate(load[1h])": false, "rate(load[3h])": true, "load offset 1d": true, "load / daily": true} {
		c := &tenantWithoutRules{}
		c.known.Rejections = tenant.Rejections{{From: 1, Until: now - (2 * time.Hour).Milliseconds(), Metrics: []string{"load"}}}
		group := &catalog.RuleGroup{UpdatedAt: now, YAML: catalog.TextOf(fmt.Appendf(nil, "{name: g, rules: [{record: r, expr: '%s'}]}", expr))}
		require.NoError(t, BeforeSaving(t.Context(), c, group, func(string) map[string]time.Duration {
			return map[string]time.Duration{"daily": 24 * time.Hour}
		}))
		require.Equal(t, readsIt, slices.Contains(c.known.Rejections[0].Recorded, "r"), expr)
	}
}
