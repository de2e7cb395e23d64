package heartbeat_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	step     = 250 * time.Millisecond
	election = 2 * time.Second
	// rerouting is how long the real network takes to find a relay.
	rerouting = 2750 * time.Millisecond
)

// A cluster is the production Sender, Proposer, Watermarks and State on an ideal log
// and a network that can be cut. It lives in a synctest bubble, and the test's
// goroutine holds its lock except in yield.
type cluster struct {
	began      time.Time
	nodes      []*node
	partitions []*partition

	mu                  sync.Mutex
	cuts                map[[2]*node]bool
	cutSince            map[[2]*node]time.Time
	lose                func() bool // a call
	calls               int
	sent, logged, ticks int // bytes, bytes, entries
	// onCall and onEntry, unless they are nil, see each message and each committed entry.
	onCall  func(to *node, body []byte)
	onEntry func(entry []byte)
}

type node struct {
	*cluster
	index      int
	id         rpc.NodeID
	intake     bool
	down       bool
	paused     bool
	draining   bool
	unread     atomic.Bool  // requests lie in its sockets
	lag        atomic.Int64 // for so long, each of them
	skew       atomic.Int64 // of the wall clock
	slept      atomic.Int64 // what monotonic time has missed
	overloaded atomic.Bool
	// slowRounds is how long its Proposer takes to begin a round, and slowAnswers how long its answers are on their way.
	slowRounds, slowAnswers atomic.Int64
	// buffered, unless it is nil, collects the calls that reach it while it is paused.
	buffered []func()

	handlers map[rpc.Method]rpc.Handler
	time     *heartbeat.NodeTime
	sender   *heartbeat.Sender
	proposer *heartbeat.Proposer
	marks    *heartbeat.Watermarks
	halt     context.CancelFunc
}

type partition struct {
	id       model.Partition
	replicas []*node
	leader   *node
	term     uint64
	vacant   time.Duration
	stalled  bool
	waiting  []func()

	state   *watermark.State
	unaware *watermark.State // the same without a census, and so without a roll call
	series  []*stored
	line    atomic.Pointer[timeline.Timeline]
}

type stored struct {
	tenant string
	at     int64
	// host and newest are set only for a series that store has written.
	host   string
	newest int64
	seriestable.Record
}

// newCluster starts its nodes, after letting each function change them.
func newCluster(t *testing.T, nodes, partitions int, prepare ...func(*cluster)) *cluster {
	c := &cluster{began: time.Now(), cuts: map[[2]*node]bool{}, cutSince: map[[2]*node]time.Time{}}
	c.mu.Lock()
	for i := range nodes {
		c.nodes = append(c.nodes, &node{cluster: c, index: i, id: rpc.NodeID(i + 1), intake: true})
	}
	for i := range partitions {
		p := &partition{id: model.Partition(i), state: watermark.New(), unaware: watermark.New(), vacant: election}
		for r := range min(3, nodes) {
			p.replicas = append(p.replicas, c.nodes[(i+r)%nodes])
		}
		c.partitions = append(c.partitions, p)
	}
	for _, f := range prepare {
		f(c)
	}
	for _, n := range c.nodes {
		if !n.down {
			n.start()
		}
	}
	t.Cleanup(func() {
		for _, n := range c.nodes {
			n.kill()
		}
		c.mu.Unlock()
	})
	return c
}

// yield runs f, and everything else until it sleeps.
func (c *cluster) yield(f func()) {
	c.mu.Unlock()
	defer c.mu.Lock()
	f()
	synctest.Wait()
}

func (c *cluster) tenant(id string, change func(*tenant.Settings)) *tenant.Tenant {
	s := tenant.Defaults()
	s.Partitions = 4
	if change != nil {
		change(&s)
	}
	return tenant.New(id, s, 1, len(c.partitions))
}

// run lets time pass, and holds elections.
func (c *cluster) run(d time.Duration) {
	for ; d > 0; d -= step {
		for _, p := range c.partitions {
			p.elect()
		}
		c.yield(func() { time.Sleep(step) })
	}
}

