package query_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/model"
)

// Gathering a target's sightings allocates them, which shows that work without timing it.
func TestATargetsChangingSeriesShareItsScrapes(t *testing.T) {
	const series, scrapes, bytesPerSighting = 1000, 1500, 24
	for halves := 1; halves <= 2; halves++ {
		p := newPairedNode(t)
		for n, half := range []string{p.preferred, p.other}[:halves] {
			times := scrapeTimes(1, float64(n)/2, scrapes)
			sent := changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt()}.scrapedBy(half, times, 0, neverFails)
			for i := range series {
				sent = append(sent, model.Series{
					Labels: model.FromStrings("__name__", "mem", "pod", fmt.Sprint(i), "job", "db", "instance", "i", model.HalfLabel, half),
					Points: []model.Point{{T: afterEpoch(times[100+i]), V: 1}, {T: afterEpoch(times[101+i]), V: staleMarker(0)}},
				})
			}
			p.Write("t", sent...)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		assert.Len(t, p.graph("sum(mem) == 1", 0, scrapes, 10), series/10)
		runtime.ReadMemStats(&after)
		perSeries := int(after.TotalAlloc-before.TotalAlloc) / series
		t.Logf("%d halves: %d bytes for each series", halves, perSeries)
		assert.Less(t, perSeries, scrapes*bytesPerSighting/2)
	}
}
