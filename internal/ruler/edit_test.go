package ruler

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// rulePages leaves out the notice that alerts are delayed.
func rulePages(text string) string {
	return strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines(text)), func(line string) bool { return strings.Contains(line, delayedAlert) }), "")
}

// withAndWithoutRevisions runs a test in a world whose catalog keeps superseded revisions, and in one whose catalog does not.
func withAndWithoutRevisions(t *testing.T, test func(*testing.T, *world)) {
	for _, kept := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			t.Logf("revisions are kept: %t", kept)
			w := newWorld(t, "http://a")
			w.fail("revisions", !kept)
			test(t, w)
		})
	}
}

// The total is 4 throughout. One sender is refused from 60 s to 200 s, and the recording rule is edited at 150 s.
func TestEditingARecordingRuleDuringAHoldCountsNoSeriesTwice(t *testing.T) {
	for name, edited := range map[string]string{
		"its labels":     `{record: peak, expr: 'max by (host) (load)', labels: {team: ops}}`,
		"its expression": `{record: peak, expr: 'max by (host, service) (load)'}`,
	} {
		t.Run(name, func(t *testing.T) {
			withAndWithoutRevisions(t, func(t *testing.T, w *world) {
				w.send(`load{host="a",service="web"} 0-1000=3` + "\n" + `load{host="b",service="web",late="yes"} 0-1000=1`)
				w.load(`{name: recorder, interval: 10s, rules: [{record: peak, expr: 'max by (host) (load)'}]}`, 0)
				w.load(`{name: reader, interval: 10s, rules: [{alert: TooMuch, expr: 'sum(peak) > 5', for: 1m}]}`, 1)
				w.runTo(60)
				w.fail("sender", true)
				w.runTo(150)
				w.load(`{name: recorder, interval: 10s, rules: [`+edited+`]}`, 0)
				w.runTo(200)
				w.fail("sender", false)
				assert.Empty(t, rulePages(w.runTo(900)), "a false page")
			})
		})
	}
}

// Host a breaches from 210 s to 300 s, after the hold. Its old and its new series match the same partner, which fails the rule.
func TestEditingARecordingRuleDuringAHoldLosesNoPage(t *testing.T) {
	withAndWithoutRevisions(t, func(t *testing.T, w *world) {
		w.send(`load{host="a"} 0-210=1 210-300=9 300-1000=1` + "\n" + `load{host="b",late="yes"} 0-1000=1` + "\n" + `cores{host="a"} 0-1000=4`)
		w.load(`{name: recorder, interval: 10s, rules: [{record: size, expr: 'max by (host) (cores)'}]}`, 0)
		w.load(`{name: reader, interval: 10s, rules: [{alert: High, expr: 'load > on (host) size'}]}`, 1)
		w.runTo(60)
		w.fail("sender", true)
		w.runTo(150)
		w.load(`{name: recorder, interval: 10s, rules: [{record: size, expr: 'max by (host) (cores)', labels: {team: ops}}]}`, 0)
		w.runTo(200)
		w.fail("sender", false)
		assert.Contains(t, w.runTo(900), `High{host="a"} fires`, "a missed page")
	})
}

