package ruler

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	nodes      = 3
	partitions = 2
	commitTime = 7 * time.Millisecond
)

// A world is three real schedulers and all that they depend on, simulated, for one tenant.
type world struct {
	stateBytes int
	t          *testing.T
	epoch      int64
	tenant     *tenant.Tenant
	nodes      [nodes]*node
	pager      tenantPager

	mu         sync.Mutex
	groups     []*catalog.RuleGroup
	superseded []*catalog.RuleGroup
	dropped    []catalog.DroppedGap
	awaited    []model.Partition
	version    uint64
	// finishes are counted apart from the versions, so that the groups' IDs, and with them their phases, do not depend on timing.
	finishes uint64
	logs     [partitions]struct {
		leader int
		term   uint64
	}
	// failing names what is out of order: queries, answers, writes, log, acks, or an Alertmanager.
	failing map[string]bool
	// outage is when points stopped arriving and the watermark stood still, or 0.
	outage int64
	// refused is when the senders of the series with the label late="yes" were first turned away, or 0. The clock goes on.
	refused int64
	// retriedUntil is how far those senders have got through all the same.
	retriedUntil atomic.Int64
	releasedAt   atomic.Int64
	givenUp      atomic.Pointer[watermark.Wait]
	// ahead is how far the partitions' clocks are ahead of the truth.
	ahead   atomic.Int64
	queries atomic.Int64
	// leapt has the latest step of the date in a scenario, if that was forwards.
	leapt atomic.Pointer[timeline.Timeline]
	// confirming counts the queries that confirm a change of an alert, which queries leaves out.
	confirming       atomic.Int64
	views            atomic.Int64
	parses, outlooks atomic.Int64
	// recovered has the time of each partition's latest recovery.
	recovered [partitions]atomic.Int64
	// lostFrom, unless it is 0, is the time from which points await a restore. See lost_time_test.go.
	lostFrom, acceptedUntil atomic.Int64
	// leavesGaps has the world store what cluster version 8 did. See v8_world_test.go.
	leavesGaps atomic.Bool
	short      atomic.Pointer[tenant.ShortRecords]
	// clocksStartAhead says that no log has seen the date leap forwards.
	clocksStartAhead atomic.Bool
	traces           atomic.Pointer[tenant.Traces]
	// unfinalized says that the cluster is at the version of the last release.
	unfinalized atomic.Bool
	// unanchored has groups saved without an anchor, as they were before cluster version 11.
	unanchored atomic.Bool
	// beforeQuery, if it is set, is told of each query that is asked by itself.
	beforeQuery atomic.Pointer[func(expr string)]

	// earlyAllowance, if it is set, paces the batches of early passes.
	earlyAllowance atomic.Pointer[rate.Limiter]

	guarantee *rate.Limiter

	database
	alertmanagers
}

type node struct {
	network   *rpc.Network
	scheduler *Scheduler
	replicas  [partitions]*fakeReplica
	stop      func()
	clock     steppedClock
	// catalog, if set when the node starts, is its own copy of the catalog.
	catalog Catalog
}

type steppedClock struct {
	clock.Clock
	// If creeps is set, no two readings of Mono are alike, as with a real clock.
	creeps   atomic.Bool
	readings atomic.Int64
	step     atomic.Int64
}

func (c *steppedClock) Mono() time.Duration {
	if c.creeps.Load() {
		c.readings.Add(1)
	}
	return c.Clock.Mono() + time.Duration(c.readings.Load())
}

func (c *steppedClock) Now() time.Time { return c.Clock.Now().Add(time.Duration(c.step.Load())) }

func newWorld(t *testing.T, destinations ...string) *world {
	w := &world{
		t: t, epoch: time.Now().UnixMilli(), failing: map[string]bool{}, guarantee: rate.NewLimiter(1, 1),
		tenant: tenant.New("acme", onEightPartitions(), 1, partitions),
	}
	w.database.init()
	w.destinations = destinations
	for i, network := range rpctest.New(t, nodes) {
		w.nodes[i] = &node{network: network, clock: steppedClock{Clock: clock.System()}}
		for p := range partitions {
			w.nodes[i].replicas[p] = &fakeReplica{w: w, node: i, id: model.Partition(p), state: rulestate.New()}
			w.logs[p].leader, w.logs[p].term = p, 1
		}
	}
	for i := range nodes {
		w.start(i)
	}
	t.Cleanup(func() {
		for _, n := range w.nodes {
			n.stop()
		}
		time.Sleep(2 * commitTime) // A proposal may outlive its scheduler.
	})
	return w
}

