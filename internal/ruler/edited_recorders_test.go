package ruler

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestAggregatingARecorderWhoseResultIsTooLargeMakesUpItsWindows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const group = `{name: g, interval: 10s, rules: [{record: total, expr: %s}, {alert: High, expr: sum(total) > 5}]}`
		w := newWorld(t, "http://a")
		for i := range 300 {
			w.send(fmt.Sprintf(`errors{path="%d%s"} 40-52=1`, i, strings.Repeat("x", 30<<10)))
		}
		w.load(fmt.Sprintf(group, "errors"), 0)
		require.Contains(t, w.runTo(100), "aggregate it")
		w.load(fmt.Sprintf(group, "sum(errors)"), 0)
		assert.Regexp(t, `High{} fires from 4\ds`, w.runTo(220))
	})
}

func TestARecorderThatIsTurnedToANewInputRecordsNoDefaultInItsPlace(t *testing.T) {
	turnRecordersToANewInput(t, "count(%s) or vector(0)", "0 * absent(%s)")
}

func TestARecorderWithOtherInputsRecordsNoDefaultInPlaceOfANewOne(t *testing.T) {
	turnRecordersToANewInput(t, "0 * up unless %s", "%s or up * 0")
}

// The oracle is a recorder that is never edited, and says the same without recorded inputs.
func TestARecorderThatIsTurnedToANewInputRecordsWhatItDidBefore(t *testing.T) {
	const base = `{name: base, interval: 5m, rules: [{record: healthy, expr: up == 1, labels: {by: $probe}},
		{record: chained, expr: healthy * 2}, {record: one, expr: "1"}, {record: broken, expr: "up + on () up"}]}`
	for after, before := range map[string]string{
		`up unless on (host) healthy`:                               `up unless up == 1`,
		`up unless on (host) chained`:                               `up unless up == 1`,
		`up unless on (host) healthy{host!="b", by="$probe"}`:       `up unless up{host!="b"} == 1`,
		`up unless on (host) {__name__="healthy", host=~"a|c"}`:     `up unless up{host="a"} == 1`,
		`up unless on (host) max_over_time(healthy{host="b"}[10m])`: `up{host="a"}`,
		`up or absent(healthy{host="a"})`:                           `up or up{host="a"} + 1 == 1`,
		`sum(up) + (one or vector(7))`:                              `sum(up) + 1`,
		`up unless broken`:                                          `up`,
	} {
		bubble.Test(t, func(t *testing.T) {
			const group = `{name: g, interval: 5s, rules: [{record: got, expr: '%s'}, {record: want, expr: '%s'}]}`
			w := newWorld(t, "http://a")
			w.send(`up{host="a"} 0-50=1 50-65=0 65-200=1` + "\n" + `up{host="b"} 0-200=1`)
			w.load(fmt.Sprintf(group, before, before), 0)
			w.load(`{name: other, interval: 10s, rules: [{alert: Other, expr: up > 5}]}`, 1)
			w.runTo(30)
			w.load(base, 1)
			w.load(fmt.Sprintf(group, after, before), 0)
			w.runTo(100)
			require.Empty(t, w.points("healthy"), "the slow group must not have begun")
			require.Regexp(t, ` 5\ds=`, w.points("want"))
			assert.Equal(t, strings.ReplaceAll(w.points("want"), "want", "got"), w.points("got"), after)
		})
	}
}

func turnRecordersToANewInput(t *testing.T, exprs ...string) {
	for _, expr := range exprs {
		bubble.Test(t, func(t *testing.T) {
			const base = `{name: base, interval: 1m, rules: [{record: healthy, expr: up == 1}]}`
			group := `{name: g, interval: 5s, rules: [{record: well, expr: "` + expr + `"}, {alert: Down, expr: well == 0}]}`
			w := newWorld(t, "http://a")
			w.send(`up{host="a"} 0-300=1 300-500=0`)
			w.load(fmt.Sprintf(group, "up == 1"), 0)
			w.runPastWindowOfNextGroup(base, 30)
			w.load(base, 1)
			w.load(fmt.Sprintf(group, "healthy"), 0)
			assert.Empty(t, w.runTo(300), "a default has paged: %s", expr)
			assert.Contains(t, w.runTo(400), "Down{", expr)
		})
	}
}

