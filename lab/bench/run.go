package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/pager"
	"github.com/harborlight/tidemark/lab/panel"
)

// A run is one benchmark.
type run struct {
	options
	log     io.Writer
	plan    []step
	deck    []uint8
	fleet   *fleet.Fleet
	panels  *panel.Generator
	pager   *pager.Pager
	servers *servers
	system  *system
	client  *agents.Client
	meter   *meter
	past    *past // nil without --history

	front    string // the host of the load balancer, with --probes
	evidence evidenceKeeper
	origin   int64 // the oldest timestamp that is sent
	agents   *agents.Agents
	live     atomic.Bool // agents is set
	points   atomic.Int64
	readers  atomic.Uint64
	phases   []*phase
	played   []played
	// due is when the phase before the next ends by the timetable. Only parts have one.
	due     time.Time
	nodeIDs map[string]int

	writes, queries, probes, audits record
	slowest                         slowest
	attempts                        attemptLog
	failingRules                    record
	waits                           waitLog
	noise                           record // the requests of whoever floods the system
}

func benchmark(ctx context.Context, o options, log io.Writer) (rep *report, err error) {
	share := o.takeShare(fleet.New(o.fleet))
	r := &run{options: o, log: log, fleet: share}
	r.panels, r.pager = panel.NewGenerator(r.fleet), pager.New(r.fleet, o.rules, o.ruleMix)
	r.deck, err = deck(o.mix)
	if err != nil {
		return nil, err
	}
	r.plan, err = planScenarios(o)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", o.receiver)
	if err != nil {
		return nil, err
	}
	if r.front = o.frontHost; o.probes && r.front == "" {
		r.front = listener.Addr().String()
	}
	door, routes := newFrontDoor(o.trust), http.NewServeMux()
	routes.Handle("/", r.pager)
	routes.Handle("/-/ready", door)
	receiver := &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go receiver.Serve(listener)
	defer receiver.Close()

	r.servers, err = startServers(ctx, o, "http://"+listener.Addr().String())
	if err != nil {
		return nil, err
	}
	defer func() { r.servers.stop(log, err == nil && rep.failure() == nil) }()
	r.system = newSystem(o, r.servers.urls())
	defer r.system.http.CloseIdleConnections()
	r.client = agents.NewClient(agents.ClientConfig{URLs: r.system.writeURLs, Front: r.front, Token: o.token, Connections: o.writers, TLS: o.trust, GRPC: r.servers.grpc})
	defer r.client.Close()
	ready := r.servers.readyURLs()
	r.system.wants = r.client.Wants
	door.pick.Store(new(func(ctx context.Context) (string, bool) {
		node, up := r.client.Route(ctx)
		return ready[node], up
	}))
	r.meter = &meter{pids: r.servers.pids, backlog: r.backlog, queued: r.client.Queued, spent: map[int]float64{}}

	stopped := r.execute(ctx, "http://"+listener.Addr().String())
	if len(r.phases) == 0 {
		return nil, stopped
	}
	// Once the history is in, whatever has been measured is reported, however the run ended.
	if len(r.phases) == 1 {
		r.phases = append(r.phases, &phase{Name: "catching up", from: r.phases[0].to, to: time.Now(), Figures: map[string]float64{}})
	}
	rep = r.report()
	if stopped != nil {
		rep.Unfinished = stopped.Error()
	}
	if o.part.of > 0 {
		rep.Part = r.detail(rep)
	}
	return rep, nil
}

func (r *run) execute(ctx context.Context, receiverURL string) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { r.meter.run(ctx) })

	if r.history > 0 {
		r.past = newPast(r)
		if err := r.past.live(ctx); err != nil {
			return err
		}
	}
	if err := r.createTenants(ctx, receiverURL); err != nil {
		return err
	}
	if err := r.issueTokens(ctx); err != nil {
		return err
	}
	if err := r.learnNodeIDs(ctx); err != nil {
		return err
	}
	r.meet(ctx, "created")
	filled, err := r.fillHistory(ctx)
	if err != nil {
		return err
	}
	observe := r.observer(&r.writes)
	r.agents = agents.New(agents.Config{Fleet: r.fleet, Client: r.client, From: filled, Relayed: r.relayed, Format: r.format, Observe: func(a agents.Attempt) {
		observe(a)
		r.attempts.note(a)
	}})
	r.live.Store(true)
	r.evidence = evidenceKeeper{pager: r.pager, agents: r.agents, attempts: &r.attempts, system: r.system, dir: r.servers.dir, log: r.log}
	background.Go(func() { r.evidence.run(ctx) })
	background.Go(func() { _ = r.agents.Run(ctx) })
	background.Go(func() { r.client.Watch(ctx, r.servers.readyURLs()) })
	if err := r.loadRules(ctx); err != nil {
		return err
	}
	if err := r.restoreLimits(ctx); err != nil {
		return err
	}
	if err := r.setTimetable(r.meet(ctx, "loaded")); err != nil {
		return err
	}
	if err := r.servers.confine(); err != nil {
		return err
	}
	err = r.measure(ctx)
	if ctx.Err() == nil {
		r.conclude(ctx)
	}
	return cmp.Or(err, ctx.Err())
}

