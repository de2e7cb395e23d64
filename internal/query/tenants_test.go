package query_test

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

func TestSeveralTenantsReadAsOneThatHasTheirSeriesLabelled(t *testing.T) {
	simulate(t, func(w world) {
		const own, original, twice = "__tenant_id__", "original___tenant_id__", "original_original___tenant_id__"
		write := func(id string, pairs ...string) {
			w.Write(id, model.Series{Labels: model.FromStrings(append(pairs, "__name__", "n")...), Points: []model.Point{{T: epoch, V: 1}}})
		}
		for _, id := range []string{"a", "b"} {
			w.AddTenant(id, func(*tenant.Settings) {})
			for stored, shown := range map[string]string{own: original, original: twice, "original_host": "original_host"} {
				write(id, stored, "z")
				write("t", shown, "z", own, id)
			}
		}
		read := func(id, name, selector string) (all []any) {
			n, ctx := w.Nodes[0], w.Context()
			selectors, err := query.ParseSelectors([]string{selector})
			require.NoError(w, err)
			search := query.Search{Selectors: selectors, MinT: math.MinInt64, MaxT: math.MaxInt64}
			a, err := n.Instant(ctx, id, selector+"[1m]", time.UnixMilli(epoch), query.Options{})
			require.NoError(w, err)
			names, err := n.LabelNames(ctx, id, search, query.Options{})
			require.NoError(w, err)
			values, err := n.LabelValues(ctx, id, name, search, query.Options{})
			require.NoError(w, err)
			var o query.Options
			if name != own {
				o.Filter, _ = o.Filter.And(selectors)
			}
			series, err := n.Series(ctx, id, search, o)
			require.NoError(w, err)
			return []any{a.Value.String(), names.Items, values.Items, series.Items}
		}
		for _, name := range []string{own, original, twice, "original_host"} {
			for _, match := range []string{`="z"`, `!="z"`, `=~"a|z"`, `!~"a|z"`, `=""`} {
				selector := "n{" + name + match + "}"
				require.Equal(w, read("t", name, selector), read("a|b", name, selector), selector)
			}
		}
	})
}

func TestAReadOfSeveralTenantsKeepsEachOnesWarnings(t *testing.T) {
	simulateHeld(t, func(*tenant.Settings) {}, func(w heldWorld) {
		w.hold(func(_ model.Partition, o *watermark.Outlook) { o.Refusal = "agent (max_series)" })
		for _, id := range []string{"a", "b"} {
			w.AddTenant(id, func(*tenant.Settings) {}).Rejections = tenant.Rejections{{From: w.held, Until: w.limit, Metrics: []string{"load"}}}
		}
		a, err := w.Nodes[0].Instant(w.Context(), "a|b|t", "sum(load)", time.Now(), query.Options{})
		require.NoError(w, err)
		require.Regexp(w, "^late: .*max_series", a.ByTenant["t"].Late)
		for _, id := range []string{"a", "b"} {
			require.Empty(w, a.ByTenant[id].Late)
			require.NotNil(w, a.ByTenant[id].Rejection)
		}
		require.Equal(w, w.held, a.Watermark)
	})
}

// The reads are held up in their fetch of the tenant a, and so have asked nothing of t yet.
func TestAReadOfSeveralTenantsCountsThroughoutTowardsTheStrictestConcurrencyLimit(t *testing.T) {
	simulateWith(t, 0, func(s *tenant.Settings) { s.MaxConcurrentQueries = 1 }, func(w world) {
		w.AddTenant("a", func(*tenant.Settings) {})
		for _, n := range w.Nodes {
			n.Set(querytest.SlowToRead)
		}
		ask := func(id string) error {
			_, err := w.Nodes[0].Instant(w.Context(), id, "sum(up)", time.UnixMilli(epoch), query.Options{})
			return err
		}
		var queries sync.WaitGroup
		for range 5 {
			queries.Go(func() { assert.NoError(w, ask("a|t")) })
		}
		synctest.Wait()
		assert.ErrorContains(w, ask("a|nobody|t"), "max_concurrent_queries")
		for _, n := range w.Nodes {
			n.Set(querytest.Healthy)
		}
		queries.Wait()
	})
}

// The tenant t has one permit. A read of a|t is held up at a, and must take no place from t or from b|t.
func TestAReadThatWaitsForOneTenantHoldsUpNoOther(t *testing.T) {
	for _, bystander := range []string{"t", "b|t"} {
		simulateWith(t, 0, func(s *tenant.Settings) { s.MaxConcurrentQueries = 1 }, func(w world) {
			w.AddTenant("a", func(*tenant.Settings) {})
			w.AddTenant("b", func(*tenant.Settings) {})
			for _, n := range w.Nodes {
				n.Set(querytest.SlowToRead)
			}
			var queries sync.WaitGroup
			for _, id := range []string{"a|t", "a|t", "a|t", "a|t", "a|t", bystander} {
				queries.Go(func() {
					_, err := w.Nodes[0].Instant(w.Context(), id, "sum(up)", time.UnixMilli(epoch), query.Options{})
					assert.NoError(w, err, id)
				})
				synctest.Wait()
			}
			for _, n := range w.Nodes {
				n.Set(querytest.Healthy)
			}
			queries.Wait()
		})
	}
}

// The tenant t has filled its permit and its queue. The read of a|t fetches nothing, and only evaluates.
func TestTheEvaluationOfSeveralTenantsCountsAmongEachOnesQueries(t *testing.T) {
	if knownbug.Open(t, "F1120", "it ran beside the tenant's own") {
		return
	}
	simulateWith(t, 0, func(s *tenant.Settings) { s.MaxConcurrentQueries = 1 }, func(w world) {
		w.AddTenant("a", func(*tenant.Settings) {})
		for _, n := range w.Nodes {
			n.Set(querytest.SlowToRead)
		}
		ask := func(id, expr string) error {
			_, err := w.Nodes[0].Instant(w.Context(), id, expr, time.UnixMilli(epoch), query.Options{})
			return err
		}
		var queries sync.WaitGroup
		for range 5 {
			queries.Go(func() { assert.NoError(w, ask("t", "sum(up)")) })
		}
		synctest.Wait()
		assert.ErrorContains(w, ask("a|t", "vector(1)"), "max_concurrent_queries", "it ran beside the tenant's own")
		for _, n := range w.Nodes {
			n.Set(querytest.Healthy)
		}
		queries.Wait()
	})
}
