package ruler

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler/plan"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// tick divides no timeout, so none that begins on one tick races with another.
	tick = 200*time.Millisecond - time.Nanosecond
	// Steps of one tier under way, on a node and for one tenant there. They spend most of that
	// time waiting for the log; the query engine decides how much CPU they get.
	maxRunning          = 512
	maxRunningPerTenant = 32
	// maxUnadmitted bounds those of a later tier that have yet to be admitted. The rest wait in their queues, where
	// their outlooks stay fresh and the watermark may spare them an early pass.
	maxUnadmitted = 16

	// An overloaded node looks at the watermarks only this often. That takes no turns, and costs most when all tenants are held.
	overloadedTick = 5 * time.Second

	firstRetry  = 100 * time.Millisecond
	lastRetry   = 2 * time.Second
	markTimeout = 2 * time.Second
)

// A Scheduler evaluates rule groups, and reports on them.
type Scheduler struct {
	cfg     Config
	metrics *metrics
	tasks   sync.WaitGroup
	// events run on the loop, which alone uses the fields after it.
	events  chan func()
	owned   map[model.Partition]*ownerPartition
	tenants map[string]*tenantQueue
	rounds  [tiers][]*tenantQueue
	running [tiers]int
	groups  int
	kept    map[model.Partition]keptGroups
	// clocks are the replicas' at the last tick, and clockResets counts the times that one went back.
	clocks      map[model.Partition]int64
	clockResets int
	// followedAt is when the watermarks were last looked at.
	followedAt time.Duration
	// repeats counts the outlooks that mayRepeat was asked for in the second that began at repeatsAt.
	repeats   int
	repeatsAt time.Duration

	replicas       atomic.Pointer[map[model.Partition]Replica]
	unadmitted     [tiers]atomic.Int64
	hasRoom        chan struct{} // signalled when one of unadmitted falls below its bound
	time           clusterTime
	nodeQuota      nodeQuota
	summaries      summaries
	leaderStatuses sync.Map // lane ID → *leaderStatus
	excesses       recentExcesses
	dispatching    sync.Map // partition → *ownerPartition, for those in owned
	vacantSince    sync.Map // partition → time.Duration, by Mono
	askers         recentAskers
	unpaged        unpagedBook
	rosters        *lru.Cache[rosterKey, *alertRoster]

	looks                   atomic.Int64 // see maxLooks
	passesInOtherTiers      atomic.Int64 // see maxEarlyPasses
	wholePasses, slowPasses atomic.Int64 // see beginWholePass
	longestWaitFadesAt      atomic.Int64 // see longestWait
}

// NewScheduler returns a Scheduler that already answers other nodes' questions.
func NewScheduler(cfg Config) *Scheduler {
	s := &Scheduler{
		cfg: cfg, metrics: newMetrics(cfg.Metrics), hasRoom: make(chan struct{}, 1), events: make(chan func(), maxRunning),
		owned: map[model.Partition]*ownerPartition{}, tenants: map[string]*tenantQueue{}, kept: map[model.Partition]keptGroups{},
		time: clusterTime{clock: cfg.Clock}, rosters: newAlertRosters(),
	}
	s.cfg.Marks = awaitingRestored{cfg.Marks, func() int64 { return cfg.Clock.Now().UnixMilli() }}
	s.replicas.Store(&map[model.Partition]Replica{})
	rpc.HandleJSON(cfg.Network, methodProgress, s.serveProgress)
	rpc.HandleJSON(cfg.Network, methodUnpaged, s.serveUnpaged)
	rpc.HandleJSON(cfg.Network, methodNamesakes, s.serveNamesakes)
	rpc.HandleJSON(cfg.Network, methodFiresUntil, s.serveFiresUntil)
	rpc.HandleJSON(cfg.Network, methodRecollect, s.serveRecollect)
	rpc.HandleJSON(cfg.Network, methodShowings, s.serveShowings)
	return s
}

// Run works until ctx ends.
func (s *Scheduler) Run(ctx context.Context) error {
	defer s.tasks.Wait()
	s.tasks.Go(func() { (&watchdog{Scheduler: s, verdicts: map[string]*verdict{}}).run(ctx) })
	s.tasks.Go(func() { s.watchGroups(ctx, setAsideAlert, setAsideAlertsOf) })
	s.tasks.Go(func() { s.watchGroups(ctx, overLimitAlert, s.overLimitAlertsOf) })
	s.tasks.Go(func() { s.sendNotices(ctx) })
	s.tasks.Go(func() { s.finishRevisions(ctx) })
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case event := <-s.events:
			event()
		case <-s.hasRoom:
		case <-ticker.C:
			s.followClocks()
			s.followLeadership(ctx)
			s.followVacancies()
			s.followCatalog()
			s.followWatermarks(ctx)
		}
		s.dispatch(ctx)
	}
}

