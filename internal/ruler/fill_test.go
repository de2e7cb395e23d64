package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
)

// The total is always 10. Host b hands over to c at 880 s, and its series is then deleted, while the recorder is set aside.
func TestAFilledHoleDoesNotPageForADeletion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`costly{host="a"} 0-9000=1` + "\n" + `costly{host="b"} 0-880=9` + "\n" + `costly{host="c"} 880-9000=9`)
		w.loadSlowly("g", `{record: holed, expr: sum(costly)}, {alert: False, expr: 'avg_over_time(holed[2h]) < 9.5'}`)
		w.runTo(300)
		w.fail("bug-in-rule", true)
		w.runTo(900)
		w.lock.Lock()
		delete(w.sent, string(model.FromStrings("__name__", "costly", "host", "b")))
		w.lock.Unlock()
		w.fail("bug-in-rule", false)
		assert.NotContains(t, w.runTo(8900), "False")
	})
}

func TestABreachInTheHourAfterAFilledHolePages(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`costly{host="a"} 0-2000=1 2000-3000=90 3000-4000=-900 4000-9000=1`)
		w.loadSlowly("g", holeRecorders+`, {alert: Mean, expr: 'avg_over_time(holed[2h]) > 5'}`)
		w.makeHole(300)
		assert.Contains(t, w.runTo(8900), `Mean{host="a"} fires`)
	})
}
