package ruler

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// owingWorld is at 60 s, when a trouble begins that makes the recorder of each owe its windows. From 100 s on, host b
// would be a new series of each, and the metric calm breaches until 160 s. The readers fire only if each lacks a
// series.
func owingWorld(w *world, trouble string) *world {
	for _, metric := range []string{"costly", "up"} {
		w.send(metric + `{host="a"} 0-2000=1` + "\n" + metric + `{host="b"} 100-2000=1`)
	}
	w.send(`calm 0-100=1 100-160=9 160-2000=1`)
	w.loadRules(`{record: each, expr: 'costly and last_over_time(costly[1w])'}, {alert: Own, expr: up unless each},` +
		` {record: free, expr: calm}, {alert: Free, expr: sum(free) > 5}`)
	w.load(`{name: reader, interval: 10s, rules: [{alert: Short, expr: up unless each, for: 20s},`+
		` {alert: FreeToo, expr: sum(free) > 5}]}`, 1)
	w.runTo(60)
	w.fail(trouble, true)
	return w
}

var causesOfOwing = []string{"headroom", "memory", "sandbox", "kernels", "bug-in-engine", "block"}

func TestOnlyTheReadersOfARecorderWaitForTheWindowThatItOwes(t *testing.T) {
	for _, trouble := range causesOfOwing {
		bubble.Test(t, func(t *testing.T) {
			w := owingWorld(newWorld(t, "http://a"), trouble)
			assert.Regexp(t, `^a: FreeToo{} fires from 10\ds\na: Free{} fires from 10\ds\n(a: Tidemark.*\n)?$`,
				w.runTo(130), trouble)
			w.restart(1)
			w.elect(0, 1, false)
			pages := w.runTo(500)
			assert.Contains(t, pages, "fires: owed: rule each owes this window", trouble)
			assert.Contains(t, w.remedy, "tidemark rules skip --tenant acme ns g", trouble)
			assert.Contains(t, w.status(), "waits for dependency: group ns/g has yet to write", trouble)

			w.fail(trouble, false)
			pages += w.runUntilHeard(delayedAlert+`{severity="critical"} resolved`, 1500)
			assert.NotRegexp(t, "Own|Short", pages, "a false page, after %s", trouble)
			assert.NotContains(t, w.status(), "waits", trouble)
		})
	}
}

func TestSkippingLeavesAPlainHoleAndGivesUpNoLaterWindow(t *testing.T) {
	for _, trouble := range causesOfOwing {
		bubble.Test(t, func(t *testing.T) {
			w := owingWorld(newWorld(t, "http://a"), trouble)
			require.NotContains(t, w.runTo(205), "Short", trouble)
			w.skip("g")
			assert.Regexp(t, `Short{host="b"} fires from 12\ds`, w.runTo(260), trouble)
			if trouble != "headroom" && trouble != "memory" {
				assert.Regexp(t, `^[^\n]* 40s=1 50s=stale\n$`, w.points("each"), trouble)
			}
			assert.Contains(t, w.status(), "g: next window 210s, waits for owed", trouble)
		})
	}
}

func TestATenantThatAlwaysSkipsOwesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.tenant.Settings.SkipOwedWindows = true
		assert.Contains(t, owingWorld(w, "kernels").runTo(100), `Short{host="a"} fires`)
		assert.NotContains(t, w.status(), "waits")
	})
}

// A skip that is dated a year ahead would give up every window until then.
func TestASkipUnderAWrongDateEndsWhenTheDateIsSetRight(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := owingWorld(newWorld(t, "http://a"), "kernels")
		w.ahead.Store(365 * 24 * 3_600_000)
		w.skip("g")
		w.ahead.Store(0)
		assert.NotContains(t, w.runTo(200), "Short", "a false page")
	})
}