// No partition takes writes from 60 s to 700 s. Host a is high throughout, and host b from 200 s to 260 s.
func TestARecordingRuleThatBeginsDuringAHoldLeavesNoHole(t *testing.T) {
	const recorded = `interval: 10s, rules: [{record: peak, expr: 'max by (host) (load)'}]}`
	play := func(t *testing.T, before, edit func(*world)) {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-1500=9` + "\n" + `load{host="b"} 0-200=1 200-260=9 260-1500=1`)
			before(w)
			require.Contains(t, w.runTo(60), `High{host="a"} fires`)
			w.fail("agents", true)
			w.runTo(650)
			edit(w)
			w.runTo(700)
			w.fail("agents", false)
			pages := rulePages(w.runTo(1400))
			t.Log("\n" + pages)
			assert.NotContains(t, pages, "NoData", "a false page")
			assert.NotContains(t, pages, `High{host="a"} resolved`, "a false resolution")
			assert.Contains(t, pages, `High{host="b"} fires`, "a missed page")
		})
	}
	t.Run("the recorder's group is renamed", func(t *testing.T) {
		play(t, func(w *world) {
			w.load(`{name: old, `+recorded, 0)
			w.load(`{name: reader, interval: 10s, rules: [{alert: High, expr: peak > 5}, {alert: NoData, expr: absent(peak), for: 2m}]}`, 1)
		}, func(w *world) {
			w.load(`{name: new, `+recorded, 0)
			w.delete("old")
		})
	})
	t.Run("the alerts come to read a new recorder", func(t *testing.T) {
		play(t, func(w *world) {
			w.load(`{name: reader, interval: 10s, rules: [{alert: High, expr: max by (host) (load) > 5}, {alert: NoData, expr: absent(load), for: 2m}]}`, 1)
		}, func(w *world) {
			w.load(`{name: new, `+recorded, 0)
			w.load(`{name: reader, interval: 10s, rules: [{alert: High, expr: peak > 5}, {alert: NoData, expr: absent(peak), for: 2m}]}`, 1)
		})
	})
}

// Host b breaches from 200 s to 260 s, in an outage. Before that ends, the group gets a label.
func TestALabelThatIsAddedDuringAHoldLosesNoPage(t *testing.T) {
	withAndWithoutRevisions(t, func(t *testing.T, w *world) {
		w.send(`load{host="b"} 0-200=1 200-260=9 260-1500=1`)
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.runTo(60)
		w.fail("agents", true)
		w.runTo(300)
		w.load(`{name: g, interval: 10s, labels: {team: ops}, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.runTo(320)
		w.fail("agents", false)
		assert.Contains(t, rulePages(w.runTo(900)), "fires", "a missed page")
	})
}

// slowNewSeries stores stale markers at once and points 5 s later, as when a new series' partition, or the owner of the quota, is slow.
type slowNewSeries struct{ *world }

func (w slowNewSeries) Write(ctx context.Context, t *tenant.Tenant, batch []model.Series, headroom func(model.Labels) int) ([]model.Labels, error) {
	markers := slices.DeleteFunc(slices.Clone(batch), func(s model.Series) bool { return math.Float64bits(s.Points[0].V) != value.StaleNaN })
	if len(markers) > 0 && len(markers) < len(batch) {
		if _, err := w.world.Write(ctx, t, markers, headroom); err != nil {
			return nil, err
		}
		time.Sleep(5 * time.Second)
	}
	return w.world.Write(ctx, t, batch, headroom)
}

// The host is high throughout, and its alert has the same labels before and after the edit.
func TestEditingARecordingRulesLabelsDuringAHoldResolvesNoAlert(t *testing.T) {
	withAndWithoutRevisions(t, func(t *testing.T, w *world) {
		synctest.Wait()
		for _, n := range w.nodes {
			n.scheduler.cfg.Writer = slowNewSeries{w}
		}
		w.send(`load{service="web",late="yes"} 0-1000=9`)
		w.load(`{name: recorder, interval: 10s, rules: [{record: peak, expr: 'max by (service) (load)', labels: {severity: low}}]}`, 0)
		w.load(`{name: reader, interval: 10s, rules: [{alert: High, expr: peak > 5, labels: {severity: page}}]}`, 1)
		require.Contains(t, w.runTo(60), "fires")
		w.fail("sender", true)
		w.runTo(100)
		// The late sender works off its backlog, and the tenant's watermark follows it.
		for second := 101; second < 200; second++ {
			if second == 110 {
				w.load(`{name: recorder, interval: 10s, rules: [{record: peak, expr: 'max by (service) (load)'}]}`, 0)
			}
			if second%2 == 0 {
				w.mu.Lock()
				w.refused += 1000
				w.mu.Unlock()
			}
			assert.Empty(t, rulePages(w.runTo(second)))
		}
		w.fail("sender", false)
		assert.Empty(t, rulePages(w.runTo(600)))
	})
}

// Queue a is idle for 30 s, busy for 20 s and idle for 30 s more, so it never lasts for its minute. While it is busy,
// three queues whose points are late look idle. An early result would be over the limit in those windows.
func TestLateSeriesCannotTakeAResultOverItsLimit(t *testing.T) {
	history := func(held bool) (pages string) {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`busy{host="a"} 0-100=1 100-130=0 130-150=1 150-180=0 180-900=1`)
			for _, host := range []string{"b", "c", "d"} {
				w.send(`busy{host="` + host + `",late="yes"} 0-900=1`)
			}
			w.load(`{name: g, interval: 10s, limit: 2, rules: [{alert: Idle, expr: 'sum_over_time(busy[20s]) < 12', for: 1m}]}`, 0)
			w.runTo(60)
			pages = w.runTo(135)
			w.fail("sender", held)
			pages += w.runTo(300)
			w.fail("sender", false)
			pages += w.runTo(800)
		})
		return rulePages(pages)
	}
	require.Empty(t, history(false))
	assert.Empty(t, history(true), "a false page")
}