func (c *cluster) Replicas(p model.Partition) (ids []rpc.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.partitions[p].replicas {
		ids = append(ids, n.id)
	}
	return ids
}

func (c *cluster) intakes() (ids []rpc.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		if n.intake {
			ids = append(ids, n.id)
		}
	}
	return ids
}

func (c *cluster) cut(a, b *node, cut bool) {
	// Any change starts the search for a relay anew.
	for link := range c.cuts {
		c.cutSince[link] = time.Now()
	}
	c.cutSince[[2]*node{a, b}] = time.Now()
	c.cutSince[[2]*node{b, a}] = time.Now()
	c.cuts[[2]*node{a, b}], c.cuts[[2]*node{b, a}] = cut, cut
}

// split cuts the first few nodes off from the others, or mends that.
func (c *cluster) split(few int, cut bool) {
	for _, a := range c.nodes[:few] {
		for _, b := range c.nodes[few:] {
			c.cut(a, b, cut)
		}
	}
}

func (n *node) isolate(cut bool) {
	for _, other := range n.nodes {
		n.cut(n, other, cut && other != n)
	}
}

func (n *node) running() bool { return !n.down && !n.paused }

func (n *node) reaches(other *node) bool {
	return other != nil && n.running() && other.running() && n.hasPath(other)
}

// hasPath reports whether the link is whole, or has been routed round through a third node.
func (n *node) hasPath(other *node) bool {
	link := [2]*node{n, other}
	if !n.cuts[link] {
		return true
	}
	return time.Since(n.cutSince[link]) >= rerouting && slices.ContainsFunc(n.nodes, func(relay *node) bool {
		return relay != n && relay != other && relay.running() && !n.cuts[[2]*node{n, relay}] && !n.cuts[[2]*node{relay, other}]
	})
}

func (n *node) start() {
	n.handlers = map[rpc.Method]rpc.Handler{}
	n.down = false
	n.draining = false
	n.time = heartbeat.NewNodeTime(n)
	n.proposer = heartbeat.NewProposer(heartbeat.ProposerConfig{
		Replicas: n, Intakes: n.intakesForARound, Members: n.members, Placement: n.cluster, Network: n, Clock: n, Time: n.time,
	})
	n.marks = heartbeat.NewWatermarks(heartbeat.WatermarksConfig{Replicas: n, Placement: n.cluster, Network: n, Clock: n.time})
	cfg := heartbeat.SenderConfig{
		Name: fmt.Sprint("http://node", n.index), Partitions: len(n.partitions), Placement: n.cluster, Network: n, Clock: n,
		CatchUp: n.catchUp, Overloaded: n.overloaded.Load,
	}
	if n.intake {
		cfg.Time = n.time
	}
	n.sender = heartbeat.NewSender(cfg)
	n.resume()
}

func (n *node) intakesForARound() []rpc.NodeID {
	if slow := n.slowRounds.Load(); slow > 0 {
		time.Sleep(time.Duration(slow))
	}
	return n.intakes()
}

func (n *node) catchUp(ctx context.Context) bool {
	if lag := time.Duration(n.lag.Load()); lag > 0 && !clock.Sleep(ctx, lag) {
		return false
	}
	for n.unread.Load() && clock.Sleep(ctx, 20*time.Millisecond) {
	}
	return !n.unread.Load()
}

func (n *node) resume() {
	n.paused = false
	ctx, cancel := context.WithCancel(context.Background())
	n.halt = cancel
	go n.proposer.Run(ctx)
	if n.intake {
		go n.sender.Run(ctx)
	}
	for _, call := range n.buffered {
		n.yield(func() { go call() })
	}
	n.buffered = nil
	n.yield(func() {})
}

func (n *node) pause() {
	n.paused = true
	if n.halt != nil {
		n.yield(n.halt)
	}
}

func (n *node) kill() {
	n.pause()
	n.down, n.paused = true, false
}

// leave says goodbye. The node is to be killed a few seconds later.
func (n *node) leave() {
	n.draining = true
	n.yield(func() { go n.sender.Goodbye(context.Background()) })
}

