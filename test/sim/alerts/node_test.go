package alerts

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

// node is a machine with its disk.
type node struct {
	w          *world
	name, zone string
	id         rpc.NodeID
	skew       time.Duration
	saved      [partitions]savedSnapshot
	life       *life // nil while it is down
	// refuses says that its process has ended while the machine runs, which then refuses connections.
	refuses bool
	endedAt time.Duration

	// blind says that it has no route to the load balancer.
	blind bool
	// healthy is the load balancer's opinion.
	healthy, retired bool
	uninformedUntil  time.Duration
	pagerLostUntil   time.Duration // until when it can't reach Alertmanager
	unreachedUntil   time.Duration // until when the load balancer's packets to it are lost
	probedApart      bool          // probes come by another load balancer than the writes
	droppedUntil     time.Duration // until when the load balancer knows that
}

// life is one process, and all that its parts are handed. Its exported methods are for their goroutines.
type life struct {
	*node
	id   rpc.NodeID
	ctx  context.Context
	end  context.CancelFunc
	view atomic.Pointer[view]
	// terms are those in which it believes that it leads, or 0.
	terms [partitions]atomic.Uint64
	step  atomic.Int64 // of its wall clock
	// While it is starved, requests lie unread in its sockets.
	starved      atomic.Bool
	starvedUntil time.Duration

	startedAt time.Duration
	handlers  map[rpc.Method]rpc.Handler
	store     *shard.Store
	set       *partition.Set
	sender    *heartbeat.Sender
	proposer  *heartbeat.Proposer
	marks     *heartbeat.Watermarks
	replicas  [partitions]*replica

	stopHeartbeats   context.CancelFunc
	paused           bool
	pausedAt         time.Duration
	backlog          []func() // while it is paused
	stopping, closed bool
	connections      []func() // each resets one
}

func (w *world) addNode() *node {
	n := &node{w: w, name: fmt.Sprint("http://node", w.lastID+1), skew: w.UpTo(sec) / sim.Pick[time.Duration](w, -100, -1, 1, 100)}
	w.nodes = append(w.nodes, n)
	n.format()
	return n
}

// format gives the node an empty disk, and with it a new ID.
func (n *node) format() {
	w, old := n.w, n.id
	w.lastID++
	n.id, n.saved = w.lastID, [partitions]savedSnapshot{}
	w.amend(func(v *view) {
		v.members = append(slices.DeleteFunc(v.members, func(id rpc.NodeID) bool { return id == old }), n.id)
	})
}

func (n *node) start() {
	w := n.w
	if n.life != nil || n.retired {
		return
	}
	w.Tell("node %d starts", n.id)
	l := &life{node: n, id: n.id, startedAt: w.Now, handlers: map[rpc.Method]rpc.Handler{}, store: shard.New(shard.Config{})}
	l.ctx, l.end = context.WithCancel(context.Background())
	l.view.Store(w.catalog)
	l.set = partition.NewSet(partition.Config{Store: l.store})
	l.set.Attach(l)
	local := heartbeat.Local(l.set)
	nodeTime := heartbeat.NewNodeTime(l)
	l.sender = heartbeat.NewSender(heartbeat.SenderConfig{
		Name: n.name, Partitions: partitions, Placement: l, Network: l, Clock: l, Time: nodeTime, CatchUp: l.catchUp,
		Zone: n.zone, ExternalURL: w.externalURL(), Probe: l.newProbe(),
	})
	l.proposer = heartbeat.NewProposer(heartbeat.ProposerConfig{
		Replicas: local, Intakes: func() []rpc.NodeID { return l.view.Load().members }, Network: l, Clock: l, Time: nodeTime,
		Tenant:  l.Tenant,
		Tenants: func() []*tenant.Tenant { return slices.Collect(maps.Values(l.view.Load().tenants)) },
	})
	l.marks = heartbeat.NewWatermarks(heartbeat.WatermarksConfig{Replicas: local, Placement: l, Network: l, Clock: nodeTime})
	scheduler := ruler.NewScheduler(ruler.Config{
		Catalog: l, Replicas: ruler.ReplicasOf(l.set), Engine: l, Processors: l, Writer: l, Network: l, Clock: nodeTime, Logger: slog.New(slog.DiscardHandler),
		Marks: l.marks,
		Notifier: notify.NewClient(notify.Config{
			TenantURLs: func(string) []string { return []string{"http://pager"} }, Transport: l,
			Network: l, Nodes: func() []rpc.NodeID { return l.view.Load().members }, Clock: nodeTime,
		}),
	})
	n.life = l
	l.launch(l.ctx, scheduler.Run)
	l.startHeartbeats()
}