// The catalog or else the rule state has the old rules, so any leader can finish their windows. The late host gets the same series as the other.
func TestAnEditDuringAHoldTakesEffectAfterWhatWasRecordedAhead(t *testing.T) {
	withAndWithoutRevisions(t, func(t *testing.T, w *world) {
		w.send(`load{host="a"} 0-1000=3` + "\n" + `load{host="b",late="yes"} 0-1000=1`)
		w.load(`{name: recorder, interval: 20s, rules: [{record: peak, expr: 'max by (host) (load)'}]}`, 0)
		w.load(`{name: reader, interval: 10s, rules: [{alert: Wrong, expr: 'sum(peak) != 4'}]}`, 1)
		w.runTo(60)
		w.fail("sender", true)
		w.runTo(130)
		w.load(`{name: recorder, interval: 20s, rules: [{record: peak, expr: 'max by (host) (load)', labels: {v: "2"}}]}`, 0)
		w.runTo(160)
		w.load(`{name: recorder, interval: 20s, rules: [{record: peak, expr: 'max by (host) (load)', labels: {v: "3"}}]}`, 0)
		w.runTo(170)
		w.restart(1)
		w.elect(0, 1, false)
		w.fail("sender", false)
		assert.Empty(t, w.runTo(180))
		want := `{__name__="peak", host="a"} 0s=3 20s=3 40s=3 60s=3 80s=3 100s=3 120s=3 140s=stale
{__name__="peak", host="a", v="2"} 140s=3 160s=3
{__name__="peak", host="b"} 0s=1 20s=1 40s=1 60s=1 80s=1 100s=1 120s=1 140s=stale
{__name__="peak", host="b", v="2"} 140s=1 160s=1
`
		if w.fails("revisions") {
			want = `{__name__="peak", host="a"} 0s=3 20s=3 40s=3 60s=3 80s=3 100s=3 120s=stale
{__name__="peak", host="a", v="3"} 120s=3 140s=3 160s=3
{__name__="peak", host="b"} 0s=1 20s=1 40s=1 60s=1 80s=1 100s=1 120s=stale
{__name__="peak", host="b", v="3"} 120s=1 140s=1 160s=1
`
		}
		assert.Equal(t, want, w.points("peak"))
	})
}

// Both hosts are high throughout. The new rule's first window is later than the alert's next.
func TestAnAlertThatComesToReadANewRuleGoesOnFiring(t *testing.T) {
	const peak = `{record: peak, expr: 'max by (host) (load)'}`
	for name, recorder := range map[string]string{
		"in a new group":     `{name: new, interval: 1m, rules: [` + peak + `]}`,
		"in a running group": `{name: running, interval: 1m, rules: [{record: total, expr: sum(load)}, ` + peak + `]}`,
	} {
		for _, held := range []bool{false, true} {
			withAndWithoutRevisions(t, func(t *testing.T, w *world) {
				w.send(`load{host="a"} 0-1000=9` + "\n" + `load{host="b",late="yes"} 0-1000=9`)
				w.load(`{name: running, interval: 1m, rules: [{record: total, expr: sum(load)}]}`, 0)
				w.load(`{name: reader, interval: 5s, rules: [{alert: High, expr: 'max by (host) (load) > 5'}]}`, 1)
				require.Contains(t, w.runTo(100), "fires")
				w.fail("sender", held)
				w.runTo(150)
				w.load(recorder, 0)
				w.runTo(151)
				w.load(`{name: reader, interval: 5s, rules: [{alert: High, expr: peak > 5}]}`, 1)
				pages := w.runTo(300)
				w.fail("sender", false)
				assert.Empty(t, pages+w.runTo(600), "%s, held: %t", name, held)
			})
		}
	}
}

