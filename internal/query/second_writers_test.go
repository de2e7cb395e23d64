package query_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

// G222: a canary has the series until 1200 s, and the sender that has run beside it gets that five minutes later.
func TestARuleSeesOneRateAsASurvivorIsGivenItsSeries(t *testing.T) {
	p := newPairedNode(t)
	canary, survivor := func(at float64) float64 { return 1e4 + at }, func(at float64) float64 { return at }
	p.send("n", "a", "", canary, scrapeTimes(10, 3, 1200)...)
	p.send("n", "a", model.RivalPrefix+"7", survivor, scrapeTimes(10, 10, 1500)...)
	p.send("n", "a", "", survivor, scrapeTimes(10, 1510, 2400)...)
	for _, expr := range []string{"rate(n[1m])", "rate(n[10m])", "deriv(n[10m])", "count_over_time(n[10m]) / 60"} {
		for at := 1490.0; at < 2300; at += 7 {
			a, err := p.Nodes[0].Instant(t.Context(), "t", expr, time.UnixMilli(afterEpoch(at)), query.Options{Background: true})
			require.NoError(t, err)
			require.True(t, a.Complete)
			require.InDelta(t, 1, a.Value.(promql.Vector)[0].F, 0.02, "%s at %v", expr, at)
		}
	}
}
