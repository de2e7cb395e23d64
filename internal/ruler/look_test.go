package ruler

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// lateWrites are those of the senders that have failed unseen.
func (w *world) lateWrites() (all watermark.LateWrites) {
	w.lock.Lock()
	defer w.lock.Unlock()
	for _, f := range w.unseen {
		if f.deliveredAt <= time.Now().UnixMilli() && !w.unfinalized.Load() {
			all = all.Merge(watermark.LateWrites{{At: f.deliveredAt, Oldest: f.from}})
		}
	}
	return all
}

func (w *world) shortRecords() tenant.ShortRecords {
	if all := w.short.Load(); all != nil {
		return *all
	}
	return nil
}

func (w *world) noteShortRecords(_ context.Context, _ *tenant.Tenant, more tenant.ShortRecords) error {
	w.lock.Lock()
	defer w.lock.Unlock()
	w.short.Store(new(w.shortRecords().With(more)))
	return nil
}

// The host's points from 100 s on come late, and it breaches from 110 s on.
func TestABreachAmongLatePointsPagesOnce(t *testing.T) {
	for name, c := range map[string]struct {
		sent, rule  string
		deliveredAt int
		want        string
	}{
		"it is over":         {"110-130=9 130-2000=1", "", 160, "fires from 11\\ds\n.*resolved at 13\\ds\n$"},
		"after ten minutes":  {"110-130=9 130-2000=1", "", 700, "fires from 11\\ds\n.*resolved at 13\\ds\n$"},
		"it is too short":    {"110-130=9 130-2000=1", ", for: 30s", 160, "^$"},
		"its start is late":  {"110-210=9 210-2000=1", ", for: 80s", 160, "fires from 19\\ds\n.*resolved at 21\\ds\n$"},
		"it is pending":      {"110-2000=9", ", for: 10m", 160, "fires from 71\\ds\n$"},
		"it is due":          {"110-2000=9", ", for: 130s", 180, "fires from 24\\ds\n$"},
		"it has paged since": {"110-130=9 130-200=1 200-2000=9", "", 160, `fires from 20\ds\n.*TidemarkEarlierBreach.*00:01:5\dZ to .*\n`},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-110=1 ` + c.sent)
			w.failUnseen(`load{host="a"}`, 100, c.deliveredAt, c.deliveredAt)
			w.runTo(50)
			w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5`+c.rule+`}]}`, 0)
			pages := w.runTo(c.deliveredAt + 50)
			w.elect(0, 1, false)
			pages += w.runTo(c.deliveredAt + 150)
			w.failUnseen(`other`, 90, 95, c.deliveredAt+160) // Another late write reaches the same windows.
			pages += w.runTo(1300)
			assert.Regexp(t, c.want, pages, name)
			assert.LessOrEqual(t, strings.Count(pages, "High{host=\"a\"} fires"), 1, name)
		})
	}
}

// The load is 4 among the late points. The group is edited before they are looked at.
func TestALookJudgesAWindowOnlyByTheRuleThatItHad(t *testing.T) {
	const group = `{name: g, interval: 10s, rules: [{alert: Edited, expr: load > %d}, {alert: Kept, expr: load > 3}]}`
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load 0-110=1 110-130=4 130-900=1`)
		w.failUnseen(`load`, 100, 160, 160)
		w.load(fmt.Sprintf(group, 5), 0)
		w.runTo(200)
		w.load(fmt.Sprintf(group, 3), 0)
		pages := w.runTo(500)
		assert.Contains(t, pages, "Kept{} fires")
		assert.NotContains(t, pages, "Edited")
	})
}

func TestASenderThatKeepsRepeatingAnOldPointPutsNoLookOffForGood(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load 0-110=1 110-130=9 130-1200=1`)
		w.failUnseen(`load`, 100, 160, 160)
		for at := 60; at < 1200; at += 20 {
			w.failUnseen(fmt.Sprint("repeated", at), 30, 31, at)
		}
		w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
		assert.Contains(t, w.runTo(900), "High{} fires")
	})
}

func TestABreachInWindowsThatFailedPagesOnceTheRuleHasRecovered(t *testing.T) {
	for _, trouble := range []string{"series", "kernels"} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`costly 0-110=1 110-170=9 170-1500=1`)
			w.load(`{name: g, interval: 10s, rules: [{alert: High, expr: costly > 5, for: 20s}]}`, 0)
			w.runTo(90)
			w.fail(trouble, true)
			assert.NotContains(t, w.runTo(350), "High{}", trouble)
			w.fail(trouble, false)
			w.restart(0)
			assert.Regexp(t, `High{} fires from 13\ds\n.*High{} resolved at 17\ds\n`, w.runTo(1200), trouble)
			assert.Zero(t, w.nodes[0].replicas[0].state.Groups()[0].Rules[0].Unjudged, trouble)
		})
	}
}

