package ruler

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/rules"
)

// runPastWindowOfNextGroup runs until just after a window of the group that is loaded next, whose first is then nearly an interval away.
func (w *world) runPastWindowOfNextGroup(text string, from int) (second int) {
	g, err := rules.Parse([]byte(text))
	require.NoError(w.t, err)
	second = int(g.WindowFrom(w.version+1, w.epoch+int64(from)*1000)-w.epoch)/1000 + 1
	w.runTo(second)
	return second
}

const slowRecorder = `{name: slow, interval: 5m, rules: [{record: mean, expr: avg(up)}]}`

func TestOnlyTheRulesThatReadANewRecorderWaitForItsFirstWindow(t *testing.T) {
	for _, held := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			at := w.runPastWindowOfNextGroup(slowRecorder, 30)
			w.send(fmt.Sprintf(`up{host="a"} 0-%d=1 %[1]d-%d=0 %[2]d-1000=1`, at+10, at+30))
			w.fail("sender", held)
			w.load(slowRecorder, 0)
			w.load(`{name: quick, interval: 5s, rules: [
				{alert: NoMean, expr: absent(mean)}, {alert: Down, expr: up == 0, for: 5s}, {record: hosts, expr: count(up)},
				{record: filled, expr: mean or vector(-1)}, {alert: NotFilled, expr: absent(filled)}]}`, 1)
			w.load(`{name: last, interval: 7s, rules: [
				{alert: NoGood, expr: absent(filled) or filled < 0}, {alert: Counted, expr: hosts == 1}]}`, 0)
			pages := w.runTo(at + 60)
			assert.Contains(t, pages, `Down{host="a"} fires`, "held: %t", held)
			w.fail("sender", false)
			pages += w.runTo(at + 100)
			assert.Contains(t, pages, "Counted{} fires")
			assert.GreaterOrEqual(t, strings.Count(w.points("hosts"), "s=1"), 16)
			assert.NotContains(t, pages+w.runTo(at+360), "No", "a false page")
			assert.Contains(t, w.points("filled"), "=1")
			assert.NotContains(t, w.points("filled"), "=-1")
		})
	}
}

func TestRenamedGroupsGoOnReadingTheSeriesOfTheOldOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const reader = `interval: 10s, rules: [{alert: Low, expr: up < on () group_left mean}, {alert: NoMean, expr: absent(mean)}]}`
		w := newWorld(t, "http://a")
		w.send(`up{host="a"} 0-1500=1`)
		w.load(strings.Replace(slowRecorder, "slow, interval: 5m", "old, interval: 30s", 1), 0)
		w.load(`{name: before, `+reader, 1)
		at := w.runPastWindowOfNextGroup(slowRecorder, 60)
		w.send(fmt.Sprintf(`up{host="b"} %d-%d=0`, at+20, at+60))
		w.load(slowRecorder, 0)
		w.load(`{name: after, `+reader, 1)
		w.delete("old")
		w.delete("before")
		pages := w.runTo(at + 400)
		assert.Contains(t, pages, `Low{host="b"} fires`)
		assert.NotContains(t, pages, "NoMean")
	})
}

func TestANewRecorderOfAMetricDelaysOnlyTheReadersOfItsOwnSeries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const added = `{name: added, interval: 5m, rules: [{record: ratio, expr: 'sum by (slo) (errors{slo="new"})'}]}`
		w := newWorld(t, "http://a")
		w.send(`errors{slo="old"} 0-1000=1` + "\n" + `errors{slo="new"} 0-1000=1`)
		w.load(`{name: running, interval: 30s, rules: [{record: ratio, expr: 'sum(errors{slo="old"})', labels: {slo: old}}]}`, 0)
		at := w.runPastWindowOfNextGroup(added, 60)
		w.load(added, 0)
		w.load(`{name: reader, interval: 10s, rules: [{alert: NoNew, expr: 'absent(ratio{slo="new"})'},
			{alert: NotBoth, expr: sum(ratio) < 2}, {alert: Gone, expr: 'absent(ratio{slo="gone"})'}]}`, 1)
		pages := w.runTo(at + 40)
		assert.Contains(t, pages, `Gone{slo="gone"} fires`)
		assert.NotContains(t, pages+w.runTo(at+360), "No", "a false page")
	})
}