// launch gives each task a nanosecond of its own, so that no two have timers in common.
func (l *life) launch(ctx context.Context, task func(context.Context) error) {
	l.w.After(ms+l.w.UpTo(ms), func() { go func() { _ = task(ctx) }() })
}

func (l *life) startHeartbeats() {
	var ctx context.Context
	ctx, l.stopHeartbeats = context.WithCancel(l.ctx)
	l.launch(ctx, l.sender.Run)
	l.launch(ctx, l.proposer.Run)
	if l.w.externalURL() != "" {
		l.launch(ctx, l.sender.RunProbes)
	}
}

func (l *life) alive() bool   { return l.node.life == l }
func (n *node) running() bool { return n.life != nil && !n.life.paused }

// run does something in the process, once it is not paused.
func (l *life) run(f func()) {
	switch {
	case !l.alive():
	case l.paused:
		l.backlog = append(l.backlog, f)
	default:
		f()
	}
}

func (l *life) after(d time.Duration, f func()) { l.w.After(d, func() { l.run(f) }) }

// block runs a call that blocks on a goroutine, and then goes on.
func (l *life) block(name string, within time.Duration, call func(context.Context), then func()) {
	go func() {
		ctx, cancel := context.WithTimeout(l.ctx, within)
		defer cancel()
		call(ctx)
		l.post(name, then)
	}()
}

// pause leaves the scheduler's timers running, but nothing that it does gets out.
func (l *life) pause(d time.Duration) {
	if l.paused || l.stopping {
		return
	}
	l.paused, l.pausedAt = true, l.w.Now
	l.stopHeartbeats()
	l.w.After(d, func() {
		backlog := l.backlog
		l.paused, l.backlog = false, nil
		for i, f := range backlog {
			l.after(time.Duration(i), f)
		}
		l.startHeartbeats()
	})
}

// leave stops the process in the order of package node.
func (l *life) leave(then func()) {
	if l.stopping {
		return
	}
	l.stopping = true
	l.sender.MarkLeaving()
	l.after(3*sec, func() {
		l.block("drain", 12*sec, l.sender.Drain, func() {
			l.sender.Suspend()
			l.closed = true
			l.after(l.w.UpTo(heartbeat.MaxSuspension), func() {
				l.block("goodbye", 3*sec, l.sender.Goodbye, func() {
					l.w.Reached["goodbye"]++
					l.kill(false)
					then()
				})
			})
		})
	})
}

// kill ends the process. Without power, its senders are left to time out.
func (n *node) kill(power bool) {
	if l := n.life; l != nil {
		n.w.Tell("node %d ends (power cut: %v)", n.id, power)
		n.halt()
		n.refuses, n.endedAt = !power, n.w.Now
		if !power {
			for _, reset := range l.connections {
				reset()
			}
		}
	}
}

func (n *node) halt() {
	if l := n.life; l != nil {
		n.life = nil
		l.end()
		for _, r := range l.replicas {
			if r != nil {
				r.machine.Close()
			}
		}
	}
}

