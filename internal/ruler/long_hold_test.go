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
	windows atomic.Int64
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

// skipTo passes time without the schedulers, which is quick. They then know what new leaders know.
func (h *longHold) skipTo(second int) {
	for _, n := range h.nodes {
		n.stop()
	}
	time.Sleep(time.Until(time.UnixMilli(h.epoch + int64(second)*1000)))
	for i := range nodes {
		h.start(i)
	}
	h.attach()
}

func (h *longHold) Outlooks(_ context.Context, tenants []*tenant.Tenant) []watermark.Outlook {
	o := h.outlook()
	o.Lateness, o.Horizon = 15_000, 90_000
	if h.atLimit && o.Tenant < o.Limit-o.Horizon {
		o.Unseen = o.Limit
		o.Troubles = []watermark.Trouble{{Span: watermark.Span{From: o.Tenant + 1, To: o.Tenant + 30_000}, NoHoles: true, Stuck: true}}
	}
	return slices.Repeat([]watermark.Outlook{o}, len(tenants))
}

func (h *longHold) count(start, end time.Time, step time.Duration, o query.Options) {
	if o.Outlook != nil && step > 0 {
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

// Host a never misses a point, and breaches when the hold is so many hours old. 10,000 windows of 10 s are 27.8 hours.
func TestAHostPagesAfterTenThousandHeldWindows(t *testing.T) {
	for _, hours := range []int{27, 28} {
		t.Run(fmt.Sprint(hours, " hours of a lost node or a rate limit"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h, at := newLongHold(t, false), hours*secondsPerHour
				h.scrape(loadOf("a"), at+secondsPerHour, at)
				h.scrape(loadOf("b", "late", "yes"), at+secondsPerHour)
				h.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
				h.runTo(60)
				h.fail("sender", true)
				h.skipTo(at - 60)
				assert.Contains(t, h.runTo(at+600), `High{host="a"} fires`)
			})
		})
		t.Run(fmt.Sprint(hours, " hours at max_series, and a recorded series"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h, at := newLongHold(t, true), hours*secondsPerHour
				h.scrape(loadOf("a"), at+secondsPerHour, at)
				h.scrape(loadOf("b", "late", "yes"), at+secondsPerHour)
				h.load(`{name: r, interval: 10s, rules: [{record: peak, expr: 'max by (host) (load)'}]}`, 0)
				h.load(`{name: g, interval: 10s, rules: [{alert: High, expr: peak > 5}]}`, 1)
				h.runTo(60)
				h.fail("sender", true)
				h.skipTo(at - 60)
				assert.Contains(t, h.runTo(at+600), `High{host="a"} fires`)
			})
		})
	}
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

// The work of early passes must not grow with the age of the hold, since every tenant of a lost node does it at once.
func TestEarlyPassesCostNoMoreInAnOldHold(t *testing.T) {
	for _, atLimit := range []bool{true, false} {
		t.Run(fmt.Sprint("at max_series: ", atLimit), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h := newLongHold(t, atLimit)
				h.scrape(loadOf("a"), 7*secondsPerHour)
				h.scrape(loadOf("b", "late", "yes"), 7*secondsPerHour)
				h.load(`{name: g, interval: 10s, rules: [{alert: High, expr: load > 5}]}`, 0)
				h.runTo(60)
				h.fail("sender", true)
				cost := func(from int) int64 {
					h.skipTo(from)
					h.runTo(from + 60)
					h.windows.Store(0)
					h.runTo(from + 1860)
					return h.windows.Load() / 180
				}
				young, old := cost(300), cost(6*secondsPerHour)
				t.Logf("windows evaluated for each new one: %d in the first half hour, and %d after six hours", young, old)
				require.Less(t, old, 2*young)
			})
		})
	}
}