func TestARecorderWithADefaultStillSeesItsOldInputBesideANewOne(t *testing.T) {
	for after, before := range map[string]string{
		"errors unless on (host) extra":                          "errors",
		"(sum(errors) or vector(0)) + (sum(extra) or vector(0))": "sum(errors) or vector(0)",
		"sum(errors or extra) or vector(0)":                      "sum(errors) or vector(0)",
		"errors unless extra":                                    "errors unless raw",
	} {
		bubble.Test(t, func(t *testing.T) {
			const slow = `{name: slow, interval: 5m, rules: [{record: extra, expr: raw}]}`
			const group = `{name: g, interval: 2s, rules: [{record: bad, expr: "%s"}, {alert: Bad, expr: bad > 5}]}`
			w := newWorld(t, "http://a")
			w.send(`errors{host="a"} 0-40=0 40-65=9 65-200=0` + "\n" + `raw{host="b"} 0-200=1`)
			w.load(fmt.Sprintf(group, before), 0)
			w.load(`{name: other, interval: 10s, rules: [{alert: Other, expr: raw > 5}]}`, 1)
			w.runTo(30)
			w.load(slow, 1)
			w.load(fmt.Sprintf(group, after), 0)
			assert.Contains(t, w.runTo(100), "Bad{", after)
			require.Empty(t, w.points("extra"), "the slow group must not have begun")
		})
	}
}

func TestASecondEditDuringAMoveToASlowGroupPagesOnlyForARealAbsence(t *testing.T) {
	const j, other = `{record: j, expr: sum(x)}`, `{alert: Other, expr: x > 5}`
	for name, edit := range map[string]func(*world){
		"undone": func(w *world) {
			w.load(`{name: g, interval: 2s, rules: [`+j+`,`+other+`]}`, 0)
			w.delete("slow")
		},
		"faster": func(w *world) { w.load(`{name: slow, interval: 2s, rules: [`+j+`]}`, 1) },
		"moved on": func(w *world) {
			w.load(`{name: third, interval: 30s, rules: [`+j+`]}`, 0)
			w.delete("slow")
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`x 0-450=1`)
			w.load(`{name: g, interval: 2s, rules: [`+j+`,`+other+`]}`, 0)
			w.load(`{name: reader, interval: 2s, rules: [{alert: Gone, expr: absent(j)}]}`, 1)
			w.runTo(20)
			w.load(`{name: slow, interval: 5m, rules: [`+j+`]}`, 1)
			w.load(`{name: g, interval: 2s, rules: [`+other+`]}`, 0)
			w.runTo(50)
			edit(w)
			assert.Empty(t, w.runTo(440), name)
			assert.Contains(t, w.runTo(540), "Gone{} fires from 4", name)
		})
	}
}

// renameBusyRecorder has a new host be busy in every second, so that no two windows have the same.
func renameBusyRecorder(t *testing.T, recorders string) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		for i := range 100 {
			w.send(fmt.Sprintf(`load{host="%d"} %[1]d-%d=9`, i, i+1))
		}
		w.send(`load{host="always"} 0-300=9`)
		w.load(`{name: old, interval: 10s, rules: [`+recorders+`]}`, 0)
		w.load(`{name: reader, interval: 5s, rules: [{alert: Busy, expr: busy, for: 45s}]}`, 1)
		w.runTo(52)
		w.load(`{name: new, interval: 10s, rules: [`+recorders+`]}`, 1)
		w.delete("old")
		require.Regexp(t, `^a: Busy{host="always"} fires from \d+s\n$`, w.runTo(200), "an ended series has paged")
	})
}

func TestASeriesThatEndsAsItsGroupIsRenamedIsMarkedStale(t *testing.T) {
	renameBusyRecorder(t, `{record: busy, expr: load > 5}`)
}

func TestASeriesThatEndsAsItsChainOfRecordersIsRenamedIsMarkedStale(t *testing.T) {
	renameBusyRecorder(t, `{record: each, expr: "load or 0 * max_over_time(load[5m])"}, {record: busy, expr: each > 5}`)
}

// deleteBesideANewSlowRecorder runs until 35 s. Busy breaches from 40 s on, and the slow recorder begins at 160 s unless it is anchored.
func deleteBesideANewSlowRecorder(t *testing.T, unanchored bool) *world {
	w := newWorld(t, "http://a")
	w.unanchored.Store(unanchored)
	w.send(`load 0-40=0 40-900=1`)
	w.load(`{name: a, interval: 2s, rules: [{record: slo, expr: sum(load), labels: {slo: a}}]}`, 0)
	w.load(`{name: reader, interval: 2s, rules: [{alert: Burn, expr: slo > 0}, {alert: Gone, expr: absent(slo)}, {alert: Busy, expr: sum(load) > 0}]}`, 1)
	w.runTo(15)
	w.load(`{name: b, interval: 5m, rules: [{record: slo, expr: max(load), labels: {slo: b}}]}`, 1)
	w.runTo(35)
	w.delete("a")
	return w
}

