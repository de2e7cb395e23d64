package multiraft_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// list is a machine that keeps its entries, each snapshot's new ones in a file.
type list struct {
	dir      vfs.FS
	mu       sync.Mutex
	entries  []string
	files    []string
	filed    int
	captured int
	outdated bool // it cannot apply novelEntry
	// wanted is what LogPerSnapshot says.
	wanted atomic.Int64
}

const (
	// ballast is a file that a node deletes when it is asked to make room.
	ballast    = "ballast"
	novelEntry = "novel"
	// novelFile is the content of a file that a later release wrote.
	novelFile = "version-2"
)

func openList(dir vfs.FS, from multiraft.Snapshot) (*list, error) {
	l := &list{dir: dir, files: from.Files}
	for _, name := range from.Files {
		data, err := vfs.ReadFile(dir, name)
		if err != nil {
			return nil, err
		}
		if string(data) == novelFile {
			return nil, &codec.VersionError{Got: 2, Want: 1}
		}
		l.entries = append(l.entries, strings.Fields(string(data))...)
	}
	l.filed = len(l.entries)
	if strings.Contains(strings.Join(l.entries, ""), "\x9e") {
		return nil, errors.New("a flipped byte")
	}
	return l, nil
}

func (l *list) Apply(_ uint64, entry []byte) (any, error) {
	if l.outdated && string(entry) == novelEntry {
		return nil, errors.New("an entry of an unknown kind")
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, string(entry))
	return len(l.entries), nil
}

func (l *list) Capture() func() (multiraft.Snapshot, error) {
	entries := l.all()
	l.captured = len(entries)
	return func() (multiraft.Snapshot, error) {
		if len(entries) > l.filed {
			name := fmt.Sprintf("%d-%d", l.filed, len(entries))
			if err := vfs.WriteFile(l.dir, name, []byte(strings.Join(entries[l.filed:], " "))); err != nil {
				return multiraft.Snapshot{}, err
			}
			l.files, l.filed = append(slices.Clip(l.files), name), len(entries)
		}
		return multiraft.Snapshot{Files: l.files}, nil
	}
}

func (l *list) Unsaved() (bytes int64) {
	for _, entry := range l.all()[l.captured:] {
		bytes += int64(len(entry))
	}
	return bytes
}

func (l *list) LogPerSnapshot() int64 { return l.wanted.Load() }

func (l *list) Close() {}

func (l *list) all() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries)
}

// cluster is hosts on disks in memory, for use in a synctest bubble.
type cluster struct {
	t      *testing.T
	limits multiraft.Limits
	mu     sync.Mutex
	nodes  map[rpc.NodeID]*node
	cut    map[[2]rpc.NodeID]bool
	lag    map[rpc.NodeID]time.Duration // of all that a node sends
	// lacks names a call to the file system, and the start of a path for which it finds no descriptor.
	lacks atomic.Pointer[string]
	// unreadable is the start of a path whose files give EIO when they are read.
	unreadable atomic.Pointer[string]
	// hangsBesides makes the next opening of a snapshot's file take an hour, on any disk but this one.
	hangsBesides atomic.Pointer[vfs.Faulty]
	// hangsOn makes every opening of a snapshot's file on that disk take hangsFor, once hungReads has counted it.
	hangsOn   atomic.Pointer[vfs.Faulty]
	hangsFor  time.Duration
	hungReads atomic.Int64
	// writeHangsOn makes the next creation of a snapshot's file on that disk take an hour.
	writeHangsOn atomic.Pointer[vfs.Faulty]
	// slowWrites makes every creation of a snapshot's manifest take 100 s.
	slowWrites atomic.Bool
	// outdated are the nodes that, from their next start, cannot apply novelEntry.
	outdated []rpc.NodeID
	// decorate, if set, gives the machine that a node uses in place of a list, from its next start.
	decorate func(rpc.NodeID, multiraft.Group, *list) multiraft.StateMachine
	// evidence, if set, gives each node's Config.Evidence.
	evidence func(rpc.NodeID, uint64) multiraft.Evidence
	// gone is the ID of a node that will never come back.
	gone atomic.Uint64
}

type fileLimitFS struct {
	vfs.FS
	c *cluster
}

