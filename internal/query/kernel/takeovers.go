package kernel

import (
	"math"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"

	"github.com/harborlight/tidemark/internal/model"
)

// rate, increase and delta take a series to begin or end inside a window if an edge is over 1.1 average gaps from the
// nearest point. When one half of a pair takes over from the other, one gap is short and lowers that average, so an
// ordinary distance would pass for an end. In such a window the halves' own interval stands for the average.

// pairInterval is the interval of the first takeover between a window's first and last points, or 0 if there is none.
// It is also 0 if those points are less than an interval apart. Stretching so little over the window would multiply
// the difference between the halves' clocks.
func pairInterval(takeovers []model.Takeover, first, last int64) int64 {
	if len(takeovers) == 0 {
		return 0
	}
	i := sort.Search(len(takeovers), func(i int) bool { return takeovers[i].T > first })
	if i == len(takeovers) || takeovers[i].T > last || last-first < takeovers[i].Interval {
		return 0
	}
	return takeovers[i].Interval
}

// extrapolateWindow is rate, increase or delta for the points of one window that ends at some time. There must be two or more.
func extrapolateWindow(w Window, end int64, points []promql.FPoint, leastGap int64) float64 {
	first, last := points[0], points[len(points)-1]
	counter := w.Func != "delta"
	rise, toZero, per := last.F-first.F, math.Inf(1), 1.0
	for i := 1; counter && i < len(points); i++ {
		if points[i].F < points[i-1].F {
			rise += points[i-1].F
		}
	}
	if counter && first.F >= 0 && first.F < 2*rise {
		toZero = first.F / rise
	}
	if w.Func == "rate" {
		per = (time.Duration(w.Range) * time.Millisecond).Seconds()
	}
	return rise * (extrapolationFactor(first.T-(end-w.Range), last.T-first.T, end-last.T, len(points)-1, leastGap, toZero) / per)
}

// stretch corrects what Prometheus has made of some native histograms, for a gap that is no shorter than an interval.
func stretch(result *histogram.FloatHistogram, w Window, end int64, points []promql.HPoint, interval int64) {
	first, last := points[0], points[len(points)-1]
	rise, toZero := last.H.Count-first.H.Count, math.Inf(1)
	for i := 1; i < len(points); i++ {
		if points[i].H.Count < points[i-1].H.Count {
			rise += points[i-1].H.Count
		}
	}
	if w.Func != "delta" && first.H.Count >= 0 && rise > 0 {
		toZero = first.H.Count / rise
	}
	factor := func(leastGap int64) float64 {
		return extrapolationFactor(first.T-(end-w.Range), last.T-first.T, end-last.T, len(points)-1, leastGap, toZero)
	}
	result.Mul(factor(interval) / factor(0))
}
