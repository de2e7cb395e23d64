package ruler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

// withoutLost takes out the points of costly and calm that await a restore. They are back once the loss has ended.
func (w *world) withoutLost(found promql.Matrix, coverage *query.Coverage) promql.Matrix {
	from := w.lostFrom.Load()
	if from == 0 {
		return found
	}
	coverage.AwaitsRestore = true
	for i, s := range found {
		if name := s.Metric.Get(model.MetricName); name == "costly" || name == "calm" {
			found[i].Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return p.T >= from })
		}
	}
	return found
}

// withAcceptance returns the tenant, whose setting changes whenever a loss has ended.
func (w *world) withAcceptance() *tenant.Tenant {
	if w.acceptedUntil.Load() == 0 && w.short.Load() == nil && w.traces.Load() == nil {
		return w.tenant
	}
	accepting := *w.tenant
	accepting.ShortRecords = w.shortRecords()
	if traces := w.traces.Load(); traces != nil {
		accepting.Deletions = tenant.Deletions{Through: (*traces)[0].To, Traces: *traces}
	}
	accepting.Settings.LossAcceptedUntil = w.acceptedUntil.Load()
	return &accepting
}

func TestRulesThatAwaitARestoreAskLessThanInHealth(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-2000=1`)
		w.loadRules(`{record: total, expr: sum(load)}, {record: most, expr: max(load)}, {record: least, expr: min(load)}`)
		askedUntil := func(second int) int64 {
			w.runTo(second)
			return w.queries.Swap(0)
		}
		askedUntil(100)
		well := askedUntil(700)
		w.fail("loss", true)
		askedUntil(800)
		waiting := askedUntil(1400)
		t.Logf("queries in ten minutes: %d in health, %d while waiting", well, waiting)
		assert.Less(t, waiting, well/2)
	})
}

// Rules are edited and moved, and leaders change, while a recovery is open. The records and their stale markers, and the pages of the
// alerts that read them, must be those of a history without the loss.
func TestALossThatIsRestoredOnlyDelaysRecords(t *testing.T) {
	for seed := range *oracleSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			faults := [][]string{{"loss"}, {"loss", "loss", "sender"}, {"loss", "loss", "agents", "headroom", "log"}}[seed%3]
			assert.NotEmpty(t, checkFaultsOnlyDelay(t, func(p *play) {
				(&randomHistory{play: p, Rand: rand.New(rand.NewPCG(seed, 4)), faults: faults}).run()
			}))
		})
	}
}

func TestWhileARecoveryIsOpenOnlyAlertsOnRecordsWaitAndANoticeSaysSo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-200=1 200-2000=9`)
		w.loadRules(`{record: total, expr: sum(load)}, {alert: Total, expr: total > 5}, {alert: High, expr: load > 5}`)
		w.runTo(100)
		w.fail("loss", true)
		assert.Contains(t, w.runTo(240), `High{host="a"} fires from 20`, "a late page")
		pages := w.runTo(900)
		assert.NotContains(t, pages, "Total{")
		assert.Contains(t, pages, "TidemarkAlertsDelayed")
		assert.Contains(t, w.status(), "loss_accepted_until")
		w.fail("loss", false)
		assert.Contains(t, w.runTo(940), `Total{} fires from 20`)
	})
}

// The backup's last window has the old pod, which has since been replaced. A sender writes a series of the same metric.
func TestARestoredGroupEndsTheSeriesThatItsBackupLeftOpen(t *testing.T) {
	for _, isRestored := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`mem{pod="old"} 0-70=100` + "\n" + `mem{pod="new"} 70-500=100`)
			for _, pod := range []string{"old", "sent"} {
				w.store(w.recorded, model.FromStrings("__name__", "pod_mem", "pod", pod), w.epoch+60_000, 100)
			}
			w.runTo(100)
			w.loadRules(`{record: pod_mem, expr: mem}`)
			w.mu.Lock()
			w.groups[0].Resumes = isRestored
			w.mu.Unlock()
			w.runTo(150)
			at := time.UnixMilli(w.epoch + 120_000)
			expr, _ := query.Prepare("pod_mem")
			answer, err := w.Evaluate(t.Context(), "", expr, at, query.Options{Asker: "test"})
			assert.NoError(t, err)
			var pods []string
			for _, s := range answer.Value.(promql.Vector) {
				pods = append(pods, s.Metric.Get("pod"))
			}
			assert.ElementsMatch(t, map[bool][]string{true: {"new", "sent"}, false: {"new", "old", "sent"}}[isRestored], pods)
		})
	}
}

// The lost text gave the series another label from 100 s on. The backup has its records up to 160 s, and no stale marker for them.
func TestRecordsThatARestoreBringsAreNotMadeAgainByAnotherText(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`calm 0-400=1` + "\n" + `each{from="sender"} 0-150=0 900-901=0`)
		w.loadRules(`{record: each, expr: calm}, {alert: Twice, expr: sum(each) > 1}, {alert: Ended, expr: 'absent(each{from="sender"})'}`)
		w.runTo(100)
		w.fail("loss", true)
		w.runTo(200)
		owed := rulestate.Whole(w.nodes[0].replicas[0].state.Lanes(1)).Next
		w.store(w.recorded, model.FromStrings(model.MetricName, "each"), owed, math.Float64frombits(value.StaleNaN))
		for at := owed; at < w.epoch+160_000; at += 10_000 {
			w.store(w.recorded, model.FromStrings(model.MetricName, "each", "text", "lost"), at, 1)
		}
		w.mu.Lock()
		w.groups[0] = new(*w.groups[0])
		w.groups[0].RestoredUntil = w.epoch + 170_000
		w.finishes++
		w.mu.Unlock()
		w.fail("loss", false)
		assert.Empty(t, w.runTo(390))
		assert.NotContains(t, w.status(), "waits for owed")
	})
}