func TestTheSeriesOfADeletedRecorderEndsBesideANewSlowOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := deleteBesideANewSlowRecorder(t, false)
		require.Equal(t, "a: Busy{} fires from 40s\n", w.runTo(90))
		require.Regexp(t, ` 3\ds=stale`, w.points(`slo{slo="a"}`), "the series lingers")
		require.NotContains(t, w.status(), "waits")
		require.Regexp(t, `^a: Burn{slo="b"} fires from 3[1-3]\ds\n$`, w.runTo(400))
	})
}

func TestASlowHandoverHoldsOnlyTheReadersOfItsMetric(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := deleteBesideANewSlowRecorder(t, true)
		require.Equal(t, "a: Busy{} fires from 40s\n", w.runTo(90))
		require.Regexp(t, `^a: Burn{slo="b"} fires from 16\ds\n$`, w.runTo(400))
	})
}

func TestARuleThatIsReplacedInTwoStepsLeavesNoGap(t *testing.T) {
	replaceInTwoSteps(t, true, ` 16\ds=stale`)
	replaceInTwoSteps(t, false, ` 3\ds=stale`) // The new group is anchored, and has begun by then.
}

func replaceInTwoSteps(t *testing.T, unanchored bool, end string) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.unanchored.Store(unanchored)
		w.send(`load 0-900=1`)
		w.load(`{name: a, interval: 2s, rules: [{record: slo, expr: sum(load), labels: {slo: a}}]}`, 0)
		w.load(`{name: other, interval: 2s, rules: [{record: slo, expr: min(load), labels: {slo: other}}]}`, 1)
		w.runTo(15)
		w.load(`{name: b, interval: 5m, rules: [{record: slo, expr: max(load), labels: {slo: b}}]}`, 1)
		w.load(`{name: reader, interval: 2s, rules: [{alert: Few, expr: count(slo) < 2}]}`, 1)
		pages := w.runTo(35)
		w.delete("a")
		require.Empty(t, pages+w.runTo(400))
		require.Regexp(t, end, w.points(`slo{slo="a"}`))
	})
}

func TestAStandInAddsNoPointsToARange(t *testing.T) {
	for _, function := range []string{"sum_over_time", "count_over_time", "max_over_time", "1 + changes"} {
		bubble.Test(t, func(t *testing.T) {
			const group = `{name: g, interval: 5s, rules: [{record: got, expr: '%s'}, {record: want, expr: up}]}`
			w := newWorld(t, "http://a")
			w.send("up 0-200=1\ndown 0-20=9 20-200=1")
			w.load(fmt.Sprintf(group, "up"), 0)
			w.load(`{name: other, interval: 10s, rules: [{alert: Other, expr: up > 5}]}`, 1)
			w.runTo(30)
			w.load(`{name: slow, interval: 5m, rules: [{record: bad, expr: down}]}`, 1)
			w.load(fmt.Sprintf(group, function+"(bad[6m]) or 0 * up"), 0)
			w.runTo(100)
			require.Empty(t, w.points("bad"), "the slow group must not have begun")
			assert.Equal(t, strings.ReplaceAll(w.points("want"), "want", "got"), w.points("got"), function)
		})
	}
}

// A new host is busy in every second. Each move has a new interval, an overlap of the two groups, and a pause.
func TestQuickMovesOfARecorderLeaveNoEndedSeries(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { moveQuickly(t, seed) })
	}
	t.Run("the heir begins over an interval after the deletion", func(t *testing.T) { moveQuickly(t, 251) })
}

func moveQuickly(t *testing.T, seed uint64) {
	bubble.Test(t, func(t *testing.T) {
		const group = `{name: g%d, interval: %ds, rules: [{record: busy, expr: load > 5}, {record: chained, expr: busy * 1}]}`
		w, random := newWorld(t, "http://a"), rand.New(rand.NewPCG(seed, 0))
		w.tenant.Settings.LatenessSeconds = 3
		for i := range 40 {
			w.send(fmt.Sprintf(`load{host="%d"} %[1]d-%d=9`, i, i+1))
		}
		w.load(fmt.Sprintf(group, 0, 1), 0)
		at := 10
		for move := range 3 {
			w.runTo(at)
			w.load(fmt.Sprintf(group, move+1, 1+random.IntN(3)), random.IntN(partitions))
			at += []int{0, 1, 4}[random.IntN(3)]
			w.runTo(at)
			w.delete(fmt.Sprint("g", move))
			at += []int{0, 1, 3}[random.IntN(3)]
		}
		w.runTo(55)
		for series := range strings.Lines(w.points(`{__name__=~"busy|chained"}`)) {
			assert.True(t, strings.HasSuffix(series, "=stale\n"), "an ended series lingers with seed %d: %s", seed, series)
		}
	})
}