func (w *world) clusterVersion() release.Version {
	if w.unfinalized.Load() {
		return release.V11
	}
	return release.V12
}

func (w *world) start(i int) {
	n := w.nodes[i]
	n.scheduler = NewScheduler(Config{
		StateBytes: w.stateBytes, Catalog: cmp.Or[Catalog](n.catalog, w), Marks: w, Engine: w, Processors: w, Writer: w, Network: n.network, Clock: &n.clock, Logger: slog.New(slog.DiscardHandler),
		Guard:      crashguard.New(crashguard.Config{Clock: &n.clock, Logger: slog.New(slog.DiscardHandler)}),
		Partitions: partitions, LeaptOver: func(at int64) bool { return time.Since(time.UnixMilli(at)) <= farBack && !w.clocksStartAhead.Load() },
		Notifier: notify.NewClient(notify.Config{
			URLs: []string{"http://operator"}, TenantURLs: func(string) []string { return w.destinations },
			Pagers: &w.pager, Transport: w,
		}),
		SilentFor: n.network.SilentFor, ClusterVersion: w.clusterVersion, NoteShortRecords: w.noteShortRecords,
		Members: func() []rpc.NodeID { return w.Replicas(0) },
		Replicas: func() []Replica {
			w.mu.Lock()
			defer w.mu.Unlock()
			if w.failing["all replicas"] || (i == 0 && w.failing["first node's replicas"]) {
				return nil
			}
			return []Replica{n.replicas[0], n.replicas[1]}
		},
	})
	serve := n.scheduler.serveProgress
	rpc.HandleJSON(n.network, methodProgress, func(ctx context.Context, from rpc.NodeID, request progressRequest) ([]progress, error) {
		if w.fails("progress") || (w.fails("cut") && (from == nodes) != (i == nodes-1)) {
			return nil, errors.New("cut off")
		}
		return serve(ctx, from, request)
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = n.scheduler.Run(ctx) })
	n.stop = func() { cancel(); running.Wait() }
}

// restart gives a node a new scheduler, and rule states restored from snapshots.
func (w *world) restart(i int) {
	n := w.nodes[i]
	n.stop()
	w.mu.Lock()
	for p, r := range n.replicas {
		state, err := rulestate.Restore(r.state.SnapshotWithRemovals())
		require.NoError(w.t, err)
		n.replicas[p] = &fakeReplica{w: w, node: i, id: r.id, state: state, missed: r.missed, deposed: r.deposed}
	}
	w.mu.Unlock()
	w.start(i)
}

// elect moves a partition's leadership. If unaware, the old leader hears nothing
// more, and believes that it leads until the next election.
func (w *world) elect(p, leader int, unaware bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, n := range w.nodes {
		r := n.replicas[p]
		for _, entry := range r.missed {
			r.state.Apply(entry)
		}
		r.missed, r.deposed = nil, 0
		if unaware && i == w.logs[p].leader && i != leader {
			r.deposed = w.logs[p].term
		}
	}
	w.logs[p].leader = leader
	w.logs[p].term++
}

func (w *world) fail(what string, failing bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failing[what] = failing
	if what == "sender" && !failing {
		w.refused = 0
	} else if what == "sender" && w.refused == 0 {
		w.refused = time.Now().UnixMilli()
	}
	if what == "loss" && !failing {
		w.acceptedUntil.Add(w.lostFrom.Swap(0))
	} else if what == "loss" {
		w.lostFrom.CompareAndSwap(0, time.Now().UnixMilli())
	}
	if what == "agents" && !failing {
		w.outage = 0
	} else if what == "agents" && w.outage == 0 {
		w.outage = time.Now().UnixMilli()
	}
}

func (w *world) fails(what string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.failing[what]
}

// arrived is the time of the newest points that the agents have delivered.
func (w *world) arrived() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.outage != 0 {
		return w.outage
	}
	return time.Now().UnixMilli()
}

func (w *world) refusedSince() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.refused
}

func (w *world) outlook() watermark.Outlook {
	at := func(clock int64) int64 {
		return (clock+w.ahead.Load()-100)/1000*1000 - w.tenant.Settings.Lateness().Milliseconds()
	}
	limit := at(w.arrived())
	o := watermark.Outlook{Tenant: limit, Unseen: limit, Limit: limit, ReleasedAt: w.releasedAt.Load(), LateWrites: w.lateWrites()}
	if since := w.refusedSince(); since != 0 {
		o.Tenant = min(at(since), limit)
		o.Unseen = o.Tenant
		o.Troubles = []watermark.Trouble{{Span: watermark.Span{From: o.Tenant + 1, To: limit}, Own: true}}
		w.awaitSource(&o, since)
	}
	if wait := w.givenUp.Load(); wait != nil {
		o.GivenUp = []watermark.Wait{*wait}
	}
	return o
}

