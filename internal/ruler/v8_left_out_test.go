package ruler

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Host x is stored, complete and high from 100 s. Only the new series of host y is left out.
func TestASeriesThatIsLeftOutSuspendsNoAlertOfAnother(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="x"} 0-100=1 100-2000=9` + "\n" + `load{host="y"} 50-2000=1`)
		w.load(`{name: g, interval: 20s, rules: [{record: each, expr: 'max by (host) (load)'}, {alert: High, expr: each > 5}]}`, 0)
		w.runTo(40)
		w.fail("headroom", true)
		pages := w.runTo(1800)
		t.Log(w.status())
		assert.Contains(t, pages, `High{host="x"} fires`, "a missed page")
		assert.NotEmpty(t, pages, "nobody is even told that a rule is suspended")
	})
}

// halfFull is a tenant that has 60% of its max_series.
type halfFull struct{ *world }

func (w halfFull) Write(ctx context.Context, t *tenant.Tenant, batch []model.Series, headroom func(model.Labels) int) (leftOut []model.Labels, _ error) {
	room := t.Settings.MaxSeries * 4 / 10
	batch = slices.DeleteFunc(slices.Clone(batch), func(s model.Series) bool {
		if room+headroom(s.Labels) > 0 {
			return false
		}
		leftOut = append(leftOut, s.Labels)
		return true
	})
	_, err := w.world.Write(ctx, t, batch, headroom)
	return leftOut, err
}

// One alert has $value in a label, and fires. The job dies at 100 s.
func TestASeriesThatNoRuleCanSelectSuspendsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		synctest.Wait()
		for _, n := range w.nodes {
			n.scheduler.cfg.Writer = halfFull{w}
		}
		w.send(`disk{host="x"} 0-2000=95` + "\n" + `up{job="api"} 0-100=1`)
		w.load(`{name: disks, interval: 20s, rules: [{alert: DiskFull, expr: disk > 90, labels: {value: '{{ $value }}'}}]}`, 0)
		w.load(`{name: jobs, interval: 20s, rules: [{alert: JobGone, expr: 'absent({job="api"})'}]}`, 1)
		pages := w.runTo(1800)
		t.Log(w.status())
		assert.Contains(t, pages, `JobGone{job="api"} fires`, "a missed page")
	})
}

const (
	eachRecorder = `{record: each, expr: 'max by (host) (load)'}`
	highTotal    = `{alert: High, expr: sum(each) > 5}`
	// failingRecorder fails while some host's load is 0.5.
	failingRecorder = `{record: each, expr: 'load * on () group_left () (load == 0.5 or vector(1))'}`
)

// pagesOfAShortTotal has the total pass its threshold from 100 s to 200 s, on the stored series alone. There is room again at 300 s.
func pagesOfAShortTotal(t *testing.T, groups ...string) string {
	w := newV8World(t)
	w.send(`load{host="x"} 0-100=1 100-200=9 200-500=1` + "\n" + `load{host="y"} 50-500=1`)
	for i, rules := range groups {
		w.load(fmt.Sprintf(`{name: g%d, interval: 20s, rules: [%s]}`, i, rules), i)
	}
	w.runTo(40)
	w.fail("headroom", true)
	pages := w.runTo(300)
	w.fail("headroom", false)
	return pages + w.runTo(500)
}

func TestABreachOfATotalPagesThoughOneOfItsSeriesIsLeftOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		assert.Contains(t, pagesOfAShortTotal(t, eachRecorder+", "+highTotal), "High{} fires", "a missed page")
	})
}

// pagesAroundLimit returns what is paged if some hosts begin at 50 s, while there is room for their recorded series or not until 300 s.
func pagesAroundLimit(t *testing.T, full bool, hosts int, rules string) (pages string) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="x"} 0-100=1 100-200=9 200-500=1` + "\n" + `load{host="$1\\é"} 50-150=-20 150-250=0.5`)
		for i := range hosts {
			w.send(fmt.Sprintf(`load{host="y%d"} 50-500=1`, i))
		}
		w.load(`{name: g, interval: 20s, rules: [`+rules+`]}`, 0)
		w.runTo(40)
		w.fail("headroom", full)
		pages = w.runTo(300)
		w.fail("headroom", false)
		pages += w.runTo(400)
	})
	return pages
}

