package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestTheHoleOfARecorderThatIsSetAsidePagesNobody(t *testing.T) {
	for _, trouble := range []string{"sandbox", "kernels", "bug-in-engine"} {
		bubble.Test(t, func(t *testing.T) {
			w := newV8World(t)
			w.send(`costly 0-800=1`)
			w.loadRules(`{record: each, expr: costly}, {alert: Gone, expr: 'absent_over_time(each[30s])'}`)
			w.load(`{name: reader, interval: 10s, rules: [{alert: Away, expr: 'absent_over_time(each[30s])'}]}`, 1)
			w.runTo(60)
			w.fail(trouble, true)
			assert.Empty(t, w.runTo(200), trouble)
			assert.Contains(t, w.status(), "Away fails: the output of each has a gap", trouble)
			w.fail(trouble, false)
			assert.NotContains(t, w.runTo(790), "fires", trouble)
			pages := w.runTo(900)
			assert.Contains(t, pages, "Gone{} fires from 82", trouble)
			assert.Contains(t, pages, "Away{} fires from 82", trouble)
		})
	}
}

// The readers' group waits for a sender, so only its early passes come to the hole. The breach ends 10 s after the hole begins.
func TestAnEarlyPassDoesNotJudgeAHole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="a"} 0-1000=1`)
		w.send(`costly{host="a"} 0-170=1 170-210=9 210-1000=1`)
		w.loadRules(`{record: busy, expr: max by (host) (costly)}`)
		w.load(`{name: reader, interval: 10s, rules: [`+weeklyAlert+`, {alert: Busy, expr: busy > 5, for: 1m}]}`, 1)
		w.runTo(60)
		w.fail("sender", true)
		w.runTo(205)
		w.fail("bug-in-rule", true)
		w.runTo(300)
		w.fail("bug-in-rule", false)
		assert.NotContains(t, w.runTo(500), "Busy", "a false page")
		w.fail("sender", false)
		assert.NotContains(t, w.runTo(700), "Busy", "a false page")
	})
}

// The group begins to wait after its recorder's hole, and before its reader has come to that.
func TestAnEarlyPassDoesNotJudgeAHoleOfItsOwnGroupThroughAnOffset(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="a"} 0-1000=1`)
		w.send(`costly{host="a"} 0-170=1 170-210=9 210-600=1 600-1000=9`)
		w.loadRules(`{record: busy, expr: max by (host) (costly)}, ` + weeklyAlert + `, {alert: Busy, expr: busy offset 2m > 5, for: 1m}`)
		w.runTo(205)
		w.fail("bug-in-rule", true)
		w.runTo(300)
		w.fail("bug-in-rule", false)
		w.runTo(310)
		w.fail("sender", true)
		assert.NotContains(t, w.runTo(550), "Busy", "a false page")
		w.fail("sender", false)
		assert.NotContains(t, w.runTo(700), "Busy", "a false page")
		assert.Contains(t, w.runTo(900), `Busy{host="a"} fires`, "a real breach")
	})
}