// background runs work on a goroutine of its own, and then what it returns on the loop.
func (s *Scheduler) background(ctx context.Context, work func() (then func())) {
	s.tasks.Go(func() {
		then := work()
		select {
		case s.events <- then:
		case <-ctx.Done():
		}
	})
}

func (s *Scheduler) followLeadership(ctx context.Context) {
	held := map[model.Partition]Replica{}
	for _, r := range s.cfg.Replicas() {
		held[r.ID()] = r
		status := r.Status()
		h := s.owned[r.ID()]
		if h != nil && (!status.Leading || status.Term != h.term || r.Rules() != h.Rules()) {
			s.stepDown(h)
		}
		if status.Leading && s.owned[r.ID()] == nil && (s.cfg.Inherited == nil || s.cfg.Inherited(r.ID(), status)) {
			s.lead(ctx, r, status.Term)
		}
	}
	for p, h := range s.owned {
		if held[p] == nil {
			s.stepDown(h)
		}
	}
	s.forgetParsed(held)
	s.replicas.Store(&held)
}

// followClocks keeps the cluster's time. When a partition's clock is set back, all
// that was learnt under the wrong date is forgotten, and every group is looked at again.
func (s *Scheduler) followClocks() {
	clocks := make(map[model.Partition]int64, len(s.clocks))
	newest := int64(0)
	setBack := false
	for _, r := range s.cfg.Replicas() {
		p, t := r.ID(), r.Clock()
		clocks[p] = t
		newest = max(newest, t)
		setBack = setBack || (t != 0 && t < s.clocks[p])
	}
	s.clocks = clocks
	s.time.observe(newest, setBack)
	if !setBack {
		return
	}
	s.clockResets++
	for _, l := range s.tenants {
		l.outlook = watermark.Outlook{}
		l.groups = nil
	}
	for _, h := range s.owned {
		for _, j := range h.jobs {
			if j.queue.remove(j) {
				j.queue.enqueue(j, immediately)
			}
		}
	}
}

func (s *Scheduler) lead(ctx context.Context, r Replica, term uint64) {
	h := &ownerPartition{Replica: r, term: term, ledSince: s.cfg.Clock.Mono(), jobs: map[uint64]*job{}, parsed: s.takeParsed(r.ID())}
	h.ctx, h.cancel = context.WithCancel(ctx)
	h.dispatcher = notify.NewDispatcher(notify.DispatcherConfig{
		Client: s.cfg.Notifier, State: r.Rules(), Log: h, Clock: s.cfg.Clock, Now: s.time.now, Logger: s.cfg.Logger, Guard: s.cfg.Guard,
		Partition: r.ID(), Lateness: s.latenessOf,
		Expr:          func(rule rulestate.RuleID) string { return s.exprOf(h, rule) },
		Route:         func(page *rulestate.Page) model.Labels { return s.routeOf(h, page) },
		FiresUntil:    func(page *rulestate.Page) int64 { return s.firesUntil(r.Rules(), page) },
		ReadsNoSeries: func(rule rulestate.RuleID) bool { return s.readsNoSeries(h, rule) },
		Wait:          func(group uint64, lateness time.Duration) (int64, bool) { return s.waitOf(h, group, lateness) },
		OtherShowings: func(ctx context.Context, tenant string, to uint64) ([]notify.Showing, error) {
			return s.otherShowings(ctx, r.ID(), tenant, to)
		},
		Namesakes: func(ctx context.Context, tenant string, to uint64, ending []*rulestate.Page) []notify.Namesake {
			return s.namesakes(ctx, r, tenant, to, ending)
		},
		RepeatNamesakes: func(ctx context.Context, tenant string, to uint64, resolved []*rulestate.Page) {
			s.repeatNamesakes(ctx, tenant, to, resolved)
		},
		Resolutions: func(ctx context.Context, tenant string, to uint64, opening []*rulestate.Page) []notify.Namesake {
			return s.resolutions(ctx, h, tenant, to, opening)
		},
	})
	s.dispatching.Store(r.ID(), h)
	s.tasks.Go(func() { h.dispatcher.Run(h.ctx) })
	s.owned[r.ID()] = h
}