// The total is 4 throughout. One apply moves the recording rule to another group, and gives it a label.
func TestARuleThatIsMovedAndRelabelledCountsNoSeriesTwice(t *testing.T) {
	for name, leave := range map[string]func(*world){
		"its group is deleted": func(w *world) { w.delete("old") },
		"its group stays":      func(w *world) { w.load(`{name: old, interval: 10s, rules: []}`, 0) },
	} {
		withAndWithoutRevisions(t, func(t *testing.T, w *world) {
			w.prepareMove()
			w.runTo(150)
			w.load(movedRecorder, 1)
			leave(w)
			assert.Empty(t, w.runTo(900), name)
		})
	}
}

func TestARuleThatIsMovedAndRelabelledDuringAHoldCountsNoSeriesTwice(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.prepareMove()
		w.fail("sender", true)
		w.runTo(150)
		w.load(movedRecorder, 1)
		w.delete("old")
		pages := w.runTo(200)
		w.fail("sender", false)
		assert.Empty(t, pages+w.runTo(900), "a false page")
	})
}

const movedRecorder = `{name: new, interval: 10s, rules: [{record: peak, expr: 'max by (host) (load)', labels: {team: ops}}]}`

// prepareMove runs to 60 s with a recording rule that is about to be moved.
func (w *world) prepareMove() {
	w.send(`load{host="a"} 0-1000=3` + "\n" + `load{host="b",late="yes"} 0-1000=1`)
	w.load(`{name: old, interval: 10s, rules: [{record: peak, expr: 'max by (host) (load)'}]}`, 0)
	w.load(`{name: reader, interval: 10s, rules: [{alert: Wrong, expr: 'sum(peak) != 4 or absent(peak)', for: 10s}]}`, 1)
	require.Empty(w.t, w.runTo(60))
}

// Host b breaches from 200 s to 260 s, in an outage. Before that ends, the group is renamed, or its threshold is raised.
func TestAnEditDuringAHoldLosesNoPageFromBeforeIt(t *testing.T) {
	for name, edit := range map[string]func(*world){
		"renamed": func(w *world) {
			w.load(`{name: new, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
			w.delete("g")
		},
		"raised": func(w *world) { w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 10}]}`, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`load{host="b"} 0-200=1 200-260=9 260-1500=1`)
				w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
				w.runTo(60)
				w.fail("agents", true)
				w.runTo(300)
				edit(w)
				w.runTo(320)
				w.fail("agents", false)
				assert.Contains(t, rulePages(w.runTo(900)), "fires", "a missed page")
			})
		})
	}
}

// A recording rule that runs once an hour gets a label. Its series are absent between its windows, which must not stop its reader.
func TestAnEditOfASlowRecordingRuleStopsNoReader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-4400=1 4400-4460=9 4460-4600=1`)
		w.load(`{name: hourly, interval: 1h, rules: [{record: usual, expr: 'max by (host) (load)'}]}`, 0)
		w.load(`{name: reader, interval: 30s, rules: [{alert: High, expr: 'load > on (host) 2 * last_over_time(usual[2h])'}]}`, 1)
		w.runTo(4300)
		w.load(`{name: hourly, interval: 1h, rules: [{record: usual, expr: 'max by (host) (load)', labels: {team: ops}}]}`, 0)
		assert.Contains(t, w.runTo(4600), `High{host="a"} fires`)
	})
}