// Neither a cheaper expression nor a deletion says that the readers may judge a hole, or the new values by their old
// thresholds.
func TestAnEditGivesUpNoWindow(t *testing.T) {
	for name, edit := range map[string]func(*world){
		"a cheaper expression": func(w *world) { w.loadRules(`{record: each, expr: costly}`) },
		"a move": func(w *world) {
			w.load(`{name: new, interval: 10s, rules: [{record: each, expr: costly}]}`, 1)
			w.delete("g")
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := owingWorld(newWorld(t, "http://a"), "block")
			w.runTo(200)
			edit(w)
			assert.NotContains(t, w.runTo(500), "Short", "a false page after %s", name)
			assert.Contains(t, w.remedy, "tidemark rules skip --tenant acme ns g", name)
			w.skip("g")
			assert.Regexp(t, `Short{host="a"} resolved at 2[01]\ds`, w.runTo(1600), name)
			assert.NotContains(t, w.status(), "waits", name)
			assert.Len(t, w.RuleRevisions(""), 2, name)
		})
	}
}

// Host b has had no room since 100 s. Host a breaches from 200 s to 260 s.
func TestAnAlertOnAStoredSeriesIsOnTimeWhileItsRecorderOwes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-200=1 200-260=9 260-600=1` + "\n" + `load{host="b"} 100-150=9 150-600=1`)
		w.loadRules(`{record: each, expr: 'max by (host) (load)'}, {alert: Own, expr: each > 5}`)
		w.load(`{name: reader, interval: 10s, rules: [{alert: Other, expr: each > 5}]}`, 1)
		w.runTo(60)
		w.fail("headroom", true)
		assert.Regexp(t, `^(a: (Own|Other){host="a"} fires from 20\ds\n){2}$`, w.runTo(235))
		assert.Regexp(t, `^(a: (Own|Other){host="a"} resolved at 26\ds\n){2}$`, w.runTo(300))
		w.fail("headroom", false)
		assert.Regexp(t, `^(a: (Own|Other){host="b"} (fires from 10|resolved at 15)\ds\n){4}$`, w.runTo(500))
	})
}

// Host b is high throughout, and has no room for ten minutes. Its recorder then catches up slowly, beside early passes.
func TestASeriesThatGetsRoomIsNotRecordedAheadOfItsOwedWindows(t *testing.T) {
	checkFaultsOnlyDelay(t, func(p *play) {
		p.send(`load{host="a"} 0-1100=1` + "\n" + `load{host="b"} 100-1100=9`)
		p.loadRules(`{record: each, expr: 'max by (host) (load)'}`)
		p.load(`{name: reader, interval: 10s, rules: [{alert: High, expr: each > 5}]}`, 1)
		p.until(60)
		p.fault("headroom", true)
		p.until(700)
		p.fault("speed", true)
		p.fault("headroom", false)
		p.until(760)
		p.fault("speed", false)
		p.until(1100)
	})
}

func TestARuleWithoutRoomStillReadsThePreviousValueOfALaterRule(t *testing.T) {
	checkFaultsOnlyDelay(t, func(p *play) {
		p.send(`load{host="a"} 0-200=1` + "\n" + `load{host="b"} 100-200=1`)
		p.loadRules(`{record: previous, expr: load * scalar(tally)}, {record: tally, expr: time() % 1000}`)
		p.until(60)
		p.fault("headroom", true)
		p.until(150)
		p.fault("headroom", false)
		p.until(200)
	})
}

// Neither alert can be evaluated early, and the pattern matches no ALERTS.
func TestAnAlertWaitsForRoomForItsOwnSeriesOnlyIfARuleReadsThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load 0-100=1 100-160=9 160-600=1`)
		w.load(`{name: g, interval: 10s, limit: 9, rules: [
			{alert: Unread, expr: load > 5}, {alert: Read, expr: load > 5},
			{alert: Pattern, expr: 'count({__name__=~"lo.*"}) > 5'},
			{alert: Reader, expr: 'count(ALERTS{alertname="Read"})'}]}`, 0)
		w.runTo(60)
		w.fail("headroom", true)
		assert.Equal(t, "a: Unread{} fires from 100s\n", w.runTo(130))
		w.runTo(200)
		w.fail("headroom", false)
		assert.Regexp(t, `^(a: Read(er)?{} (fires from 100s|resolved at 160s)\n){4}$`, w.runTo(400))
	})
}

