package ruler

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// restoredWorld is a world whose tenant has been restored at its first second.
type restoredWorld struct {
	*world
	restored atomic.Pointer[tenant.Tenant]
}

func (w *restoredWorld) Tenant(string) (*tenant.Tenant, bool) { return w.restored.Load(), true }

func (w *restoredWorld) note(edit func(a *tenant.Awaiting, now int64)) {
	next := *w.restored.Load()
	edit(&next.Awaiting, time.Now().UnixMilli())
	w.restored.Store(&next)
}

func newRestoredWorld(t *testing.T, rules ...string) *restoredWorld {
	w := &restoredWorld{world: newWorld(t, "http://a")}
	w.fail("short silences", true) // Otherwise the world explains any delay by a refusal.
	w.restored.Store(w.tenant)
	w.note(func(a *tenant.Awaiting, now int64) { a.MissingFrom, a.Since = now-60_000, now })
	for i, n := range w.nodes {
		n.catalog = w
		w.restart(i)
	}
	for i, rule := range rules {
		w.load(fmt.Sprintf("{name: g%d, interval: 10s, rules: [%s]}", i, rule), i%partitions)
	}
	return w
}

// Hosts a to c return within a retry horizon of each other, and have kept none of their points. Host dead never returns.
func TestAfterARestoreOnlyTheHostsThatStayAwayPage(t *testing.T) {
	for seed := range uint64(20) {
		bubble.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			rules := []string{`{alert: Thin, expr: 'count(up) < 3'}`, `{alert: High, expr: 'load > 5'}`, `{alert: Mean, expr: 'avg(load) > 7'}`}
			for _, host := range []string{"a", "b", "c", "dead"} {
				rules = append(rules, fmt.Sprintf(`{alert: Gone, expr: 'absent(up{host=%q})', for: %ds}`, host, 10*random.IntN(3)))
			}
			w := newRestoredWorld(t, rules...)
			back := 5 + random.IntN(400)
			w.send(fmt.Sprintf("up{host=\"a\"} %d-900=1\nload{host=\"a\"} %[1]d-900=9\nup{host=\"b\"} %d-900=1\nup{host=\"c\"} %d-900=1",
				back, back+random.IntN(88), back+random.IntN(88)))

			heard := w.runTo(back)
			assert.NotRegexp(t, `(Gone|Thin|High|Mean){`, heard, "seed %d", seed)
			if back > 130 {
				assert.Regexp(t, silentAlert+`.* fires .*may_fire="Gone".*since the tenant was restored`, heard, "seed %d", seed)
			}
			w.note(func(a *tenant.Awaiting, now int64) { a.Back = now })
			heard = w.runTo(back + 50)
			assert.Contains(t, heard, `High{host="a"} fires`, "seed %d: a host's own values wait for the others", seed)
			w.send(fmt.Sprintf(`load{host="b"} %d-900=1`, back)) // This sender has kept its points.
			w.elect(random.IntN(partitions), random.IntN(nodes), false)
			heard += w.runTo(back + 90 + 65)
			assert.Contains(t, heard, `Gone{host="dead"} fires`, "seed %d", seed)
			assert.NotRegexp(t, `Gone{host="[abc]"}|(Thin|Mean){|`+recoveredAlert+`|TidemarkAlertsDelayed`, heard+w.runTo(800), "seed %d", seed)
		})
	}
}

// E504. Host b is a second site, which keeps its points, and returns long after the first.
func TestAfterARestoreEachSiteIsAwaited(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newRestoredWorld(t, `{alert: Gone, expr: 'absent(up{host="b"})'}`, `{alert: Gone, expr: 'absent(up{host="dead"})'}`,
			`{alert: Thin, expr: 'count(up) < 2'}`, `{alert: High, expr: 'load > 5'}`)
		w.send("up{host=\"a\"} 10-900=1\nload{host=\"a\"} 10-900=9\nup{host=\"b\"} 500-900=1")
		w.runTo(10)
		w.note(func(a *tenant.Awaiting, now int64) { a.Source.Sites, a.Back = 2, now })
		heard := w.runTo(500)
		assert.Contains(t, heard, `High{host="a"} fires`)
		assert.Regexp(t, silentAlert+`.* fires .*not all of its 2 sites have written`, heard)
		w.note(func(a *tenant.Awaiting, now int64) { a.AllBack = now })
		heard += w.runTo(800)
		assert.Contains(t, heard, `Gone{host="dead"} fires`)
		assert.NotRegexp(t, `Gone{host="b"}|Thin{`, heard)
	})
}

func TestARestoredTenantsAbsencesPageOnceItsSendersAreGivenUp(t *testing.T) {
	for _, byRelease := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			w := newRestoredWorld(t, `{alert: Gone, expr: 'absent(up)', for: 1m}`)
			impatient := *w.restored.Load()
			impatient.Settings.PatienceSeconds = 600
			w.restored.Store(&impatient)
			end := 600
			if byRelease {
				end = 200
			}
			require.NotContains(t, w.runTo(end), "Gone{")
			if byRelease {
				w.note(func(a *tenant.Awaiting, now int64) { a.Released = now })
			}
			assert.Contains(t, w.runTo(end+35), ": Gone{} fires")
		})
	}
}

func TestOnlyARangeThatARestoreLeavesShortIsHeld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newRestoredWorld(t, `{alert: Sparse, expr: 'count_over_time(up[5m]) < 250'}`, `{alert: Rare, expr: 'count_over_time(up[1d]) < 9999'}`)
		w.send("up 10-900=1")
		w.runTo(10)
		w.note(func(a *tenant.Awaiting, now int64) { a.Back = now })
		heard := w.runTo(150)
		assert.Contains(t, heard, "Rare{} fires")
		assert.NotContains(t, heard+w.runTo(800), "Sparse{} fires")
	})
}

// With all points, the probe is up for 87% of any four minutes, and the counter grows by 120 in any two.
func TestAnAverageOrAnOffsetThatReadsTheGapOfARestoreDoesNotPage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newRestoredWorld(t, `{alert: Flaky, expr: 'avg_over_time(probe[4m]) < 0.8'}`, `{alert: Surge, expr: 'jobs - jobs offset 2m > 150'}`,
			`{alert: Down, expr: 'min_over_time(probe[4m]) < 1'}`,
			`{record: mean, expr: 'avg_over_time(probe[4m])'}`, `{alert: Flaky, expr: mean < 0.8}`, `{record: added, expr: jobs - jobs offset 2m}, {alert: Surge, expr: added > 150}`)
		w.send("probe -70--60=1 10-20=1 20-50=0 50-900=1")
		for at := -300; at < 900; at++ {
			if at < -60 || at >= 10 {
				w.store(w.sent, model.FromStrings(model.MetricName, "jobs"), w.epoch+1000*int64(at), float64(at))
			}
		}
		w.runTo(10)
		w.note(func(a *tenant.Awaiting, now int64) { a.Back = now })
		heard := w.runTo(800)
		assert.Contains(t, heard, "a: Down{} fires")
		assert.NotRegexp(t, "a: (Flaky|Surge){} fires", heard)
	})
}
