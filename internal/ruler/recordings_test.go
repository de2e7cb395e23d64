package ruler

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/release"
)

const (
	recorderOfY     = `{record: each, expr: 'load{host="y"} > 0'}`
	recorderOfNone  = `{record: each, expr: load > 5}`
	recorderOfOther = `{record: each, expr: other}`
	// recorderOfBoth fails while host y has a load of 0.5.
	recorderOfBoth = `{record: each, expr: 'other or load * on () group_left () (load == 0.5 or vector(1))'}`
	missingY       = `{alert: False, expr: 'count(load{host="y"} > 0) unless count(each{host="y"})', for: 30s}`
	busyAlert      = `{alert: Busy, expr: 'busy > 0 unless on () count(each) > 5'}`
)

// worldWithoutY is at 220 s. The only series of group g has been left out since 50 s, and still is. The metric busy has a breach from 340 s to 380 s.
func worldWithoutY(t *testing.T, loadOfY, others, reader string) *world {
	w := newWorld(t, "http://a")
	w.send(`load{host="x"} 0-900=1` + "\n" + `load{host="y"} ` + loadOfY + "\n" + `other{host="z"} 0-900=1` + "\n" + `busy 0-340=0 340-380=1 380-900=0`)
	w.load(`{name: g, interval: 20s, rules: [`+recorderOfY+`]}`, 0)
	w.load(`{name: others, interval: 20s, rules: [`+others+`]}`, 0)
	w.load(`{name: reader, interval: 20s, rules: [`+reader+`]}`, 1)
	w.runTo(40)
	w.fail("headroom", true)
	assert.Empty(t, w.runTo(220))
	return w
}

// The metric has a second recorder. The successor fails until 400 s, and again from 440 s.
func TestAReaderWaitsForTheFirstResultOfAMovedRecordersSuccessor(t *testing.T) {
	addFailing := func(w *world) { w.load(`{name: new, interval: 20s, rules: [`+failingRecorder+`]}`, 0) }
	for name, c := range map[string]struct {
		succeed, then func(*world)
	}{
		"it is slow":               {succeed: func(w *world) { w.load(`{name: new, interval: 5m, rules: [`+recorderOfY+`]}`, 0) }},
		"it is the second, edited": {succeed: func(w *world) { w.load(`{name: others, interval: 20s, rules: [`+recorderOfBoth+`]}`, 0) }},
		"it is beside the reader":  {succeed: func(w *world) { w.load(`{name: reader, interval: 20s, rules: [`+missingY+`, `+failingRecorder+`]}`, 1) }},
		"every node restarts": {addFailing, func(w *world) {
			for i := range nodes {
				w.restart(i)
			}
		}},
		"the reader falls behind both failures": {addFailing, func(w *world) {
			w.elect(1, 9, false)
			w.runTo(520)
			w.elect(1, 1, false)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := worldWithoutY(t, "50-150=1 150-400=0.5 400-440=1 440-600=0.5", recorderOfOther, missingY)
				c.succeed(w)
				w.delete("g")
				pages := w.runTo(260)
				w.fail("headroom", false)
				if c.then != nil {
					c.then(w)
				}
				assert.NotContains(t, pages+w.runTo(590), "False", "a false page")
			})
		})
	}
}

func TestAReaderOfAMovedRecorderGoesOnUnlessASuccessorOwesAResult(t *testing.T) {
	add := func(w *world, rule string) { w.load(`{name: new, interval: 20s, rules: [`+rule+`]}`, 0) }
	for name, c := range map[string]struct {
		loadOfY, others string
		leave           func(*world)
	}{
		"the successor has no series": {"50-900=1", wholeRecorder, func(w *world) { add(w, recorderOfNone); w.delete("g") }},
		"the rule is only dropped":    {"50-900=1", recorderOfOther, func(w *world) { w.delete("g") }},
		"the gap has ended before": {"50-150=1 150-900=0.5", recorderOfOther, func(w *world) {
			w.fail("headroom", false)
			add(w, failingRecorder)
			w.runTo(280)
			w.delete("g")
		}},
		"a rule that fails is made much later": {"50-150=1 150-900=0.5", recorderOfOther, func(w *world) {
			w.delete("g")
			w.runTo(300)
			add(w, failingRecorder)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := worldWithoutY(t, c.loadOfY, c.others, busyAlert)
				c.leave(w)
				assert.Contains(t, w.runTo(600), "Busy", "a missed page")
			})
		})
	}
}