// The alerts begin after the first window of the gap, which is the world's work.
func TestAlertsOnSeriesThatAreLeftOutPageAsIfTheyWereStored(t *testing.T) {
	rules := eachRecorder + `, {record: again, expr: 'min by (host) (load)', labels: {kind: least}}`
	for i, expr := range []string{
		`sum(each) > 12`, `sum(each) < 0`, `count(each) == 5`, `sum(each{host=~"y.*"}) == 3`, `bottomk(1, each) < 0`, `load unless each`,
		`absent(each{host="y1"})`, `sum(each offset 0s) / count(again{kind="least"}) > 2`, `-min(each) > 5`, `count by (__name__) (each) > 4`,
		`scalar(again{host="y0"}) * max(each) > 5`,
	} {
		rules += fmt.Sprintf(`, {alert: A%d, expr: '(%s) and on () load{host="x"} offset 80s', for: 20s}`, i, expr)
	}
	want := pagesAroundLimit(t, false, 3, rules)
	assert.Equal(t, 9, strings.Count(want, "fires"), want)
	assert.ElementsMatch(t, strings.Split(want, "\n"), strings.Split(pagesAroundLimit(t, true, 3, rules), "\n"))
}

// None of these alerts fires if there is room.
func TestAnAlertStaysSuspendedUnlessItsWindowHasAllThatWasLeftOut(t *testing.T) {
	const fewer = `{alert: False, expr: 'count(each) < count(load)'}`
	for name, c := range map[string]struct {
		hosts int
		rules string
	}{
		"too many":            {120, eachRecorder + ", " + fewer},
		"before its recorder": {3, `{alert: False, expr: 'count(each) < count(load)', for: 1m}, ` + eachRecorder},
		"a range":             {3, eachRecorder + `, {alert: False, expr: 'count(last_over_time(each[1m])) < count(load)'}`},
		"an offset":           {3, eachRecorder + `, {alert: False, expr: 'count(each offset 20s) < count(load offset 20s)'}`},
		"a second recorder":   {3, `{record: first, expr: load}, {record: each, expr: first}, ` + fewer},
	} {
		assert.Empty(t, pagesAroundLimit(t, false, c.hosts, c.rules), name)
		assert.Empty(t, pagesAroundLimit(t, true, c.hosts, c.rules), name)
	}
}

// The recorder fails from 160 s to 260 s, so its readers go on by its last points. Those of the new hosts were left out.
func TestARecorderThatFailsAfterSeriesWereLeftOutMakesNoAlertMissThem(t *testing.T) {
	const rules = failingRecorder + `, {alert: False, expr: 'count(each) < count(load)'}`
	assert.Empty(t, pagesAroundLimit(t, false, 3, rules))
	assert.Empty(t, pagesAroundLimit(t, true, 3, rules), "a false page")
}

// Host x breaches from 100 s to 200 s, and is stored. The recorder fails from 160 s.
func TestARecorderThatFailsAfterSeriesWereLeftOutCostsAStoredSeriesNoPage(t *testing.T) {
	const rules = `{record: each, expr: 'max by (host) (load * on () group_left () (load == 0.5 or vector(1)))'}, {alert: High, expr: each > 5, for: 70s}`
	assert.Contains(t, pagesAroundLimit(t, true, 3, rules), `High{host="x"} fires from 180s`, "a missed page")
}

// The recorder fails from 160 s, but there has been room for one window or more.
func TestARecorderThatFailsAfterItsGapHasEndedSuspendsNoAlert(t *testing.T) {
	for room := 120; room <= 160; room += 20 {
		bubble.Test(t, func(t *testing.T) {
			w := newV8World(t)
			w.send(`load{host="x"} 0-500=1` + "\n" + `load{host="y"} 50-150=1 150-250=0.5` + "\n" + `busy 200-300=1`)
			w.load(`{name: g, interval: 20s, rules: [`+failingRecorder+`, {alert: Busy, expr: count(each) * count(busy) == 2}]}`, 0)
			w.runTo(40)
			w.fail("headroom", true)
			w.runTo(room - 10)
			w.fail("headroom", false)
			assert.Contains(t, w.runTo(230), "Busy{} fires from 200s", room)
		})
	}
}

