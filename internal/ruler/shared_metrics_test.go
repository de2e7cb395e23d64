package ruler

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/release"
)

func newWorldOfSLOs(t *testing.T) *world {
	w := newWorld(t, "http://a")
	synctest.Wait()
	for _, n := range w.nodes {
		n.scheduler.cfg.ClusterVersion = func() release.Version { return release.V10 }
	}
	return w
}

// checkSLOsPageOnTime loads a group for each of many SLOs, with the given recording rule.
func checkSLOsPageOnTime(t *testing.T, recorder string) {
	const slos = 80
	bubble.Test(t, func(t *testing.T) {
		w := newWorldOfSLOs(t)
		for slo := range slos {
			w.send(fmt.Sprintf(`errors{job="%d",slo="%[1]d"} 0-15=0 15-60=9`, slo))
			w.load(fmt.Sprintf(`{name: g%d, interval: 5s, rules: [`+recorder+`, {alert: Burn, expr: 'ratio{slo="%[1]d"} > 1'}]}`, slo), slo%partitions)
		}
		assert.Equal(t, slos, strings.Count(w.runTo(38), "Burn"), "groups that have paged on time")
	})
}

func TestGroupsThatShareOnlyAMetricsNameDoNotTakeTurns(t *testing.T) {
	checkSLOsPageOnTime(t, `{record: ratio, expr: 'sum(errors{job="%[1]d"})', labels: {slo: "%[1]d"}}`)
	checkSLOsPageOnTime(t, `{record: ratio, expr: 'sum by (slo) (errors{slo="%[1]d"})'}`)
}

func TestManyGroupsThatMayReadEachOtherKeepUp(t *testing.T) {
	checkSLOsPageOnTime(t, `{record: ratio, expr: 'sum by (slo) (errors{job="%[1]d"})'}`)
}

func TestManyGroupsWhoseRecordersMayReadEachOtherKeepUp(t *testing.T) {
	if knownbug.Open(t, "T377", "groups that have paged on time") {
		return
	}
	checkSLOsPageOnTime(t, `{record: ratio, expr: 'sum by (slo) (errors{job="%[1]d"}) or ratio < 0'}`)
}

func TestAReaderOfASharedMetricWaitsOnlyForTheGroupsThatMayWriteItsSeries(t *testing.T) {
	for expr, mayWriteAny := range map[string]bool{
		`sum by (slo) (errors{slo="a"})`:                                           false,
		`errors{slo="a"} / on (slo) errors{slo="a"}`:                               false,
		`errors{slo="a"} or errors{slo="c"}`:                                       true,
		`label_replace(errors{slo="b"}, "slo", "a", "", "")`:                       true,
		`label_replace(vector(1), "slo", "a", "", "") or errors{slo="c"}`:          true,
		`sum(errors{slo="b"}) * on () group_left (slo) errors{slo="a"}`:            true,
		`absent(nothing{slo="a"}) unless on () sum by (slo) (errors{slo="other"})`: true,
	} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorldOfSLOs(t)
			w.send(`errors{slo="a"} 0-200=1` + "\n" + `errors{slo="b"} 0-70=1 70-200=9`)
			w.load(`{name: a, interval: 10s, rules: [{record: ratio, expr: '`+expr+`'}]}`, 0)
			w.load(`{name: b, interval: 10s, rules: [{record: ratio, expr: 'errors{slo="b"}'}, {alert: Burn, expr: 'ratio{slo="b"} > 5'}]}`, 1)
			w.load(`{name: reader, interval: 10s, rules: [{alert: Gap, expr: 'absent_over_time(ratio{slo="a"}[15s])'}]}`, 1)
			pages := w.runTo(50)
			w.elect(0, 9, false)
			pages += w.runTo(120)
			assert.Equal(t, !mayWriteAny, strings.Contains(pages, "Burn"), expr)
			w.elect(0, 0, false)
			pages += w.runTo(150)
			assert.Contains(t, pages, "Burn", expr)
			assert.NotContains(t, pages, "Gap", expr)
		})
	}
}

// Each group reads what all have recorded. Half of them stand still for a while, and the others' recorders go on.
func TestGroupsThatRecordOutOfTurnStillReadInTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const groups = 12
		w := newWorld(t, "http://a")
		w.tenant.Settings.ConfirmSeconds = new(0.0) // It would make up for the records that are missing.
		for slo := range groups {
			w.send(fmt.Sprintf(`errors{job="%d",slo="%[1]d"} 0-300=0`, slo))
			w.load(fmt.Sprintf(`{name: g%d, interval: 5s, rules: [{record: ratio, expr: 'sum by (slo) (errors{job="%[1]d"})'},
				{alert: Stale, expr: 'time() - timestamp(ratio) > 5'}]}`, slo), slo%partitions)
		}
		pages := w.runTo(40)
		w.elect(0, 9, false)
		pages += w.runTo(100)
		for _, g := range w.nodes[0].replicas[1].state.Groups() {
			assert.Equal(t, g.IsMain(), g.Next > w.epoch+80_000, "only the alerts wait")
		}
		w.elect(0, 0, false)
		assert.Empty(t, pages+w.runTo(120))
		for p := range partitions {
			for _, g := range w.nodes[0].replicas[p].state.Groups() {
				assert.Greater(t, g.Next, w.epoch+100_000, "it has not caught up")
			}
		}
	})
}
