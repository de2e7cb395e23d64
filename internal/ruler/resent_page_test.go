package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// partlyMuted has an alert that is cut off from 60 s to 300 s. Its route to b is muted from 240 s, and that to a never.
func partlyMuted(t *testing.T, breaches string, mutedUntil int) (*world, *realPager) {
	w := newWorld(t, "http://a")
	const routes = `routes: [{receiver: b, mute_time_intervals: [x], continue: true}, {}]`
	p := w.startAlertmanager(fmt.Sprintf(`route: {%s, %s}, %s`, quickRoute, routes, w.timeInterval(240, mutedUntil)))
	w.send(`warn{late="yes"} ` + breaches)
	w.load(`{name: g, interval: 10s, rules: [`+warnRule+`]}`, 0)
	w.cutSenderBetween(60, 300)
	return w, p
}

func (p *realPager) toldTo(receiver string) []string {
	return slices.DeleteFunc(p.told(), func(line string) bool { return !strings.HasPrefix(line, receiver) })
}

func TestALatePageThatARouteHasMissedIsSentOnceMoreAfterItsMute(t *testing.T) {
	for name, fault := range map[string]func(*world, *realPager){
		"no fault":                 func(*world, *realPager) {},
		"away beyond its end":      func(_ *world, p *realPager) { p.awayBetween(700, 900) },
		"a new leader in the turn": func(w *world, _ *realPager) { w.runTo(330); w.elect(0, 1, false) },
		"a new leader in the mute": func(w *world, _ *realPager) { w.runTo(500); w.elect(0, 1, false) },
		"a new leader after it":    func(w *world, _ *realPager) { w.runTo(750); w.elect(0, 1, false) },
		"no log at the resolution": func(w *world, _ *realPager) {
			w.runTo(340)
			w.fail("log", true)
			w.runTo(420)
			w.fail("log", false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, p := partlyMuted(t, "0-100=1 100-160=9 160-1300=1", 720)
				fault(w, p)
				w.runTo(1300)
				assert.Equal(t, []string{"b: Warn fires", "b: Warn resolved"}, p.toldTo("b"))
				assert.Equal(t, slices.Repeat([]string{"a: Warn fires", "a: Warn resolved"}, 2), p.toldTo("a"))
			})
		})
	}
}

func TestOnlyALatePageThatARouteHasMissedIsSentAgain(t *testing.T) {
	for name, c := range map[string]struct {
		breaches   string
		mutedUntil int
		ofB        int
	}{
		"it was muted on time too":      {"0-250=1 250-280=9 280-1300=1", 720, 0},
		"it is punctual":                {"0-400=1 400-460=9 460-1300=1", 720, 0},
		"the mute ends in its turn":     {"0-100=1 100-230=9 230-1300=1", 360, 2},
		"it still fires after the mute": {"0-100=1 100-800=9 800-1300=1", 720, 2},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, p := partlyMuted(t, c.breaches, c.mutedUntil)
				w.runTo(1300)
				assert.Equal(t, []string{"a: Warn fires", "a: Warn resolved"}, p.toldTo("a"))
				assert.Len(t, p.toldTo("b"), c.ofB)
			})
		})
	}
}

func TestACopyThatWaitsIsNoPageThatCannotGetOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, _ := partlyMuted(t, "0-100=1 100-160=9 160-1300=1", 720)
		w.runTo(600)
		state := w.nodes[0].replicas[0].Rules()
		assert.Len(t, state.Pages(w.tenant.ID), 2)
		assert.Zero(t, w.nodes[0].scheduler.cfg.Notifier.Waiting(state))
	})
}
