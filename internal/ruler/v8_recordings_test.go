package ruler

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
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
	w := newV8World(t)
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
					w := newV8World(t)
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

// worldWithASlowerRecorder has just lost group g, which took its gap over from its input. A slow rule of the same metric has its last
// point in that gap. The metric busy has a breach from 100 s to 140 s after the time that is returned.
func worldWithASlowerRecorder(t *testing.T) (*world, int) {
	w := newV8World(t)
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
	return w, slow + 60
}

func TestTheOldPointsOfASlowerRecorderDoNotProlongAnInheritedGap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, _ := worldWithASlowerRecorder(t)
		assert.Contains(t, w.runTo(1400), "Busy", "a missed page")
	})
}

// mergeDroppedGap leaves of the catalog's only gap what a merged one keeps.
func (w *world) mergeDroppedGap() {
	w.mu.Lock()
	defer w.mu.Unlock()
	require.Len(w.t, w.dropped, 1)
	gap := w.dropped[0]
	gap.Metric, gap.Hashes, gap.Result = "", catalog.HashOfMetric(gap.Metric), 0
	w.dropped = []catalog.DroppedGap{gap}
}

func TestTheReaderOfAMergedGapGoesOnOnlyIfTheSuccessorWorks(t *testing.T) {
	for successor, works := range map[string]bool{recorderOfNone: true, failingRecorder: false} {
		bubble.Test(t, func(t *testing.T) {
			w := worldWithoutY(t, "50-150=1 150-900=0.5", wholeRecorder, busyAlert)
			w.load(`{name: new, interval: 20s, rules: [`+successor+`]}`, 0)
			w.delete("g")
			w.runTo(300)
			w.mergeDroppedGap()
			assert.Equal(t, works, strings.Contains(w.runTo(600), "Busy"), "whether it pages after %s", successor)
		})
	}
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

// slowWorld is some time after a window of the group slow, which it returns. The only series of group g has been left out since that window, and still is.
func slowWorld(t *testing.T, slow string) (w *world, window int) {
	w = newV8World(t)
	w.send(`other{host="z"} 0-1200=1`)
	w.load(`{name: g, interval: 20s, rules: [`+recorderOfY+`]}`, 0)
	w.load(`{name: slow, interval: 5m, rules: [`+slow+`]}`, 0)
	w.load(`{name: reader, interval: 20s, rules: [`+missingY+`]}`, 1)
	w.runTo(40)
	window = int((w.nodes[0].replicas[0].state.Group(2).Next - w.epoch) / 1000)
	w.send(fmt.Sprintf(`load{host="y"} %d-1200=1`, window+25))
	w.runTo(window + 25)
	w.fail("headroom", true)
	assert.Empty(t, w.runTo(window+90))
	return w, window
}

func TestAReaderWaitsForASlowRecorderThatTakesOverBesideOneThatGivesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, window := slowWorld(t, recorderOfY+`, {record: each, expr: other > 5, labels: {high: "yes"}}`)
		w.delete("g")
		pages := w.runTo(window + 130)
		w.fail("headroom", false)
		assert.Empty(t, pages+w.runTo(window+800), "a false page")
	})
}

func TestAReaderThatIsBehindWaitsForASlowRecorderThatHasSinceBeenMadeFaster(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, window := slowWorld(t, recorderOfY)
		w.elect(1, 9, false)
		w.delete("g")
		w.runTo(window + 130)
		w.fail("headroom", false)
		w.runTo(window + 240)
		w.load(`{name: slow, interval: 20s, rules: [`+recorderOfY+`]}`, 0)
		w.runTo(window + 360)
		w.elect(1, 1, false)
		assert.Empty(t, w.runTo(window+800), "a false page")
	})
}

// The successor is edited while the reader is behind. It has had windows all along.
func TestALaterEditOfAWorkingSuccessorHoldsNoReader(t *testing.T) {
	for name, c := range map[string]struct{ loadOfY, edited string }{
		"its series has ended":  {"50-220=1 220-900=0", `interval: 10s, rules: [` + recorderOfNone + `]`},
		"it gives other series": {"50-900=1", `interval: 20s, rules: [{record: each, expr: sum(load)}]`},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := worldWithoutY(t, c.loadOfY, wholeRecorder, busyAlert)
				w.elect(1, 9, false)
				w.load(`{name: new, interval: 20s, rules: [`+recorderOfY+`]}`, 0)
				w.delete("g")
				w.runTo(260)
				w.fail("headroom", false)
				w.runTo(500)
				w.load(`{name: new, `+c.edited+`}`, 0)
				w.runTo(560)
				w.elect(1, 1, false)
				assert.Contains(t, w.runTo(800), "Busy", "a missed page")
			})
		})
	}
}