func (n *node) Now() time.Time      { return time.Now().Add(time.Duration(n.skew.Load())) }
func (n *node) Mono() time.Duration { return time.Since(n.began) - time.Duration(n.slept.Load()) }
func (n *node) Self() rpc.NodeID    { return n.id }

func (n *node) Handle(m rpc.Method, h rpc.Handler) { n.handlers[m] = h }

func (n *node) Call(ctx context.Context, id rpc.NodeID, _ rpc.Class, m rpc.Method, body []byte) ([]byte, error) {
	n.mu.Lock()
	n.calls, n.sent = n.calls+1, n.sent+len(body)
	to := n.nodes[slices.IndexFunc(n.nodes, func(n *node) bool { return n.id == id })]
	if n.onCall != nil {
		n.onCall(to, body)
	}
	handler := to.handlers[m]
	dead := to.down
	reached := n.reaches(to)
	if to.buffered != nil && n.hasPath(to) {
		to.buffered = append(to.buffered, func() { _, _ = handler(context.Background(), n.id, body) })
	}
	requestLost, answerLost := n.lose != nil && n.lose(), n.lose != nil && n.lose()
	n.mu.Unlock()
	switch {
	case dead:
		return nil, rpc.ErrConnectionRefused
	case handler == nil, requestLost:
		return nil, rpc.ErrUnreachable
	case !reached:
		<-ctx.Done()
		return nil, ctx.Err()
	}
	answer, err := handler(ctx, n.id, body)
	if answerLost {
		return nil, rpc.ErrUnreachable
	}
	if slow := time.Duration(to.slowAnswers.Load()); slow > 0 && !clock.Sleep(ctx, slow) {
		return nil, ctx.Err()
	}
	return answer, err
}

func (n *node) Get(p model.Partition) (heartbeat.Replica, bool) {
	return replica{n.partitions[p], n}, slices.Contains(n.partitions[p].replicas, n)
}

func (n *node) All() (all []heartbeat.Replica) {
	for _, p := range n.partitions {
		if r, ok := n.Get(p.id); ok {
			all = append(all, r)
		}
	}
	return all
}

type replica struct {
	*partition
	on *node
}

func (r replica) ID() model.Partition         { return r.id }
func (r replica) Watermark() *watermark.State { return r.state }

func (r replica) Timeline() timeline.Timeline { return *cmp.Or(r.line.Load(), &timeline.Timeline{}) }

func (r replica) Status() multiraft.Status {
	r.on.mu.Lock()
	defer r.on.mu.Unlock()
	if r.leader == nil {
		return multiraft.Status{}
	}
	return multiraft.Status{Leader: r.leader.id, Leading: r.leader == r.on, Term: r.term}
}

func (r replica) ProposeWatermark(entry []byte, done func(any, error)) {
	r.on.mu.Lock()
	defer r.on.mu.Unlock()
	commit := func() {
		if r.leader != r.on || !r.available() {
			done(nil, multiraft.ErrUnknownOutcome)
			return
		}
		r.on.logged, r.on.ticks = r.on.logged+len(entry), r.on.ticks+1
		if r.on.onEntry != nil {
			r.on.onEntry(entry)
		}
		r.unaware.Apply(entry, shard(nil))
		result := r.state.Apply(entry, shard(r.series))
		line := r.Timeline()
		if line.Now == 0 && r.state.Heard() != 0 {
			line.Leaps = r.state.EarlierLeaps()
		}
		r.line.Store(new(line.Then(r.state.Heard())))
		done(result, nil)
	}
	if r.available() {
		commit()
		return
	}
	r.waiting = append(r.waiting, commit)
}

// A shard is a partition's series. They have no IDs, so none ever prolongs a backlog.
type shard []*stored

func (sh shard) LastWritten(string, model.SeriesID) (int64, bool) { return 0, false }

