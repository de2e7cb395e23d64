package shard

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

var historySeeds = flag.Int("history-seeds", 9, "how many seeds TestReplicasKeepEveryPointThroughSealingAndFaults runs")

// A world is three replicas of one partition, which apply one log at their own pace. Any of
// them may act as the leader at any time, however far behind it is. The log and the reference
// are those of the simulation's only replica, which never seals anything.
type world struct {
	*simulation
	members   []*member
	bucket    *buckettest.Faulty
	useBucket bool
	fault     buckettest.Fault
	retention map[string]time.Duration
	expired   map[string]int64 // by tenant, the latest retention cutoff that it has had
	reached   map[string]int
	mono      atomic.Int64
}

type member struct {
	*world
	id       rpc.NodeID
	disk     *vfstest.Memory
	store    *Store
	shard    *Shard
	serve    map[rpc.Method]rpc.Handler
	cutOff   bool
	applied  int
	write    func() // a captured snapshot's
	snapshot savedSnapshot
}

type savedSnapshot struct {
	applied int
	state   []byte
	files   []string
}

const simulatedBlockDuration = time.Minute

func (w *world) Now() time.Time      { return time.UnixMilli(w.now) }
func (w *world) Mono() time.Duration { return time.Duration(w.mono.Load()) }

func (m *member) Self() rpc.NodeID                        { return m.id }
func (m *member) Handle(method rpc.Method, h rpc.Handler) { m.serve[method] = h }

func (m *member) Call(ctx context.Context, to rpc.NodeID, _ rpc.Class, method rpc.Method, body []byte) ([]byte, error) {
	if m.cutOff || m.members[to].cutOff {
		return nil, rpc.ErrUnreachable
	}
	return m.members[to].serve[method](ctx, m.id, body)
}

func (m *member) Confirm(context.Context, model.Partition) (Standing, error) {
	m.catchUp()
	return Standing{}, nil
}

func (m *member) NoteLoss(context.Context, model.Partition) error {
	m.t.Error("a log that has never gone back marks its answers")
	return nil
}

func (m *member) MayWriteHead(context.Context, blockstore.HeadWrite) error { return nil }

func (m *member) dir() vfs.FS { return vfs.Sub(m.disk, "replica") }

func (m *member) start() {
	cfg := blockstore.Config{
		FS: vfs.Sub(m.disk, "cache"), Network: m, MaxOpenFiles: 3, Clock: m.world,
		Replicas: func(model.Partition) []rpc.NodeID { return []rpc.NodeID{0, 1, 2} },
	}
	if m.useBucket {
		cfg.Bucket = m.bucket
	}
	blocks, err := blockstore.New(cfg)
	require.NoError(m.t, err)
	require.NoError(m.t, m.dir().MkdirAll("."))
	removeAllBut(m.t, m.dir(), m.snapshot.files)
	m.store = New(Config{
		Clock: m.world, Blocks: blocks, BlockDuration: simulatedBlockDuration,
		Leadership: m,
		Retention:  func(tenant string) time.Duration { return m.retention[tenant] },
		Damaged:    func(_ model.Partition, err error) { m.t.Error(err) },
	})
	writeOldBlocksIf(m.store, func() bool { return m.rng.IntN(2) == 0 })
	m.shard, err = m.store.Open(0, m.dir(), m.snapshot.state)
	require.NoError(m.t, err)
	m.applied = m.snapshot.applied
	m.write = nil
}

func (m *member) crash() {
	after := m.disk.Crash(m.rng)
	m.shard.Close()
	m.disk = after
	m.start()
}

// replace gives the member an empty disk, and another's snapshot.
func (m *member) replace(from *member) {
	m.shard.Close()
	empty := vfstest.NewMemory()
	require.NoError(m.t, empty.MkdirAll("replica"))
	for _, name := range from.snapshot.files {
		data, err := vfs.ReadFile(from.dir(), name)
		require.NoError(m.t, err)
		require.NoError(m.t, vfs.WriteAtomic(empty, "replica/"+name, data))
	}
	m.disk = empty
	m.snapshot = from.snapshot
	m.start()
}

func (m *member) catchUp() {
	for log := m.replicas[0].log; m.applied < len(log); m.applied++ {
		log[m.applied](m.shard)
	}
}

