package ruler

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// Both rules record every minute, but for the ten in which one needs a lost block.
func TestARangeOfHoursDoesNotPageForAHole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="a"} 0-5000=1`)
		w.load(`{name: g, interval: 1m, rules: [{record: each, expr: load}, `+weeklyRecorder+`]}`, 0)
		w.runTo(130)
		w.fail("block", true)
		w.runTo(730)
		w.fail("block", false)
		w.runTo(900)
		w.load(`{name: reader, interval: 1m, rules: [{alert: Few, expr: 'count_over_time(weekly[2h]) < count_over_time(each[2h]) - 3'}]}`, 1)
		assert.Empty(t, w.runTo(4700), "a false page")
		assert.Contains(t, w.status(), "Few fails: the output of weekly has a gap since")
	})
}

const (
	// holeRecorders record costly as holed, and load as whole. fewPoints is true only of a hole in holed.
	holeRecorders = `{record: whole, expr: load}, {record: holed, expr: costly}`
	fewPoints     = `count_over_time(holed[2h]) < count_over_time(whole[2h]) - 2`
)

func (w *world) loadSlowly(name, rules string) {
	owner := 1
	if name == "g" {
		owner = 0
	}
	w.load(`{name: `+name+`, interval: 2m, rules: [`+rules+`]}`, owner)
}

// makeHole has the recorder of holed set aside for ten minutes.
func (w *world) makeHole(from int) {
	w.runTo(from)
	w.fail("bug-in-rule", true)
	w.runTo(from + 600)
	w.fail("bug-in-rule", false)
	w.runTo(from + 900)
}

// The hole lasts from 300 s to 900 s, so it suspends its readers until 4,500 s, and leaves their range at 8,100 s.
func TestNoReaderOfAnOldHolePagesForIt(t *testing.T) {
	for name, groups := range map[string][2]string{
		"in its own group":               {`{alert: False, expr: '` + fewPoints + `'}`, ``},
		"through an offset":              {``, `{alert: False, expr: 'whole offset 100m unless count_over_time(holed[3m] offset 100m)'}`},
		"through a subquery":             {``, `{alert: False, expr: 'max_over_time((whole unless count_over_time(holed[3m]))[2h:1m])'}`},
		"through two recorders":          {`{record: few, expr: '` + fewPoints + `'}`, `{record: ever, expr: 'max_over_time(few[70m])'}, {alert: False, expr: ever}`},
		"before its recorder":            {`{record: again, expr: few}, {record: few, expr: '` + fewPoints + `'}`, `{alert: False, expr: again}`},
		"through rules in reverse order": {`{record: few, expr: '` + fewPoints + `'}`, `{record: last, expr: again}, {record: again, expr: few}, {alert: False, expr: last}`},
		"beside a wait":                  {``, weeklyAlert + `, {alert: False, expr: '` + fewPoints + `'}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newV8World(t)
				w.send(`load{host="a"} 0-14000=1`)
				w.send(`costly{host="a"} 0-14000=1`)
				w.loadSlowly("g", strings.TrimSuffix(holeRecorders+", "+groups[0], ", "))
				if groups[1] != "" {
					w.loadSlowly("reader", groups[1])
				}
				w.makeHole(300)
				assert.NotContains(t, w.runTo(5000), "False")
				for i := range nodes {
					w.restart(i)
				}
				w.fail("bucket", true) // A group that then waits is evaluated early.
				assert.NotContains(t, w.runTo(5600), "False")
				w.fail("bucket", false)
				end := 8700
				if strings.Contains(groups[1], "ever") {
					end += 4500
				}
				assert.NotContains(t, w.runTo(end), "False")
				assert.NotContains(t, w.status(), "fails", "it never resumes")
			})
		})
	}
}

