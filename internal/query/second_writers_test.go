package query_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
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

// G220: senders on one clock have each millisecond once, in the half of whichever came first.
func TestARangeDoesNotAlternateBetweenWritersThatShareAClock(t *testing.T) {
	for seed := range uint64(8) {
		p, random := newPairedNode(t), rand.New(rand.NewPCG(seed, 0))
		counters := []func(float64) float64{func(at float64) float64 { return 1e6 + at }, func(at float64) float64 { return at }}
		if seed%2 == 1 {
			slices.Reverse(counters)
		}
		for at, writer := 10.0, 0; at < 2400; writer = 1 - writer {
			until := at + 10*float64(1+random.IntN(12))
			p.send("n", "a", []string{"", model.RivalPrefix + "7"}[writer], counters[writer], scrapeTimes(10, at, until-10)...)
			at = until
		}
		for at := 600.0; at < 2300; at += 7 {
			ask := func(expr string) parser.Value {
				a, err := p.Nodes[0].Instant(t.Context(), "t", expr, time.UnixMilli(afterEpoch(at)), query.Options{Background: true})
				require.NoError(t, err)
				return a.Value
			}
			switches, raw := 0, ask("n[8m]").(promql.Matrix)[0].Floats
			for i := 1; i < len(raw); i++ {
				if (raw[i].F > 1e5) != (raw[i-1].F > 1e5) {
					switches++
				}
			}
			require.Zero(t, switches, "seed %d at %v", seed, at)
			for _, expr := range []string{"rate(n[1m])", "rate(n[5m])", "irate(n[1m])", "resets(n[5m]) + 1"} {
				found := ask(expr).(promql.Vector)
				require.Len(t, found, 1, "seed %d: %s at %v", seed, expr, at)
				require.InDelta(t, 1, found[0].F, 0.02, "seed %d: %s at %v", seed, expr, at)
			}
		}
		for _, s := range p.ruleValues("rate(n[1m])", 600, 2300, 7) {
			for _, point := range s.Floats {
				require.InDelta(t, 1, point.F, 0.02, "seed %d: a graph at %v", seed, point.T)
			}
		}
	}
}

func TestARateKeepsToOneOfTwoWritersThatTakeSlowTurns(t *testing.T) {
	for _, turn := range []float64{0, 40} {
		p := newPairedNode(t)
		for from := 0.0; from < 9000; from += 720 {
			p.send("n", "a", "", risingCounter, scrapeTimes(10, from, from+turn)...)
			p.send("n", "a", model.RivalPrefix+"7", func(at float64) float64 { return at }, scrapeTimes(10, from+360, from+360+turn)...)
		}
		for _, s := range p.ruleValues("rate(n[1h])", 4000, 8000, 70) {
			for _, point := range s.Floats {
				require.InDelta(t, 1, point.F, 0.2, "at %v", point.T)
			}
		}
	}
}