// In each interval the rule tries its window, and records ahead.
func TestARecorderThatOwesIsQueriedAtMostTwiceInAnInterval(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := owingWorld(newWorld(t, "http://a"), "headroom")
		w.runTo(200)
		var queries atomic.Int64
		w.beforeQuery.Store(new(func(expr string) {
			if strings.Contains(expr, "[1w]") {
				queries.Add(1)
			}
		}))
		w.runTo(500)
		assert.LessOrEqual(t, queries.Load(), int64(2*30))
	})
}

// The trouble begins after the old group's last window, and before it has learnt which series its successor goes on
// with.
func TestAHandoverThatIsOwedHoldsOnlyTheReadersOfItsMetric(t *testing.T) {
	for _, trouble := range []string{"bug-in-engine", "block"} {
		checkFaultsOnlyDelay(t, func(p *play) {
			const each = `{record: each, expr: 'costly and last_over_time(costly[1w])'`
			const free = `{record: free, expr: calm}, {alert: Free, expr: sum(free) > 5}`
			p.send(`costly{host="a"} 0-500=3` + "\n" + `calm 0-200=1 200-260=9 260-500=1`)
			p.load(`{name: g, interval: 1m, rules: [`+each+`}, `+free+`]}`, 0)
			p.load(`{name: reader, interval: 10s, rules: [{alert: Twice, expr: sum(each) > 5}]}`, 1)
			p.until(100)
			p.load(`{name: new, interval: 10s, rules: [`+each+`, labels: {team: ops}}]}`, 1)
			p.load(`{name: g, interval: 1m, rules: [`+free+`]}`, 0)
			p.fault(trouble, true)
			p.until(290)
			assert.Contains(t, p.heard, "Free{} fires", trouble)
			p.fault(trouble, false)
			p.until(600)
			assert.NotContains(t, p.heard, "Twice", "a false page")
		})
	}
}

// The recorder leaves a gap until the upgrade is finalized, and owes its windows from then on.
func TestFinalizingAnUpgradeInAGapPagesNobody(t *testing.T) {
	for _, trouble := range causesOfOwing {
		bubble.Test(t, func(t *testing.T) {
			w := owingWorld(newV8World(t), trouble)
			w.load(`{name: late, interval: 10s, rules: [
				{alert: Late, expr: up offset 3m unless each offset 3m, for: 20s}]}`, 1)
			pages := w.runTo(200)
			require.Len(t, w.nodes[0].replicas[0].state.Lanes(1), 1, "version 8 has no lanes")
			w.leavesGaps.Store(false)
			pages += w.runTo(300)
			require.Contains(t, w.status(), "waits for owed", trouble)
			w.fail(trouble, false)
			assert.NotRegexp(t, "Own|Short|Late", pages+w.runTo(900), "a false page, after %s", trouble)
			assert.NotRegexp(t, "waits|fails", w.status(), trouble)
		})
	}
}

const (
	eachRecorder = `{record: each, expr: 'max by (host) (load)'}`
	highTotal    = `{alert: High, expr: sum(each) > 5}`
	// holeRecorders record costly as holed, and load as whole. falseAlert fires only for a hole in holed.
	wholeRecorder = `{record: whole, expr: load}`
	holedRecorder = `{record: holed, expr: costly}`
	holeRecorders = wholeRecorder + ", " + holedRecorder
	falseAlert    = `{alert: False, expr: 'count_over_time(holed[2h]) < count_over_time(whole[2h]) - 2'}`

	recorderOfY     = `{record: each, expr: 'load{host="y"} > 0'}`
	recorderOfNone  = `{record: each, expr: load > 5}`
	recorderOfOther = `{record: each, expr: other}`
	// recorderOfBoth fails while host y has a load of 0.5.
	recorderOfBoth = `{record: each, expr: 'other or load * on () group_left () (load == 0.5 or vector(1))'}`
	missingY       = `{alert: False, expr: 'count(load{host="y"} > 0) unless count(each{host="y"})', for: 30s}`
	busyAlert      = `{alert: Busy, expr: 'busy > 0 unless on () count(each) > 5'}`
)