func TestARecorderThatFailsAfterSeriesWereLeftOutMakesNoAlertInAnotherGroupMissThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="x"} 0-500=1` + "\n" + `load{host="y"} 50-150=1 150-250=0.5`)
		w.load(`{name: g, interval: 20s, rules: [`+failingRecorder+`]}`, 0)
		w.load(`{name: h, interval: 20s, rules: [{alert: False, expr: 'count(each) < count(load)'}]}`, 1)
		w.runTo(40)
		w.fail("headroom", true)
		assert.Empty(t, w.runTo(300), "a false page")
	})
}

// pagesAfterAFailure has the series of host y left out from 50 s, if the tenant is full. The recorder fails from 160 s to 700 s,
// so its last points can be seen until 460 s. There is room again at 300 s. Host x is stored, and high from 100 s.
func pagesAfterAFailure(t *testing.T, full bool, end int, groups ...string) (pages string) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="x"} 0-100=1 100-900=9` + "\n" + `load{host="y"} 50-150=1 150-700=0.5`)
		for i, rules := range groups {
			w.load(fmt.Sprintf(`{name: g%d, interval: 20s, rules: [%s]}`, i, rules), i%partitions)
		}
		w.runTo(40)
		w.fail("headroom", full)
		pages = w.runTo(300)
		w.fail("headroom", false)
		pages += w.runTo(end)
	})
	return pages
}

func TestNoReaderGoesByTheShortLastPointsOfAFailingRecorder(t *testing.T) {
	const fewer = `{alert: False, expr: 'count(each) < count(load)', for: 1m}`
	for name, groups := range map[string][]string{
		"in another group":          {failingRecorder, fewer},
		"before its recorder":       {fewer + ", " + failingRecorder},
		"through a second recorder": {failingRecorder, `{record: again, expr: each}`, `{alert: False, expr: 'count(again) < count(load)', for: 1m}`},
		"through an offset":         {failingRecorder, `{alert: False, expr: 'count(each offset 2m) < count(load offset 2m)', for: 1m}`},
	} {
		assert.Empty(t, pagesAfterAFailure(t, false, 690, groups...), name)
		assert.Empty(t, pagesAfterAFailure(t, true, 690, groups...), name)
	}
}

// pagesAfterAMove has the series of host y left out from 50 s to 220 s, when the rules are changed. They leave their group for one whose
// recorder fails until 700 s. A reader compares the number of recorded series with that of the hosts.
func pagesAfterAMove(t *testing.T, recorder string, leave func(*world)) (pages string) {
	bubble.Test(t, func(t *testing.T) {
		w := newV8World(t)
		w.send(`load{host="x"} 0-900=1` + "\n" + `load{host="y"} 50-150=1 150-700=0.5`)
		w.load(`{name: g, interval: 20s, rules: [`+recorder+`]}`, 0)
		w.load(`{name: reader, interval: 20s, rules: [{alert: False, expr: 'count(each) < count(load)'}, {alert: Gone, expr: absent(each)}]}`, 1)
		w.runTo(40)
		w.fail("headroom", true)
		pages = w.runTo(220)
		w.load(`{name: new, interval: 20s, rules: [`+failingRecorder+`]}`, 0)
		leave(w)
		pages += w.runTo(260)
		w.fail("headroom", false)
		pages += w.runTo(690)
	})
	return pages
}

func TestNoReaderGoesByTheShortLastPointsOfAFailingRecorderThatMoves(t *testing.T) {
	for name, leave := range map[string]func(*world){
		"its group is edited":          func(w *world) { w.load(`{name: g, interval: 20s, rules: [`+wholeRecorder+`]}`, 0) },
		"its group is deleted":         func(w *world) { w.delete("g") },
		"the catalog finishes nothing": func(w *world) { w.fail("catalog", true); w.delete("g") },
	} {
		pages := pagesAfterAMove(t, failingRecorder, leave)
		assert.NotContains(t, pages, "False", "a false page when "+name)
		assert.Regexp(t, `Gone{} fires from (4[4-9]|50)\ds`, pages, "a missed page when "+name)
	}
}

