package ruler

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler/notify"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// tick divides no timeout, so none that begins on one tick races with another.
	tick = 200*time.Millisecond - time.Nanosecond
	// Groups under way, on a node and for one tenant there. They spend most of that
	// time waiting for the log; the query engine decides how much CPU they get.
	maxRunning          = 512
	maxRunningPerTenant = 32

	firstRetry  = 100 * time.Millisecond
	lastRetry   = 2 * time.Second
	markTimeout = 2 * time.Second
)

// A Scheduler evaluates rule groups, and reports on them.
type Scheduler struct {
	cfg     Config
	metrics *metrics
	reader  reader
	tasks   sync.WaitGroup
	// events run on the loop, which alone uses the fields after it.
	events  chan func()
	homes   map[model.Partition]*home
	lanes   map[string]*lane
	turns   []*lane
	running int
	groups  int
	// clocks are the replicas' at the last tick, and era counts the times that one went back.
	clocks map[model.Partition]int64
	era    int

	held  atomic.Pointer[map[model.Partition]Replica]
	time  clusterTime
	notes sync.Map // group ID → *note
}

// NewScheduler returns a Scheduler that already answers other nodes' questions.
func NewScheduler(cfg Config) *Scheduler {
	s := &Scheduler{
		cfg: cfg, metrics: newMetrics(cfg.Metrics), reader: newReader(), events: make(chan func(), maxRunning),
		homes: map[model.Partition]*home{}, lanes: map[string]*lane{}, time: clusterTime{clock: cfg.Clock},
	}
	s.held.Store(&map[model.Partition]Replica{})
	rpc.HandleJSON(cfg.Network, methodProgress, s.serveProgress)
	return s
}

// Run works until ctx ends.
func (s *Scheduler) Run(ctx context.Context) error {
	defer s.tasks.Wait()
	s.tasks.Go(func() { (&watchdog{Scheduler: s, raised: map[string]*raised{}}).run(ctx) })
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case event := <-s.events:
			event()
		case <-ticker.C:
			s.followClocks()
			s.followLeadership(ctx)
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
		h := s.homes[r.ID()]
		if h != nil && (!status.Leading || status.Term != h.term || r.Rules() != h.Rules()) {
			s.resign(h)
		}
		if status.Leading && s.homes[r.ID()] == nil {
			s.lead(ctx, r, status.Term)
		}
	}
	for p, h := range s.homes {
		if held[p] == nil {
			s.resign(h)
		}
	}
	s.held.Store(&held)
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
	s.era++
	for _, l := range s.lanes {
		l.outlook = watermark.Outlook{}
		l.book = nil
	}
	for _, h := range s.homes {
		for _, j := range h.jobs {
			if j.lane.withdraw(j) {
				j.lane.enqueue(j, atOnce)
			}
		}
	}
}

func (s *Scheduler) lead(ctx context.Context, r Replica, term uint64) {
	h := &home{Replica: r, term: term, jobs: map[uint64]*job{}}
	h.ctx, h.resign = context.WithCancel(ctx)
	h.dispatcher = notify.NewDispatcher(notify.DispatcherConfig{
		Client: s.cfg.Notifier, State: r.Rules(), Log: h, Clock: s.cfg.Clock, Now: s.time.now, Logger: s.cfg.Logger,
	})
	s.tasks.Go(func() { h.dispatcher.Run(h.ctx) })
	s.homes[r.ID()] = h
}

func (s *Scheduler) resign(h *home) {
	h.resign()
	for _, j := range h.jobs {
		s.dismiss(j)
	}
	delete(s.homes, h.ID())
}

// followCatalog gives every home a job for each group that the catalog or its ledger knows.
func (s *Scheduler) followCatalog() {
	version := s.cfg.Catalog.RulesVersion()
	for p, h := range s.homes {
		if h.listed && h.rulesVersion == version {
			continue
		}
		sources := s.cfg.Catalog.RuleGroupsAt(p)
		// The ledger trusts that the list and the version belong together.
		for v := s.cfg.Catalog.RulesVersion(); v != version; v = s.cfg.Catalog.RulesVersion() {
			version, sources = v, s.cfg.Catalog.RuleGroupsAt(p)
		}
		h.listed = true
		h.rulesVersion = version
		for _, source := range sources {
			s.assign(h, source.Created, source.Tenant, source)
		}
		for id, j := range h.jobs {
			if j.listedAt != version {
				s.assign(h, id, j.lane.tenant, nil)
			}
		}
		for _, g := range h.Rules().Groups() {
			if h.jobs[g.ID] == nil && g.Revision < version {
				s.assign(h, g.ID, g.Tenant, nil)
			}
		}
	}
	s.metrics.groups.Set(float64(s.groups))
}

// assign gives a group's job its definition, which is nil once the group is deleted.
func (s *Scheduler) assign(h *home, id uint64, tenant string, source *catalog.RuleGroup) {
	j := h.jobs[id]
	if j == nil {
		if s.lanes[tenant] == nil {
			s.lanes[tenant] = &lane{tenant: tenant}
		}
		j = &job{id: id, home: h, lane: s.lanes[tenant], source: source}
		h.jobs[id] = j
		j.lane.jobs++
		s.groups++
		j.lane.enqueue(j, atOnce)
	}
	j.listedAt = h.rulesVersion
	if j.source != source {
		j.source = source
		if j.lane.withdraw(j) {
			j.lane.enqueue(j, atOnce)
		}
	}
}

