package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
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
	if w.acceptedUntil.Load() == 0 {
		return w.tenant
	}
	accepting := *w.tenant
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