// await has the world do something for a goroutine, and waits for the answer. Even a
// timeout comes from the world, so that calls that share one don't return together.
func await[T any](ctx context.Context, l *life, key string, do func(answer func(T, error))) (none T, _ error) {
	type outcome struct {
		value T
		err   error
	}
	done := make(chan outcome, 1)
	answer := func(value T, err error) {
		l.after(l.w.UpTo(ms/10), func() {
			select {
			case done <- outcome{value, err}:
			default:
			}
		})
	}
	l.post(key, func() {
		if ctx.Err() == nil {
			do(answer)
		}
	})
	select {
	case o := <-done:
		return o.value, o.err
	case <-ctx.Done():
		// A call that is made at regular intervals may time out just as the next begins, so the two need different keys.
		l.post(key+" \x00", func() { answer(*new(T), ctx.Err()) })
	}
	select {
	case o := <-done:
		return o.value, o.err
	case <-l.ctx.Done():
		return none, ctx.Err()
	}
}

func (l *life) catchUp(ctx context.Context) bool {
	if !l.starved.Load() {
		return true
	}
	read, _ := await(ctx, l, "catch up", func(answer func(bool, error)) {
		l.w.Reached["heartbeat_waited_for_requests"]++
		l.after(max(l.starvedUntil-l.w.Now, 0)+ms, func() { answer(true, nil) })
	})
	return read
}

func (l *life) starveFor(d time.Duration) {
	l.starved.Store(true)
	l.starvedUntil = l.w.Now + d
	l.after(d+ms, func() { l.starved.Store(false) })
}

func (l *life) Now() time.Time                     { return time.Now().Add(l.skew + time.Duration(l.step.Load())) }
func (l *life) Mono() time.Duration                { return time.Since(l.w.began) }
func (l *life) Self() rpc.NodeID                   { return l.id }
func (l *life) Handle(m rpc.Method, h rpc.Handler) { l.handlers[m] = h }

func (l *life) Call(ctx context.Context, id rpc.NodeID, _ rpc.Class, m rpc.Method, body []byte) ([]byte, error) {
	key := string(m) + " " + id.String() + string(body)
	return await(ctx, l, key, func(answer func([]byte, error)) {
		w := l.w
		i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.id == id && n.life != nil })
		if i < 0 {
			answer(nil, l.failureToReach(id))
			return
		}
		if w.rejection != nil && !w.linked(l.node, w.nodes[i]) {
			answer(nil, l.refusal(w.rejection, w.rejectedSince))
			return
		}
		callee := w.nodes[i].life
		l.send(callee, func() {
			go func() {
				reply, err := callee.handlers[m](callee.ctx, l.id, body)
				callee.post("reply "+l.id.String()+key, func() { callee.send(l, func() { answer(reply, err) }) })
			}()
		})
	})
}

// failureToReach returns the error of a call to a node that is down.
func (l *life) failureToReach(id rpc.NodeID) error {
	if i := slices.IndexFunc(l.w.nodes, func(n *node) bool { return n.id == id && n.refuses && l.w.linked(l.node, n) }); i >= 0 {
		return l.refusal(rpc.ErrConnectionRefused, l.w.nodes[i].endedAt)
	}
	return rpc.ErrUnreachable
}

// refusal returns the error of a call to a node that has refused connections since some time. A process that started
// later has had no lifeline to tell it why.
func (l *life) refusal(byLifeline error, since time.Duration) error {
	if l.startedAt >= since {
		return errors.Join(rpc.ErrConnectionRefused, rpc.ErrNeverSeen)
	}
	return byLifeline
}

// send delivers a message, unless it is lost.
func (l *life) send(to *life, deliver func()) {
	w := l.w
	delay := w.latency/2 + w.UpTo(w.latency)
	switch {
	case to == l:
		delay /= 100
	case w.relayed(l.node, to.node):
		w.Reached["message_relayed"]++
		delay *= 2
	case w.Now < w.cut[[2]*node{l.node, to.node}]:
		return
	}
	if to != l && w.Now < w.lossyUntil {
		delay += w.UpTo(sim.Pick(w, 0, 400*ms, 3*sec))
		if w.OneIn(5) {
			return
		}
	}
	to.after(delay, deliver)
}

// reaches reports whether two nodes can talk both ways.
func (n *node) reaches(other *node) bool {
	w := n.w
	return n.running() && other.running() && (n == other || w.linked(n, other) || w.relayed(n, other))
}