// Both series breach from 5,000 s to 6,000 s, and again from 7,000 s on.
func TestAnOldHoleDelaysOnlyWhatItCouldChange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="a"} 0-5000=1 5000-6000=9 6000-7000=1 7000-9000=9`)
		w.send(`costly{host="a"} 0-5000=1 5000-6000=9 6000-7000=1 7000-9000=9`)
		w.loadSlowly("g", holeRecorders)
		w.loadSlowly("reader", `{alert: Peak, expr: 'max_over_time(holed[2h]) > 5'}, {alert: Mean, expr: 'avg_over_time(holed[2h]) > 1.5'}, `+
			`{alert: Either, expr: 'load > 5 or (load > 3 and avg_over_time(holed[2h]) > 1.5)'}, {alert: Early, expr: 'sum_over_time(holed[2h]) < 45'}, `+
			`{alert: Both, expr: 'max_over_time(holed[2h]) > 5 and load > 5'}`)
		w.makeHole(300)
		pages := w.runTo(5400)
		assert.Contains(t, pages, `Peak{host="a"} fires`)
		assert.Contains(t, pages, `Either{host="a"} fires`)
		pages += w.runTo(6400)
		assert.Contains(t, pages, `Either{host="a"} resolved`)
		assert.Contains(t, pages, `Both{host="a"} resolved`)
		pages += w.runTo(8000)
		assert.NotContains(t, pages, "Mean")
		assert.NotContains(t, pages, "Early", "it has fired since before the hole, and the sum is not known")
		pages = w.runTo(8600)
		assert.Contains(t, pages, `Mean{host="a"} fires`, "a missed page")
		assert.Contains(t, pages, `Early{host="a"} resolved`)
	})
}

func TestRulesThatReadEachOtherGetOverAHole(t *testing.T) {
	const first, second = `{record: first, expr: 'holed or second'}`, `{record: second, expr: first}`
	const monthly = `{record: monthly, expr: 'max_over_time(load[30d])'}`
	for _, groups := range [][2]string{{first + ", " + second, `{record: unrelated, expr: load}`}, {first, second}, {first + ", " + second + ", " + monthly, monthly}} {
		bubble.Test(t, func(t *testing.T) {
			w := newV8World(t)
			w.send(`costly{host="a"} 0-6000=1`)
			w.loadSlowly("g", holeRecorders+", "+groups[0])
			w.loadSlowly("other", groups[1])
			w.makeHole(300)
			w.runTo(5400)
			assert.NotContains(t, w.status(), "fails")
		})
	}
}

func TestARuleThatReadsAFixedTimeInAHoleDoesNotPageForIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="a"} 0-2000=1`)
		w.send(`costly{host="a"} 0-2000=1`)
		w.loadSlowly("g", holeRecorders)
		w.makeHole(300)
		w.loadSlowly("reader", fmt.Sprintf(`{alert: False, expr: 'whole unless count_over_time(holed[3m] @ %d)'}, `+
			`{alert: Before, expr: 'count_over_time(holed[3m] @ %d)'}`, w.epoch/1000+800, w.epoch/1000+250))
		pages := w.runTo(1800)
		assert.NotContains(t, pages, "False", "a false page")
		assert.Contains(t, pages, "Before", "a missed page")
	})
}