func (s *Scheduler) stepDown(h *ownerPartition) {
	h.cancel()
	s.keepParsed(h)
	s.dispatching.CompareAndDelete(h.ID(), h)
	for _, j := range h.jobs {
		s.dropJob(j)
	}
	delete(s.owned, h.ID())
}

// followCatalog gives every owned partition a job for each group that the catalog or its rule state knows.
func (s *Scheduler) followCatalog() {
	version := s.cfg.Catalog.RulesVersion()
	for p, h := range s.owned {
		if h.listed && h.rulesVersion == version {
			continue
		}
		sources := s.cfg.Catalog.RuleRevisionsAt(p)
		// The rule state trusts that the list and the version belong together.
		for v := s.cfg.Catalog.RulesVersion(); v != version; v = s.cfg.Catalog.RulesVersion() {
			version, sources = v, s.cfg.Catalog.RuleRevisionsAt(p)
		}
		h.listed = true
		h.rulesVersion = version
		groups := byGroup(sources)
		for _, source := range sources {
			if !s.isStandby(source.Tenant) {
				s.assign(h, source.Created, source.Created, source.Tenant, groups[source.Created])
			}
		}
		for _, j := range h.jobs {
			if j.listedAt != version && s.isStandby(j.queue.tenant) {
				s.dropJob(j)
			} else if j.listedAt != version {
				s.assign(h, j.id, j.lane, j.queue.tenant, groups[j.id])
			}
		}
		for _, g := range h.Rules().Groups() {
			if h.jobs[g.ID] == nil && g.IsMain() && g.Revision < version && !s.isStandby(g.Tenant) {
				s.assign(h, g.ID, g.ID, g.Tenant, nil)
			}
		}
	}
	s.metrics.groups.Set(float64(s.groups))
}

// assign gives the job of a group's lane its revisions.
func (s *Scheduler) assign(h *ownerPartition, id, lane uint64, tenant string, listed revisions) *job {
	j := h.jobs[lane]
	if j == nil {
		if s.tenants[tenant] == nil {
			s.tenants[tenant] = &tenantQueue{tenant: tenant}
		}
		j = &job{id: id, lane: lane, owner: h, queue: s.tenants[tenant], revisions: listed}
		h.jobs[lane] = j
		j.queue.jobs++
		s.groups++
		j.queue.enqueue(j, h.firstDue(lane, listed))
	}
	j.listedAt = h.rulesVersion
	if !slices.Equal(j.revisions, listed) {
		j.revisions = listed
		if j.queue.remove(j) {
			j.queue.enqueue(j, immediately)
		}
	}
	return j
}

func (s *Scheduler) dropJob(j *job) {
	j.dropped = true
	s.withholdNothing(j)
	j.queue.remove(j)
	if j.queue.catchingUp == j {
		j.queue.catchingUp = nil
	}
	j.queue.jobs--
	s.groups--
	delete(j.owner.jobs, j.lane)
	if j.owner.ctx.Err() == nil {
		j.owner.parsed.Delete(j.lane)
	}
	s.leaderStatuses.Delete(j.lane)
}

// markRunnable gives a tenant a turn in each tier in which it has work.
func (s *Scheduler) markRunnable(l *tenantQueue) {
	for t := range tiers {
		if !l.inRound[t] && l.mayStart(t) {
			l.inRound[t] = true
			s.rounds[t] = append(s.rounds[t], l)
		}
	}
}

// dispatch starts one group of each tenant in turn, so that one tenant's backlog
// doesn't stand before another's.
func (s *Scheduler) dispatch(ctx context.Context) {
	for t := range tiers {
		for s.running[t] < placesOf(t) && len(s.rounds[t]) > 0 && (t == current || s.unadmitted[t].Load() < maxUnadmitted) {
			l := s.rounds[t][0]
			s.rounds[t] = s.rounds[t][1:]
			l.inRound[t] = false
			if l.mayStart(t) {
				s.start(ctx, l.ready[t][0], nil)
				s.markRunnable(l)
			}
		}
	}
}