func (s *Scheduler) dismiss(j *job) {
	j.dismissed = true
	j.lane.withdraw(j)
	j.lane.jobs--
	s.groups--
	delete(j.home.jobs, j.id)
	s.notes.Delete(j.id)
}

// followWatermarks looks at the earliest window of each tenant, and asks the
// cluster about those that the home partition's own watermark has passed.
func (s *Scheduler) followWatermarks(ctx context.Context) {
	// A tenant with a partition that doesn't answer must not keep the others' answer waiting.
	var healthy, troubled []*lane
	now := s.cfg.Clock.Mono()
	for id, l := range s.lanes {
		if l.jobs == 0 && l.running == 0 {
			delete(s.lanes, id)
			continue
		}
		l.rouse(now)
		s.offer(l)
		j := l.earliest()
		if j == nil || l.asking || j.due < l.outlook.Tenant {
			continue
		}
		t, ok := s.cfg.Catalog.Tenant(id)
		if !ok {
			continue
		}
		// A tenant that is held is asked about each time that the clock moves, for its early passes.
		clock := j.home.Clock()
		held := clock != l.askedAt && clock-t.Settings.Lateness().Milliseconds() > j.due
		if !held && j.home.Mark(t) <= j.due {
			continue
		}
		l.askedAt = clock
		l.asking, l.known = true, t
		if l.troubled {
			troubled = append(troubled, l)
		} else {
			healthy = append(healthy, l)
		}
	}
	s.ask(ctx, healthy)
	s.ask(ctx, troubled)
}

func (s *Scheduler) ask(ctx context.Context, lanes []*lane) {
	if len(lanes) == 0 {
		return
	}
	tenants := make([]*tenant.Tenant, len(lanes))
	for i, l := range lanes {
		tenants[i] = l.known
	}
	era := s.era
	s.background(ctx, func() func() {
		ctx, cancel := context.WithTimeout(ctx, markTimeout)
		defer cancel()
		outlooks := s.cfg.Marks.Outlooks(ctx, tenants)
		return func() {
			for i, l := range lanes {
				l.asking = false
				l.troubled = outlooks[i].Tenant == 0
				if era == s.era {
					l.learn(outlooks[i], s.cfg.Clock.Mono())
				}
				s.offer(l)
			}
		}
	})
}

// offer gives a tenant that has work a place in the round.
func (s *Scheduler) offer(l *lane) {
	if !l.inTurn && l.ready() {
		l.inTurn = true
		s.turns = append(s.turns, l)
	}
}

// dispatch starts one group of each tenant in turn, so that one tenant's backlog
// doesn't stand before another's fresh window.
func (s *Scheduler) dispatch(ctx context.Context) {
	for s.running < maxRunning && len(s.turns) > 0 {
		l := s.turns[0]
		s.turns = s.turns[1:]
		l.inTurn = false
		if l.ready() {
			s.start(ctx, l.earliest())
			s.offer(l)
		}
	}
}

func (s *Scheduler) start(ctx context.Context, j *job) {
	l := j.lane
	l.withdraw(j)
	l.running++
	s.running++
	st := &step{
		Scheduler: s, id: j.id, home: j.home, work: &j.work, source: j.source, tenantID: l.tenant,
		rulesVersion: j.home.rulesVersion, outlook: l.outlook, era: s.era, book: l.bookAt(s.cfg.Catalog, s.reader),
	}
	pause := l.pause(j, s.cfg.Clock.Mono())
	s.background(ctx, func() func() {
		time.Sleep(pause)
		due, err := st.take(j.home.ctx)
		return func() { s.finish(j, st, due, err) }
	})
}

func (s *Scheduler) finish(j *job, st *step, due int64, err error) {
	l := j.lane
	l.running--
	s.running--
	switch {
	case j.dismissed:
	case j.source != st.source, st.era != s.era:
		l.enqueue(j, atOnce)
	case err != nil:
		s.noteWait(j.id, err)
		j.backoff = min(max(2*j.backoff, firstRetry), lastRetry)
		l.rest(j, s.cfg.Clock.Mono()+j.backoff)
	case j.source == nil:
		s.dismiss(j)
	default:
		s.notes.Store(j.id, &note{Took: j.work.took})
		j.backoff = 0
		l.enqueue(j, due)
	}
	s.offer(l)
}

// Now is this node's time, or the cluster's if this node's is behind it.
func (s *Scheduler) Now() int64 { return max(s.cfg.Clock.Now().UnixMilli(), s.time.now()) }

// clusterTime tells the time by the partitions' clocks, which no single node's
// wall clock can move. While they stand still it runs on by itself.
type clusterTime struct {
	clock interface{ Mono() time.Duration }

	mu     sync.Mutex
	newest int64
	seenAt time.Duration
}

func (c *clusterTime) observe(t int64, setBack bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t > c.newest || setBack {
		c.newest, c.seenAt = t, c.clock.Mono()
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
