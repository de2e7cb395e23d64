package ruler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
)

func TestAnEarlierBreachReachesTheRouteOfItsAlert(t *testing.T) {
	if knownbug.Open(t, "A31", "nothing has the alert's name") {
		return
	}
	require.Contains(t, revealAnEarlierBreach(t, ""), "a: Full{", "nothing has the alert's name")
}

func TestASelectorWithoutANameIsNotHeldByARecorderWhoseSeriesLackItsLabel(t *testing.T) {
	if knownbug.Open(t, "A46", "a page is held") {
		return
	}
	require.Contains(t, pagesBesideADebt(t, "costly * 2"), "Own{", "a page is held")
}

// The host reports every minute. Its point of 110 s is ten seconds early, ends a breach, and comes 60 s late.
func TestAPointThatIsLateAndMuchTooEarlyIsAwaited(t *testing.T) {
	if knownbug.Open(t, "G200", "a false page") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		for at, value := range map[int64]float64{-180: 1, -120: 1, -60: 1, 0: 1, 60: 9, 110: 1, 180: 1, 240: 1} {
			w.store(w.sent, model.FromStrings(model.MetricName, "load"), w.epoch+1000*at, value)
		}
		w.failUnseen("load", 100, 170, 170)
		w.load(`{name: g, interval: 1s, rules: [{alert: High, expr: load > 5, for: 52s}]}`, 0)
		require.Empty(t, w.runTo(260), "a false page")
	})
}

// Host a's points from 200 s come at 400 s, when its gap has long been believed. The alert is made after that.
func TestAShortRecordInALongRangePagesNobody(t *testing.T) {
	if knownbug.Open(t, "E518", "a false page") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-1200=10` + "\n" + `load{host="b"} 0-1200=1`)
		w.failUnseen(`load{host="a"}`, 200, 400, 400)
		w.runTo(60)
		w.load(`{name: r, interval: 10s, rules: [{record: total, expr: 'sum(sum_over_time(load[10s]))'}]}`, 0)
		w.runTo(600)
		w.load(`{name: g, interval: 10s, rules: [{alert: Low, expr: 'avg_over_time(total[2h]) < 105'}]}`, 1)
		require.Empty(t, w.runTo(700), "a false page")
	})
}

// The rule fails until 300 s. The host's points from 100 s on come at 600 s, so its last value seems to last until 400 s.
func TestABreachAmongLatePointsIsToldOfThoughAFalseSpellHasCoveredIt(t *testing.T) {
	if knownbug.Open(t, "G400", "nobody was told") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`costly 0-110=9 110-150=1 150-200=9 200-1200=1`)
		w.failUnseen("costly", 100, 600, 600)
		w.fail("series", true)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: costly > 5}]}`, 0)
		w.runTo(300)
		w.fail("series", false)
		pages := w.runTo(1000)
		require.Contains(t, pages, "High{} fires")
		require.Regexp(t, `High{} fires from 15\ds|TidemarkEarlierBreach`, pages, "nobody was told")
	})
}
