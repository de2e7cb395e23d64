package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

// promoteAt has a world's tenant go on at some second from a copy that ended at an earlier one. Its first sender comes over at once.
func (w *restoredWorld) promoteAt(copied, second int) (heard string) {
	heard = w.runTo(second)
	promoted, at := *w.restored.Load(), w.epoch+int64(second)*1000
	promoted.Awaiting = tenant.Awaiting{MissingFrom: w.epoch + int64(copied)*1000, Since: at, Back: at, Promoted: true}
	promoted.Region.PromotedAt = at
	w.restored.Store(&promoted)
	return heard
}

func newFollowedWorld(t *testing.T, rules ...string) *restoredWorld {
	w := newRestoredWorld(t, rules...)
	w.note(func(a *tenant.Awaiting, _ int64) { *a = tenant.Awaiting{} })
	return w
}

// E198, E205.
func TestATakeoverThatLacksNoSampleChangesNoPage(t *testing.T) {
	rules := []string{
		`{alert: Busy, expr: 'load > 5', for: 30s}`, `{alert: Low, expr: 'sum(load) < 3'}`,
		`{alert: Ratio, expr: 'sum(sum_over_time(load{host="a"}[20s])) / sum(sum_over_time(load[20s])) > 0.7'}`,
	}
	for seed := range uint64(10) {
		play := func(isPromoted bool) (heard []string) {
			bubble.Test(t, func(t *testing.T) {
				random, w := rand.New(rand.NewPCG(seed, 0)), newFollowedWorld(t, rules...)
				for _, host := range []string{"a", "b"} {
					script := fmt.Sprintf("load{host=%q}", host)
					for from, to := 0, 0; from < 700; from = to {
						to = from + 10 + random.IntN(30)
						script += fmt.Sprintf(" %d-%d=%d", from, to, 1+8*random.IntN(2))
					}
					w.send(script)
				}
				pages := ""
				if isPromoted {
					pages = w.promoteAt(90, 120)
				}
				heard = spellsIn(pages + w.runTo(1000))
			})
			return heard
		}
		require.ElementsMatch(t, play(false), play(true), "seed %d", seed)
	}
}

// E505. Host moved has not kept its points, host stays goes on writing to the old cluster, and host dies comes over first.
func TestATakeoverHoldsOnlyTheAlertsWhoseSeriesLackSamples(t *testing.T) {
	for name, end := range map[string]func(*tenant.Tenant, int64){
		"filled":   func(t *tenant.Tenant, _ int64) { t.Region.PromotedAt = 0 },
		"released": func(t *tenant.Tenant, now int64) { t.Awaiting.Released = now },
		"accepted": func(t *tenant.Tenant, now int64) { t.Settings.LossAcceptedUntil = now / 1000 },
		"given up": func(t *tenant.Tenant, _ int64) { t.Settings.PatienceSeconds = 520 },
	} {
		t.Run(name, func(t *testing.T) { playHostsOfATakeover(t, end) })
	}
}

func playHostsOfATakeover(t *testing.T, endWait func(_ *tenant.Tenant, now int64)) {
	bubble.Test(t, func(t *testing.T) {
		var rules []string
		for _, host := range []string{"moved", "stays", "dies"} {
			rules = append(rules, fmt.Sprintf(`{alert: Gone, expr: 'absent_over_time(up{host=%q}[20s])'}`, host))
		}
		w := newFollowedWorld(t, append(rules, `{alert: High, expr: 'max_over_time(load[20s]) > 5'}`)...)
		w.sendUnended(`up{host="moved"}`, 1, 0, 100)
		w.sendUnended(`up{host="moved"}`, 1, 160, 900)
		w.sendUnended(`up{host="stays"}`, 1, 0, 100)
		w.sendUnended(`load{host="stays"}`, 9, 0, 100)
		w.sendUnended(`up{host="dies"}`, 1, 0, 130)
		heard := w.promoteAt(90, 101) + w.runTo(600)
		assert.Contains(t, heard, `Gone{host="dies"} fires`)
		assert.Contains(t, heard, `High{host="stays"} fires`)
		assert.NotRegexp(t, `: Gone{host="(moved|stays)"} fires|High{host="stays"} resolved`, heard)

		ended := *w.restored.Load()
		endWait(&ended, w.epoch+600_000)
		w.restored.Store(&ended)
		heard = w.runTo(700)
		assert.Contains(t, heard, `: Gone{host="stays"} fires`)
		assert.Contains(t, heard, `High{host="stays"} resolved`)
	})
}

// G250. The host's points of a minute come only with the old cluster, while the alert on their records is pending.
func TestRecordsOfATakeoversGapPageNobodyOnceThatIsFilled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newFollowedWorld(t, `{record: seen, expr: 'sum(count_over_time(up[10s])) or vector(0)'}`)
		w.sendUnended(`up{host="a"}`, 1, 0, 400)
		w.sendUnended(`up{host="a"}`, 1, 460, 2000)
		w.runTo(330)
		w.load(`{name: reader, interval: 10s, rules: [{alert: Thin, expr: 'avg_over_time(seen[5m]) < 9', for: 2m}]}`, 1)
		heard := w.promoteAt(390, 401) + w.runTo(540)
		w.sendUnended(`up{host="a"}`, 1, 400, 460)
		filled := *w.restored.Load()
		filled.Region.Handover = tenant.Handover{At: filled.Region.PromotedAt, To: w.epoch + 540_000}
		filled.Region.PromotedAt = 0
		w.restored.Store(&filled)
		assert.NotContains(t, heard+w.runTo(1200), ": Thin{} fires")
	})
}

// sendUnended leaves no stale marker.
func (w *restoredWorld) sendUnended(series string, v float64, from, to int64) {
	metric, err := query.Parser().ParseMetric(series)
	require.NoError(w.t, err)
	for s := from; s < to; s++ {
		w.store(w.sent, model.FromPrometheus(metric), w.epoch+s*1000, v)
	}
}

// spellsIn leaves out Tidemark's own notices.
func spellsIn(heard string) []string {
	return slices.DeleteFunc(strings.Split(heard, "\n"), func(line string) bool { return strings.Contains(line, "Tidemark") })
}
