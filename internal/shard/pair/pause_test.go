package pair

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// V952. A Prometheus that has been paused scrapes at once, and then at its old moments, which leaves one short gap.
func TestOneShortGapAfterAPauseNeitherAddsPointsNorHidesATakeover(t *testing.T) {
	scrapes := func(from, until int64) (times []int64) {
		for at := from; at < until; at += 5 * second {
			times = append(times, at)
		}
		return times
	}
	for resumed := int64(303_100); resumed < 308_000; resumed += 700 {
		for phase := int64(300); phase < 5*second; phase += 900 {
			for dies := int64(318_000); dies < 334_000; dies += 3 * second {
				halves := parse("|")
				for _, at := range scrapes(100*second+phase, dies) {
					halves[0].AddFloat(at, 0)
				}
				for _, at := range append(append(scrapes(103*second, 285*second), resumed), scrapes(308*second, 345*second)...) {
					halves[1].AddFloat(at, 1)
				}
				for end := int64(320_500); end < 345*second; end += second {
					minT := end - 30*second + 1
					got := windowOf(t, read("n", halves, minT, end), minT, end, FunctionNamed("count_over_time"))
					if !assert.InDelta(t, 6, got.Len(), 1, "resumed %d, dead from %d, until %d: %s", resumed, dies, end, format(got)) {
						return
					}
				}
			}
		}
	}
}
