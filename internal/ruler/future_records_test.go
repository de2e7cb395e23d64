package ruler

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/tenant"
)

// The date is ahead for half a minute, and no sender holds the watermark back. The load rises before that date comes.
func TestWhatWasRecordedUnderAFutureDateIsMarked(t *testing.T) {
	recorded := func(ahead time.Duration, isLeap bool) (points []string, isMarked func(second int64) bool) {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.clocksStartAhead.Store(!isLeap)
			w.send(`load 0-100=1 100-1400=9`)
			w.load(`{name: g, interval: 10s, rules: [{record: r0, expr: sum(load)}]}`, 0)
			for i, by := range []time.Duration{ahead, 0} {
				w.runTo(30 * (i + 1))
				for _, n := range w.nodes {
					n.clock.step.Store(int64(by))
				}
				w.ahead.Store(by.Milliseconds())
			}
			w.runTo(1350)
			points, isMarked = pointsUntil(w.points("r0"), 1320), func(second int64) bool {
				return w.shortRecords().Cover(tenant.ShortRecord{Metric: "r0", From: w.epoch + 1000*second, To: w.epoch + 1000*second})
			}
		})
		return points, isMarked
	}
	want, _ := recorded(0, true)
	for ahead, isLeap := range map[time.Duration]bool{10 * time.Minute: true, 20 * time.Minute: false} {
		got, isMarked := recorded(ahead, isLeap)
		assert.NotEqual(t, want, got)
		for _, record := range slices.Concat(want, got) {
			if slices.Contains(want, record) != slices.Contains(got, record) {
				at, _ := strconv.ParseInt(recordLine.FindStringSubmatch(record)[2], 10, 64)
				assert.True(t, isMarked(at), "values of the wrong date are not marked: %s", record)
			}
		}
		assert.False(t, isMarked(1300))
	}
}
