package query_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A plan's regular expressions are not compiled, so the matchers must come from a real one.
func TestAPatternOnABudgetsLabelIsWarnedIfItMatchesTheFullValue(t *testing.T) {
	simulateHeld(t, func(*tenant.Settings) {}, func(w heldWorld) {
		w.AddTenant("a", func(*tenant.Settings) {}).Rejections = tenant.Rejections{
			{From: w.held, Until: w.limit, Metrics: []string{"load"}, Scope: tenant.Scope{"job": {"shop"}}},
		}
		for expr, isWarned := range map[string]bool{
			`load{job=~"shop|db"}`: true, `sum(load{job!~"d.*"})`: true, `load{job=~"d.*"}`: false, `sum(load{job!~"s.+"})`: false,
			`load{job="shop"}`: true, `load{job="db"}`: false,
		} {
			a, err := w.Nodes[0].Instant(w.Context(), "a", expr, time.Now(), query.Options{})
			require.NoError(w, err, expr)
			require.Equal(w, isWarned, a.Rejection != nil, expr)
		}
	})
}

func TestARecordWhoseRangeReachesBackIntoARejectionIsWarnedOf(t *testing.T) {
	simulateHeld(t, func(*tenant.Settings) {}, func(w heldWorld) {
		over := time.Now().Add(-2 * time.Hour).UnixMilli()
		w.AddTenant("a", func(*tenant.Settings) {}).Rejections = tenant.Rejections{
			{From: over - 1000, Until: over, Metrics: []string{"load"}, Recorded: []string{"daily", "hourly"}},
		}
		w.Reaches = map[string]time.Duration{"daily": 24 * time.Hour, "hourly": time.Hour, "unrelated": 24 * time.Hour}
		for expr, isWarned := range map[string]bool{"daily": true, "hourly": false, "hourly offset 90m": true, "unrelated": false, "load": false} {
			a, err := w.Nodes[0].Instant(w.Context(), "a", expr, time.Now(), query.Options{})
			require.NoError(w, err, expr)
			require.Equal(w, isWarned, a.Rejection != nil, expr)
		}
	})
}