// Chains of recorders are spread over groups of any pace, and loaded in any order. Each has the value 1 once its input has begun.
func TestRulesThatAreLoadedTogetherSeeNoneOfTheirInputsAbsent(t *testing.T) {
	for seed := range uint64(12) {
		bubble.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			w := newWorld(t, "http://a")
			w.send(`m0{} 0-1000=1`)
			w.runTo(20 + random.IntN(60))
			groups := make([][]string, 4)
			for m := 1; m <= 8; m++ {
				own := (m - 1) / 2
				reader := own + random.IntN(len(groups)-own)
				groups[own] = append(groups[own], fmt.Sprintf(`{record: m%d, expr: m%d or vector(0)}`, m, max(m-1-random.IntN(3), 0)))
				groups[reader] = append(groups[reader], fmt.Sprintf(`{alert: Wrong%d, expr: absent(m%[1]d == 1)}, {alert: Right%[1]d, expr: m%[1]d}`, m))
			}
			for _, i := range random.Perm(len(groups)) {
				w.load(fmt.Sprintf(`{name: g%d, interval: %ds, rules: [%s]}`, i, 7+random.IntN(50), strings.Join(groups[i], ", ")), i%partitions)
			}
			pages := w.runTo(340)
			assert.NotContains(t, pages, "Wrong", "seed %d", seed)
			assert.Equal(t, 8, strings.Count(pages, "Right"), "seed %d", seed)
		})
	}
}

func TestARunningRecorderGoesOnWhenItIsGivenANewInput(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.load(`{name: records, interval: 5s, rules: [{record: all, expr: up}]}`, 0)
		w.load(`{name: alerts, interval: 5s, rules: [{alert: Down, expr: all == 0}, {alert: Few, expr: sum(all) == 0}]}`, 1)
		w.send(`up{host="a"} 0-400=1`)
		at := w.runPastWindowOfNextGroup(slowRecorder, 30)
		w.send(fmt.Sprintf(`up{host="b"} %d-%d=0`, at+20, at+40) + "\n" + fmt.Sprintf(`up{host="c"} %d-%d=-1`, at+20, at+40))
		w.load(slowRecorder, 0)
		w.load(`{name: records, interval: 5s, rules: [{record: all, expr: up or mean}]}`, 0)
		pages := w.runTo(at + 70)
		assert.Contains(t, pages, `Down{host="b"} fires`)
		assert.Contains(t, pages, `Few{} fires`)
	})
}

func TestNewRulesOnSingleSeriesDoNotWaitForAnotherRecorderOfTheMetric(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const added = `{name: added, interval: 5m, rules: [{record: ratio, expr: sum(errors), labels: {slo: new}}]}`
		w := newWorld(t, "http://a")
		w.send(`errors{} 0-1000=1`)
		w.load(`{name: running, interval: 5s, rules: [{record: ratio, expr: sum(errors), labels: {slo: old}}]}`, 0)
		at := w.runPastWindowOfNextGroup(added, 60)
		w.load(added, 0)
		w.load(`{name: reader, interval: 10s, rules: [{alert: Burns, expr: ratio > 0}, {record: twice, expr: 2 * ratio},
			{alert: Twice, expr: twice > 1}, {alert: NotBoth, expr: sum(twice) < 4}]}`, 1)
		pages := w.runTo(at + 40)
		assert.Contains(t, pages, `Burns{slo="old"} fires`)
		assert.Contains(t, pages, `Twice{slo="old"} fires`)
		assert.NotContains(t, pages+w.runTo(at+360), "NotBoth", "a false page")
	})
}