func (sh shard) CountSeries(via uint32, since int64) map[string]watermark.SeriesCount {
	count := map[string]watermark.SeriesCount{}
	for _, s := range sh {
		if (s.Via == via || via == 0) && s.at >= since {
			n := count[s.tenant]
			if n.All == 0 || s.at < n.Oldest {
				n.Oldest = s.at
			}
			n.All++
			if !s.Roams() {
				n.Sticky++
			}
			count[s.tenant] = n
		}
	}
	return count
}

func (p *partition) hasMajority(n *node) bool {
	votes := 0
	for _, other := range p.replicas {
		if n.reaches(other) {
			votes++
		}
	}
	return 2*votes > len(p.replicas)
}

func (p *partition) available() bool { return !p.stalled && p.leader != nil && p.hasMajority(p.leader) }

// elect leaves a leader without a majority in office for an election timeout,
// and lets its proposals through if the majority returns in time.
func (p *partition) elect() {
	if p.leader != nil && p.leader.draining {
		p.leader, p.vacant = nil, election
	}
	if !p.available() {
		p.vacant += step
		if p.vacant < election {
			return
		}
		p.leader = nil
		if i := slices.IndexFunc(p.replicas, func(n *node) bool { return p.hasMajority(n) && !n.draining }); i >= 0 && !p.stalled {
			p.leader, p.term = p.replicas[i], p.term+1
		}
	}
	if p.available() {
		p.vacant = 0
	}
	for _, commit := range p.waiting {
		commit()
	}
	p.waiting = nil
}

func (r replica) DeletedAt(string) uint64 { return 0 }
func (r replica) Written(string) uint64   { return 1 }

func (r replica) EachKeptTo(context.Context, watermark.Selection, func(model.Labels) bool) error {
	return errors.ErrUnsupported
}

func (r replica) ProposeRelease(_ context.Context, _ string, entry []byte, done func(any, error)) {
	r.ProposeWatermark(entry, done)
}

func (sh shard) CountRunning(selections []watermark.Selection) []int {
	running := make([]int, len(selections))
	for i, of := range selections {
		for _, s := range sh {
			fromSource := of.Via == 0 || (model.SameSource(s.Via, of.Via) && !s.Roams())
			if s.tenant == of.Tenant && fromSource && of.From <= s.at && s.at <= of.To {
				running[i]++
			}
		}
	}
	return running
}

// Arrivals knows a series' newest point as roughly as a real shard does.
func (sh shard) Arrivals(since int64, wanted func(string) bool) iter.Seq[watermark.Arrival] {
	return func(yield func(watermark.Arrival) bool) {
		for _, s := range sh {
			_, latest, _ := seriestable.Between(s.newest, s.newest).End()
			a := watermark.Arrival{Tenant: s.tenant, Via: s.Via, Roams: s.Roams(), At: s.at, LeastAge: s.at - latest, MostAge: s.at - s.newest}
			if s.newest != 0 && s.at >= since && wanted(s.tenant) && !yield(a) {
				return
			}
		}
	}
}

// store applies a point of a host to each of its tenant's partitions that can take it.
func (c *cluster) store(t *tenant.Tenant, source, host string, at int64) {
	for _, id := range t.Layout.Partitions() {
		p := c.partitions[id]
		if !p.available() {
			continue
		}
		i := slices.IndexFunc(p.series, func(s *stored) bool { return s.tenant == t.ID && s.host == host })
		if i < 0 {
			i, p.series = len(p.series), append(p.series, &stored{tenant: t.ID, host: host})
		}
		s := p.series[i]
		s.Note(model.SourceID(source), 0)
		s.at, s.newest = p.state.Heard(), max(s.newest, at)
		p.state.NoteWrite(t.ID, s.Via, at)
	}
}

func (sh shard) ForgetRoaming() {
	for _, s := range sh {
		s.Habits = seriestable.NewHabits(s.Habits.Sender(), 0)
	}
}

func (sh shard) TenantsOf(source uint32) []string {
	tenants := map[string]bool{}
	for _, s := range sh {
		if model.SameSource(s.Via, source) && !s.Roams() {
			tenants[s.tenant] = true
		}
	}
	return slices.Sorted(maps.Keys(tenants))
}