func (s fileLimitFS) fails(call, name string) bool {
	lacks := s.c.lacks.Load()
	return lacks != nil && strings.HasPrefix(call+" "+name, *lacks)
}

func (s fileLimitFS) Open(name string) (vfs.File, error) {
	if s.fails("open", name) {
		return nil, syscall.EMFILE
	}
	spared := s.c.hangsBesides.Load()
	if spared != nil && s.FS != spared && strings.HasPrefix(name, "groups/") && s.c.hangsBesides.CompareAndSwap(spared, nil) {
		time.Sleep(time.Hour)
	}
	if s.FS == s.c.hangsOn.Load() && strings.HasPrefix(name, "groups/") {
		s.c.hungReads.Add(1)
		time.Sleep(s.c.hangsFor)
	}
	f, err := s.FS.Open(name)
	if bad := s.c.unreadable.Load(); err == nil && bad != nil && strings.HasPrefix(name, *bad) {
		f = unreadableFile{f}
	}
	return f, err
}

type unreadableFile struct{ vfs.File }

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (s fileLimitFS) Create(name string) (vfs.File, error) {
	if s.fails("create", name) {
		return nil, syscall.EMFILE
	}
	if disk := s.c.writeHangsOn.Load(); s.FS == disk && strings.HasPrefix(name, "groups/") && s.c.writeHangsOn.CompareAndSwap(disk, nil) {
		time.Sleep(time.Hour)
	}
	if s.c.slowWrites.Load() && strings.Contains(name, "manifest") {
		time.Sleep(100 * time.Second)
	}
	return s.FS.Create(name)
}

func (s fileLimitFS) SyncDir(name string) error {
	if s.fails("sync", name) {
		return syscall.EMFILE
	}
	return s.FS.SyncDir(name)
}

type node struct {
	c        *cluster
	id       rpc.NodeID
	memory   *vfstest.Memory
	disk     *vfs.Faulty
	stop     context.CancelFunc
	done     chan struct{}
	err      error
	handlers sync.Map
	lists    sync.Map
	*multiraft.Host
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, limits: multiraft.DefaultLimits(), nodes: map[rpc.NodeID]*node{}, cut: map[[2]rpc.NodeID]bool{}, lag: map[rpc.NodeID]time.Duration{}}
	t.Cleanup(func() {
		for id := range c.nodes {
			c.crash(id)
		}
	})
	return c
}

// bootstrapped starts the voters on empty disks, and waits until they serve the groups.
func (c *cluster) bootstrapped(groups int, voters ...rpc.NodeID) *cluster {
	for _, id := range voters {
		n := c.start(id, vfstest.NewMemory())
		for g := range multiraft.Group(groups) {
			require.NoError(c.t, n.Bootstrap(g, voters))
		}
	}
	for _, id := range voters {
		for g := range multiraft.Group(groups) {
			c.eventually("the replica serves", func() bool { return c.status(id, g).Serving })
		}
	}
	return c
}

func (c *cluster) start(id rpc.NodeID, memory *vfstest.Memory) *node {
	n := &node{c: c, id: id, memory: memory, disk: vfs.NewFaulty(memory), done: make(chan struct{})}
	outdated, decorate := slices.Contains(c.outdated, id), c.decorate
	var err error
	n.Host, err = multiraft.Open(multiraft.Config{Self: id, FS: fileLimitFS{n.disk, c}, Network: n, Limits: c.limits,
		Gone: func(id rpc.NodeID) bool { return uint64(id) == c.gone.Load() },
		Evidence: func(syncSeq uint64) multiraft.Evidence {
			if c.evidence == nil {
				return multiraft.Newest
			}
			return c.evidence(id, syncSeq)
		},
		MakeRoom: func(multiraft.Group) { _ = memory.Remove(ballast) },
		Reclaimable: func() []multiraft.Group {
			if _, err := vfs.Size(memory, ballast); err != nil {
				return nil
			}
			return []multiraft.Group{0}
		},
		Open: func(g multiraft.Group, dir vfs.FS, from multiraft.Snapshot) (multiraft.StateMachine, error) {
			l, err := openList(dir, from)
			if err != nil {
				return nil, err
			}
			l.outdated = outdated
			n.lists.Store(g, l)
			if decorate != nil {
				return decorate(id, g, l), nil
			}
			return l, nil
		}})
	require.NoError(c.t, err)
	ctx, stop := context.WithCancel(context.Background())
	c.mu.Lock()
	n.stop, c.nodes[id] = stop, n
	c.mu.Unlock()
	go func() {
		defer close(n.done)
		n.err = n.Run(ctx)
	}()
	return n
}

