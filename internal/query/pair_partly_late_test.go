package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// The tenant's watermark is held at 600 s, and rules could otherwise look at 800 s.
const heldAt, heldUntil = 600, 800

// Each scrape gives x and y the same value, so these are empty for either half.
var mixedHalves = []string{
	"x != y", "abs(sum_over_time(x[1m]) - sum_over_time(y[1m])) > 0", "rate(x[1m]) != rate(y[1m])", "mad_over_time(x[1m]) != mad_over_time(y[1m])",
}

// sendPartlyLate writes some hosts' x and y. For a half that is late, each series stops at a time of its own, or not at all.
func (p pairedNode) sendPartlyLate(r *rand.Rand, hosts int, late ...string) {
	for host := range hosts {
		for _, half := range []string{p.preferred, p.other} {
			offset := 15 * r.Float64()
			for _, metric := range []string{"x", "y"} {
				until := float64(heldUntil + 15)
				if slices.Contains(late, half) && r.IntN(2) == 0 {
					until = heldAt + 20 + 100*r.Float64()
				}
				p.send(metric, fmt.Sprint(host), half, func(at float64) float64 { return at * at * at }, scrapeTimes(15, offset, until)...)
			}
		}
	}
}

// earlyPass returns the steps that an expression has for hosts whose series are complete by then, and counts the hosts that lag.
func (p pairedNode) earlyPass(expr string) (pages []string, lagging int) {
	held, limit := afterEpoch(heldAt), afterEpoch(heldUntil)
	outlook := watermark.Outlook{Tenant: held, Unseen: limit, Limit: limit, Troubles: []watermark.Trouble{{Span: watermark.Span{From: held + 1, To: limit}}}}
	a, err := p.Nodes[0].Range(p.t.Context(), "t", expr, time.UnixMilli(held), time.UnixMilli(limit), 5*time.Second, query.Options{Background: true, Outlook: &outlook})
	require.NoError(p.t, err)
	completeUntil := map[string]int64{}
	for _, s := range a.Lagging {
		host := string(s.Labels.Get("host"))
		if mark, ok := completeUntil[host]; s.Watermark < limit && (!ok || s.Watermark < mark) {
			completeUntil[host] = s.Watermark
		}
	}
	for _, s := range a.Value.(promql.Matrix) {
		for _, point := range s.Floats {
			if mark, lags := completeUntil[s.Metric.Get("host")]; !lags || point.T <= mark {
				pages = append(pages, fmt.Sprint(s.Metric, " at ", (point.T-epoch)/1000))
			}
		}
	}
	return pages, len(completeUntil)
}

func TestARuleReadsTwoSeriesOfOneScrapeFromOneHalfThoughThatIsPartlyLate(t *testing.T) {
	const hosts = 40
	for seed := range 3 * *pairSeeds {
		check := func(p pairedNode) {
			late := [][]string{{p.preferred}, {p.other}, {p.preferred, p.other}}[seed%3]
			p.sendPartlyLate(rand.New(rand.NewPCG(12, uint64(seed))), hosts, late...)
			for _, expr := range mixedHalves {
				pages, lagging := p.earlyPass(expr)
				require.Empty(p.t, pages, "the series of %s are of different halves, if %v is late", expr, late)
				if len(late) == 1 {
					require.Zero(p.t, lagging, "the hosts that wait, though one half has all their points")
				}
			}
			pages, lagging := p.earlyPass("x > 0 and y > 0")
			require.GreaterOrEqual(p.t, len(pages), (hosts-lagging)*41)
			require.Less(p.t, lagging, hosts)
		}
		p := newPairedNode(t)
		check(p)

		resharded := newPairedNode(t)
		resharded.Reshard("t", tenant.Span{From: afterEpoch(heldAt - 400), ShardSize: 16})
		check(resharded)

		simulate(t, func(w world) {
			p.Cluster, p.t = w.Cluster, w.T
			check(p)
		})
	}
}

// Two pairs share the names a and b. One pair's preferred half is late, and the other's is all that is left of it.
func TestALateHalfHoldsNothingOfAnotherPairThatHasOnlyItsNamesake(t *testing.T) {
	p := newPairedNode(t)
	p.sendPartlyLate(rand.New(rand.NewPCG(12, 0)), 10, p.preferred)
	p.send("x", "alone", p.preferred, risingCounter, scrapeTimes(15, 0, heldUntil+15)...)
	p.send("x", "alone", p.other, risingCounter, scrapeTimes(15, 4, 200)...)
	pages, lagging := p.earlyPass("time() - timestamp(x) > 30")
	require.Empty(t, pages)
	require.Zero(t, lagging)
}

// E282: an early pass starts from alerts that were found with the preferred half, and must not change halves where nothing was late.
func TestALateHalfIsPassedOverOnlyFromWhenItFellBehind(t *testing.T) {
	p := newPairedNode(t)
	for metric, until := range map[string]float64{"x": 700, "y": 760} {
		p.send(metric, "h", p.preferred, func(float64) float64 { return 1 }, scrapeTimes(15, 0, until)...)
		p.send(metric, "h", p.other, func(float64) float64 { return 2 }, scrapeTimes(15, 7, heldUntil+15)...)
	}
	pages, lagging := p.earlyPass("x + y > 2 and on() vector(time() - " + fmt.Sprint(epoch/1000) + ") < 700")
	require.Empty(t, pages, "the other half is read while the preferred one was punctual")
	require.Zero(t, lagging)
	pages, _ = p.earlyPass("x + y == 4")
	require.Len(t, pages, 18, "the steps from the other half's first scrape that is not a repeat")
}