// The series of host y are left out from 200 s to 900 s. Both hosts are high from 5,000 s to 5,500 s, and x has every point.
func TestSeriesThatWereLeftOutHoldNoAlertOfAnotherForItsWholeRange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="x"} 0-5000=1 5000-5500=90 5500-7000=-900`)
		w.send(`load{host="y"} 200-900=-9000 900-5000=1 5000-5500=90 5500-7000=-900`)
		w.loadSlowly("g", `{record: each, expr: load}`)
		w.loadSlowly("reader", `{alert: Mean, expr: 'avg_over_time(each[2h]) > 3', labels: {severity: page}}, {alert: Total, expr: 'sum(avg_over_time(each[2h])) > 6'}`)
		w.runTo(180)
		w.fail("headroom", true)
		w.runTo(900)
		w.fail("headroom", false)
		pages := w.runTo(6500)
		assert.Regexp(t, `Mean{host="x".*} fires`, pages, "a missed page")
		assert.Regexp(t, `Mean{host="x".*} resolved`, pages)
		assert.NotContains(t, pages, `host="y"`, "a false page")
		assert.NotContains(t, pages, "Total", "a false page")
	})
}

// Each group reads the other. Only in the last two cases does a rule read its own output too, and the range feeds their circle.
func TestAnOldHoleIsPassedOnBetweenGroupsThatReadEachOther(t *testing.T) {
	const few, alert = `{record: few, expr: '` + fewPoints + `'}`, `{alert: False, expr: again}`
	const circle = `{record: back, expr: 'few or (again unless again)'}`
	for name, groups := range map[string][3]string{
		"from the range":   {few + ", " + alert, `{record: again, expr: few}`},
		"to the range":     {`{record: again, expr: few}, ` + alert, few},
		"round a circle":   {few + ", " + circle + ", " + alert, `{record: again, expr: back}`},
		"within one group": {few, `{record: unrelated, expr: load}`, `{record: again, expr: back}, ` + circle + ", " + alert},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newV8World(t)
				w.send(`load{host="a"} 0-12500=1`)
				w.send(`costly{host="a"} 0-12500=1`)
				w.loadSlowly("g", holeRecorders+", "+groups[0])
				w.loadSlowly("other", groups[1])
				if groups[2] != "" {
					w.loadSlowly("third", groups[2])
				}
				w.makeHole(300)
				assert.NotContains(t, w.runTo(12400), "False", "a false page")
				assert.NotContains(t, w.status(), "fails", "it never resumes")
			})
		})
	}
}

// Both hosts are low, but a is high from 5,000 s to 5,300 s. Host gone stops in the hole, where the range begins from 7,500 s on.
func TestAnAlertIsResolvedOnlyByPointsThatAreStored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`costly{host="a"} 0-5000=1 5000-5300=9 5300-8500=1` + "\n" + `costly{host="gone"} 0-550=1`)
		w.loadSlowly("g", holeRecorders+`, {alert: Low, expr: 'max_over_time(holed[2h]) < 5'}`)
		w.makeHole(300)
		pages := w.runTo(7740)
		assert.Contains(t, pages, `Low{host="a"} resolved`)
		assert.NotContains(t, pages, `Low{host="gone"} resolved`, "a false resolution")
		assert.Contains(t, w.runTo(8500), `Low{host="gone"} resolved`)
	})
}

// The rule is so long that its query is too large once the points in the gaps are counted too.
func TestAnAlertThatAGapCannotHaveCausedPagesThoughItsPointsCannotBeCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="x"} 0-4700=1 4700-5000=90 5000-5600=1` + "\n" + `load{host="y"} 200-5600=1`)
		w.loadSlowly("g", `{record: each, expr: load, labels: {n: a}}, {record: each, expr: load, labels: {n: b}}, {record: each, expr: load, labels: {n: c}}`)
		w.loadSlowly("reader", `{alert: Other, expr: each > 100}`)
		w.runTo(180)
		w.fail("headroom", true)
		w.runTo(900)
		w.fail("headroom", false)
		w.runTo(4400)
		selector := `each{n="a", host!="` + strings.Repeat("z", 70<<10) + `"}`
		w.loadSlowly("reader", `{alert: Peak, expr: 'max_over_time(`+selector+`[2h]) > 50'}`)
		assert.Contains(t, w.runTo(5200), `Peak{host="x", n="a"} fires`, "a missed page")
	})
}

