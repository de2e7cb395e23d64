package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
)

// A pod reports a crash in its last point, at 101 s.
func TestABreachThatNoLatePointCanUndoPagesThoughItsHostHasDied(t *testing.T) {
	for expr, waits := range map[string]bool{
		"increase(crashes[2m]) > 0": false, "sum by (pod) (rate(crashes[2m])) > 0": false, "0 < changes(crashes[2m])": false,
		"max(max_over_time(crashes[2m])) >= 3": false, "(min_over_time(free[2m])) < 5": false,
		"crashes > 3": true, "irate(crashes[2m]) > 0": true, "rate(crashes[2m]) > 0.01": true, "max_over_time(free[2m]) > 0 and free < 5": true,
		"max_over_time(copy[2m]) > 3": true,
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`crashes{pod="a"} 0-101=1 101-102=4 900-901=4` + "\n" + `free{pod="a"} 0-101=9 101-102=1 900-901=1`)
			w.runTo(50)
			w.load(`{name: g, interval: 20s, rules: [{record: copy, expr: crashes}, {alert: Crash, expr: '`+expr+`'}]}`, 0)
			at := w.pagedAt("Crash", 300)
			assert.NotZero(t, at, expr)
			assert.Equal(t, waits, at > 140, "%s paged at %d s", expr, at)
		})
	}
}

// Hosts a and b die a window apart, so that First is confirmed and then joins the lane in which Second waits. That can be
// just as the window comes in which host c breaches.
func TestARuleThatJoinsAWaitingLanePagesOnTime(t *testing.T) {
	pagedAt := func(death, breach int, confirm *float64) (at int) {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.tenant.Settings.ConfirmSeconds = confirm
			w.send(fmt.Sprintf(`load{host="a"} 0-%d=5 900-901=5
				load{host="b"} 0-%d=5 900-901=5
				load{host="c"} 0-%d=5 %[3]d-400=1`, death, death+15, breach))
			w.runTo(30)
			w.load(`{name: g, interval: 15s, rules: [
				{alert: First, expr: 'sum_over_time(load{host!="b"}[20s]) < 100'}, {alert: Second, expr: 'sum_over_time(load{host="b"}[20s]) < 100'}]}`, 0)
			at = w.pagedAt(`First{host="c"}`, 400)
		})
		return at
	}
	for death := 109; death <= 113; death++ {
		for breach := 180; breach <= 195; breach += 15 {
			assert.InDelta(t, pagedAt(death, breach, new(0.0)), pagedAt(death, breach, nil), 2, "a died at %d s, and c breached at %d s", death, breach)
		}
	}
}

// Host a's gap is confirmed at 205 s. The threshold is changed at 130 s, and host b breaches from 140 s on.
func TestARuleThatIsEditedWhileItWaitsPagesOnTime(t *testing.T) {
	const group = `{name: g, interval: %s, rules: [{alert: Slow, expr: 'sum_over_time(load[10s]) < %d', for: 4s}]}`
	for _, edit := range []string{fmt.Sprintf(group, "6s", 21), fmt.Sprintf(group, "1s", 20), fmt.Sprintf(group, "7s", 40)} {
		history := func(confirm *float64) (at int, pages string) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.tenant.Settings.ConfirmSeconds = confirm
				w.send(`load{host="a"} 0-100=5 900-901=5` + "\n" + `load{host="b"} 0-140=5 140-170=1 170-400=5` + "\n" + `load{host="c"} 0-110=5 110-400=1`)
				w.runTo(20)
				w.load(fmt.Sprintf(group, "6s", 20), 0)
				pages = w.runTo(130)
				w.load(edit, 0)
				for at = 131; at < 400 && !strings.Contains(pages, `Slow{host="b"}`); at++ {
					pages += w.runTo(at)
				}
				pages = strings.Join(slices.Sorted(strings.Lines(pages+w.runTo(600))), "")
			})
			return at, pages
		}
		onTime, want := history(new(0.0))
		at, pages := history(nil)
		assert.InDelta(t, onTime, at, 2, edit)
		assert.Equal(t, want, pages, edit)
	}
}