func (m *member) capture() {
	write, applied := m.shard.Capture(), m.applied
	m.write = func() {
		m.write = nil
		state, files, err := write()
		if vfs.IsFull(err) || (err != nil && m.shard.served.InBucket && strings.Contains(err.Error(), "no local copy")) {
			return
		}
		require.NoError(m.t, err)
		m.snapshot = savedSnapshot{applied, state, files}
		removeAllBut(m.t, m.dir(), files)
	}
}

// compact takes one step.
func (m *member) compact(faults bool) (progress bool, err error) {
	// A head turns a stale leader away before it has proposed anything.
	isStale := m.shard.logged.Version < m.replicas[0].logged.Version
	m.note("refused a stale leader", isStale && m.shard.HasHead() && m.shard.SealDue())
	return m.shard.Compact(m.t.Context(), m.now, m.propose(faults))
}

// propose returns the member's way to the log. With faults, a proposal may be lost, or committed without the member hearing of it.
func (m *member) propose(faults bool) Proposer {
	logged, served := m.shard.lists()
	return func(_ context.Context, encoded []byte) error {
		outcome := m.rng.IntN(8)
		if faults && outcome == 0 {
			return errors.New("not the leader")
		}
		list := decodeList(m.t, encoded)
		if m.replicas[0].Publish(list) {
			m.note("published", true)
			m.note("merged", list.Sealed == logged.Sealed && len(list.Blocks) < len(logged.Blocks))
			m.note("went back to the served list", list.Sealed < logged.Sealed && list.Sealed == served.Sealed)
			m.note("went back to a list that is not purged", list.Purged < logged.Purged)
			m.note("moved to the bucket", list.InBucket && !logged.InBucket && logged.Version > 0)
		} else {
			m.note("refused a stale leader", true)
		}
		m.replicas[0].log = append(m.replicas[0].log, func(sh *Shard) { sh.Publish(list) })
		if faults && outcome == 1 {
			return errors.New("unknown outcome")
		}
		m.catchUp()
		return nil
	}
}

func (m *member) compactAll() {
	for steps := 0; ; steps++ {
		progress, err := m.compact(false)
		require.NoError(m.t, err)
		require.Less(m.t, steps, 1000, "compaction does not end")
		if !progress {
			return
		}
	}
}

func (w *world) note(event string, happened bool) {
	if happened {
		w.reached[event]++
	}
}

// collect deletes garbage at once, without the delay that spares readers.
func (m *member) collect() {
	garbage, _ := m.shard.Garbage(m.t.Context())
	for _, name := range garbage {
		m.note("deleted garbage", m.shard.DeleteGarbage(m.t.Context(), name) == nil)
	}
}

// check demands the right answer, or else a refusal for which the bucket is to blame.
func (m *member) check(sel Selection) {
	m.catchUp()
	sel.MinT = max(sel.MinT, m.expired[sel.Tenant])
	want := answer{}
	m.replicas[0].reference.query(sel, want)
	got, err := query(m.t, m.store, sel)
	if errors.Is(err, blockstore.ErrUnavailable) {
		logged, served := m.shard.lists()
		require.True(m.t, served.InBucket && (m.fault != buckettest.Fault{} || logged.Version != served.Version), "%v", err)
		require.False(m.t, m.shard.policy.IsRecent(sel.MinT, m.now), "a recent read needed the bucket: %v", err)
		m.note("refused a read", true)
		return
	}
	require.NoError(m.t, err)
	if !maps.EqualFunc(want, got, maps.Equal) {
		require.Equal(m.t, want, got, "%+v", sel)
	}
}

func (w *world) advance(milliseconds int64) {
	w.now += milliseconds
	for tenant, retention := range w.retention {
		if retention > 0 {
			w.expired[tenant] = max(w.expired[tenant], w.now-retention.Milliseconds())
		}
	}
}

func (w *world) setFault(f buckettest.Fault) {
	w.mono.Add(int64(time.Minute)) // The replicas forget that the bucket has failed.
	w.fault = f
	w.bucket.Set(f)
}

