package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

// deleteSeries deletes the points of the senders' series from one second to another.
func (w *world) deleteSeries(selector string, from, to int64) {
	selectors, err := query.ParseSelectors([]string{selector})
	require.NoError(w.t, err)
	from, to = w.epoch+1000*from, w.epoch+1000*to
	w.traces.Store(&tenant.Traces{tenant.NewTrace(selectors, to, time.Now().UnixMilli()+30_000)})
	w.lock.Lock()
	defer w.lock.Unlock()
	for key, points := range w.sent {
		if !slices.ContainsFunc(selectors[0], func(m *labels.Matcher) bool { return !m.Matches(string(model.Labels(key).Get(m.Name))) }) {
			w.sent[key] = slices.DeleteFunc(slices.Clone(points), func(p promql.FPoint) bool { return from <= p.T && p.T <= to })
		}
	}
}

const hot = `{alert: Hot, expr: load > 5}`

// withALateBreach returns a world at 50 s. Host c is hot from 110 to 130 s, and its points from 100 s on come at 160 s. Host a
// is punctual, and has one high point at 120 s.
func withALateBreach(t *testing.T, groups ...string) *world {
	w := newWorld(t, "http://a")
	w.send(`load{host="c"} 0-110=1 110-130=9 130-900=1
		other{host="a"} 0-118=1 118-124=9 124-900=1
		limit 0-900=5
		unrelated 0-900=1`)
	w.failUnseen(`load{host="c"}`, 100, 160, 160)
	w.runTo(50)
	for i, rules := range groups {
		w.load(fmt.Sprintf(`{name: g%d, interval: 10s, rules: [%s]}`, i, rules), i%partitions)
	}
	return w
}

// Nothing that a history does is about host c's points.
func TestNothingUnrelatedCostsALateBreachItsPageOrMarksWholeRecords(t *testing.T) {
	const group = `{record: bound, expr: limit}, {record: sum_so_far, expr: '(sum_so_far + on () limit) or limit'}, ` + hot + `,
		{alert: Over, expr: 'load > on () group_left bound'}, {alert: Mean, expr: 'avg(avg_over_time(load[20s])) > 5'}, {alert: Never, expr: limit > 9, annotations: {a: %s}}`
	for name, unrelated := range map[string]func(*world){
		"a deletion": func(w *world) { w.deleteSeries("unrelated", 0, 190) },
		"one by a label": func(w *world) {
			w.deleteSeries(`unrelated{host="c"}`, 0, 190)
		},
		"one of an old time":  func(w *world) { w.deleteSeries(`{job=~".+"}`, -2000, -1000) },
		"an old point":        func(w *world) { w.failUnseen("unrelated", -400, -399, 195) },
		"another rule's edit": func(w *world) { w.load(`{name: g0, interval: 10s, rules: [`+fmt.Sprintf(group, "b")+`]}`, 0) },
	} {
		bubble.Test(t, func(t *testing.T) {
			w := withALateBreach(t, fmt.Sprintf(group, "a"))
			w.runTo(190)
			unrelated(w)
			pages := w.runTo(600)
			for _, alert := range []string{"Hot", "Over", "Mean"} {
				assert.Regexp(t, alert+`{.*} fires from 1[123]\ds`, pages, name)
			}
			assert.Empty(t, w.shortRecords(), name)
		})
	}
}

func TestTheDeletionOfAnotherHostCostsALateBreachNoPage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withALateBreach(t, hot)
		w.runTo(190)
		w.deleteSeries(`{host="a"}`, 0, 190)
		assert.Contains(t, w.runTo(600), `Hot{host="c"} fires`)
	})
}

// Host a's alerts and records differ from what its windows give now, but not for any late point.
func TestALookBlamesLatePointsForNoOtherDifference(t *testing.T) {
	for name, c := range map[string]struct {
		rules     string
		meanwhile func(*world)
	}{
		"a later recorder":   {rules: `{alert: False, expr: 'other > 5 and on (host) copy > 5'}, {record: before, expr: copy + other}, {record: copy, expr: other}`},
		"a later alert":      {rules: `{alert: False, expr: 'other > 5 and on (host) ALERTS{alertname="Blip"}'}, {alert: Blip, expr: other > 5, for: 1m}`},
		"a range of its own": {rules: `{alert: False, expr: 'count_over_time(copy[15s]) > 1 and other'}, {record: copy, expr: other}`},
		"a deletion": {`{alert: False, expr: 'count_over_time(other[40s]) < 35'}, {record: points, expr: 'count_over_time(other[40s])'}`,
			func(w *world) { w.deleteSeries(`other{host="a"}`, 80, 95) }},
	} {
		bubble.Test(t, func(t *testing.T) {
			w := withALateBreach(t, c.rules+", "+hot)
			pages := w.runTo(190)
			if c.meanwhile != nil {
				c.meanwhile(w)
			}
			pages += w.runTo(600)
			assert.Contains(t, pages, `Hot{host="c"} fires`, name)
			assert.NotContains(t, pages, "False", name)
			assert.Empty(t, w.shortRecords(), name)
		})
	}
}

