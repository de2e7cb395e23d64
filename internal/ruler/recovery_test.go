package ruler

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// recovered returns a world whose cluster stood still from 100 s until it was recovered at 280 s, by which its host a has lost its points
// from 110 s to 170 s. The senders had kept all their later ones.
func recovered(t *testing.T, points, rules string) *world {
	w := newWorld(t, "http://a")
	w.send(points)
	w.runTo(50)
	w.loadRules(rules)
	return w.loseAndRecover(280)
}

func (w *world) loseAndRecover(at int) *world {
	w.runTo(100)
	w.fail("agents", true)
	w.runTo(at)
	w.lock.Lock()
	for key, sent := range w.sent {
		if string(model.Labels(key).Get("host")) == "a" {
			w.sent[key] = slices.DeleteFunc(slices.Clone(sent), func(p promql.FPoint) bool { return p.T >= w.epoch+110_000 && p.T < w.epoch+170_000 })
		}
	}
	w.lock.Unlock()
	w.lostSpan.Store(&watermark.Span{From: w.epoch + 85_000, To: w.epoch + int64(at)*1000})
	w.fail("agents", false)
	return w
}

const steadyHosts = "load{host=\"a\"} 0-9000=1\nload{host=\"b\"} 0-9000=1"

func TestNoAlertFiresForPointsThatARecoveryHasLost(t *testing.T) {
	for _, rules := range []string{
		`{alert: Lost, expr: 'absent_over_time(load{host="a"}[30s])'}`,
		`{alert: Lost, expr: 'count_over_time(load[30s]) < 20'}`,
		`{alert: Lost, expr: 'time() - timestamp(load) > 30'}`,
		`{alert: Lost, expr: 'sum(count_over_time(load[30s])) < 50'}`,
		`{record: points, expr: 'count_over_time(load[30s])'}, {alert: Lost, expr: points < 20}`,
	} {
		bubble.Test(t, func(t *testing.T) {
			assert.NotContains(t, recovered(t, steadyHosts, rules).runTo(900), "Lost", rules)
		})
		// While the group waits for a block, the same windows are evaluated early.
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(steadyHosts)
			w.runTo(50)
			w.loadRules(weeklyAlert + ", " + rules)
			w.runTo(90)
			w.fail("block", true)
			assert.NotContains(t, w.loseAndRecover(280).runTo(900), "Lost", rules)
		})
	}
}

func TestARecoveryHoldsNoAlertOfSeriesThatHaveLostNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := recovered(t, "load{host=\"a\"} 0-9000=1\nload{host=\"b\"} 0-120=1 120-160=9 160-9000=1", `{alert: High, expr: load > 5}`)
		assert.Regexp(t, `High{host="b"} fires from 12\ds`, w.runTo(300))
	})
}

func TestAlertsInDoubtGoOnSoonAfterARecovery(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := recovered(t, `load{host="a"} 0-200=1`, `{alert: Gone, expr: 'absent_over_time(load[30s])'}`)
		assert.NotContains(t, w.runTo(400), "Gone")
		assert.Contains(t, w.status(), "a recovery at")
		assert.Regexp(t, `Gone{} fires from 4[34]\ds`, w.runTo(470))
	})
}

func TestAFiringAlertIsNotResolvedByPointsThatARecoveryHasLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := recovered(t, steadyHosts, `{alert: Busy, expr: 'sum_over_time(load{host="a"}[30s]) > 20'}`)
		assert.NotRegexp(t, `Busy.* resolved`, w.runTo(900))
		assert.Contains(t, w.status(), "firing")
	})
}

// The cluster stands still for half an hour, of which only the first minute is lost.
func TestABreachLongAfterTheLostPointsPagesThoughItEndsBeforeTheRecovery(t *testing.T) {
	for _, rules := range []string{`{alert: High, expr: load > 5}`, `{record: total, expr: sum(load)}, {alert: High, expr: total > 5}`,
		`{alert: High, expr: total > 5}, {record: total, expr: sum(load)}`} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-900=1 900-960=9 960-9000=1`)
			w.loadRules(rules)
			assert.Regexp(t, `High{.*} fires from 9[012]\ds`, w.loseAndRecover(1900).runTo(2000), rules)
		})
	}
}

// Host a's points end with the lost ones, so nothing shows that it went on for that minute, or for the whole outage.
func TestATotalIsInDoubtForAsLongAsASeriesThatStoppedInTheSpan(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send("load{host=\"a\"} 0-160=1\nload{host=\"b\"} 0-9000=1")
		w.loadRules(`{alert: Few, expr: count(load) < 2}`)
		assert.NotContains(t, w.loseAndRecover(1900).runTo(2000), "Few")
		assert.Regexp(t, `Few{} fires from 20[23]\ds`, w.runTo(2100))
	})
}

// The breach begins 30 s after the lost points, and all its own have arrived.
func TestAShortBreachSoonAfterLostPointsPages(t *testing.T) {
	if knownbug.Open(t, "L56", "a page that never comes") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := recovered(t, `load{host="a"} 0-200=1 200-260=9 260-9000=1`, `{alert: High, expr: load > 5}`)
		assert.Contains(t, w.runTo(900), "High", "a page that never comes")
	})
}

func TestARangeOfHoursDoesNotPageForPointsThatARecoveryHasLost(t *testing.T) {
	if knownbug.Open(t, "L57", "a false page") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := recovered(t, steadyHosts, `{alert: Lost, expr: 'count_over_time(load{host="a"}[2h]) < ignoring(host) count_over_time(load{host="b"}[2h])'}`)
		assert.NotContains(t, w.runTo(4200), "Lost", "a false page")
	})
}

// Host c really stops for ten minutes while the cluster stands still, and loses nothing.
func TestARealAbsenceBeforeARecoveryPages(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="c"} 0-900=1 1500-9000=1`)
		w.loadRules(`{alert: Gone, expr: 'absent_over_time(load[30s])'}`)
		assert.Contains(t, w.loseAndRecover(1900).runTo(2500), "Gone")
	})
}