func TestNoReaderGoesByTheShortLastPointsOfARecorderWhoseSuccessorFails(t *testing.T) {
	assert.NotContains(t, pagesAfterAMove(t, `{record: each, expr: load}`, func(w *world) { w.delete("g") }), "False", "a false page")
}

// The series of the hosts that begin at 50 s are left out until the recorder moves at 220 s. The metric busy has a breach from 400 s to 440 s.
func TestTheGapOfARecorderThatLeavesLastsUntilItsLastPointsAreReplaced(t *testing.T) {
	const (
		working = `{record: each, expr: load}`
		fewer   = `(count(each) or vector(0)) < count(load)`
	)
	for name, c := range map[string]struct {
		xBegins             int
		recorder, successor string
		reader              string
		freed               bool
	}{
		"its successor works":             {0, working, `interval: 20s, rules: [` + working + `]`, fewer, true},
		"it failed and its successor not": {0, failingRecorder, `interval: 20s, rules: [` + working + `]`, fewer, true},
		"its successor is slow":           {0, working, `interval: 2m, rules: [` + working + `]`, fewer, true},
		"it failed and has no successor":  {0, failingRecorder, `interval: 20s, rules: [` + wholeRecorder + `]`, `count(each) < count(load)`, true},
		"it has no successor":             {0, working, `interval: 20s, rules: [` + wholeRecorder + `]`, `count(each) < count(load)`, true},
		"it is read with an offset":       {0, working, `interval: 20s, rules: [` + failingRecorder + `]`, `count(each offset 2m) < count(load offset 2m)`, false},
		"all series were left out":        {50, working, `interval: 20s, rules: [` + failingRecorder + `]`, fewer, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newV8World(t)
				w.send(fmt.Sprintf(`load{host="x"} %d-900=1`, c.xBegins) + "\n" + `load{host="y"} 50-150=1 150-700=0.5` + "\n" + `busy 0-400=0 400-440=1 440-900=0`)
				w.load(`{name: g, interval: 20s, rules: [`+c.recorder+`]}`, 0)
				w.load(`{name: reader, interval: 20s, rules: [{alert: False, expr: '`+c.reader+`'}, {alert: Busy, expr: 'busy > 0 unless on () count(each) > 5'}]}`, 1)
				w.runTo(40)
				w.fail("headroom", true)
				pages := w.runTo(220)
				w.load(`{name: new, `+c.successor+`}`, 0)
				w.delete("g")
				pages += w.runTo(260)
				w.fail("headroom", false)
				pages += w.runTo(510)
				assert.NotContains(t, pages, "False", "a false page")
				if c.freed {
					assert.Contains(t, pages, "Busy", "a missed page")
				}
			})
		})
	}
}

func TestAFailingRecorderHoldsNoAlertOfAStoredSeriesAndNoneOnceItsPointsAreGone(t *testing.T) {
	const recorder = `{record: each, expr: 'max by (host) (load * on () group_left () (load == 0.5 or vector(1)))'}`
	pages := pagesAfterAFailure(t, true, 600, recorder, `{alert: High, expr: each > 5, for: 70s}, {alert: Gone, expr: absent(each)}`)
	assert.Regexp(t, `High{host="x"} fires from 1\d\ds`, pages, "a missed page")
	assert.Regexp(t, `Gone{} fires from 4\d\ds`, pages, "a missed page")
}

// With room, the first rule's points stay, since they are stored before the second's. No total is then over 12.
func TestTwoRulesThatRecordOneSeriesMakeNoAlertGoOnWithTheWrongValue(t *testing.T) {
	rules := `{record: each, expr: load}, {alert: Between, expr: each > 1000}, {record: each, expr: load * 100}`
	for i := range 8 {
		rules += fmt.Sprintf(`, {alert: False%d, expr: sum(each) > 50}`, i)
	}
	assert.Empty(t, pagesAroundLimit(t, false, 3, rules))
	assert.Empty(t, pagesAroundLimit(t, true, 3, rules), "a false page")
}
