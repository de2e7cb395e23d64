package ruler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// Disk a is full until 400 s, and disk b until just after its rule has moved.
func TestAnAlertLastsThroughAMoveOfItsRule(t *testing.T) {
	const full, fuller = `{alert: Full, expr: disk > 5, for: 1m}`, `{alert: Full, expr: disk > 50, for: 1m}`
	group := func(name, rules string) string {
		return fmt.Sprintf(`{name: %s, interval: 20s, rules: [%s]}`, name, rules)
	}
	for name, move := range map[string]func(w *world){
		"to a new group":     func(w *world) { w.load(group("new", full), 1); w.delete("old") },
		"in its partition":   func(w *world) { w.load(group("new", full), 0); w.delete("old") },
		"to a running group": func(w *world) { w.load(group("other", full), 1); w.load(group("old", fuller), 0) },
		"out before in": func(w *world) {
			w.load(group("old", fuller), 0)
			time.Sleep(700 * time.Millisecond)
			w.load(group("other", full), 1)
		},
		"twice": func(w *world) {
			w.load(group("new", full), 1)
			w.delete("old")
			time.Sleep(time.Second)
			w.load(group("newer", full), 0)
			w.delete("new")
		},
		"in a hold": func(w *world) {
			w.fail("sender", true)
			time.Sleep(5 * time.Second)
			w.load(group("new", full), 1)
			w.delete("old")
			time.Sleep(100 * time.Second)
			w.fail("sender", false)
		},
		"to its twin's place": func(w *world) { w.load(group("old", full), 0) },
	} {
		for movedAt := 200; movedAt < 220; movedAt += 7 {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				p := w.startPager(`route: {receiver: a, group_by: [disk], group_wait: 1s, group_interval: 2s}`)
				w.send(`disk{disk="a"} 0-400=9 400-900=1` + "\n" + fmt.Sprintf(`disk{disk="b"} 0-%d=9 %[1]d-900=1`, movedAt))
				w.load(group("old", fuller+", "+full), 0)
				w.load(group("other", ""), 1)
				w.runTo(movedAt)
				move(w)
				heard := w.runTo(390)
				assert.NotContains(t, heard, `Full{disk="a"} resolved`, "%s, at %d s", name, movedAt)
				assert.Contains(t, heard, `Full{disk="b"} resolved`, "%s, at %d s", name, movedAt)
				assert.Equal(t, []string{"a: Full fires", "a: Full fires", "a: Full resolved"}, p.told(), "%s, at %d s", name, movedAt)
				assert.Contains(t, w.runTo(600), `Full{disk="a"} resolved`, "%s, at %d s", name, movedAt)
			})
		}
	}
}

// The breach begins at 100 s, and the rule moves while it is pending. One that was gone for a minute begins anew.
func TestAPendingAlertKeepsItsStartThroughAMoveOfItsRule(t *testing.T) {
	const rule = `, interval: 20s, rules: [{alert: Full, expr: disk > 5, for: 3m}]}`
	for goneFor, latest := range map[int]int{0: 340, 60: 490} {
		for movedAt := 200; movedAt < 220; movedAt += 7 {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`disk 0-100=1 100-900=9`)
				w.load(`{name: old`+rule, 0)
				w.runTo(movedAt)
				w.delete("old")
				w.runTo(movedAt + goneFor)
				w.load(`{name: new`+rule, 1)
				assert.InDelta(t, latest-22, w.pagedAt("Full", 600), 22, "moved at %d s", movedAt)
			})
		}
	}
}

// The rule is in the second group for five seconds.
func TestARecorderWhoseMoveIsTakenBackLeavesNoStaleMarker(t *testing.T) {
	const copied = `{record: copy, expr: up}`
	for movedAt := 100; movedAt < 130; movedAt += 4 {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			put := func(name, rules string, owner int) {
				w.load(fmt.Sprintf(`{name: %s, rules: [%s]}`, name, rules), owner)
			}
			w.send(`up 0-900=1`)
			put("first", copied, 0)
			put("second", "", 1)
			w.runTo(movedAt)
			put("second", copied, 1)
			put("first", "", 0)
			w.runTo(movedAt + 5)
			put("first", copied, 0)
			put("second", "", 1)
			w.runTo(300)
			assert.NotContains(t, w.points("copy"), "stale", "moved at %d s", movedAt)
		})
	}
}
