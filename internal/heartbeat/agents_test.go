package heartbeat_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	scrapeInterval = 15 * time.Second
	commitWait     = 10 * time.Second // before an intake refuses
	healthCheckAge = 5 * time.Second
)

// A style is how a kind of agent retries.
type style struct {
	timeout, minBackoff, maxBackoff time.Duration
	parallel, batch                 int
}

func styles() []style {
	return []style{
		{30 * time.Second, step, 5 * time.Second, 1, 2},              // like Prometheus
		{60 * time.Second, time.Second, 60 * time.Second, 1, 2},      // like vmagent
		{30 * time.Second, 5 * time.Second, 40 * time.Second, 10, 1}, // like the OpenTelemetry Collector
	}
}

// A fleet is the agents of a cluster, and the load balancer between them.
type fleet struct {
	*cluster
	random  *rand.Rand
	tenants []*tenant.Tenant
	agents  [][]*agent // by tenant
	healthy [][]*node  // at each of the last steps

	pinned     bool // each agent knows one address
	slowReplay bool // a backlog drains at twice real time
	limited    bool // the first tenant is refused
	offline    bool // the first tenant's agents reach nothing

	abandoned   map[*node][]func() // what a paused node finds when it wakes
	lastRefusal time.Time
	onAccepted  func(t *tenant.Tenant, point int64)
}

type agent struct {
	style
	name   string
	tenant *tenant.Tenant
	home   *node
	pinned bool
	skew   time.Duration
	series map[model.Partition]*stored

	nextScrape, restUntil time.Time
	dead                  bool
	unsent                []int64
	requests              []*request
	scraped               []int64
	acknowledged          map[int64]bool
}

type request struct {
	addressing    heartbeat.Addressing
	points        []int64
	via           *node // nil while backing off
	heartbeats    *heartbeat.Sender
	watch         *heartbeat.Request
	sent, retryAt time.Time
	backoff       time.Duration
}

func newFleet(c *cluster, seed uint64, tenants, largest int) *fleet {
	f := &fleet{cluster: c, random: rand.New(rand.NewPCG(seed, 0)), abandoned: map[*node][]func(){}}
	intakes := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.intake })
	for i := range tenants {
		t := c.tenant(fmt.Sprint("team-", i), func(s *tenant.Settings) { s.Partitions = []int{4, 4, 1}[i%3] })
		var agents []*agent
		for j := range 1 + largest/(i+1) {
			a := &agent{
				style: styles()[f.random.IntN(3)], name: fmt.Sprintf("10.0.%d.%d", i, j), tenant: t, home: intakes[f.random.IntN(len(intakes))],
				nextScrape: time.Now().Add(time.Duration(f.random.Int64N(int64(scrapeInterval)))),
				series:     map[model.Partition]*stored{}, acknowledged: map[int64]bool{},
			}
			for _, p := range t.Layout.Partitions() {
				a.series[p] = &stored{tenant: t.ID}
				c.partitions[p].series = append(c.partitions[p].series, a.series[p])
			}
			agents = append(agents, a)
		}
		f.tenants, f.agents = append(f.tenants, t), append(f.agents, agents)
	}
	return f
}

func (f *fleet) step() {
	now := time.Now()
	f.healthy = append(f.healthy, slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return !n.running() || !n.sender.Ready() }))
	f.healthy = f.healthy[max(len(f.healthy)-int(healthCheckAge/step), 0):]
	for n, found := range f.abandoned {
		if !n.paused {
			for _, answer := range found {
				answer()
			}
			delete(f.abandoned, n)
		}
	}
	for _, agents := range f.agents {
		for _, a := range agents {
			f.runAgent(a, now)
		}
	}
}