func (w *world) mark() int64 { return w.outlook().Tenant }

func (w *world) Outlooks(_ context.Context, tenants []*tenant.Tenant) []watermark.Outlook {
	w.outlooks.Add(1)
	o := w.outlook()
	if o.Held() {
		o.Written = w.written()
	}
	return slices.Repeat([]watermark.Outlook{o}, len(tenants))
}

func (w *world) Explain(context.Context, *tenant.Tenant) (int64, []heartbeat.Cause) {
	if o := w.outlook(); len(o.Waits) > 0 {
		c := watermark.Cause{Reason: o.Waits[0].Reason, Since: o.Waits[0].Since}
		c.Lasted = time.Now().UnixMilli() - c.Since
		return o.Tenant, []heartbeat.Cause{{Cause: c}}
	}
	if w.fails("short silences") {
		return w.mark(), []heartbeat.Cause{{Cause: watermark.Cause{Reason: watermark.ReasonSourceBack, Lasted: 60_000}}}
	}
	return w.mark(), []heartbeat.Cause{{Partition: 1, Cause: watermark.Cause{Reason: "refused", Detail: "no majority"}}}
}

func (w *world) put(name, text string, owner model.Partition) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.version++
	now := time.Now().UnixMilli() + w.ahead.Load()
	g := &catalog.RuleGroup{
		Tenant: w.tenant.ID, Namespace: "ns", Name: name, YAML: catalog.TextOf([]byte(text)), Owner: owner,
		Created: w.version, Revision: w.version, CreatedAt: now, UpdatedAt: now,
	}
	// Groups from before cluster version 2 have no flow.
	if parsed, err := rules.Parse(g.YAML.Bytes()); err == nil && w.version%3 != 0 {
		g.Flow = catalog.TextOf(parsed.Flow().Encode())
	}
	g.Anchor = w.anchorOf(g)
	if i := slices.IndexFunc(w.groups, func(g *catalog.RuleGroup) bool { return g.Name == name }); i >= 0 {
		g.Anchor = cmp.Or(g.Anchor, w.groups[i].Anchor)
		g.Owner = w.groups[i].Owner
		g.Created = w.groups[i].Created
		g.CreatedAt = w.groups[i].CreatedAt
		w.supersede(w.groups[i])
		w.groups[i] = g
	} else {
		w.groups = append(w.groups, g)
	}
}

// anchorOf does what the API does.
func (w *world) anchorOf(g *catalog.RuleGroup) int64 {
	parsed, err := rules.Parse(g.YAML.Bytes())
	if err != nil || w.unanchored.Load() {
		return 0
	}
	var neighbours []rules.Neighbour
	for _, other := range w.groups {
		if flow, err := rules.FlowOf(other.Flow.Bytes(), other.YAML.Bytes()); err == nil && other.Name != g.Name {
			neighbours = append(neighbours, rules.Neighbour{Flow: flow})
		}
	}
	return parsed.AnchorBeside(neighbours, g.UpdatedAt)
}

func (w *world) delete(name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.version++
	if i := slices.IndexFunc(w.groups, func(g *catalog.RuleGroup) bool { return g.Name == name }); i >= 0 {
		w.supersede(w.groups[i])
		w.groups = slices.Delete(w.groups, i, i+1)
	}
}

// skip does what catalog.SkipWindows does.
func (w *world) skip(name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.finishes++
	for _, list := range [][]*catalog.RuleGroup{w.groups, w.superseded} {
		for i, g := range list {
			if g.Name == name {
				list[i] = new(*g)
				list[i].SkippedUntil = time.Now().UnixMilli() + w.ahead.Load()
			}
		}
	}
}

// supersede keeps a revision, unless revisions are out of order. A recovery of the catalog can lose one.
func (w *world) supersede(g *catalog.RuleGroup) {
	if !w.failing["revisions"] {
		ended := *g
		ended.EndedBy, ended.EndedAt = w.version, time.Now().UnixMilli()+w.ahead.Load()
		w.superseded = append(w.superseded, &ended)
	}
}

func (w *world) RuleRevisions(string) []*catalog.RuleGroup {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Concat(w.superseded, w.groups)
}

func (w *world) RuleRevisionsAt(p model.Partition) []*catalog.RuleGroup {
	return slices.DeleteFunc(w.RuleRevisions(""), func(g *catalog.RuleGroup) bool { return g.Owner != p })
}