// Host y is left out until 1,200 s, and host z from 1,500 s to 1,700 s, which extends the gap. At about 8,000 s the range covers
// as many of the new windows in the gap as y has points there.
func TestASeriesThatWasLeftOutDoesNotSeemWholeOnceItsRecorderIsSlower(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="y"} 200-1200=-9000 1200-9000=9` + "\n" + `load{host="z"} 1500-9000=1`)
		w.load(`{name: g, interval: 1m, rules: [{record: each, expr: load}]}`, 0)
		w.loadSlowly("reader", `{alert: Mean, expr: 'avg_over_time(each[2h]) > 3'}`)
		for i, at := range []int{180, 1200, 1480, 1700} {
			w.runTo(at)
			w.fail("headroom", i%2 == 0)
		}
		w.runTo(1900)
		w.loadSlowly("g", `{record: each, expr: load}`)
		assert.NotContains(t, w.runTo(8300), "Mean", "a false page")
	})
}

// As above, but the gap's last two windows are at 1,580 s and 1,640 s, and y has a point in only one of them.
func TestASeriesThatMissesTheEndOfAGapDoesNotSeemWholeOnceItsRecorderIsSlower(t *testing.T) {
	for name, points := range map[string]string{"it ends": `1200-1590=9`, "it pauses": `1200-1570=9 1600-9000=9`} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newV8World(t)
				w.send(`load{host="z"} 1500-9000=1`)
				for span := range strings.FieldsSeq(`200-1200=-9000 ` + points) {
					w.send(`load{host="y"} ` + span)
				}
				w.load(`{name: g, interval: 1m, rules: [{record: each, expr: load}]}`, 0)
				w.loadSlowly("reader", `{alert: Mean, expr: 'avg_over_time(each[2h]) > 3'}`)
				for i, at := range []int{180, 1200, 1480, 1700} {
					w.runTo(at)
					w.fail("headroom", i%2 == 0)
				}
				w.runTo(1900)
				w.loadSlowly("g", `{record: each, expr: load}`)
				assert.NotContains(t, w.runTo(8300), "Mean", "a false page")
			})
		})
	}
}

// As above, but a series that would have the same alert is low, and all its points belong in the hole. So the recorded points are the same.
func TestASeriesThatLiesWhollyInAHoleKeepsAnAlertThatOverwritesItsLabel(t *testing.T) {
	for name, hole := range map[string]bool{"with the hole": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newV8World(t)
				w.send(`costly{host="a",team="x"} 0-5000=1 5000-5600=9` + "\n" + `costly{host="a",team="y"} 400-550=1`)
				w.loadSlowly("g", holeRecorders+`, {alert: Overwrites, expr: 'max_over_time(holed[2h]) < 5', labels: {team: ops}}`)
				require.Contains(t, w.runTo(300), `Overwrites{host="a", team="ops"} fires`)
				if hole {
					w.makeHole(300)
				}
				assert.NotContains(t, w.runTo(5500), "resolved", "a false resolution")
			})
		})
	}
}

// Host y is left out from 200 s to 900 s, and later its recorder runs a sixth as often. The range leaves the gap at about 4,800 s,
// but the gap counts for one of the longer intervals more. Host x is high for a part of that time.
func TestAnAlertPagesAsItsRangeLeavesAGapWhoseRecorderIsNowSlower(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="x"} 0-5200=1` + "\n" + `load{host="y"} 200-5200=1` + "\n" + `costly{host="x"} 0-4900=1 4900-5000=9 5000-5200=1`)
		w.load(`{name: g, interval: 50s, rules: [{record: each, expr: load}]}`, 0)
		w.load(`{name: reader, interval: 1m, rules: [{alert: High, expr: 'costly > 5 and max_over_time(each[65m]) > 0'}]}`, 1)
		w.runTo(180)
		w.fail("headroom", true)
		w.runTo(900)
		w.fail("headroom", false)
		w.runTo(1200)
		w.load(`{name: g, interval: 5m, rules: [{record: each, expr: load}]}`, 0)
		assert.Contains(t, w.runTo(5200), `High{host="x"} fires`, "a missed page")
	})
}