// start runs a job's next step. It goes on with the previous step's streak, if there is one and the tenant's groups are the same.
func (s *Scheduler) start(ctx context.Context, j *job, previous *step) {
	l := j.queue
	l.remove(j)
	if previous != nil {
		j.tier, j.hasTurn = previous.tier, true // Most of a streak's work was admitted with its first step.
	}
	l.running[j.tier]++
	s.running[j.tier]++
	st := &step{
		Scheduler: s, id: j.id, lane: j.lane, owner: j.owner, work: &j.work, listed: j.revisions, tenantID: l.tenant, tier: j.tier, hasTurn: j.hasTurn,
		rulesVersion: j.owner.rulesVersion, outlook: l.outlook, clockResets: s.clockResets, tenantGroups: l.groupsAt(&s.cfg),
	}
	st.outages, st.beliefs, st.crowded = l.outages, l.beliefs, len(s.tenants) >= crowdOfTenants
	if previous != nil && previous.tenantGroups == st.tenantGroups {
		st.streak = previous.streak
	}
	var pause time.Duration
	pause, st.onTime = l.startDelay(j, s.cfg.Clock.Mono())
	if st.onTime {
		pause += untilBatch(s.cfg.Clock.Now().Add(pause), batchInterval/2)
	}
	if j.lane != j.id {
		pause += untilOwnMoment(s.cfg.Clock.Mono()+pause, j.lane)
	}
	s.unadmitted[st.tier].Add(1)
	s.background(ctx, func() func() {
		defer st.noteAdmitted()
		defer st.leavePassPlace()
		time.Sleep(pause)
		scheduler.GrowStack()
		due, err := st.runGuarded(j.owner.ctx)
		return func() { s.finish(ctx, j, st, due, err) }
	})
}

func (s *Scheduler) finish(ctx context.Context, j *job, st *step, due int64, err error) {
	l := j.queue
	l.running[st.tier]--
	s.running[st.tier]--
	if j.dropped || len(st.outlook.Waits) == 0 {
		s.withholdNothing(j)
	}
	st.forgetLeaving()
	s.followLanes(j)
	switch {
	case j.dropped:
	case j.lane != j.id && st.state() == nil:
		s.dropJob(j)
	case !slices.Equal(j.revisions, st.listed), st.clockResets != s.clockResets:
		l.enqueue(j, immediately)
	case err != nil:
		st.noteWait(err)
		if st.stalled {
			l.catchingUp = j
		}
		j.backoff = min(max(2*j.backoff, firstRetry), lastRetry)
		l.backOff(j, s.cfg.Clock.Mono()+j.backoff)
	case len(j.revisions) == 0:
		s.dropJob(j)
	case st.yieldsTo != current:
		j.due = due
		l.makeReady(j, st.yieldsTo)
	default:
		s.leaderStatuses.Store(j.lane, &leaderStatus{
			Took: j.work.took, Early: j.work.early.progress.Statuses(), Wait: j.work.confirm.waitAt(st.state()), feeds: st.feeds(),
		})
		j.backoff = 0
		l.enqueue(j, due)
		if due < l.outlook.Tenant && plan.IsFarBehind(due, j.work.early.limitDue) {
			l.catchingUp = j
		}
		if st.streak.batch != nil && due < l.outlook.Tenant {
			s.start(ctx, j, st)
		}
	}
	s.markRunnable(l)
}

// Now is this node's time, or the cluster's if this node's is behind it.
func (s *Scheduler) Now() int64 { return max(s.cfg.Clock.Now().UnixMilli(), s.time.now()) }

// present is the time by which delays are measured. That is the cluster's, so that a node whose own clock is ahead sees none.
// But clocks that stand still, or have only just started again, may be from any time in the past.
func (s *Scheduler) present() int64 {
	if s.time.isRunning() {
		return s.time.now()
	}
	return s.Now()
}

// clusterTime tells the time by the partitions' clocks, which no single node's
// wall clock can move. While they stand still it runs on by itself.
type clusterTime struct {
	clock interface{ Mono() time.Duration }

	mu     sync.Mutex
	newest int64
	seenAt time.Duration
	// stalledAt is when the clocks were last seen to move after standing still, or zero.
	stalledAt time.Duration
}

// The partitions' clocks stand still if they have not moved for stallAfter, and run again once they have moved for twice as long.
const stallAfter = 5 * time.Second

func (c *clusterTime) isRunning() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	mono := c.clock.Mono()
	return c.newest != 0 && mono-c.seenAt <= stallAfter && (c.stalledAt == 0 || mono-c.stalledAt > 2*stallAfter)
}

func (c *clusterTime) observe(t int64, setBack bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t > c.newest || setBack {
		mono := c.clock.Mono()
		if c.newest != 0 && mono-c.seenAt > stallAfter {
			c.stalledAt = mono
		}
		c.newest, c.seenAt = t, mono
	}
}

// now is 0 until a partition's clock has started.
func (c *clusterTime) now() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newest == 0 {
		return 0
	}
	return c.newest + (c.clock.Mono() - c.seenAt).Milliseconds()
}
