//go:build slow

package ruler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// skipTo passes time without the schedulers, which is quick. They then know what new leaders know.
func (h *longHold) skipTo(second int) {
	for _, n := range h.nodes {
		n.stop()
	}
	time.Sleep(time.Until(time.UnixMilli(h.epoch + int64(second)*1000)))
	for i := range nodes {
		h.start(i)
	}
	h.attach()
}

// Host a never misses a point, and breaches when the hold is so many hours old. 10,000 windows of 10 s are 27.8 hours.
func TestAHostPagesAfterTenThousandHeldWindows(t *testing.T) {
	t.Parallel()
	for _, hours := range []int{27, 28} {
		t.Run(fmt.Sprint(hours, " hours of a lost node or a rate limit"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h, at := newLongHold(t, false), hours*secondsPerHour
				h.scrape(loadOf("a"), at+secondsPerHour, at)
				h.scrape(loadOf("b", "late", "yes"), at+secondsPerHour)
				h.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
				h.runTo(60)
				h.fail("sender", true)
				h.skipTo(at - 60)
				assert.Contains(t, h.runTo(at+600), `High{host="a"} fires`)
			})
		})
		t.Run(fmt.Sprint(hours, " hours at max_series, and a recorded series"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h, at := newLongHold(t, true), hours*secondsPerHour
				h.scrape(loadOf("a"), at+secondsPerHour, at)
				h.scrape(loadOf("b", "late", "yes"), at+secondsPerHour)
				h.load(`{name: r, interval: 10s, rules: [{record: peak, expr: 'max by (host) (load)'}]}`, 0)
				h.load(`{name: g, interval: 10s, rules: [{alert: High, expr: peak > 5}]}`, 1)
				h.runTo(60)
				h.fail("sender", true)
				h.skipTo(at - 60)
				assert.Contains(t, h.runTo(at+600), `High{host="a"} fires`)
			})
		})
	}
}

// The work of early passes must not grow with the age of the hold, since every tenant of a lost node does it at once.
func TestEarlyPassesCostNoMoreInAnOldHold(t *testing.T) {
	t.Parallel()
	for _, atLimit := range []bool{true, false} {
		t.Run(fmt.Sprint("at max_series: ", atLimit), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h := newLongHold(t, atLimit)
				h.scrape(loadOf("a"), 7*secondsPerHour)
				h.scrape(loadOf("b", "late", "yes"), 7*secondsPerHour)
				h.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
				h.runTo(60)
				h.fail("sender", true)
				cost := func(from int) int64 {
					h.skipTo(from)
					h.runTo(from + 60)
					h.windows.Store(0)
					h.runTo(from + 1860)
					return h.windows.Load() / 180
				}
				young, old := cost(300), cost(6*secondsPerHour)
				t.Logf("windows evaluated for each new one: %d in the first half hour, and %d after six hours", young, old)
				require.Less(t, old, 2*young)
			})
		})
	}
}

func TestAHostPagesOnTimeAndAtTheSameCostAfterADayAndAWeek(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const day = 24 * secondsPerHour
		h := newLongHold(t, false)
		h.scrape(loadOf("a"), 7*day+secondsPerHour, 600, day, 7*day)
		h.scrape(loadOf("b", "late", "yes"), secondsPerHour)
		h.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
		h.runTo(60)
		h.fail("sender", true)
		var costs []int64
		for _, at := range []int{600, day, 7 * day} {
			h.skipTo(at - 120)
			h.runTo(at - 10)
			h.windows.Store(0)
			require.Contains(t, h.runTo(at+20), `High{host="a"} fires`, "after %d s", at)
			require.Contains(t, h.runTo(at+590), `High{host="a"} resolved`, "after %d s", at)
			costs = append(costs, h.windows.Load()/60)
		}
		t.Logf("windows evaluated for each new one: %v", costs)
		require.LessOrEqual(t, slices.Max(costs), costs[0])
	})
}
