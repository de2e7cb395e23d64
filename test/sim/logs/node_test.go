package logs

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft/core"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
	"github.com/harborlight/tidemark/test/sim"
)

// node is a machine with its disk.
type node struct {
	w       *world
	id      rpc.NodeID
	disk    *vfstest.Memory
	process *process // nil while it is down

	syncTime                  time.Duration
	pausedUntil, stalledUntil time.Duration
	// untrustedDisk says that the nemesis has given it a disk that must not be trusted.
	untrustedDisk bool
	// copied says that the disk shows itself to be a copy.
	copied bool
}

// process is one process, and the Env of its core.
type process struct {
	*node
	core          *core.Node
	crashFS       *crashFS
	machines      map[core.Group]*machine
	closedAt      map[core.Group]uint64
	backlog       []func() // while it is paused
	stepScheduled bool
	flushing      bool
}

func (w *world) newNode() *node {
	w.lastID++
	return &node{w: w, id: w.lastID, disk: vfstest.NewMemory(), syncTime: sim.Pick(w, ms/2, 3*ms, 3*ms, 40*ms)}
}

func (n *node) start() {
	w := n.w
	if n.process != nil || w.node(n.id) != n {
		return
	}
	w.Tell("node %d starts", n.id)
	l := &process{node: n, crashFS: &crashFS{FS: n.disk}, machines: map[core.Group]*machine{}, closedAt: map[core.Group]uint64{}}
	if w.cacheOutlivesSyncs {
		l.crashFS.cache = n.disk
	}
	var err error
	l.core, err = core.Open(core.Config{
		Self: n.id, FS: l.crashFS, Env: l, Now: func() time.Duration { return w.Now }, Limits: w.limits, Open: l.open,
		Rand: rand.New(rand.NewPCG(w.Rand.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler),
		Critical: func(g core.Group) bool { return g == 3 }, Copied: n.copied,
		Observe: func(e core.Event) {
			w.Tell("node %d: %s", n.id, e)
			w.reached(string(e))
		},
	})
	if err != nil {
		n.failed(err)
		return
	}
	n.process = l
	for _, g := range w.groups {
		if slices.Contains(g.initialVoters, n.id) {
			l.core.Bootstrap(g.id, g.initialVoters)
		}
		l.place(g)
	}
	l.core.Process()
	l.tick(core.TickInterval*9/10 + w.UpTo(core.TickInterval/5))
}

// place tells the node where a group should be, a little later.
func (l *process) place(g *group) {
	l.w.After(l.w.UpTo(time.Second), func() {
		l.input(func() {
			if slices.Contains(g.holders, l.id) {
				l.core.SetTargetVoters(g.id, g.wanted)
			} else {
				l.core.Drop(g.id)
			}
		})
	})
}

func (l *process) tick(interval time.Duration) {
	due := l.w.Now + interval
	l.w.After(interval, func() {
		l.input(func() {
			l.core.Tick(l.w.Now - due)
			l.tick(interval)
		})
	})
}

func (l *process) alive() bool { return l.node.process == l }

// run does something in the process, once it is not paused.
func (l *process) run(f func()) {
	switch w := l.w; {
	case !l.alive():
	case w.Now < l.pausedUntil || len(l.backlog) > 0:
		l.backlog = append(l.backlog, f)
		if len(l.backlog) == 1 {
			l.resume()
		}
	default:
		f()
	}
}

func (l *process) resume() {
	if wait := l.pausedUntil - l.w.Now; wait > 0 && l.alive() {
		l.w.After(wait, l.resume)
		return
	}
	backlog := l.backlog
	l.backlog = nil
	for _, f := range backlog {
		l.run(f)
	}
}

// input feeds the core. Inputs that come close together share a Process.
func (l *process) input(feed func()) {
	l.run(func() {
		feed()
		if !l.stepScheduled {
			l.stepScheduled = true
			l.w.After(l.w.UpTo(sim.Pick(l.w, 0, ms)), func() { l.run(l.step) })
		}
	})
}

func (l *process) step() {
	l.stepScheduled = false
	l.core.Process()
	if l.core.Done() {
		l.w.Require(len(l.machines) == 0, "machine contract: node %d stopped without closing its machines", l.id)
		l.node.process = nil
		l.failed(l.core.Err())
		return
	}
	if l.core.Queued() > 0 && !l.flushing {
		l.flushing = true
		l.w.After(l.w.UpTo(10*ms), func() {
			l.input(func() {
				l.flushing = false
				l.core.Flush()
			})
		})
	}
}

// failed does what an operator would when a process ends by itself.
func (n *node) failed(err error) {
	w := n.w
	w.Tell("node %d ends: %v", n.id, err)
	switch {
	case errors.Is(err, core.ErrStaleDisk) || errors.Is(err, core.ErrDamaged):
		w.Require(n.untrustedDisk, "false alarm: node %d has a good disk, yet: %v", n.id, err)
		w.reached(map[bool]string{true: "stale_disk_refused", false: "damaged_log_refused"}[errors.Is(err, core.ErrStaleDisk)])
		w.replace(n)
		return
	case errors.Is(err, syscall.EIO):
		w.reached("stopped_by_failed_sync")
		if !w.cacheOutlivesSyncs {
			n.disk = n.disk.Crash(w.Rand)
		}
	default:
		w.Require(err == nil, "node failure: node %d: %v", n.id, err)
	}
	w.After(w.UpTo(2*time.Second), n.start)
}

// kill ends the process, and with the power what it had not synced.
func (n *node) kill(power bool) {
	n.w.Tell("node %d is killed (power cut: %v)", n.id, power)
	n.process, n.pausedUntil = nil, 0
	if n.w.tellsOfDeaths {
		n.w.tellOfDeath(n)
	}
	if power {
		n.disk = n.disk.Crash(sim.Pick(n.w, nil, n.w.Rand))
	}
	n.w.After(n.w.UpTo(sim.Pick(n.w, 100*ms, 2*time.Second, 10*time.Second)), n.start)
}

func (l *process) Send(to rpc.NodeID, connClass rpc.Class, body []byte) {
	w, from := l.w, l.id
	w.Trace(body)
	w.send(link{from, to}, func() {
		if n := w.node(to); n != nil && n.process != nil {
			receive := n.process.core.Receive
			if connClass == rpc.Bulk {
				receive = n.process.core.ReceiveBulk
			}
			n.process.input(func() { receive(from, bytes.Clone(body)) })
		}
	})
}

func (l *process) Go(q core.Queue, work, then func()) {
	w := l.w
	wait := w.UpTo(2 * l.syncTime)
	switch {
	case q == core.QueueApply:
		wait = w.UpTo(ms)
	case w.Now < l.stalledUntil:
		wait += l.stalledUntil - w.Now
	case q != core.QueueWAL:
		wait *= 3
	}
	if w.stormy && w.OneIn(50) {
		wait += w.UpTo(time.Second)
	}
	w.After(wait, func() {
		l.run(func() {
			work()
			if l.crashFS.blown {
				w.reached("killed_in_mid_job")
				l.kill(!w.OneIn(4))
				return
			}
			w.After(w.UpTo(ms), func() { l.input(then) })
		})
	})
}

func (n *node) status(g *group) (core.Status, bool) {
	if n == nil || n.process == nil {
		return core.Status{}, false
	}
	return n.process.core.Views().Status(g.id)
}

// crashFS is a disk that lets a process die between any two of its changes, or fails a sync.
type crashFS struct {
	vfs.FS
	left      int // changes until it blows; 0 if it isn't lit
	blown     bool
	failsSync bool
	// cache, if it is set, keeps the bytes of a failed sync readable and never writes them.
	cache *vfstest.Memory
}

var errBlown = errors.New("the process is dead")

func (f *crashFS) change(do func() error) error {
	f.left--
	if f.left == 0 || f.blown {
		f.blown = true
		return errBlown
	}
	return do()
}

func (f *crashFS) Create(name string) (file vfs.File, err error) {
	err = f.change(func() error { file, err = f.FS.Create(name); return err })
	return crashFile{file, f}, err
}

func (f *crashFS) Rename(a, b string) error {
	return f.change(func() error { return f.FS.Rename(a, b) })
}
func (f *crashFS) Link(a, b string) error { return f.change(func() error { return f.FS.Link(a, b) }) }
func (f *crashFS) Remove(a string) error  { return f.change(func() error { return f.FS.Remove(a) }) }
func (f *crashFS) RemoveAll(a string) error {
	return f.change(func() error { return f.FS.RemoveAll(a) })
}
func (f *crashFS) MkdirAll(a string) error { return f.change(func() error { return f.FS.MkdirAll(a) }) }
func (f *crashFS) SyncDir(a string) error  { return f.change(func() error { return f.FS.SyncDir(a) }) }

type crashFile struct {
	vfs.File
	crashFS *crashFS
}

func (f crashFile) Write(p []byte) (n int, err error) {
	err = f.crashFS.change(func() error { n, err = f.File.Write(p); return err })
	return n, err
}

func (f crashFile) Sync() error {
	if f.crashFS.failsSync && f.crashFS.cache != nil {
		f.crashFS.cache.FailNextSync(syscall.EIO)
		return f.File.Sync()
	}
	if f.crashFS.failsSync {
		return syscall.EIO
	}
	return f.crashFS.change(f.File.Sync)
}
