package intake_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/convoy"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/intake/containment"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/exemplars"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

const (
	seed       = 7
	partitions = 12
	memory     = 1 << 30
	commitTime = 5 * time.Millisecond
)

// A cluster is the real write path of three nodes, on a log and a catalog that the test steers.
// Only the first node is an intake.
type cluster struct {
	t           *testing.T
	nodes       []*node
	intake      *intake.Intake
	write       func(w http.ResponseWriter, r *http.Request, tenant string)
	used        atomic.Int64
	unbound     atomic.Bool // no retention can be bound
	uninherited atomic.Bool // the leaders may have missed a change of exemplar_bytes
	unfinalized atomic.Bool // the cluster is at the version of the last release
	clock       steppedClock
	machine     watchedMachine

	exemplars discardExemplars
	// readsPanic gives every read of a shard for the tenant "odd" a bug.
	readsPanic atomic.Bool
	// lostOutcomes counts down the entries of points that are applied, although their leader cannot say so.
	lostOutcomes atomic.Int64
	slowPoints   atomic.Int64 // how much longer than commitTime an entry of points takes
	slowLists    atomic.Int64 // how long it takes to list a partition's dropped series

	mu         sync.Mutex
	leaders    [partitions]rpc.NodeID
	elections  uint64 // counts the calls of leadAll
	stalled    [partitions]bool
	onCommit   func(p model.Partition) // runs before an entry of points is applied
	onApply    func(p model.Partition) // runs once, unlocked, between applying an entry of points and saying so
	tenants    map[string]*tenant.Tenant
	rejections map[string]tenant.Rejections
	unsynced   *tenant.Tenant
	lookUp     time.Duration // how long the catalog takes to tell of unsynced
}

func (c *cluster) clusterVersion() release.Version {
	if c.unfinalized.Load() {
		return release.V11
	}
	return release.Supported().Newest
}

type steppedClock struct {
	clock.Clock
	step atomic.Int64
}

func (c *steppedClock) Now() time.Time { return c.Clock.Now().Add(time.Duration(c.step.Load())) }

type node struct {
	*rpc.Network
	cluster   *cluster
	store     *shard.Store
	set       *partition.Set
	service   *intake.Service
	metrics   *prometheus.Registry
	memory    *budget.Budget
	scheduler *scheduler.Scheduler

	containment *containment.Service

	// returning says that the node applies no entries, as one that has yet to fetch them.
	returning atomic.Bool
	paused    atomic.Bool
	// confirmations, if set, counts down the times that the node will yet say whether it awaits a call.
	confirmations atomic.Pointer[atomic.Int64]
	time          *heartbeat.NodeTime
	// behind, if set, is the tenant that the node's catalog has under that name.
	behind          atomic.Pointer[tenant.Tenant]
	delay           atomic.Int64 // of batches on their way in
	messages, bytes atomic.Int64 // of batches received
}

type nodeCatalog struct {
	*cluster
	node *node
}

func (c nodeCatalog) Tenant(id string) (*tenant.Tenant, bool) {
	if t := c.node.behind.Load(); t != nil && t.ID == id {
		return t, true
	}
	return c.cluster.Tenant(id)
}

// simulate runs a test on a simulated clock, once the intake is ready.
func simulate(t *testing.T, test func(t *testing.T, c *cluster)) { simulateOnce(t, false, test) }

// simulateBothWays is for tests of how a request waits, which a task does differently.
func simulateBothWays(t *testing.T, test func(t *testing.T, c *cluster)) {
	t.Run("in goroutines", func(t *testing.T) { simulateOnce(t, false, test) })
	t.Run("in tasks", func(t *testing.T) { simulateOnce(t, true, test) })
}

// A crowdedIntake serves each request in a task, as a sweep would.
type crowdedIntake struct{ *intake.Intake }

type step func(*convoy.Task) convoy.Next

func (s step) Step(t *convoy.Task) convoy.Next { return s(t) }

func (in *crowdedIntake) Accept(ctx context.Context, r intake.Request) (written intake.Written, err error) {
	var c convoy.Convoy
	done := make(chan struct{})
	r.Pause = new(intake.Pause)
	c.Add(step(func(task *convoy.Task) convoy.Next {
		r.Task = task
		if written, err = in.Intake.Accept(ctx, r); err == intake.ErrPaused {
			return convoy.Pause
		}
		close(done)
		return convoy.Done
	}))
	c.Start()
	<-done
	return written, err
}