// The second recorder is slow. Just after one of its windows it is edited to take over host y, or host y begins and is its own too.
func TestAReaderWaitsForTheNextWindowOfASlowRecorderThatTakesOver(t *testing.T) {
	for name, edited := range map[string]bool{"it is edited": true, "the series is new to it": false} {
		t.Run(name, func(t *testing.T) {
			for _, full := range []bool{false, true} {
				bubble.Test(t, func(t *testing.T) {
					w := newWorld(t, "http://a")
					w.send(`other{host="z"} 0-1200=1`)
					w.load(`{name: g, interval: 20s, rules: [`+recorderOfY+`]}`, 0)
					slow := recorderOfY
					if edited {
						slow = recorderOfOther
					}
					w.load(`{name: slow, interval: 5m, rules: [`+slow+`]}`, 0)
					w.load(`{name: reader, interval: 20s, rules: [`+missingY+`]}`, 1)
					w.runTo(40)
					window := int((w.nodes[0].replicas[0].state.Group(2).Next - w.epoch) / 1000)
					w.send(fmt.Sprintf(`load{host="y"} %d-1200=1`, window+25))
					w.runTo(window + 25)
					w.fail("headroom", full)
					pages := w.runTo(window + 90)
					if edited {
						w.load(`{name: slow, interval: 5m, rules: [`+recorderOfBoth+`]}`, 0)
					}
					w.delete("g")
					pages += w.runTo(window + 130)
					w.fail("headroom", false)
					assert.Empty(t, pages+w.runTo(window+800), "a false page when full is %v", full)
				})
			}
		})
	}
}

// The rule that leaves has taken its gap over from its input. A slow rule of the same metric has its last point in that gap.
func TestTheOldPointsOfASlowerRecorderDoNotProlongAnInheritedGap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`costly{host="a"} 0-1500=1` + "\n" + `other{host="z"} 0-1500=1`)
		w.load(`{name: input, interval: 20s, rules: [`+holedRecorder+`]}`, 0)
		w.load(`{name: g, interval: 20s, rules: [{record: each, expr: 'count_over_time(holed[10m])'}]}`, 0)
		w.load(`{name: slow, interval: 5m, rules: [`+recorderOfOther+`]}`, 0)
		w.load(`{name: reader, interval: 20s, rules: [`+busyAlert+`]}`, 1)
		w.runTo(300)
		w.fail("bug-in-rule", true)
		w.runTo(400)
		w.fail("bug-in-rule", false)
		w.runTo(500)
		slow := int((w.nodes[0].replicas[0].state.Group(3).Next - w.epoch) / 1000)
		w.send(fmt.Sprintf(`busy 0-%d=0 %[1]d-%d=1 %[2]d-1500=0`, slow+160, slow+200))
		w.runTo(slow + 60)
		w.delete("g")
		assert.Contains(t, w.runTo(1400), "Busy", "a missed page")
	})
}

func TestNoResultsAreKeptBeforeTheUpgradeIsFinalized(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		synctest.Wait()
		for _, n := range w.nodes {
			n.scheduler.cfg.ClusterVersion = func() release.Version { return release.KnownResults - 1 }
		}
		w.send(`load{host="y"} 50-150=1 150-900=0.5`)
		w.load(`{name: g, interval: 20s, rules: [`+recorderOfY+`]}`, 0)
		w.load(`{name: reader, interval: 20s, rules: [{alert: False, expr: 'load unless on () each', for: 30s}]}`, 1)
		w.fail("headroom", true)
		pages := w.runTo(220)
		rule := w.nodes[0].replicas[0].state.Group(1).Rules[0]
		assert.NotZero(t, rule.Gap)
		assert.Zero(t, rule.Gap.Result, "a node of the last release cannot decode that")
		assert.Zero(t, rule.Results, "a node of the last release cannot decode that")
		w.load(`{name: new, interval: 20s, rules: [`+failingRecorder+`]}`, 0)
		w.delete("g")
		assert.NotContains(t, pages+w.runTo(480), "False", "a false page")
	})
}

// The last node's replica of the successor's partition hears nothing from before the move.
func TestAReaderAsksAnotherNodeForTheResultsThatItsOwnReplicaLacks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := worldWithoutY(t, "50-900=1", wholeRecorder, busyAlert)
		w.elect(0, nodes-1, false)
		w.elect(1, nodes-1, false)
		w.elect(0, 0, true)
		w.load(`{name: new, interval: 20s, rules: [`+recorderOfNone+`]}`, 0)
		w.delete("g")
		assert.Contains(t, w.runTo(450), "Busy", "a missed page")
	})
}