func (w *world) step() {
	w.advance(w.rng.Int64N(8000))
	log := w.replicas[0]
	m := w.members[w.rng.IntN(3)]
	if w.rng.IntN(4) > 0 {
		m.catchUp()
	}
	switch n := w.rng.IntN(200); {
	case n < 50:
		w.append(0)
	case n < 56:
		before := w.now - w.rng.Int64N(400_000)
		log.reference.forget(before)
		log.apply(func(sh *Shard) { sh.Forget(before) })
	case n < 68:
		period, _ := m.shard.CutDue(w.now)
		log.apply(func(sh *Shard) { sh.Cut(period) })
	case n < 108:
		_, _ = m.compact(true)
	case n < 124:
		_ = m.shard.Adopt(w.t.Context())
	case n < 138:
		m.capture()
	case n < 156 && m.write != nil:
		m.write()
	case n < 162:
		m.collect()
	case n < 172:
		w.disturb(m)
	case n < 176:
		sel := w.randomSelection()
		sel.MinT = w.now - 2*simulatedBlockDuration.Milliseconds()
		m.check(sel)
	default:
		m.check(w.randomSelection())
	}
}

func (w *world) disturb(m *member) {
	switch w.rng.IntN(8) {
	case 0:
		m.crash()
	case 1:
		m.replace(w.members[(m.id+1)%3])
	case 2:
		m.cutOff = !m.cutOff
	case 3, 4:
		faults := []buckettest.Fault{{Down: true}, {DamageReads: true}, {DamageWrites: true}, {LoseAnswers: true}, {}, {}, {}, {}}
		w.setFault(faults[w.rng.IntN(len(faults))])
	case 5:
		w.retention[simulatedTenants[1+w.rng.IntN(2)]] = []time.Duration{0, 3 * time.Hour, 40 * time.Hour}[w.rng.IntN(3)]
		w.advance(0)
	case 6:
		w.advance(lingerTime.Milliseconds())
	case 7:
		m.disk.SetFree(w.rng.Int64N(20_000))
		_, _ = m.compact(true)
		m.capture()
		m.write()
		m.disk.SetFree(1 << 40)
	}
}

// heal ends the faults, and checks that the replicas then come to hold the blocks and nothing else.
func (w *world) heal() {
	w.setFault(buckettest.Fault{})
	log := w.replicas[0]
	period, _ := log.CutDue(w.now)
	log.apply(func(sh *Shard) { sh.Cut(period) })
	for _, m := range w.members {
		m.cutOff = false
		m.catchUp()
	}
	leader := w.members[0]
	leader.compactAll()
	leader.collect()
	var names []string
	for _, m := range log.logged.Blocks {
		names = append(names, m.Name)
	}
	slices.Sort(names)
	require.Equal(w.t, w.useBucket, log.logged.InBucket)
	for _, m := range w.members {
		m.catchUp()
		require.NoError(w.t, m.shard.Adopt(w.t.Context()))
		m.capture()
		m.write()
		require.Empty(w.t, ofKind(m.snapshot.files, chunkFiles))
		require.Empty(w.t, m.shard.tombstones())
		for _, tenant := range simulatedTenants {
			m.check(everything(tenant))
		}
		w.simulation.store, m.store = m.store, w.simulation.store
		w.checkLabels(everything("red"))
		w.simulation.store, m.store = m.store, w.simulation.store
	}
	if w.useBucket {
		objects, err := leader.shard.blocks.Objects(w.t.Context())
		require.NoError(w.t, err)
		records := append(log.logged.Milestones(), log.logged.ObjectName(), block.LatestListPointer)
		if log.HasHead() {
			records = []string{blockstore.HeadName, blockstore.ProbeName}
		}
		objects = slices.DeleteFunc(objects, func(name string) bool { return slices.Contains(records, name) })
		require.Equal(w.t, names, objects)
	}
	for _, m := range w.members {
		m.shard.Close()
		left, err := m.disk.List("cache")
		require.NoError(w.t, err)
		require.Empty(w.t, left, "a block was not released")
	}
}

func newWorld(t *testing.T, seed uint64) *world {
	s := &simulation{t: t, rng: rand.New(rand.NewPCG(seed, 1)), disk: vfstest.NewMemory(), now: start, width: []int{2, 6, 12}[seed/3%3]}
	s.replicas = []*replica{{reference: reference{}}}
	s.open()
	t.Cleanup(s.close)
	w := &world{
		simulation: s, bucket: &buckettest.Faulty{Bucket: bucket.InFolder(vfstest.NewMemory())}, useBucket: seed%3 == 0,
		retention: map[string]time.Duration{}, expired: map[string]int64{}, reached: map[string]int{},
	}
	for _, tenant := range simulatedTenants {
		w.expired[tenant] = math.MinInt64
	}
	for id := range rpc.NodeID(3) {
		w.members = append(w.members, &member{world: w, id: id, disk: vfstest.NewMemory(), serve: map[rpc.Method]rpc.Handler{}})
		w.members[id].start()
	}
	return w
}