func simulateOnce(t *testing.T, inTasks bool, test func(t *testing.T, c *cluster)) {
	bubble.Test(t, func(t *testing.T) {
		c := &cluster{t: t, clock: steppedClock{Clock: clock.System()}, machine: watchedMachine{Idle: 4}, tenants: map[string]*tenant.Tenant{}}
		c.rejections = map[string]tenant.Rejections{}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer time.Sleep(time.Second)
		defer running.Wait()
		defer stop()
		var runs []func(context.Context) error
		for _, network := range rpctest.New(t, 3) {
			runs = append(runs, c.addNode(network)...)
		}
		for p := range c.leaders {
			c.leaders[p] = c.Replicas(model.Partition(p))[0]
		}
		heartbeats := heartbeat.NewSender(heartbeat.SenderConfig{
			Partitions: partitions, Placement: c, Network: c.nodes[0], Clock: &c.clock, Time: c.nodes[0].time,
		})
		c.intake = c.nodes[0].service.NewIntake(heartbeats, discardMetadata{}, &c.exemplars)
		c.write = writeapi.Routes(c.intake)[0].Serve
		if inTasks {
			c.write = writeapi.Routes(&crowdedIntake{c.intake})[0].Serve
		}
		for _, run := range append(runs, heartbeats.Run) {
			running.Go(func() { _ = run(ctx) })
		}
		time.Sleep(5 * time.Second)
		require.True(t, heartbeats.Ready())
		test(t, c)
	})
}

func (c *cluster) addNode(network *rpc.Network) (runs []func(context.Context) error) {
	n := &node{Network: network, cluster: c, store: shard.New(shard.Config{Retention: c.retentionOrPanic})}
	n.set = partition.NewSet(partition.Config{Store: n.store, ClusterVersion: c.clusterVersion})
	n.set.Attach(n)
	for p := range partitions {
		machine, err := n.set.Open(multiraft.Group(p), vfstest.NewMemory(), multiraft.Snapshot{})
		require.NoError(c.t, err)
		c.t.Cleanup(machine.Close)
	}
	nodeMemory := budget.New(&c.clock, memory, func() int64 { return memory - c.used.Load() })
	n.memory = nodeMemory
	n.scheduler = scheduler.New(&c.clock, &c.machine, nodeMemory.Writes.Size)
	n.metrics = prometheus.NewRegistry()
	n.containment = containment.New(containment.Config{
		Catalog: nodeCatalog{c, n}, Network: n, Clock: &c.clock, CountActive: n.store.CountActive, Replicas: n.set,
		CatchUp: n.catchUp, Recorded: func(string) map[string]bool { return nil },
		ListActive: func(ctx context.Context, sel shard.Selection, counts func(model.Labels) (bool, error)) ([]model.SeriesID, error) {
			time.Sleep(time.Duration(c.slowLists.Load()))
			return n.store.ListActive(ctx, sel, counts)
		},
	})
	n.service = intake.New(intake.Config{
		Seed: seed, Catalog: nodeCatalog{c, n}, Leaders: catalog.NewLeaders(partitions, c.Replicas), Network: n, Replicas: n.set,
		Scheduler: n.scheduler, Memory: nodeMemory, Clock: &c.clock, Metrics: n.metrics,
		Intakes: func() []rpc.NodeID { return []rpc.NodeID{1} }, NoteRejected: c.noteRejected, Containment: n.containment,
		CatchUp: n.catchUp, Stored: storedReader{cluster: c},
	})
	n.time = heartbeat.NewNodeTime(&c.clock)
	recorder := heartbeat.NewProposer(heartbeat.ProposerConfig{
		Replicas: heartbeat.Local(n.set), Intakes: func() []rpc.NodeID { return []rpc.NodeID{1} },
		Network: n, Clock: &c.clock, Time: n.time,
	})
	c.nodes = append(c.nodes, n)
	return []func(context.Context) error{n.service.Run, recorder.Run}
}

