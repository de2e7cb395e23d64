package query_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

// recordAndNote is record, and notes the metric as the ruler would. It reports whether it did.
func (p pairedNode) recordAndNote(owner *tenant.Tenant, name, text string) bool {
	p.record(name, text, time.Minute)
	rule, at := recorded(p.t, text, time.Minute), time.UnixMilli(afterEpoch(600))
	samples, err := p.Nodes[0].SamplesDeltas(p.t.Context(), "t", rule, at, at)
	require.NoError(p.t, err, text)
	if samples {
		require.True(p.t, rule.MaySample(), text)
		owner.Samplings = owner.Samplings.With(tenant.Sampling{Metric: name, From: afterEpoch(300), Until: afterEpoch(900)})
	}
	return samples
}

// The invariant: the increase of a metric that is recorded from deltas is theirs, or is refused.
func TestTheIncreaseOfRecordedDeltasIsRightOrRefused(t *testing.T) {
	p := newShop(t)
	owner, at := p.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 2 }), time.UnixMilli(afterEpoch(900))
	p.Nodes[0].SyncCatalog()
	for _, c := range []struct {
		name, text string
		refused    bool
	}{
		{"summed", "sum without (host) (orders)", false}, {"summed_again", "sum without (job) (summed)", false},
		{"filtered", "orders > 0", true}, {"unmarked", "sum by (host) (orders)", true}, {"largest", "max without (host) (orders)", true},
		{"last", "last_over_time(orders[1m])", true}, {"passed_on", "sum(unmarked)", true}, {"mean", "avg_over_time(unmarked[5m])", true},
	} {
		assert.Equal(t, c.refused, p.recordAndNote(owner, c.name, c.text), c.text)
		if !c.refused {
			assert.InEpsilon(t, p.only("sum(increase(orders[10m]))", 900), p.only("sum(increase("+c.name+"[10m]))", 900), 1e-9)
			continue
		}
		assert.Positive(t, p.only("count("+c.name+")", 900), "the bare name works")
		for _, text := range []string{
			"increase(" + c.name + "[10m])", "sum(irate(" + c.name + "[10m]))", "rate(sum(" + c.name + ")[10m:1m])",
			`rate({__name__=~"` + c.name + `|none"}[10m])`,
		} {
			_, err := p.Nodes[0].Instant(t.Context(), "t", text, at, query.Options{})
			assert.ErrorContains(t, err, c.name+" has no rate or increase", text)
			_, err = p.window(recorded(t, text, time.Minute), at)
			assert.ErrorIs(t, err, query.ErrExecution, "%s, in a batch", text)
		}
	}
	for _, text := range []string{"sum(price)", "count(orders)", "sum(rate(orders[1m]))", "price and on (host) orders"} {
		assert.False(t, p.recordAndNote(owner, "other", text), text)
	}
	for _, text := range []string{"rate(filtered[1m] offset 11m)", "rate(filtered[1m] offset -2m)", `rate({__name__=~"price|none"}[1m])`} {
		_, err := p.Nodes[0].Instant(t.Context(), "t", text, at, query.Options{})
		assert.NoError(t, err, text)
	}
}