// fillHistory backfills in rounds, each up to the present, until it has caught up or stops gaining.
func (r *run) fillHistory(ctx context.Context) (filled int64, err error) {
	p := &phase{Name: "fill", from: time.Now()}
	r.origin = p.from.Add(-r.fill).UnixMilli()
	rate := fleet.PointsPerSecond(r.fleet.Hosts)
	stop := showProgress(r.log, p.Name, func() (float64, string) {
		points := float64(r.points.Load())
		return points / rate / time.Since(time.UnixMilli(r.origin)).Seconds(), fmt.Sprintf("%.1fM points/s", points/1e6/time.Since(p.from).Seconds())
	})
	defer stop()
	defer r.profile(ctx, p.Name, 20*time.Second)()

	if err := r.fillNoisyTenant(ctx); err != nil {
		return 0, err
	}
	for filled = r.origin; ; {
		began := time.Now()
		behind := began.Sub(time.UnixMilli(filled))
		if err := agents.Backfill(ctx, r.client, r.fleet, filled, began.UnixMilli(), r.fillers, r.count); err != nil {
			return 0, err
		}
		// The first round also makes the series, so it says little about the next.
		first := filled == r.origin
		filled = began.UnixMilli()
		if took := time.Since(began); took < time.Second || (took > behind*9/10 && !first) {
			break
		}
	}
	p.to = time.Now()
	p.PointsPerSecond = int(float64(r.points.Load()) / p.to.Sub(p.from).Seconds())
	r.phases = append(r.phases, p)
	return filled, nil
}

func (r *run) count(points int) { r.points.Add(int64(points)) }

func (r *run) observer(into *record) func(agents.Attempt) {
	return func(a agents.Attempt) { r.noteWrite(into, a.Sender.Tenant, a.Points, a.Reply) }
}

func (r *run) noteWrite(into *record, t *fleet.Tenant, points int, reply agents.Reply) {
	e := event{at: reply.Began.UnixNano(), took: reply.Ended.Sub(reply.Began), tenant: int32(t.Index), node: int16(reply.Node)}
	if reply.Acknowledged() {
		e.points = int32(points)
		r.count(points)
		into.add(e, "")
		return
	}
	e.outcome = refused
	e.final = reply.Status != 0 && !isRetryable(reply.Status)
	if reply.Status == 0 {
		e.outcome = failed
	}
	into.add(e, fmt.Sprintf("write of %s to node %d: status %d: %s", t.ID, reply.Node, reply.Status, reply.Message))
}

func (r *run) backlog() time.Duration {
	if !r.live.Load() {
		return 0
	}
	return backlogOf(r.agents, r.fleet)
}

func backlogOf(a *agents.Agents, f *fleet.Fleet) (age time.Duration) {
	for _, t := range f.Tenants {
		age = max(age, time.Since(time.UnixMilli(a.Settled(t))))
	}
	return age
}

// loadRules waits until the agents have caught up, since their backlog so far is the
// benchmark's doing, and older than the tenants' lateness allows.
func (r *run) loadRules(ctx context.Context) error {
	var loaded atomic.Int64
	defer showProgress(r.log, "rules", func() (float64, string) {
		return float64(loaded.Load()+1) / float64(len(r.pager.Groups)+1), fmt.Sprintf("backlog %.0f s", r.backlog().Seconds())
	})()
	for began := time.Now(); r.backlog() > 5*time.Second && agents.Sleep(ctx, time.Second); {
		if time.Since(began) > 3*time.Minute {
			return fmt.Errorf("the system does not hold this load: the agents are %.0f s behind: %v", r.backlog().Seconds(), r.writes.problems())
		}
	}
	r.meet(ctx, "filled")
	agents.Sleep(ctx, r.visibleLag)
	if r.rulesDir != "" {
		loaded.Store(int64(len(r.pager.Groups)))
		return writeRuleFiles(ctx, r.rulesDir, r.rulesCommand, r.pager.Groups)
	}
	return forEach(ctx, r.pager.Groups, func(ctx context.Context, g pager.Group) error {
		defer loaded.Add(1)
		return r.system.postRules(ctx, g.Tenant.ID, g.YAML())
	})
}

