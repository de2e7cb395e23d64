package query_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

// A counter rises by 1 a second. Each half in turn is away, at times for longer than an anchor may lie from its range.
func TestAnAnchoredRangeTakesNoHalfThatLacksAnAnchor(t *testing.T) {
	for _, interval := range []float64{30, 120} {
		for _, missed := range []float64{1, 2, 3, 12} {
			p := newPairedNode(t)
			for n, half := range []string{p.preferred, p.other} {
				leaves := float64(20+30*n) * interval
				isAway := func(at float64) bool { return at >= leaves && at < leaves+missed*interval }
				s := model.Series{Labels: model.FromStrings("__name__", "x", model.HalfLabel, half)}
				for _, at := range slices.DeleteFunc(scrapeTimes(interval, float64(n)*interval/3, 80*interval), isAway) {
					s.Points = append(s.Points, model.Point{T: afterEpoch(at), V: at})
				}
				p.Write("t", s)
			}
			for _, modifier := range []string{"anchored", "smoothed"} {
				expr := fmt.Sprintf("absent(abs(increase(x[%vs] %s) - %[1]v) < 0.001)", 2*interval, modifier)
				require.Empty(t, p.graph(expr, 10*interval, 75*interval, 5), "%s, with %v missed", expr, missed)
			}
		}
	}
}

// The preferred half's last scrape is at 600. One burst follows before the other's next, and an equal one after it.
func TestNeitherOfTwoEqualBurstsFallsBetweenAnchoredRanges(t *testing.T) {
	p := newPairedNode(t)
	for half, times := range map[string][]float64{p.preferred: scrapeTimes(15, 0, 601), p.other: scrapeTimes(15, 7, 1200)} {
		s := model.Series{Labels: model.FromStrings("__name__", "x", model.HalfLabel, half)}
		for _, at := range times {
			bursts, _ := slices.BinarySearch([]float64{603, 630}, at)
			s.Points = append(s.Points, model.Point{T: afterEpoch(at), V: float64(bursts)})
		}
		p.Write("t", s)
	}
	require.Empty(t, p.graph("increase(x[1m] anchored) + increase(x[1m] anchored offset 1m) < 2", 660, 690, 1), "a burst is lost")
}

// The preferred half is away from 600 s to 900 s. Three bursts come as it goes or returns.
func TestAdjoiningAnchoredRangesCountEachBurstOnce(t *testing.T) {
	p := newPairedNode(t)
	for _, first := range slices.Concat(scrapeTimes(3, 520, 640), scrapeTimes(3, 820, 980)) {
		for _, offset := range []float64{2, 7, 13} {
			bursts := func(at float64) float64 {
				count, _ := slices.BinarySearch([]float64{first, first + 25, first + 100}, at)
				return float64(count)
			}
			p.send("x", fmt.Sprint(first, offset), p.preferred, bursts, append(scrapeTimes(15, 0, 600), scrapeTimes(15, 900, 1400)...)...)
			p.send("x", fmt.Sprint(first, offset), p.other, bursts, scrapeTimes(15, offset, 1400)...)
		}
	}
	for offset := range 60 {
		expr := fmt.Sprintf("sum_over_time(increase(x[1m] anchored offset %ds)[15m:1m]) != 3", offset+1)
		require.Empty(t, p.graph(expr, 1320, 1320, 1), expr)
	}
}