// crash cuts a node's power, and returns its disk.
func (c *cluster) crash(id rpc.NodeID) *vfstest.Memory {
	c.mu.Lock()
	n := c.nodes[id]
	delete(c.nodes, id)
	c.mu.Unlock()
	left := n.memory.Crash(nil)
	n.disk.Stall(0)
	n.stop()
	<-n.done
	return left
}

func (c *cluster) cutLink(from, to rpc.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cut[[2]rpc.NodeID{from, to}] = true
}

func (c *cluster) delay(lag time.Duration, from ...rpc.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range from {
		c.lag[id] = lag
	}
}

func (n *node) Send(to rpc.NodeID, _ rpc.Class, m rpc.Method, body []byte) bool {
	n.c.mu.Lock()
	target, reachable := n.c.nodes[to], n.c.nodes[n.id] == n && !n.c.cut[[2]rpc.NodeID{n.id, to}]
	lag := n.c.lag[n.id]
	n.c.mu.Unlock()
	if target == nil || !reachable {
		return false
	}
	receive, _ := target.handlers.Load(m)
	if deliver := func() { receive.(func(rpc.NodeID, []byte))(n.id, body) }; lag > 0 {
		time.AfterFunc(lag, deliver)
	} else {
		deliver()
	}
	return true
}

func (n *node) Receive(m rpc.Method, f func(rpc.NodeID, []byte)) { n.handlers.Store(m, f) }

func (n *node) propose(g multiraft.Group, entry string) (result any, err error) {
	done := make(chan struct{})
	n.Propose(g, []byte(entry), func(r any, e error) { result, err = r, e; close(done) })
	<-done
	return result, err
}

func (c *cluster) status(id rpc.NodeID, g multiraft.Group) multiraft.Status {
	s, _ := c.nodes[id].Status(g)
	return s
}

// eventually waits on the bubble's clock, and returns how long that took.
func (c *cluster) eventually(what string, holds func() bool) time.Duration {
	c.t.Helper()
	began := time.Now()
	for !holds() {
		require.Less(c.t, time.Since(began), time.Minute, "waited in vain until %s", what)
		time.Sleep(20 * time.Millisecond)
	}
	return time.Since(began)
}

func (c *cluster) leader(g multiraft.Group) (leader *node) {
	c.t.Helper()
	c.eventually("a node leads", func() bool {
		for id, n := range c.nodes {
			if s := c.status(id, g); s.Leading && (leader == nil || s.Term > c.status(leader.id, g).Term) {
				leader = n
			}
		}
		return leader != nil
	})
	return leader
}

// write proposes entries one by one, each of which must succeed at once.
func (c *cluster) write(g multiraft.Group, entries ...string) {
	c.t.Helper()
	for _, entry := range entries {
		_, err := c.leader(g).propose(g, entry)
		require.NoError(c.t, err)
	}
}

// read probes every node, and then reads from one.
func (c *cluster) read(g multiraft.Group, from rpc.NodeID) []string {
	c.t.Helper()
	c.eventually("the read is served", func() bool {
		tracker := quorum.NewTracker([]uint32{uint32(g)})
		for id, n := range c.nodes {
			tracker.Add(id, n.Positions([]multiraft.Group{g})...)
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		need, ok := tracker.ReadIndex(uint32(g))
		return ok && c.nodes[from].WaitApplied(ctx, g, need) == nil
	})
	l, _ := c.nodes[from].lists.Load(g)
	return l.(*list).all()
}

func (c *cluster) setTargetVoters(g multiraft.Group, voters ...rpc.NodeID) {
	for _, n := range c.nodes {
		n.SetTargetVoters(g, voters)
	}
}

func words(prefix string, count int) (entries []string) {
	for i := range count {
		entries = append(entries, fmt.Sprint(prefix, i))
	}
	return entries
}