func (w *world) FinishRuleRevisions(_ context.Context, finish catalog.FinishRevisions) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failing["catalog"] {
		return catalog.ErrUnavailable
	}
	w.finishes++
	w.awaited = slices.DeleteFunc(slices.Clone(w.awaited), func(p model.Partition) bool { return slices.Contains(finish.HandedBy, p) })
	w.superseded = slices.DeleteFunc(w.superseded, func(g *catalog.RuleGroup) bool { return g.Revision <= finish.Through[g.Created] })
	w.dropped = slices.Concat(w.dropped, finish.Gaps)
	return nil
}

func (w *world) GapsAwaited() []model.Partition {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.awaited
}

func (w *world) DroppedGaps(string) []catalog.DroppedGap {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.dropped
}

func (w *world) Replicas(model.Partition) []rpc.NodeID { return []rpc.NodeID{1, 2, 3} }

func (w *world) RuleGroups(string) []*catalog.RuleGroup {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.groups)
}

func (w *world) RuleGroupsAt(p model.Partition) []*catalog.RuleGroup {
	return slices.DeleteFunc(w.RuleGroups(""), func(g *catalog.RuleGroup) bool { return g.Owner != p })
}

func (w *world) RulesVersion() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.version + w.finishes
}

type fakeReplica struct {
	w     *world
	node  int
	id    model.Partition
	state *rulestate.State
	// deposed is the term that the replica still believes it leads, and missed what it has not heard since.
	deposed uint64
	missed  [][]byte
}

func (r *fakeReplica) ID() model.Partition                      { return r.id }
func (r *fakeReplica) Rules() *rulestate.State                  { return r.state }
func (r *fakeReplica) Outlook(*tenant.Tenant) watermark.Outlook { return r.w.outlook() }
func (r *fakeReplica) Clock() int64                             { return r.w.arrived() + r.w.ahead.Load() }

func (r *fakeReplica) Timeline() timeline.Timeline {
	return *cmp.Or(r.w.leapt.Load(), &timeline.Timeline{})
}

func (r *fakeReplica) RecoveredAt() int64 { return r.w.recovered[r.id].Load() }

func (r *fakeReplica) Status() multiraft.Status {
	r.w.mu.Lock()
	defer r.w.mu.Unlock()
	voters := r.w.Replicas(r.id)
	if r.deposed != 0 {
		return multiraft.Status{Leading: true, Serving: true, Term: r.deposed, Voters: voters}
	}
	log := r.w.logs[r.id]
	return multiraft.Status{Leading: log.leader == r.node, Serving: r.node == 0 || !r.w.failing["catching up"], Term: log.term, Voters: voters}
}

func (r *fakeReplica) ProposeRules(entry []byte, done func(any, error)) {
	time.Sleep(commitTime)
	w := r.w
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.logs[r.id].leader != r.node || w.failing["log"] {
		done(nil, errors.New("no majority"))
		return
	}
	entry = r.withGaps(entry)
	var result any
	for _, n := range w.nodes {
		if other := n.replicas[r.id]; other.deposed != 0 || ((w.failing["cut"] || w.failing["replay"]) && other.node == nodes-1) {
			other.missed = append(other.missed, entry)
		} else {
			result = other.state.Apply(entry)
		}
	}
	if w.failing["acks"] && rand.N(2) == 0 {
		done(nil, multiraft.ErrUnknownOutcome)
		return
	}
	done(result, nil)
}

// A group is made while its partition has no leader. Another tenant, which has no rules, is deleted meanwhile.
// When the partition is back, the deletion gets into its log before the group's definition.
func TestAGroupStartsOnceTheCatalogCountsADeletionThatOvertookIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-1300=9`)
		w.elect(0, 9, false)
		w.load(`{name: g, rules: [{alert: High, expr: load > 5}]}`, 0)
		w.runTo(10)
		for _, n := range w.nodes {
			n.replicas[0].state.DeleteTenant("other", w.RulesVersion()+1)
		}
		w.mu.Lock()
		w.version++
		w.mu.Unlock()
		w.elect(0, 1, false)
		pages := w.runTo(1200)
		t.Log(pages, w.status())
		assert.Contains(t, pages, `High{host="a"} fires`, "a missed page")
	})
}

func TestTheGroupOfADeletedTenantIsNotEvaluatedForTheNext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.tenant.Generation = 1000
		w.send(`load{host="a"} 0-300=9`)
		w.load(`{name: g, rules: [{alert: High, expr: load > 5}]}`, 0)
		assert.NotContains(t, w.runTo(200), "High")
	})
}

func onEightPartitions() tenant.Settings {
	s := tenant.Defaults()
	s.Partitions = 8
	return s
}