// The reader's first rule keeps one window waiting, while the other recorder of the metric is finished. Only that window has the breach.
func TestAReaderGoesOnIfADeletedRecorderIsFinishedWhileItsWindowWaits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		brief := `{alert: Brief, expr: 'brief > 0 unless on () count(each offset 2m) > 5'}`
		w := worldWithoutY(t, "50-900=1", recorderOfOther, `{alert: Other, expr: costly_too > 5}, `+brief)
		w.delete("g")
		w.runTo(340)
		w.fail("catalog", true)
		w.delete("others")
		w.runTo(440)
		window := int((w.nodes[1].replicas[1].state.Group(3).Next - w.epoch) / 1000)
		w.send(fmt.Sprintf(`brief 0-%d=0 %[1]d-%d=1 %[2]d-900=0`, window-10, window+10))
		w.fail("suspicion", true)
		w.runTo(480)
		w.fail("catalog", false)
		w.runTo(500)
		w.fail("suspicion", false)
		assert.Contains(t, w.runTo(700), "Brief", "a missed page")
	})
}

// The other recorder of the metric is gone by the time that the reader catches up, and its results with it.
func TestAReaderThatIsBehindWaitsForARecorderThatHasSinceLeftOnlyIfItOwedASeries(t *testing.T) {
	for name, leave := range map[string]func(*world){
		"its group is deleted": func(w *world) { w.delete("others") },
		"its group is edited":  func(w *world) { w.load(`{name: others, interval: 20s, rules: [`+wholeRecorder+`]}`, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, owes := range []bool{false, true} {
				bubble.Test(t, func(t *testing.T) {
					w := worldWithoutY(t, "50-220=1 220-900=0.5", recorderOfOther, busyAlert)
					w.elect(1, 9, false)
					if owes {
						w.load(`{name: others, interval: 20s, rules: [`+recorderOfBoth+`]}`, 0)
					}
					w.delete("g")
					w.runTo(500)
					leave(w)
					w.runTo(600)
					w.elect(1, 1, false)
					assert.Equal(t, !owes, strings.Contains(w.runTo(900), "Busy"), "whether it pages, when a series is owed: %v", owes)
				})
			}
		})
	}
}

// The later recorder begins after the breach, and is gone again by the time that the reader catches up.
func TestARecorderThatWasMadeMuchLaterAndHasLeftHoldsNoReader(t *testing.T) {
	for name, leave := range map[string]func(*world){
		"its group is deleted": func(w *world) { w.delete("new") },
		"its group is edited":  func(w *world) { w.load(`{name: new, interval: 20s, rules: [`+wholeRecorder+`]}`, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := worldWithoutY(t, "50-900=1", recorderOfOther, busyAlert)
				w.elect(1, 9, false)
				w.delete("g")
				w.runTo(420)
				w.fail("headroom", false)
				w.load(`{name: new, interval: 20s, rules: [`+recorderOfY+`]}`, 0)
				w.runTo(500)
				leave(w)
				w.runTo(600)
				w.elect(1, 1, false)
				assert.Contains(t, w.runTo(900), "Busy", "a missed page")
			})
		})
	}
}

// pagesAfterALateRecorder returns those of a reader that is behind. The named group gets a slow recorder just before the breach,
// too late to be handed any series, and has lost it again by the time that the reader catches up.
func pagesAfterALateRecorder(w *world, name string, leave func()) string {
	w.elect(1, 9, false)
	w.delete("g")
	w.runTo(330)
	w.fail("headroom", false)
	w.load(`{name: `+name+`, interval: 5m, rules: [`+recorderOfY+`]}`, 0)
	w.runTo(500)
	leave()
	w.runTo(600)
	w.elect(1, 1, false)
	return w.runTo(890)
}

func TestASlowRecorderThatWasMadeTooLateAndHasLeftHoldsNoReader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := worldWithoutY(t, "50-900=1", recorderOfOther, busyAlert)
		pages := pagesAfterALateRecorder(w, "new", func() { w.load(`{name: new, interval: 5m, rules: [`+wholeRecorder+`]}`, 0) })
		assert.Contains(t, pages, "Busy", "a missed page")
	})
}

func TestASlowRecorderThatWasAddedTooLateToAnOlderGroupAndHasLeftHoldsNoReader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := worldWithoutY(t, "50-900=1", recorderOfOther, busyAlert)
		w.load(`{name: old, interval: 5m, rules: [`+wholeRecorder+`]}`, 0)
		assert.Contains(t, pagesAfterALateRecorder(w, "old", func() { w.delete("old") }), "Busy", "a missed page")
	})
}

// As in the test above, the oldest revision that is left was made late. But the rule was there in time to take over.
func TestAReaderWaitsForASlowSuccessorThatWasEditedAndHasLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := worldWithoutY(t, "50-900=1", recorderOfOther,
			`{alert: False, expr: 'count(load{host="y"} offset 6m > 0) unless count(each{host="y"} offset 6m)', for: 30s}`)
		w.load(`{name: old, interval: 5m, rules: [`+recorderOfY+`, {alert: High, expr: load > 9}]}`, 0)
		w.delete("g")
		pages := w.runTo(300)
		w.fail("headroom", false)
		w.load(`{name: old, interval: 5m, rules: [`+recorderOfY+`]}`, 0)
		pages += w.runTo(560)
		w.elect(1, 9, false)
		pages += w.runTo(1080)
		w.delete("old")
		pages += w.runTo(1140)
		w.elect(1, 1, false)
		assert.NotContains(t, pages+w.runTo(1300), "False", "a false page")
	})
}

