package ruler

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const secondsPerHour = 3600

// A longHold is a world whose tenant is held from 60 s on, for the sake of host b. It counts the windows that early passes evaluate.
type longHold struct {
	*world
	// atLimit gives the outlook of a sender that is stuck on max_series. Otherwise it is that of a lost node, or of a rate limit.
	atLimit bool
	// strangers adds that the sender may be holding series that have never been seen.
	strangers bool
	windows   atomic.Int64
}

func newLongHold(t *testing.T, atLimit bool) *longHold {
	h := &longHold{world: newWorld(t, "http://a"), atLimit: atLimit}
	h.attach()
	return h
}

func (h *longHold) attach() {
	synctest.Wait()
	// Each scheduler takes this lock at its next tick, so the race detector knows that it reads the fields after they are set.
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, n := range h.nodes {
		n.scheduler.cfg.Marks, n.scheduler.cfg.Engine = h, h
	}
}

func (h *longHold) Outlooks(_ context.Context, tenants []*tenant.Tenant) []watermark.Outlook {
	o := h.outlook()
	o.Lateness, o.Horizon = 15_000, 90_000
	if h.atLimit && o.Tenant < o.Limit-o.Horizon {
		o.Unseen = o.Limit
		o.Troubles = []watermark.Trouble{{Span: watermark.Span{From: o.Tenant + 1, To: o.Tenant + 30_000}, NoHoles: true, Stuck: true, Strangers: h.strangers}}
	}
	return slices.Repeat([]watermark.Outlook{o}, len(tenants))
}

func (h *longHold) count(start, end time.Time, step time.Duration, o query.Options) {
	if o.Outlook.AsksForLagging() && step > 0 {
		h.windows.Add(int64(end.Sub(start)/step) + 1)
	}
}

func (h *longHold) EvaluateRange(ctx context.Context, id string, p *query.Prepared, start, end time.Time, step time.Duration, o query.Options) (*query.Answer, error) {
	h.count(start, end, step, o)
	return h.world.EvaluateRange(ctx, id, p, start, end, step, o)
}

func (h *longHold) EvaluateBatch(ctx context.Context, id string, requests []query.Request, o query.Options) []*query.Answer {
	for _, r := range requests {
		h.count(r.Start, r.End, r.Step, o)
	}
	return h.world.EvaluateBatch(ctx, id, requests, o)
}

// scrape gives a series a point every 10 s until a time. It is 9 for two minutes from each of some times, and otherwise 1.
func (h *longHold) scrape(ls model.Labels, until int, highFrom ...int) {
	var points []promql.FPoint
	for s := 0; s < until; s += 10 {
		p := promql.FPoint{T: h.epoch + int64(s)*1000, F: 1}
		if slices.ContainsFunc(highFrom, func(from int) bool { return from <= s && s < from+120 }) {
			p.F = 9
		}
		points = append(points, p)
	}
	h.lock.Lock()
	defer h.lock.Unlock()
	h.sent[string(ls)] = points
}

func loadOf(host string, more ...string) model.Labels {
	return model.FromStrings(append([]string{"__name__", "load", "host", host}, more...)...)
}

// For 20 s, host c has an old and a new "info" series, as in any rollout, and the join fails. Host a breaches an hour later.
func TestAFailedWindowDoesNotSilenceAHeldRule(t *testing.T) {
	for _, held := range []bool{false, true} {
		t.Run(fmt.Sprint("held: ", held), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h := newLongHold(t, true)
				h.scrape(loadOf("a"), 2*secondsPerHour, secondsPerHour)
				h.scrape(loadOf("b", "late", "yes"), 2*secondsPerHour)
				h.scrape(loadOf("c"), 2*secondsPerHour)
				h.scrape(model.FromStrings("__name__", "build", "host", "a", "version", "1"), 2*secondsPerHour)
				h.send(`build{host="c",version="1"} 0-620=1` + "\n" + `build{host="c",version="2"} 600-4500=1`)
				h.load(`{name: g, interval: 10s, rules: [{alert: High, expr: 'load * on (host) group_left (version) build > 5'}]}`, 0)
				h.runTo(60)
				h.fail("sender", held)
				pages := h.runTo(secondsPerHour + 600)
				t.Log(h.status())
				assert.Contains(t, pages, `High{host="a", version="1"} fires`)
			})
		})
	}
}

// A host gets a second disk at 100 s. Its series is in a request of its own, which is refused, as one of a Prometheus's shards can be.
func TestANewSeriesOfAKnownHostIsAwaited(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`free{host="a",job="node",instance="a",disk="1"} 0-110=9 110-900=1` + "\n" + `free{host="a",job="node",instance="a",disk="2",late="yes"} 100-900=9`)
		w.load(`{name: g, interval: 10s, rules: [{alert: Full, expr: 'sum by (host) (free) < 5'}]}`, 0)
		w.runTo(95)
		w.fail("sender", true)
		pages := w.runTo(150)
		w.fail("sender", false)
		assert.Empty(t, pages+w.runTo(400), "a false page")
	})
}