// measure goes through the phases, with readers at work in all of them.
func (r *run) measure(ctx context.Context) error {
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clients.Go(func() { r.read(ctx, r.qps, r.deck) })
	clients.Go(func() { r.probe(ctx) })
	length := r.warmup + r.duration
	for _, s := range r.plan {
		length += s.length + r.recovery
	}
	r.cueIncidents(length)

	r.pass(ctx, &phase{Name: "warm-up"}, r.warmup)
	r.phases = append(r.phases, r.pass(ctx, &phase{Name: "steady", Figures: map[string]float64{}}, r.duration))
	for _, s := range r.plan {
		if err := errors.Join(r.play(ctx, s), ctx.Err()); err != nil {
			return fmt.Errorf("scenario %s: %w", s.name, err)
		}
	}
	return ctx.Err()
}

// cueIncidents spreads deaths and breaches over the run, early enough for a healthy system
// to have paged by its end.
func (r *run) cueIncidents(length time.Duration) {
	const deathShows, breachShows = 100 * time.Second, 80 * time.Second
	each := time.Duration(r.incidents)
	first := time.Now().Add(time.Second)
	for i := range each {
		if length >= deathShows {
			r.pager.Kill(first.Add((length - deathShows) * i / each))
		}
		if length >= breachShows {
			r.pager.Breach(first.Add((length - breachShows) * i / each))
		}
	}
}

// pass lets the time of a phase go by.
func (r *run) pass(ctx context.Context, p *phase, d time.Duration) *phase {
	end := time.Now().Add(d)
	if !r.due.IsZero() {
		r.due = r.due.Add(d)
		end = r.due
	}
	timed, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	return r.passUntil(ctx, p, d, timed.Done())
}

// passUntil is pass for a phase that is only expected to take d.
func (r *run) passUntil(ctx context.Context, p *phase, d time.Duration, over <-chan struct{}) *phase {
	const lately = 15 * time.Second
	p.from = time.Now()
	defer r.profile(ctx, p.Name, d)()
	defer showProgress(r.log, p.Name, func() (float64, string) {
		now := time.Now()
		all := summarize(r.queries.during(p.from, now))
		queries := summarize(r.queries.during(now.Add(-lately), now))
		writes := summarize(r.writes.during(now.Add(-lately), now))
		return now.Sub(p.from).Seconds() / d.Seconds(), fmt.Sprintf("query p99 %.0f ms, %d wrong; lately query p99 %.0f, write p99 %.0f, %d writes failed, backlog %.0f s",
			all.P99, all.Wrong, queries.P99, writes.P99, writes.Refused+writes.Failed, r.backlog().Seconds()) + r.evidence.tally()
	})()
	<-over
	p.to = time.Now()
	return p
}

// conclude waits for the pages that are due, and then audits the tenants, or a sample of them.
func (r *run) conclude(ctx context.Context) {
	timeout := 4 * time.Minute
	if r.system.lost.Load() {
		// A tenant whose host died while an intake was gone waits for that intake's roll call.
		timeout += 10 * time.Minute
	}
	began := time.Now()
	defer showProgress(r.log, "last checks", func() (float64, string) {
		v := r.pager.Verdict()
		return float64(v.Expected-v.Missed+1) / float64(v.Expected+1), fmt.Sprintf("%d of %d pages", v.Expected-v.Missed, v.Expected) + r.evidence.tally()
	})()
	for r.pager.Verdict().Missed > 0 && time.Since(began) < timeout && agents.Sleep(ctx, time.Second) {
	}
	audited := r.fleet.Tenants
	if !r.auditAll {
		audited = nil
		for i := 0; i < len(r.fleet.Tenants); i += 1 + i/8 {
			audited = append(audited, r.fleet.Tenants[i])
		}
	}
	var audits errgroup.Group
	audits.SetLimit(8)
	for _, t := range audited {
		audits.Go(func() error {
			if ctx.Err() == nil {
				r.audit(ctx, t, r.expectation(t))
				r.auditRules(ctx, t)
			}
			return nil
		})
	}
	_ = audits.Wait() // Their outcomes are recorded.
	r.auditRecords(ctx)
	// A part that left would take its load, or the front door, from those that still wait for pages.
	leaving, cancel := context.WithDeadline(ctx, began.Add(timeout+time.Minute))
	defer cancel()
	r.meet(leaving, "concluded")
}