// Host a's first missing point is due at 100 s, and host b's at 170 s.
func TestAReleaseConfirmsTheGapsThatHaveBegun(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-100=5 900-901=5` + "\n" + `load{host="b"} 0-170=5 900-901=5`)
		w.runTo(70)
		w.load(`{name: g, interval: 5s, rules: [{alert: Few, expr: 'count_over_time(load[1m]) < 50'}]}`, 0)
		assert.Empty(t, w.runTo(150))
		w.releasedAt.Store(w.epoch + 150_000)
		assert.InDelta(t, 153, w.pagedAt(`Few{host="a"}`, 400), 3)
		assert.InDelta(t, 276, w.pagedAt(`Few{host="b"}`, 400), 3)
	})
}

// The host is cut off for 80 s, and no alert would change until its points have come.
func TestRecordsOfAFilledGapStartNoAlertLater(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-900=5`)
		w.failUnseen(`load{host="a"}`, 200, 280, 280)
		w.runTo(60)
		w.load(`{name: g, interval: 10s, rules: [
			{record: total, expr: 'sum(sum_over_time(load[1m]))'}, {alert: Surge, expr: 'total > 2 * (total offset 5m)'}]}`, 0)
		assert.Empty(t, w.runTo(800), "a false page")
	})
}

// The host is cut off for 90 s.
func TestAnIrregularOrSlowSeriesThatIsCutOffStartsNoAlert(t *testing.T) {
	for expr, times := range map[string][]int{
		"absent_over_time(jobs[1m])":   {0, 7, 157, 170, 201, 205, 227, 270, 280, 298, 325, 360, 400},
		"absent_over_time(jobs[250s])": {0, 220, 440},
		"absent(jobs)":                 {-620, -330, -40, 250, 540},
		"absent_over_time(jobs[20m])":  {-2120, -950, 220, 1390},
	} {
		t.Run(expr, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				for _, at := range times {
					w.store(w.sent, model.FromStrings(model.MetricName, "jobs", "host", "a"), w.epoch+1000*int64(at), 1)
				}
				w.failUnseen(`jobs{host="a"}`, 210, 300, 300)
				w.runTo(180)
				w.load(`{name: g, interval: 10s, rules: [{alert: Idle, expr: '`+expr+`'}]}`, 0)
				assert.Empty(t, w.runTo(400), "a false page")
				assert.Contains(t, w.runTo(2800), "Idle{} fires", "a missed page")
			})
		})
	}
}

// Host a dies at 100 s, and the others breach from 130 s on.
func TestADeadHostDelaysOnlyThePagesThatItCouldUndo(t *testing.T) {
	for expr, waits := range map[string]bool{
		"load > 5": false, "max(load) > 5": false, "count(load > 5) > 1": false, "avg by (job) (load) > 7": false, "copy > 5": false,
		"avg(load) > 4": true, "sum(max_over_time(load[10s])) > 15": true,
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a",job="1"} 0-100=1 900-901=1
				load{host="b",job="1"} 0-130=1 130-400=9
				load{host="c",job="2"} 0-130=1 130-400=9`)
			w.runTo(50)
			w.load(`{name: g, interval: 5s, rules: [{record: copy, expr: load}, {alert: High, expr: '`+expr+`'}]}`, 0)
			at := w.pagedAt("High", 300)
			assert.NotZero(t, at, expr)
			assert.Equal(t, waits, at > 153, "%s paged at %d s", expr, at)
		})
	}
}

func TestARuleWhoseGapsCannotBeCheckedWaitsUntilAnyWouldBeOld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load 0-100=1 100-400=9` + "\n" + `crashes 0-100=0 100-400=1`)
		w.fail("gap checks", true)
		w.load(`{name: g, interval: 1s, rules: [{alert: High, expr: load > 5}, {alert: Final, expr: 'changes(crashes[1m]) > 0'}]}`, 0)
		assert.InDelta(t, 117, w.pagedAt("Final", 300), 2)
		assert.Contains(t, w.status(), "could not be checked")
		assert.InDelta(t, 207, w.pagedAt("High", 300), 2)
	})
}