// newStrangersHold loads a group, and holds its tenant from 60 s on for a sender that may have strangers.
func newStrangersHold(t *testing.T, series, rule string) *longHold {
	h := newLongHold(t, true)
	h.strangers = true
	h.send(series)
	h.load(`{name: g, interval: 10s, rules: [`+rule+`]}`, 0)
	require.Empty(t, h.runTo(60))
	h.fail("sender", true)
	return h
}

// One host is added behind the waiting sender, and another sender's host dies. Only the second is absent.
func TestOnlyAnotherSendersHostIsAbsentDuringAHold(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newStrangersHold(t, `expected{host="dead"} 0-2000=1
			up{host="dead"} 0-400=1
			expected{host="new"} 300-2000=1
			up{host="new",late="yes"} 300-2000=1`, `{alert: Down, expr: 'expected unless on (host) last_over_time(up[30s])'}`)
		pages := h.runTo(480)
		assert.Contains(t, pages, `Down{host="dead"} fires`)
		pages += h.runTo(900)
		h.fail("sender", false)
		pages += h.runTo(1200)
		assert.NotContains(t, pages, `host="new"`, "a false page")
		assert.NotContains(t, pages, `Down{host="dead"} resolved`)
	})
}

// The exporter of limits moves to the waiting sender, and the load is over its limit throughout.
func TestAJoinWaitsForAStrangerThatMayHaveReplacedItsPartner(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newStrangersHold(t, `load{host="a",service="web"} 0-100=1 100-2000=9
			limit{instance="old",service="web"} 0-400=5
			limit{instance="new",service="web",late="yes"} 410-2000=5`, `{alert: Over, expr: 'load > on (service) group_left last_over_time(limit[15s])'}`)
		pages := h.runTo(300)
		assert.Contains(t, pages, "fires")
		pages += h.runTo(900)
		h.fail("sender", false)
		assert.NotContains(t, pages+h.runTo(1200), `service="web"} resolved`, "a false resolution")
	})
}

// The join fails early for want of the waiting sender's point. With that, the failed windows show host a dipping, which resets its "for".
func TestAnAlertThatIsPendingAcrossADoubtfulWindowWaits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newStrangersHold(t, `load{host="a"} 0-100=1 100-150=9 150-160=1 160-240=9 240-2000=1
			load{host="c"} 0-2000=1
			build{host="a",version="1"} 0-2000=1
			build{host="c",version="1",late="yes"} 0-100=1 100-2000=0
			build{host="c",version="2"} 0-140=0 140-170=1 170-2000=0`,
			`{alert: High, for: 90s, expr: 'load * on (host) group_left (version) (build > 0) > 5'}`)
		pages := h.runTo(600)
		h.fail("sender", false)
		assert.NotContains(t, pages+h.runTo(900), "High", "a false page")
	})
}

func TestALongHoldIsAnnouncedWithItsRemedy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newStrangersHold(t, `load{host="b",late="yes"} 0-2000=1`, `{alert: High, expr: load > 5}`)
		require.Contains(t, h.runTo(500), delayedAlert)
		require.NotContains(t, h.runTo(1900), "resolved")
		h.heardMu.Lock()
		defer h.heardMu.Unlock()
		require.Contains(t, h.remedy, "Wait for the named sender to retry")
	})
}

// Host a's alert ends during the hold, which cannot be certain while strangers might keep it firing.
func TestAnAlertThatLingersDoesNotMakePassesCostMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newStrangersHold(t, `load{host="a"} 0-100=1 100-150=9 150-2000=1
			load{host="c"} 0-1500=1 1500-2000=9`, `{alert: High, expr: load > 5, keep_firing_for: 30s}`)
		h.runTo(1300)
		h.windows.Store(0)
		require.Contains(t, h.runTo(1600), `High{host="c"} fires`)
		require.Less(t, h.windows.Load()/30, int64(60), "windows evaluated for each new one")
	})
}

// Host a is back just before the hold, and its alert's end waits, as no gap vouches for it. Its next gap does, ten minutes later.
func TestAnEndThatHadToWaitIsNotSkipped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newLongHold(t, true)
		h.strangers = true
		h.send(`expected{host="a"} 150-2000=1` + "\n" + `up{host="a"} 0-200=1 260-900=1 1000-2000=1`)
		h.load(`{name: g, interval: 10s, rules: [{alert: Down, expr: 'expected unless on (host) count_over_time(up[2m]) > 110'}]}`, 0)
		require.Contains(t, h.runTo(330), `Down{host="a"} fires`)
		h.fail("sender", true)
		pages := h.runTo(1300)
		assert.Contains(t, pages, `Down{host="a"} resolved at 370s`)
		assert.Contains(t, pages, `Down{host="a"} fires from 910s`, "a missed page")
	})
}
