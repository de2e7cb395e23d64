package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

var removals = map[string]func(*world){
	"deleted with its group": func(w *world) { w.delete("g") },
	"deleted alone":          func(w *world) { w.load(`{name: g, interval: 10s, rules: []}`, 0) },
	"renamed":                func(w *world) { w.load(`{name: g, interval: 10s, rules: [{alert: Hot, expr: load > 50}]}`, 0) },
	"given a label":          func(w *world) { w.load(`{name: g, rules: [{alert: High, expr: load > 50, labels: {a: b}}]}`, 0) },
}

// The tenant is still held for another sender, so the page is an early one. It has yet to meet a flush when its rule goes.
func TestABreachInAnOutagePagesThoughItsRuleIsRemovedJustAfter(t *testing.T) {
	for name, remove := range removals {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				p := w.startPager(`route: {receiver: a, group_by: [alertname]}`)
				w.send(`load{host="1"} 0-100=1 100-600=9` + "\n" + `load{host="2",late="yes"} 0-600=1`)
				w.load(`{name: g, `+highLoad, 0)
				w.runTo(60)
				w.fail("sender", true)
				w.fail("log", true)
				w.runTo(200)
				w.fail("log", false)
				assert.Contains(t, w.runTo(220), `High{host="1"} fires`)
				remove(w)
				assert.NotContains(t, w.runTo(290), `High{host="1"} resolved`, "an outside Alertmanager has it for less than it fired")
				w.fail("sender", false)
				assert.Regexp(t, `High{host="1"} resolved at 2[012]\ds`, w.runTo(400))
				assert.Equal(t, []string{"a: High1 fires"}, p.told())
			})
		})
	}
}

// The breach shows only in the rule's last window, which is a minute or more before the removal.
func TestABreachInTheLastWindowOfARemovedRulePages(t *testing.T) {
	for name, remove := range removals {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t)
				p := w.startPager(`route: {receiver: a, group_by: [alertname]}`)
				w.send(`load{host="1"} 0-240=1 240-900=9`)
				w.load(`{name: g, interval: 2m, rules: [{alert: High, expr: load > 5}]}`, 0)
				w.runTo(200)
				w.fail("agents", true)
				w.runTo(int(w.nodes[0].replicas[0].state.Group(1).Next-w.epoch)/1000 + 100)
				remove(w)
				w.runTo(500)
				w.fail("agents", false)
				w.runTo(900)
				assert.Equal(t, []string{"a: High1 fires", "a: High1 resolved"}, p.told())
			})
		})
	}
}

// The breach is found only after the deletion, and then the leader changes before its end is.
func TestANewLeaderLeavesALateBreachOfADeletedRuleToItsWindows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="1",late="yes"} 0-100=1 100-150=9 150-600=1`)
		w.load(`{name: g, `+highLoad, 0)
		w.runTo(60)
		w.fail("sender", true)
		w.runTo(200)
		w.delete("g")
		w.runTo(205)
		w.retriedUntil.Store(w.epoch + 140_000)
		assert.Contains(t, w.runTo(230), "fires from 100s")
		w.elect(0, 1, false)
		w.runTo(235)
		w.fail("sender", false)
		assert.Contains(t, w.runTo(500), `High{host="1", late="yes"} resolved at 150s`)
	})
}
