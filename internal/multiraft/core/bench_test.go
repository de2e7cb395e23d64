package core

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// lockstep is a cluster on one goroutine, in which all that is sent or started happens a step later.
type lockstep struct {
	nodes   []*Node
	pending []func()
	// dark, unless 0, neither hears nor is heard.
	dark rpc.NodeID
}

type lockstepEnv struct {
	*lockstep
	self rpc.NodeID
}

func (e lockstepEnv) Send(to rpc.NodeID, connClass rpc.Class, body []byte) {
	if to == e.dark || e.self == e.dark {
		return
	}
	receive := e.nodes[to-1].Receive
	if connClass == rpc.Bulk {
		receive = e.nodes[to-1].ReceiveBulk
	}
	e.pending = append(e.pending, func() { receive(e.self, body) })
}

func (e lockstepEnv) Go(_ Queue, work, then func()) { e.pending = append(e.pending, work, then) }

func (c *lockstep) quiesce() {
	for {
		for _, n := range c.nodes {
			n.Process()
		}
		step := c.pending
		c.pending = nil
		if len(step) == 0 {
			return
		}
		for _, f := range step {
			f()
		}
	}
}

func (c *lockstep) tick() {
	for _, n := range c.nodes {
		n.Tick(0)
	}
	c.quiesce()
}

// sink is a machine that keeps nothing, and a disk that keeps only names.
type sink struct{ vfs.FS }

type sinkFile struct{ vfs.File }

func (sink) Apply(uint64, []byte) (any, error) { return nil, nil }
func (sink) Close()                            {}
func (sink) Free() (int64, error)              { return 1 << 40, nil }

func (sink) Capture() func() (Snapshot, error) {
	return func() (Snapshot, error) { return Snapshot{}, nil }
}

func (s sink) Create(name string) (vfs.File, error) {
	f, err := s.FS.Create(name)
	return sinkFile{f}, err
}

func (sinkFile) Write(p []byte) (int, error) { return len(p), nil }

const benchNodes, benchGroups = 6, 512

func newLockstep(tb testing.TB, groups rpc.NodeID) *lockstep {
	return newLockstepOn(tb, groups, func() vfs.FS { return sink{vfstest.NewMemory()} })
}

func newLockstepOn(tb testing.TB, groups rpc.NodeID, newDisk func() vfs.FS) *lockstep {
	c := &lockstep{}
	for id := rpc.NodeID(1); id <= benchNodes; id++ {
		n, err := Open(Config{
			Now:  func() time.Duration { return 0 },
			Self: id, FS: newDisk(), Env: lockstepEnv{c, id}, Limits: DefaultLimits(),
			Rand: rand.New(rand.NewPCG(uint64(id), 0)), Logger: slog.New(slog.DiscardHandler),
			Open:     func(Group, vfs.FS, Snapshot) (StateMachine, error) { return sink{}, nil },
			Critical: func(Group) bool { return false }, Observe: func(Event) {},
		})
		require.NoError(tb, err)
		c.nodes = append(c.nodes, n)
	}
	for g := range groups {
		voters := []rpc.NodeID{g%benchNodes + 1, (g+1+g/benchNodes%2)%benchNodes + 1, (g+3+g/benchNodes%3)%benchNodes + 1}
		for _, id := range voters {
			c.nodes[id-1].Bootstrap(Group(g), voters)
		}
	}
	for range 100 {
		c.tick()
	}
	return c
}

// commitRound has every group take some entries, and returns how many were acknowledged.
func (c *lockstep) commitRound(entries int, entry []byte) (acknowledged int) {
	done := func(_ any, err error) {
		if err == nil {
			acknowledged++
		}
	}
	for g := range Group(benchGroups) {
		for range entries {
			c.nodes[g%benchNodes].Propose(g, entry, done)
		}
	}
	for _, n := range c.nodes {
		n.Flush()
	}
	c.quiesce()
	return acknowledged
}

// BenchmarkGroupCommit measures all six nodes' work for one group commit of 512 groups, without disk or network.
func BenchmarkGroupCommit(b *testing.B) {
	for _, entries := range []int{1, 4} {
		b.Run(fmt.Sprint(entries, " entries"), func(b *testing.B) {
			c, entry := newLockstep(b, benchGroups), make([]byte, 600/entries)
			b.ReportAllocs()
			for b.Loop() {
				require.Equal(b, entries*benchGroups, c.commitRound(entries, entry))
			}
		})
	}
}

// BenchmarkIdleTick measures all six nodes' work for one tick in which nothing is proposed.
func BenchmarkIdleTick(b *testing.B) {
	c := newLockstep(b, benchGroups)
	b.ReportAllocs()
	for b.Loop() {
		c.tick()
	}
}
