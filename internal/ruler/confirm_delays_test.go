package ruler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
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
	if knownbug.Open(t, "U512", "the page is late") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		const group = `{name: g, interval: 2s, rules: [{alert: Slow, expr: 'sum_over_time(load[10s]) < %d'}]}`
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-100=5 900-901=5` + "\n" + `load{host="b"} 0-140=5 140-400=1`)
		w.runTo(20)
		w.load(fmt.Sprintf(group, 20), 0)
		w.runTo(130)
		w.load(fmt.Sprintf(group, 21), 0)
		at := w.pagedAt(`Slow{host="b"}`, 400)
		assert.NotZero(t, at)
		assert.Less(t, at, 170, "the page is late")
	})
}

// The host is cut off for 80 s, and no alert would change until its points have come.
func TestRecordsOfAFilledGapStartNoAlertLater(t *testing.T) {
	if knownbug.Open(t, "U513", "a false page") {
		return
	}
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
	if knownbug.Open(t, "U514", "a false page") {
		return
	}
	for expr, times := range map[string][]int{
		"absent_over_time(jobs[1m])":   {0, 7, 157, 170, 201, 205, 227, 270, 280, 298, 325, 360, 400},
		"absent_over_time(jobs[250s])": {0, 220, 440},
	} {
		t.Run(expr, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				script := `jobs{host="a"}`
				for _, at := range times {
					script += fmt.Sprintf(" %d-%d=1", at, at+1)
				}
				w.send(script)
				w.failUnseen(`jobs{host="a"}`, 210, 300, 300)
				w.runTo(180)
				w.load(`{name: g, interval: 10s, rules: [{alert: Idle, expr: '`+expr+`'}]}`, 0)
				assert.Empty(t, w.runTo(400), "a false page")
			})
		})
	}
}