// The host is cut off for 85 s, and all its points come.
func TestTheGapOfANewOrSlowSeriesIsConfirmedToo(t *testing.T) {
	for rule, times := range map[string][]int{
		"expr: ready == 0, for: 1m":                              {195, 210, 225, 240, 255, 270, 285, 300, 315, 330, 345, 360, 375},
		"expr: ready == 0, for: 30s":                             {180, 195, 210, 225, 240, 255, 270, 285, 300, 315, 330, 345, 360, 375},
		"expr: 'count_over_time(ready[620s]) < 2'":               {-1290, -990, -690, -390, -90, 210, 510},
		"expr: 'time() - ts_of_last_over_time(ready[1h]) > 340'": {-990, -690, -390, -90, 210, 510},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			for _, at := range times {
				w.store(w.sent, model.FromStrings(model.MetricName, "ready"), w.epoch+1000*int64(at), float64(min(max(at-200, 0), 1)))
			}
			w.failUnseen(`ready`, 205, 290, 290)
			w.runTo(170)
			w.load(`{name: g, interval: 10s, rules: [{alert: A, `+rule+`}]}`, 0)
			assert.Empty(t, w.runTo(380), rule)
		})
	}
}

// A silence ends at 190 s. The alert has ended by then, but that cannot be known yet.
func TestAnAlertThatWasSilencedThroughoutDoesNotPageWhileItsEndIsAwaited(t *testing.T) {
	for name, c := range map[string]struct {
		sent, rule string
		isHeld     bool
	}{
		"its host has died":       {"0-125=9 900-901=9", "expr: 'avg_over_time(load[30s]) > 5'", false},
		"another site is cut off": {"0-140=9 140-900=1", "expr: load > 5, keep_firing_for: 10s", true},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t)
			p := w.startPager(`route: {` + quickRoute + `}`)
			p.silence("alertname=Warn", 0, 190)
			w.send(`load{host="1"} ` + c.sent + "\n" + `other{late="yes"} 0-900=1`)
			w.load(`{name: g, interval: 5s, rules: [{alert: Warn, `+c.rule+`}]}`, 0)
			w.runTo(100)
			w.fail("sender", c.isHeld)
			w.runTo(260)
			w.fail("sender", false)
			w.runTo(500)
			assert.Empty(t, p.told(), name)
		})
	}
}

// A pod's first point, at 100 s, is high. Its next ones come at 165 s, or on time.
func TestANewPodsOnlyPointStandsInAnAggregateForNoLongerThanTheOthersStep(t *testing.T) {
	for _, step := range []int{5, 15, 60} {
		history := func(isLate bool, confirm *float64) (records string, pagedAt int) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.tenant.Settings.ConfirmSeconds = confirm
				for at := -200; at < 400; at += step {
					w.store(w.sent, model.FromStrings(model.MetricName, "load", "pod", "old"), w.epoch+1000*int64(at), 1)
					if at >= 100 {
						w.store(w.sent, model.FromStrings(model.MetricName, "load", "pod", "new"), w.epoch+1000*int64(at), stepAt(101, 9, 1)(at))
					}
				}
				if isLate {
					w.failUnseen(`load{pod="new"}`, 101, 165, 165)
				}
				w.runTo(50)
				w.load(fmt.Sprintf(`{name: g, interval: 5s, rules: [{record: total, expr: sum(load)}, {alert: False, expr: avg(load) > 4, for: %ds},
					{alert: True, expr: avg(load) > 4, for: %ds}]}`, step+10, step-5), 0)
				if !isLate {
					pagedAt = w.pagedAt("True", 200)
				}
				assert.NotContains(t, w.runTo(350), "False", "a step of %d s", step)
				records = w.points("total")
			})
			return records, pagedAt
		}
		want, onTime := history(false, new(0.0))
		_, pagedAt := history(false, nil)
		got, _ := history(true, nil)
		assert.Equal(t, want, got, "a step of %d s", step)
		assert.InDelta(t, onTime, pagedAt, 1, "a step of %d s", step)
	}
}