// Host a's points from 200 s come at 400 s, when its gap has long been believed.
func TestRecordsOfALongGapAreMarkedAndPageNoLaterReader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-1200=10` + "\n" + `load{host="b"} 0-1200=1` + "\n" + `other 0-1200=1`)
		w.failUnseen(`load{host="a"}`, 200, 400, 400)
		w.runTo(60)
		w.load(`{name: r, interval: 10s, rules: [{record: total, expr: 'sum(sum_over_time(load[10s]))'}, {record: whole, expr: other}]}`, 0)
		w.load(`{name: g, interval: 10s, rules: [{record: mean, expr: 'avg_over_time(total[1m])'}, {alert: Surge, expr: 'total > 2 * (total offset 5m)'}]}`, 1)
		assert.Empty(t, w.runTo(900), "a false page")
		for metric, marked := range map[string][2]int64{"total": {211, 299}, "mean": {211, 359}} {
			assert.True(t, w.shortRecords().Cover(tenant.ShortRecord{Metric: metric, From: w.epoch + 1000*marked[0], To: w.epoch + 1000*marked[1]}), metric)
		}
		assert.Len(t, w.shortRecords(), 2)
	})
}

// Its raw points expire, while the load falls to a tenth. Nothing is late.
func TestAnAlertOnRecordsPagesWithoutTheirInputsAndEvaluatesNoRecorderAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load 0-300=10 300-900=1`)
		w.load(`{name: r, interval: 10s, rules: [{record: copy, expr: load * 1}]}`, 0)
		w.load(`{name: g, interval: 10s, rules: [{alert: Fallen, expr: 'copy < 0.5 * max_over_time(copy[1h])'}]}`, 1)
		w.runTo(300)
		w.lock.Lock()
		for key, points := range w.sent {
			w.sent[key] = points[280:]
		}
		w.lock.Unlock()
		w.beforeQuery.Store(new(func(expr string) { assert.NotContains(t, expr, "[1ms]") }))
		assert.Contains(t, w.runTo(350), "Fallen{} fires")
	})
}

// Host a's points from 100 s on come at 250 s, and its recorder is edited twice before that. If it is awaited from 120 s on, its gap does not age.
func TestAnEditDuringACutMarksNoWholeRecords(t *testing.T) {
	const group = `{name: r, interval: %ds, rules: [{record: total, expr: 'sum(sum_over_time(load[10s]))'}, {record: whole, expr: other}]}`
	for _, isAwaited := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-900=10` + "\n" + `load{host="b"} 0-900=1` + "\n" + `other 0-900=1`)
			w.failUnseen(`load{host="a"}`, 100, 250, 250)
			w.runTo(20)
			w.load(fmt.Sprintf(group, 5), 0)
			w.runTo(120)
			w.fail("sender", isAwaited)
			w.load(fmt.Sprintf(group, 4), 0)
			w.runTo(150)
			w.load(fmt.Sprintf(group, 3), 0)
			w.runTo(260)
			w.fail("sender", false)
			w.runTo(600)
			assert.Equal(t, isAwaited, !strings.Contains(w.points("total"), "=10 "), w.points("total"))
			assert.Equal(t, isAwaited, len(w.shortRecords()) == 0, w.shortRecords())
			assert.Equal(t, !isAwaited, w.shortRecords().Cover(tenant.ShortRecord{Metric: "total", From: w.epoch + 110_000, To: w.epoch + 140_000}))
		})
	}
}

// A silent site holds the tenant from 90 s on, though not in the partition that takes the late points. Those of host b are the site's, and
// its recorder waits. Nothing awaits host a, so once its gap is old its recorder writes ahead without it.
func TestAnEditInAHoldMarksOnlyTheRecordsThatWereWrittenAheadWithoutLatePoints(t *testing.T) {
	const group = `{name: r, interval: %ds, rules: [{record: a, expr: 'sum_over_time(load{host="a"}[10s])'}, {record: b, expr: 'sum_over_time(load{host="b"}[10s])'},
		{alert: Reader, expr: a > 1000 or b > 1000}]}`
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-900=10` + "\n" + `load{host="b",late="yes"} 0-900=1`)
		w.failUnseen(`load{host="a"}`, 130, 150, 300)
		w.runTo(20)
		w.load(fmt.Sprintf(group, 5), 0)
		w.runTo(90)
		w.fail("source", true)
		w.fail("only silent series", true)
		w.fail("sender", true)
		w.runTo(280)
		w.load(fmt.Sprintf(group, 4), 0)
		w.runTo(310)
		w.fail("sender", false)
		w.runTo(700)
		assert.Len(t, w.shortRecords(), 1)
		assert.True(t, w.shortRecords().Cover(tenant.ShortRecord{Metric: "a", From: w.epoch + 136_000, To: w.epoch + 138_000}), w.shortRecords())
	})
}