func (w *world) loadSlowly(name, rules string) {
	owner := 1
	if name == "g" {
		owner = 0
	}
	w.load(`{name: `+name+`, interval: 2m, rules: [`+rules+`]}`, owner)
}

// The histories below each lost a page, or sent a false one, while recorders left gaps.

func TestABreachOfATotalPagesThoughOneOfItsSeriesHadNoRoom(t *testing.T) {
	const failing = `{record: each, expr: 'max by (host) (load * on () group_left () (load == 0.5 or vector(1)))'}`
	for _, c := range []struct {
		loadOfY string
		groups  []string
	}{
		{"50-500=1", []string{eachRecorder, highTotal}},
		{"50-150=-20 150-250=0.5", []string{failing + `, {alert: High, expr: max(each) > 5, for: 70s}`}},
	} {
		pages := checkFaultsOnlyDelay(t, func(p *play) {
			p.send(`load{host="x"} 0-100=1 100-200=9 200-500=1` + "\n" + `load{host="y"} ` + c.loadOfY)
			for i, rules := range c.groups {
				p.load(fmt.Sprintf(`{name: g%d, interval: 20s, rules: [%s]}`, i, rules), i)
			}
			p.until(40)
			p.fault("headroom", true)
			p.until(300)
			p.fault("headroom", false)
			p.until(500)
		})
		assert.Contains(t, pages, "High{} fires", "a missed page")
	}
}

// setAsideForTenMinutes is the fault of a recorder of costly, from 300 s on.
func (p *play) setAsideForTenMinutes() {
	p.until(300)
	p.fault("bug-in-rule", true)
	p.until(900)
	p.fault("bug-in-rule", false)
}

func TestALongRangeOverTheTimeOfAFaultFiresAndResolvesOnTime(t *testing.T) {
	t.Parallel()
	checkFaultsOnlyDelay(t, func(p *play) {
		p.send(`costly{host="a",team="x"} 0-5000=1 5000-5600=90`)
		p.loadSlowly("g", holeRecorders+`, {alert: Mean, expr: 'avg_over_time(holed[2h]) > 5'},`+
			` {alert: Overwrites, expr: 'max_over_time(holed[2h]) < 5', labels: {team: ops}}`)
		p.setAsideForTenMinutes()
		p.until(5500)
		assert.Contains(t, p.heard, `Mean{host="a", team="x"} fires`, "a missed page")
		assert.Contains(t, p.heard, `Overwrites{host="a", team="ops"} resolved`, "a late resolution")
	})
}

// The recorder is deleted after its fault. Then the catalog goes back to before it was made, and its partition is
// reset.
func TestNoReaderPagesForAFaultOfWhichNoSurvivorOfARecoveryKnows(t *testing.T) {
	pages := checkFaultsOnlyDelay(t, func(p *play) {
		p.send(`load{host="a"} 0-2600=1` + "\n" + `costly{host="a"} 0-2600=1`)
		p.loadSlowly("reader", falseAlert)
		saved := p.copyOfCatalog()
		p.loadSlowly("g", holeRecorders)
		p.setAsideForTenMinutes()
		p.until(1300)
		p.delete("g")
		p.until(1700)
		p.resetPartition()
		p.reviveCatalog(saved)
		p.until(2100)
	})
	assert.Empty(t, pages, "a false page")
}

// A move is a history in which group g records the only series of host y, which finds no room. Then g is deleted.
type move struct {
	name string
	// others is what the group of that name records from the start, and reader is the alert.
	others, reader string
	// by is when the page must have come. Room returns at the end of the story, if not before.
	by    int
	story func(p *play)
}