// pagesAfterAPause returns those for the absence of host y, which has no load for a while between two windows of the slow group. With room its series
// goes on through that time. The slow group is made faster after the second window, and the reader comes to the pause only then.
func pagesAfterAPause(t *testing.T, full, behind bool, offset, others string) string {
	w := newV8World(t)
	w.send(`other{host="z"} 0-1200=1`)
	w.load(`{name: g, interval: 20s, rules: [`+recorderOfY+`]}`, 0)
	w.load(`{name: slow, interval: 5m, rules: [`+recorderOfY+`]}`, 0)
	w.load(`{name: others, interval: 20s, rules: [`+others+`]}`, 0)
	w.load(`{name: reader, interval: 20s, rules: [{alert: False, expr: 'count(load`+offset+`) unless count(each{host="y"}`+offset+`)', for: 30s}]}`, 1)
	w.runTo(40)
	window := int((w.nodes[0].replicas[0].state.Group(2).Next - w.epoch) / 1000)
	w.send(fmt.Sprintf(`load{host="y"} %d-%d=1 %[2]d-%d=0 %[3]d-1200=1`, window+25, window+130, window+220))
	w.runTo(window + 25)
	w.fail("headroom", full)
	pages := w.runTo(window + 90)
	if behind {
		w.elect(1, 9, false)
	}
	w.delete("g")
	pages += w.runTo(window + 130)
	w.fail("headroom", false)
	pages += w.runTo(window + 330)
	w.load(`{name: slow, interval: 20s, rules: [`+recorderOfY+`]}`, 0)
	pages += w.runTo(window + 420)
	w.elect(1, 1, false)
	return pages + w.runTo(window+800)
}

func TestAReaderThatIsBehindWaitsForARecorderThatWasSlowThoughItsInputPaused(t *testing.T) {
	for _, full := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			assert.NotContains(t, pagesAfterAPause(t, full, true, "", recorderOfOther), "False", "a false page when full is %v", full)
		})
	}
}

func TestAReaderWithAnOffsetWaitsForARecorderThatWasSlowThoughItsInputPaused(t *testing.T) {
	for _, full := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			assert.NotContains(t, pagesAfterAPause(t, full, false, " offset 6m", wholeRecorder), "False", "a false page when full is %v", full)
		})
	}
}

func TestAReaderWithAnOffsetWaitsForARecorderThatWasSlowThoughItsMetricIsShared(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		assert.NotContains(t, pagesAfterAPause(t, true, false, " offset 6m", recorderOfOther), "False", "a false page")
	})
}

// pagesAfterAnEditedSuccessor returns those of a reader that looks back at a breach. The metric's only series has ended with the gap.
// The named group takes over, has windows all along, and is edited before the reader gets there.
func pagesAfterAnEditedSuccessor(t *testing.T, others, successor string) string {
	w := worldWithoutY(t, "50-230=1 230-900=0", others, `{alert: Busy, expr: 'busy offset 6m > 0 unless on () count(each offset 6m) > 5'}`)
	w.load(`{name: `+successor+`, interval: 20s, rules: [`+recorderOfY+`]}`, 0)
	w.delete("g")
	w.runTo(500)
	w.load(`{name: `+successor+`, interval: 10s, rules: [`+recorderOfY+`]}`, 0)
	return w.runTo(890)
}

func TestAReaderWithAnOffsetGoesOnAfterAnEditOfANewSuccessorWhoseSeriesHasEnded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		assert.Contains(t, pagesAfterAnEditedSuccessor(t, wholeRecorder, "new"), "Busy", "a missed page")
	})
}

func TestAReaderWithAnOffsetGoesOnAfterAnEditOfAnOldSuccessorWhoseSeriesHasEnded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		assert.Contains(t, pagesAfterAnEditedSuccessor(t, recorderOfNone, "others"), "Busy", "a missed page")
	})
}

// The recorder's windows come a little after the reader's, which looks back at the time between the last short one and the next.
func TestAReaderWithAnOffsetWaitsUntilAGapIsMendedThoughTheRecorderIsThenMadeFaster(t *testing.T) {
	for _, edited := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			w := newV8World(t)
			w.send(`load{host="y"} 50-900=1` + "\n" + `wanted 0-100=0 100-900=1`)
			w.load(`{name: reader, interval: 20s, rules: [{alert: False, expr: 'wanted offset 6m > 0 unless on () each offset 6m'}]}`, 1)
			w.load(`{name: recorder, interval: 20s, rules: [{record: each, expr: load}]}`, 0)
			w.runTo(40)
			w.fail("headroom", true)
			w.runTo(240)
			w.fail("headroom", false)
			w.runTo(252)
			if !edited {
				require.NotContains(t, w.runTo(890), "False", "it pages without the edit too")
				return
			}
			w.load(`{name: recorder, interval: 10s, rules: [{record: each, expr: load}]}`, 0)
			assert.NotContains(t, w.runTo(890), "False", "a false page")
		})
	}
}