func (f *fleet) runAgent(a *agent, now time.Time) {
	if !now.Before(a.nextScrape) && !a.dead {
		t := now.Add(a.skew).UnixMilli()
		a.scraped, a.unsent, a.nextScrape = append(a.scraped, t), append(a.unsent, t), a.nextScrape.Add(scrapeInterval)
	}
	for len(a.unsent) > 0 && len(a.requests) < a.parallel && !now.Before(a.restUntil) {
		n := min(a.batch, len(a.unsent))
		if f.slowReplay {
			n, a.restUntil = 1, now.Add(scrapeInterval/2)
		}
		a.requests, a.unsent = append(a.requests, &request{points: a.unsent[:n]}), a.unsent[n:]
	}
	if len(a.requests) > 0 {
		a.requests = slices.DeleteFunc(a.requests, func(r *request) bool { return f.advance(a, r, now) })
	}
}

func (f *fleet) pick(a *agent) *node {
	if f.pinned || a.pinned {
		return a.home
	}
	if healthy := f.healthy[0]; len(healthy) > 0 {
		return healthy[f.random.IntN(len(healthy))]
	}
	return nil
}

// advance moves a request on, and reports whether it was acknowledged.
func (f *fleet) advance(a *agent, r *request, now time.Time) bool {
	if r.via == nil {
		if now.Before(r.retryAt) {
			return false
		}
		r.via = f.pick(a)
		r.sent = now
		r.watch = nil
		if r.via != nil {
			r.heartbeats, r.addressing = r.via.sender, heartbeat.Addressing{Host: "balancer", Proxied: true}
			if f.pinned || a.pinned {
				r.addressing = heartbeat.Addressing{Host: "localhost"}
			}
		}
	}
	first := a.tenant == f.tenants[0]
	switch n := r.via; {
	case n == nil, n.down, n.draining, n.sender != r.heartbeats, f.offline && first:
	case n.paused && now.Sub(r.sent) < a.timeout:
		return false
	case n.paused:
		old := *r
		f.abandoned[n] = append(f.abandoned[n], func() {
			old.begin(a).Abandoned("gone", "the sender went away")
			f.lastRefusal = time.Now()
		})
	case f.limited && first:
		r.begin(a).Refused("max_series", "over the limit")
		f.lastRefusal = now
	case f.write(a, r):
		r.begin(a).Accepted()
		for _, t := range r.points {
			a.acknowledged[t] = true
			if f.onAccepted != nil {
				f.onAccepted(a.tenant, t)
			}
		}
		return true
	case now.Sub(r.sent) < commitWait:
		return false
	default:
		r.begin(a).Refused("unavailable", "a partition has no majority")
		f.lastRefusal = now
	}
	r.backoff = min(max(2*r.backoff, a.minBackoff), a.maxBackoff)
	r.via, r.retryAt = nil, now.Add(r.backoff+time.Duration(f.random.Int64N(int64(r.backoff/10))))
	return false
}

func (r *request) begin(a *agent) *heartbeat.Request {
	if r.watch == nil {
		r.watch = new(r.heartbeats.Begin(a.tenant, "the balancer"))
		r.watch.From(r.addressing)
		r.watch.Covers(batchOf(a.name, r.points...), r.points[0], r.points[len(r.points)-1])
	}
	return r.watch
}

func batchOf(host string, times ...int64) []model.Series {
	s := model.Series{Labels: model.AppendLabel(nil, "host", host)}
	for _, t := range times {
		s.Points = append(s.Points, model.Point{T: t})
	}
	return []model.Series{s}
}

// write stores what it can, and reports whether that was all.
func (f *fleet) write(a *agent, r *request) bool {
	if r.begin(a).Await(expired()) != nil {
		return false
	}
	all := true
	for id, s := range a.series {
		if p := f.partitions[id]; p.available() && r.via.reaches(p.leader) {
			s.Note(cmp.Or(r.watch.Source(), p.state.Address(uint32(r.via.id))), 0)
			s.at = p.state.Heard()
		} else {
			all = false
		}
	}
	return all
}

func expired() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}