func (p *play) putGroup(name, interval, rules string) {
	p.load(fmt.Sprintf(`{name: %s, interval: %s, rules: [%s]}`, name, interval, rules), 0)
}

// lackRoom runs until 220 s, without room from 40 s on.
func (p *play) lackRoom() {
	p.until(40)
	p.fault("headroom", true)
	p.until(220)
}

// handOver has the group others take over from g, and then changes its interval.
func (p *play) handOver(editAt int, interval string) {
	p.lackRoom()
	p.putGroup("others", "20s", recorderOfY)
	p.delete("g")
	p.until(editAt)
	p.putGroup("others", interval, recorderOfY)
}

const busyLookingBack = `{alert: Busy, expr: 'busy offset 6m > 0 unless on () count(each offset 6m) > 5'}`

var moves = []move{
	{"a slow recorder is added too late, and removed", recorderOfOther, busyAlert, 890, func(p *play) {
		p.lackRoom()
		p.putGroup("old", "5m", wholeRecorder)
		p.delete("g")
		p.until(290)
		p.fault("headroom", false)
		p.putGroup("old", "5m", recorderOfY)
		p.until(335)
		p.elect(1, 9, false)
		p.until(500)
		p.delete("old")
		p.until(600)
	}},
	{"the successor's interval is edited many times", recorderOfNone, busyLookingBack, 890, func(p *play) {
		p.handOver(420, "2s")
		for i := 1; i < 9; i++ {
			p.until(420 + 20*i)
			p.putGroup("others", fmt.Sprint(2+i, "s"), recorderOfY)
		}
	}},
	{"the successor is made slow", recorderOfNone, busyLookingBack, 1200, func(p *play) { p.handOver(500, "5m") }},
	{"the successor runs with a wrong date", recorderOfNone, busyLookingBack, 890, func(p *play) {
		p.handOver(420, "10s")
		p.until(480)
		p.elect(1, 9, false)
		p.ahead.Store(600_000)
		p.until(540)
		p.ahead.Store(0)
		p.until(600)
	}},
	{"the successor leaves", recorderOfNone, busyLookingBack, 890, func(p *play) {
		p.handOver(420, "10s")
		p.until(480)
		p.elect(1, 9, false)
		p.until(760)
		p.putGroup("others", "10s", wholeRecorder)
		p.until(820)
	}},
	{"a slow successor's next window has no series", recorderOfOther, busyLookingBack, 890, func(p *play) {
		p.putGroup("slow", "5m", `{record: each, expr: other > 5}`)
		p.lackRoom()
		p.putGroup("slow", "5m", recorderOfY)
		p.delete("g")
		p.until(240)
	}},
}

// The metric busy has a breach from 340 s to 380 s.
func TestABreachJustAfterARecorderHasMovedWithoutRoomPages(t *testing.T) {
	for _, m := range moves {
		t.Run(m.name, func(t *testing.T) {
			pages := checkFaultsOnlyDelay(t, func(p *play) {
				p.send(`load{host="x"} 0-900=1` + "\n" + `load{host="y"} 50-230=1 230-900=0`)
				p.send(`other{host="z"} 0-900=1` + "\n" + `busy 0-340=0 340-380=1 380-900=0`)
				p.putGroup("g", "20s", recorderOfY)
				p.putGroup("others", "20s", m.others)
				p.load(`{name: reader, interval: 20s, rules: [`+m.reader+`]}`, 1)
				m.story(p)
				p.fault("headroom", false)
				p.elect(1, 1, false)
				p.until(m.by)
			})
			assert.Contains(t, pages, "Busy{} fires", "a missed page")
		})
	}
}