func runWorld(t *testing.T, seed uint64, deletes bool) (reached map[string]int) {
	w := newWorld(t, seed)
	const steps = 1200
	for i := range steps {
		if seed%3 == 1 && i == steps/2 {
			w.useBucket = true
			for _, m := range w.members {
				m.crash()
			}
		}
		w.step()
		if deletes && w.rng.IntN(30) == 0 {
			w.delete()
		}
	}
	w.heal()
	return w.reached
}

// A third of the seeds have a bucket, a third have none, and a third are given one halfway.
func TestReplicasKeepEveryPointThroughSealingAndFaults(t *testing.T) {
	results := make([]map[string]int, *historySeeds)
	t.Run("seed", func(t *testing.T) {
		for seed := range results {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				results[seed] = runWorld(t, uint64(seed), false)
			})
		}
	})
	requireReached(t, results,
		"published", "merged", "went back to the served list", "moved to the bucket",
		"refused a stale leader", "deleted garbage", "refused a read")
}

func requireReached(t *testing.T, results []map[string]int, events ...string) {
	for _, event := range events {
		total := 0
		for _, reached := range results {
			total += reached[event]
		}
		t.Logf("%s: %d", event, total)
		require.Positive(t, total, "no seed has %s", event)
	}
}

// A replica that has missed a merge still serves the blocks that it replaced, and those may have left the bucket.
func TestAReplicaThatIsBehindPublishesNothing(t *testing.T) {
	for name, knowsOfTheMerge := range map[string]bool{"in the log": false, "in adopting": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0)
			log, leader, stale := w.replicas[0], w.members[0], w.members[1]
			sealMore := func() {
				for range 10 {
					w.append(0)
				}
				period, _ := log.CutDue(w.now)
				log.apply(func(sh *Shard) { sh.Cut(period) })
				leader.catchUp()
				leader.compactAll()
			}
			for range 3 {
				sealMore()
			}
			stale.catchUp()
			require.NoError(t, stale.shard.Adopt(t.Context()))
			w.advance(hour)
			sealMore()
			leader.collect()
			require.Positive(t, w.reached["deleted garbage"])

			before := log.logged
			if knowsOfTheMerge {
				stale.catchUp()
				stale.cutOff = true
				w.setFault(buckettest.Fault{Down: true})
				_, _ = stale.compact(false)
			} else {
				outdated := new(*stale.shard.served.List)
				outdated.Version = before.Version
				log.Publish(outdated)
			}
			require.Same(t, before, log.logged)
			w.heal()
		})
	}
}

// Without a bucket, the log names a block while only its builder has it, and that copy outlasts no restart until a
// snapshot has taken it in. So the others fail to fetch it, for one of two reasons. Neither may cost a point, or last (A67).
func TestABlockThatNoReplicaCanSendIsSealedAgain(t *testing.T) {
	for name, c := range map[string]struct {
		fail func(builder *member)
		says string
	}{
		"split":     {func(builder *member) { builder.cutOff = true }, rpc.ErrUnreachable.Error()},
		"power cut": {(*member).crash, "it has no copy"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2)
			log, builder, next, other := w.replicas[0], w.members[1], w.members[0], w.members[2]
			for range 20 {
				w.append(0)
			}
			period, _ := log.CutDue(w.now)
			log.apply(func(sh *Shard) { sh.Cut(period) })
			builder.catchUp()
			builder.compactAll()
			require.NotEmpty(t, log.logged.Blocks)
			unsendable := log.logged.Blocks[0].Name

			c.fail(builder)
			for _, m := range []*member{next, other} {
				m.catchUp()
				require.ErrorContains(t, m.shard.Adopt(t.Context()), fmt.Sprintf("node %v: %s", builder.id, c.says))
				m.capture()
				m.write()
				m.crash()
				m.check(everything("red"))
			}
			next.compactAll()
			require.Equal(t, period, log.logged.Sealed)
			require.False(t, log.logged.Names(unsendable))
			other.catchUp()
			require.NoError(t, other.shard.Adopt(t.Context()), "while the builder is still away")
			w.heal()
		})
	}
}