func TestALookPagesNoAlertAgainThatItCannotFindInAlerts(t *testing.T) {
	for name, rule := range map[string]string{"no room": `{alert: Once, expr: other > 5}`, "a label": `{alert: Once, expr: other > 5, labels: {alertstate: own}}`} {
		bubble.Test(t, func(t *testing.T) {
			w := withALateBreach(t, rule+", "+hot)
			w.fail("headroom", name == "no room")
			pages := w.runTo(400)
			w.failUnseen("unrelated", 90, 91, 410)
			pages += w.runTo(900)
			assert.Equal(t, 2, strings.Count(pages, "a: Once{"), pages) // It fires and is resolved.
			assert.Equal(t, 1, strings.Count(pages, `a: Hot{host="c"} fires`), pages)
		})
	}
}

func TestTheReadersOfAlertsLearnOfALateBreach(t *testing.T) {
	const readers = `{alert: Any, expr: 'count(ALERTS{alertname="Hot",alertstate="firing"}) > 0'}, {record: firing, expr: 'count(ALERTS{alertname="Hot"}) or vector(0)'}`
	for _, groups := range [][]string{{hot + ", " + readers}, {readers + ", " + hot}, {hot, readers}, {readers, hot}} {
		bubble.Test(t, func(t *testing.T) {
			w := withALateBreach(t, groups...)
			assert.Regexp(t, `Any{} fires from 1[123]\ds`, w.runTo(600), groups)
			require.Len(t, w.shortRecords(), 1, groups)
			assert.Equal(t, "firing", w.shortRecords()[0].Metric)
		})
	}
}

// pagesAfterAnEdit changes the rule Hot in each way at some second.
func pagesAfterAnEdit(t *testing.T, at int) {
	const group = `{name: %s, interval: 10s, rules: [%s]}`
	for name, edit := range map[string]func(*world){
		"labels": func(w *world) {
			w.load(fmt.Sprintf(group, "g0", `{alert: Hot, expr: load > 5, labels: {severity: page}}`), 0)
		},
		"threshold": func(w *world) { w.load(fmt.Sprintf(group, "g0", `{alert: Hot, expr: load > 50}`), 0) },
		"name":      func(w *world) { w.load(fmt.Sprintf(group, "g0", `{alert: Hotter, expr: load > 5}`), 0) },
		"move":      func(w *world) { w.load(fmt.Sprintf(group, "new", hot), 1); w.delete("g0") },
	} {
		bubble.Test(t, func(t *testing.T) {
			w := withALateBreach(t, hot)
			w.runTo(at)
			edit(w)
			assert.Regexp(t, `^a: Hot{host="c"} fires from 11\ds\na: Hot{host="c"} resolved at 13\ds\n$`, w.runTo(600), "a lost page: %s", name)
		})
	}
}

func TestALateBreachPagesThoughItsRuleIsEditedAfterItsPointsHaveCome(t *testing.T) {
	pagesAfterAnEdit(t, 170)
}

func TestALateBreachPagesThoughItsRuleIsEditedWhileItsPointsAreOnTheirWay(t *testing.T) {
	if knownbug.Open(t, "G302", "a lost page") {
		return
	}
	pagesAfterAnEdit(t, 135)
}

// Half of the host's backlog has come when the rule is edited.
func TestALastLookPagesForNoHalfOfABacklog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := withALateBreach(t, `{alert: False, expr: 'sum(load) - sum(twin) > 5'}`)
		w.send(`twin 0-110=1 110-130=9 130-900=1`)
		w.failUnseen("twin", 100, 190, 190)
		w.runTo(165)
		w.delete("g0")
		assert.Empty(t, w.runTo(600))
	})
}

func TestAnOldPointOfAnotherMetricMarksNoRecordsFromBeforeAnEdit(t *testing.T) {
	if knownbug.Open(t, "G304", "whole records are marked") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := withALateBreach(t, `{record: bound, expr: limit}`)
		w.runTo(300)
		w.load(`{name: g0, interval: 10s, rules: [{record: bound, expr: 2 * limit}]}`, 0)
		w.failUnseen("unrelated", -400, -399, 350)
		w.runTo(700)
		assert.Empty(t, w.shortRecords(), "whole records are marked")
	})
}