// Host y has no load for a while between two windows of the slow group, and the metric has another series.
func TestAReaderWithAnOffsetSeesNoAbsenceAfterASlowRecorderHasLeft(t *testing.T) {
	pages := checkFaultsOnlyDelay(t, func(p *play) {
		p.send(`other{host="z"} 0-1200=1`)
		p.putGroup("g", "20s", recorderOfY)
		p.putGroup("slow", "5m", recorderOfY)
		p.putGroup("others", "20s", recorderOfOther)
		p.load(`{name: reader, interval: 20s, rules: [{alert: False, for: 30s,`+
			` expr: 'count(load offset 6m) unless count(each{host="y"} offset 6m)'}]}`, 1)
		p.until(40)
		window := int((p.nodes[0].replicas[0].state.Group(2).Next - p.epoch) / 1000)
		p.send(fmt.Sprintf(`load{host="y"} %d-%d=1 %[2]d-%d=0 %[3]d-1200=1`, window+25, window+130, window+220))
		p.until(window + 25)
		p.fault("headroom", true)
		p.until(window + 90)
		p.delete("g")
		p.until(window + 130)
		p.fault("headroom", false)
		p.until(window + 330)
		p.putGroup("slow", "20s", recorderOfY)
		p.until(window + 420)
		p.elect(1, 9, false)
		p.until(window + 700)
		p.putGroup("slow", "20s", wholeRecorder)
		p.until(window + 760)
		p.elect(1, 1, false)
		p.until(window + 800)
	})
	assert.Empty(t, pages, "a false page")
}

func TestAReaderWithAnOffsetSeesNoAbsenceThoughARecorderWithoutRoomIsMadeFaster(t *testing.T) {
	for _, roomFirst := range []bool{false, true} {
		pages := checkFaultsOnlyDelay(t, func(p *play) {
			p.send(`load{host="y"} 50-900=1` + "\n" + `wanted 0-100=0 100-280=1 280-900=0`)
			p.load(`{name: reader, interval: 20s, rules: [
				{alert: False, expr: 'wanted offset 6m > 0 unless on () each offset 6m'}]}`, 1)
			p.putGroup("recorder", "20s", `{record: each, expr: load}`)
			p.until(40)
			p.fault("headroom", true)
			p.until(242)
			if roomFirst {
				p.fault("headroom", false)
				p.until(252)
			}
			p.putGroup("recorder", "10s", `{record: each, expr: load}`)
			p.until(300)
			p.fault("headroom", false)
			p.until(320)
			if roomFirst {
				p.delete("recorder")
			}
			p.until(890)
		})
		assert.Empty(t, pages, "a false page")
	}
}

// An alert comes with its recorder, whose first window is half a minute away. The recorder moves before the hold ends.
func TestALateReaderKnowsTheFirstWindowOfARecorderThatHasLeftSince(t *testing.T) {
	const each, other = `{record: each, expr: load}`, `{alert: High, expr: load > 5}`
	assert.Empty(t, checkFaultsOnlyDelay(t, func(p *play) {
		p.send(`load 0-700=1`)
		p.putGroup("g", "1m", other)
		p.load(`{name: reader, interval: 10s, rules: [`+other+`]}`, 1)
		p.until(100)
		p.fault("agents", true)
		p.until(int((p.nodes[0].replicas[0].state.Group(1).Next-p.epoch)/1000) + 30)
		p.putGroup("g", "1m", other+", "+each)
		p.load(`{name: reader, interval: 10s, rules: [{alert: False, expr: absent(each)}]}`, 1)
		p.until(300)
		p.putGroup("new", "1m", each)
		p.putGroup("g", "1m", other)
		p.until(400)
		if p.faulty {
			p.elect(1, 9, false)
		}
		p.fault("agents", false)
		p.until(420)
		p.elect(1, 1, false)
		p.until(600)
	}), "a false page")
}

// The alert ends at 160 s, and stays behind with its recorder from 200 s on.
func TestAResolutionIsStillRepeatedOnceItsRuleIsInASideLane(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`costly 0-100=1 100-160=9 160-600=1`)
		w.loadRules(`{record: each, expr: costly}, {alert: High, expr: each > 5}`)
		require.Contains(t, w.runTo(200), "resolved")
		w.fail("kernels", true)
		w.runTo(400)
		assert.Len(t, w.nodes[0].replicas[0].state.Pages("acme"), 1)
	})
}