// Handle makes a paused node take calls and never answer them.
func (n *node) Handle(m rpc.Method, h rpc.Handler) {
	n.Network.Handle(m, func(ctx context.Context, from rpc.NodeID, body []byte) ([]byte, error) {
		if n.paused.Load() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		if m == "forward.append" {
			select {
			case <-time.After(time.Duration(n.delay.Load())):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			n.messages.Add(1)
			n.bytes.Add(int64(len(body)))
		}
		return h(ctx, from, body)
	})
}

func (n *node) Call(ctx context.Context, to rpc.NodeID, class rpc.Class, m rpc.Method, body []byte) ([]byte, error) {
	call, reset := context.WithCancel(ctx)
	defer reset()
	return n.Network.Call(rpc.WhenAsked(call, func() {
		if left := n.confirmations.Load(); left != nil && left.Add(-1) < 0 {
			<-call.Done()
		}
		if rpc.Review(ctx) != nil {
			reset()
		}
	}), to, class, m, body)
}

func (n *node) catchUp(ctx context.Context, _ model.Partition) error {
	if n.returning.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (*node) Linger(time.Duration) {}

func (n *node) Status(g multiraft.Group) (multiraft.Status, bool) {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	leader := n.cluster.leaders[g]
	return multiraft.Status{Leader: leader, Leading: leader == n.Self(), Term: 1 + n.cluster.elections}, true
}

func (n *node) Propose(g multiraft.Group, entry []byte, done func(any, error)) {
	const kindWrite, kindWriteInPeriod = 1, 20
	isWrite := entry[1] == kindWrite || entry[1] == kindWriteInPeriod
	c := n.cluster
	if status, _ := n.Status(g); !status.Leading {
		done(nil, &multiraft.NotLeader{Leader: status.Leader})
		return
	}
	takes := commitTime
	if isWrite {
		takes += time.Duration(c.slowPoints.Load())
	}
	time.AfterFunc(takes, func() {
		c.mu.Lock()
		if c.stalled[g] {
			c.mu.Unlock()
			time.Sleep(900 * time.Millisecond)
			done(nil, multiraft.ErrUnknownOutcome)
			return
		}
		if c.onCommit != nil && isWrite {
			c.onCommit(model.Partition(g))
		}
		var result any
		var err error
		for _, other := range c.nodes {
			if replica, _ := other.set.Get(model.Partition(g)); !other.returning.Load() {
				result, err = replica.Apply(0, entry)
			}
		}
		var onApply func(model.Partition)
		if isWrite {
			onApply, c.onApply = c.onApply, nil
		}
		c.mu.Unlock()
		if onApply != nil {
			onApply(model.Partition(g))
		}
		if isWrite && c.lostOutcomes.Add(-1) >= 0 {
			result, err = nil, multiraft.ErrUnknownOutcome
		}
		done(result, err)
	})
}

func (n *node) ProposeInTerm(g multiraft.Group, _ uint64, entry []byte, done func(any, error)) {
	n.Propose(g, entry, done)
}

func (c *cluster) Replicas(p model.Partition) []rpc.NodeID {
	return []rpc.NodeID{rpc.NodeID(1 + p%3), rpc.NodeID(1 + (p+1)%3), rpc.NodeID(1 + (p+2)%3)}
}

func (c *cluster) Tenant(id string) (*tenant.Tenant, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, ok := c.tenants[id]
	return t, ok
}

func (c *cluster) ConfirmPatiently(context.Context) bool { return true }

func (c *cluster) noteRejected(_ context.Context, t *tenant.Tenant, r tenant.Rejection) error {
	c.change(func() { c.rejections[t.ID] = c.rejections[t.ID].With(r) })
	return nil
}

func (c *cluster) HasLease() bool { return true }

func (c *cluster) BindRetentions(context.Context, ...*tenant.Tenant) error {
	if c.unbound.Load() {
		return catalog.ErrNotBinding
	}
	return nil
}

func (c *cluster) EnsureTenant(ctx context.Context, id string) (*tenant.Tenant, error) {
	if c.lookUp > 0 {
		time.Sleep(c.lookUp)
		return c.Resharded(ctx, nil)
	}
	return c.configure(id, func(*tenant.Settings) {}), nil
}

func (c *cluster) Resharded(context.Context, *tenant.Tenant) (*tenant.Tenant, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unsynced == nil {
		return nil, context.DeadlineExceeded
	}
	c.tenants[c.unsynced.ID] = c.unsynced
	return c.unsynced, nil
}

func (c *cluster) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *cluster) configure(id string, change func(*tenant.Settings)) *tenant.Tenant {
	settings := tenant.Defaults()
	settings.Partitions = 8
	change(&settings)
	t := tenant.New(id, settings, seed, partitions)
	c.change(func() { c.tenants[id] = t })
	return t
}

func (c *cluster) leader(p model.Partition) *partition.Replica {
	c.mu.Lock()
	defer c.mu.Unlock()
	replica, _ := c.nodes[c.leaders[p]-1].set.Get(p)
	return replica
}

func (c *cluster) leadAll(leader rpc.NodeID) {
	c.change(func() {
		for p := range c.leaders {
			c.leaders[p] = leader
		}
		c.elections++
	})
}

// deleteSeries has all partitions at once carry out a deletion of the series that have a label.
func (c *cluster) deleteSeries(d shard.Deletion, name, value string) {
	d.Selectors = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, name, value)}}
	var all errgroup.Group
	for p := range model.Partition(partitions) {
		all.Go(func() error { return c.leader(p).DeleteSeries(c.t.Context(), d) })
	}
	require.NoError(c.t, all.Wait())
}

// hosts makes one point, of value v at time t, for each of a range of hosts.
func hosts(metric string, from, to int, t time.Time, v float64) (all []prompb.TimeSeries) {
	for i := from; i < to; i++ {
		all = append(all, prompb.TimeSeries{
			Labels:  []prompb.Label{{Name: "__name__", Value: metric}, {Name: "host", Value: fmt.Sprintf("host-%05d.eu-west-1.example.com", i)}},
			Samples: []prompb.Sample{{Timestamp: t.UnixMilli(), Value: v}},
		})
	}
	return all
}

func request(all ...[]prompb.TimeSeries) *http.Request {
	body, _ := (&prompb.WriteRequest{Timeseries: slices.Concat(all...)}).Marshal()
	return httptest.NewRequest(http.MethodPost, "/api/v1/write", bytes.NewReader(snappy.Encode(nil, body)))
}

type response struct {
	*httptest.ResponseRecorder
	took time.Duration
}

func (c *cluster) do(tenant string, r *http.Request) response {
	w, began := httptest.NewRecorder(), time.Now()
	c.write(w, r, tenant)
	return response{w, time.Since(began)}
}

func (c *cluster) post(tenant string, all ...[]prompb.TimeSeries) response {
	return c.do(tenant, request(all...))
}

func (r response) is(t *testing.T, status int, text string) response {
	t.Helper()
	require.Equal(t, status, r.Code, r.Body.String())
	require.Contains(t, r.Body.String(), text)
	return r
}

// stored returns the values of a tenant's series, from each partition in turn.
func (c *cluster) stored(id string) map[string][]float64 {
	t, _ := c.Tenant(id)
	values := map[string][]float64{}
	for _, p := range t.Layout.Partitions() {
		set, err := c.nodes[2].store.Select(c.t.Context(), shard.Selection{Tenant: id, Partitions: []model.Partition{p}, MinT: 0, MaxT: math.MaxInt64 / 2}, budget.Unlimited{})
		require.NoError(c.t, err)
		for i := range set.Len() {
			var samples shard.Samples
			require.NoError(c.t, set.Read(c.t.Context(), i, &samples))
			for _, at := range samples.T {
				require.Equal(c.t, p, t.Layout.Route(set.ID(i), at))
			}
			name := set.Labels(i, nil).String()
			values[name] = append(values[name], samples.V...)
		}
		set.Close()
	}
	return values
}

// expect checks that a tenant has so many series, each with the given values.
func (c *cluster) expect(tenant string, count int, values ...float64) {
	c.t.Helper()
	stored := c.stored(tenant)
	require.Equal(c.t, count, len(stored))
	for name, got := range stored {
		require.ElementsMatch(c.t, values, got, name)
	}
}

func (c *cluster) mark(t *tenant.Tenant) int64 {
	mark := int64(math.MaxInt64)
	for _, p := range t.Layout.Partitions() {
		mark = min(mark, c.leader(p).Watermark().Mark(t))
	}
	return mark
}

// holds lists why a tenant's watermark is behind, once the heartbeats have carried the news.
func (c *cluster) holds(id string) string {
	time.Sleep(3 * time.Second)
	t, _ := c.Tenant(id)
	var text string
	for _, cause := range c.leader(t.Layout.Partitions()[0]).Watermark().Explain(t) {
		text += cause.Reason + ": " + cause.Detail + "\n"
	}
	return text
}

// discardMetadata is a metadata store that nobody looks into.
type discardMetadata struct{}

func (discardMetadata) Note(_ *tenant.Tenant, all []model.Metadata) int { return len(all) }

// discardExemplars takes some time to store exemplars, which nobody looks at unless it has a service to pass them to.
type discardExemplars struct {
	takes           time.Duration
	waiting, stored atomic.Int64
	service         *exemplars.Service
}

func (d *discardExemplars) Store(ctx context.Context, t *tenant.Tenant, all []model.Exemplar) (int, error) {
	d.waiting.Add(1)
	defer d.waiting.Add(-1)
	if !clock.Sleep(ctx, d.takes) {
		return 0, ctx.Err()
	}
	if d.service != nil {
		return d.service.Store(ctx, t, all)
	}
	d.stored.Add(int64(len(all)))
	return len(all), nil
}

// keepExemplars has the partitions store exemplars.
func (c *cluster) keepExemplars() {
	for _, n := range slices.Backward(c.nodes) {
		c.exemplars.service = exemplars.NewService(exemplars.Config{
			Client: remote.Client{Catalog: c, Network: n, DeletedAt: n.set.DeletedAt},
			Local: remote.Local[exemplars.Replica]{
				Get:     func(p model.Partition) (exemplars.Replica, bool) { return n.set.Get(p) },
				CatchUp: func(context.Context, model.Partition) error { return nil },
			},
			Room:      func(string) int64 { return memory },
			Inherited: func(model.Partition, multiraft.Status) bool { return !c.uninherited.Load() },
		})
	}
}

func (*cluster) Sync(context.Context) error { return nil }
