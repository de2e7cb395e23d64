// Package forward carries batches from the node that encoded them to the Raft logs of their partitions. A batch is one
// tenant's points for one partition.
//
// The simple design is one call to a leader for each batch. But a request touches many partitions, and a call, a Raft
// entry and a disk sync each cost much the same whatever they carry. So a node's [Forwarder] queues the batches of all
// its requests, and once in each flush interval sends one message to each leader. There the [AppendHandler] proposes
// one entry for each partition, and answers with an [Ack] for each batch. When waiting would gain nothing, a request
// is sent at once: policy.go decides.
//
// Storing a batch twice is harmless, so the Forwarder sends it again whenever it is in doubt. Invariants:
//   - A message that the Forwarder has given up is not stored after a deletion that was sent later. See rpc.Order.
//   - No point is stored after a deletion that names it, if its request had reached the intake when that was called.
//   - A batch is reported as Stored only when a leader has said so.
//   - No batch waits for another partition's. The handler sends acks ahead as they become ready, and sends empty
//     progress messages otherwise. That is also how a busy node is told from a paused one.
//   - A partition that has just failed is probed with one batch at a time, so traffic during an outage does not grow
//     with the backlog.
//
// The queues hold only the batches of open requests, so they are bounded by whoever admits requests.
// docs/formats/forwarding.md describes the messages.
package forward

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/convoy"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/wakeup"
)

const (
	// Timeout is how long a request should be waited for: enough for a failover or two,
	// and short enough that a sender with the common timeout of 10 s hears why it failed.
	Timeout = 8 * time.Second

	maxMessageBytes = 2 << 20
	// With more than busyRequests open, even a batch that is sent again waits for the next flush.
	busyRequests = 256
)

// Network is the part of rpc.Network that this package uses.
type Network interface {
	Call(ctx context.Context, to rpc.NodeID, connClass rpc.Class, m rpc.Method, body []byte) ([]byte, error)
	Handle(m rpc.Method, h rpc.Handler)
	Send(to rpc.NodeID, connClass rpc.Class, m rpc.Method, body []byte) bool
	Receive(m rpc.Method, f func(from rpc.NodeID, body []byte))
}

// Leaders is the node's guess of who leads each partition. Its methods must not block.
type Leaders interface {
	Leader(p model.Partition) rpc.NodeID
	// Missed says that asked does not lead p, and who does if hint is not 0.
	Missed(p model.Partition, asked, hint rpc.NodeID)
}

// Config configures a Forwarder.
type Config struct {
	Network Network
	Leaders Leaders
	Clock   clock.Clock
	Version func() release.Version
	Metrics prometheus.Registerer // optional
	// Prompt halves the time that a fleet's write takes, in a cluster too small to stagger its flushes. It is off by default
	// because writes then take half as much processor time again. Turn it on for senders that wait for each answer, if cores
	// are to spare. See journal/sweeps.md.
	Prompt bool
}

// A Forwarder delivers one node's batches to their partitions' leaders while Run runs. It follows changes of leader
// and retries by itself.
type Forwarder struct {
	network  Network
	leaders  Leaders
	clock    clock.Clock
	version  func() release.Version
	messages prometheus.Counter
	retries  prometheus.Counter
	wake     wakeup.Signal
	pace     atomic.Pointer[pace]
	survey   atomic.Pointer[survey] // nil while no partition is behind

	mu        sync.Mutex
	open      int // requests
	policy    batchPolicy
	timerSet  bool
	queues    []*queue // by partition and class
	due       []*queue // to be sent on the next flush
	immediate []*queue // to be sent now
	soon      []*queue // to be sent again within quickRetry
	inflight  map[uint64]*call
	lastID    uint64
	// lastHeard is when each node last sent acks or progress, for each class.
	lastHeard map[route]time.Duration
	// unresponsive holds the nodes whose last call failed, until they answer a ping.
	unresponsive map[rpc.NodeID]bool
	// extraTimeout is added to silenceTimeout for nodes that have timed out before.
	extraTimeout map[rpc.NodeID]time.Duration
	surveyedAt   time.Duration
	goroutines   sync.WaitGroup
}

// A queue holds the batches of one class that wait to be sent to one partition.
type queue struct {
	partition model.Partition
	class     Class
	items     []*Item
	// due and immediate say whether the queue is in the Forwarder's lists of those names.
	due, immediate bool

	failures int // in a row
	cause    string
	retryAt  time.Duration
	probe    *Item // the one batch that is out while failures > 0
	progress
}

// An Item is one batch on its way to a partition. It belongs to the Forwarder from Send until Wait returns it or
// reports that all are stored.
type Item struct {
	Partition model.Partition
	Batch     []byte
	// Variants is the encoded variant.List of the batch's series, or empty. None is sent before cluster version 11.
	Variants []byte
	// Moved says that the series which have their labels are new only to this partition, because their tenant was resharded.
	Moved bool
	// Tag is for the caller's own use. The Forwarder ignores it.
	Tag int
	Ack Ack

	request *Request
	queue   *queue
	// reached is its Sender's, if it has one, and age is what the last message said of that.
	reached, age time.Duration
	hasSender    bool
	// overtaken counts the acks that have said so.
	overtaken int
	inDoubt   bool
}

// MayBeStoredTwice reports whether an earlier try may have stored the batch too.
func (item *Item) MayBeStoredTwice() bool { return item.inDoubt }

// A Sender is whoever waits for a Request. Its methods must not block.
type Sender interface {
	// HasGivenUp reports whether it has stopped waiting, and then Wait's context must have ended. It is called while the
	// request is open, before batches are sent or confirmed.
	HasGivenUp() bool
	// Reached is when the request reached this machine, by the monotonic clock.
	Reached() time.Duration
}

// A Request tracks the batches of one write. The caller opens it, calls Send and Wait in turn until Wait returns
// nothing, and closes it. It is used by one goroutine, and may be opened again if Close says so.
type Request struct {
	// Sender is nil for a write from inside the cluster.
	Sender Sender
	// Task, unless nil, is the task that uses the request. It is read by Open.
	Task *convoy.Task

	forwarder *Forwarder
	class     Class
	wake      wakeup.Signal
	handed    []*Item

	// Guarded by the Forwarder's lock.
	task        *convoy.Task
	outstanding int
	sent        bool
	immediate   bool
	returned    []*Item
	failing     *queue
	abandoned   bool
	// checkedAt is when its Sender was last asked.
	checkedAt time.Duration
}

// isAbandoned reports whether the request has ended, or its sender has given up. That sender may have had its points
// stored through another node, and deleted them since. The caller holds the Forwarder's lock.
func (r *Request) isAbandoned(now time.Duration) bool {
	if !r.abandoned && r.Sender != nil && r.checkedAt != now {
		r.checkedAt, r.abandoned = now, r.Sender.HasGivenUp()
	}
	return r.abandoned
}

// New returns a Forwarder.
func New(cfg Config) *Forwarder {
	metrics := promauto.With(cfg.Metrics)
	fw := &Forwarder{
		network: cfg.Network, leaders: cfg.Leaders, clock: cfg.Clock, version: cfg.Version, policy: batchPolicy{prompt: cfg.Prompt},
		// IDs start at random, so that a late ack from before this node restarted does not match a new message.
		lastID: rand.Uint64() >> 1,
		wake:   wakeup.New(), inflight: map[uint64]*call{},
		lastHeard: map[route]time.Duration{}, unresponsive: map[rpc.NodeID]bool{}, extraTimeout: map[rpc.NodeID]time.Duration{},
		messages: metrics.NewCounter(prometheus.CounterOpts{Name: "tidemark_forward_messages_total", Help: "Messages of batches sent to leaders."}),
		retries:  metrics.NewCounter(prometheus.CounterOpts{Name: "tidemark_forward_retries_total", Help: "Batches sent again because a leader had moved, failed or fallen silent."}),
	}
	fw.network.Receive(methodProgress, fw.handleProgress)
	return fw
}

// Open begins a request.
func (fw *Forwarder) Open(r *Request, class Class) {
	if r.wake == nil {
		r.wake = wakeup.New()
	}
	r.forwarder = fw
	r.class = class
	r.sent = false
	r.immediate = false
	r.failing = nil
	fw.mu.Lock()
	defer fw.mu.Unlock()
	fw.open++
	r.task = r.Task
}

// Send queues items. A request's first items wait for the next flush, unless the batch policy says otherwise. Its
// later items have waited once already and are sent at once, except on a busy node, where each would make messages and
// entries of its own. Backfill never waits.
func (r *Request) Send(items []*Item) {
	fw := r.forwarder
	var reached time.Duration
	if r.Sender != nil {
		reached = r.Sender.Reached()
	}
	fw.mu.Lock()
	defer fw.mu.Unlock()
	immediate := r.class == Backfill || (r.sent && fw.open <= busyRequests)
	if !immediate && !r.sent {
		arrived, now := fw.clock.Now(), fw.clock.Mono()
		if r.task != nil && r.Sender != nil { // It has waited for a sweep.
			arrived = arrived.Add(reached - now)
		}
		r.immediate = fw.policy.observeRequest(arrived, now, fw.open)
		immediate = r.immediate
	}
	r.outstanding += len(items)
	r.sent = true
	for _, item := range items {
		item.request, item.reached, item.hasSender = r, reached, r.Sender != nil
		item.queue = fw.queueOf(item.Partition, r.class)
		fw.enqueue(item, immediate)
	}
}

// Wait returns the items that have come back without being Stored, as soon as
// there are any. It returns none once all are stored. The slice is valid until the next call.
func (r *Request) Wait(ctx context.Context) ([]*Item, error) {
	fw := r.forwarder
	for {
		fw.mu.Lock()
		r.handed, r.returned = r.returned, r.handed[:0]
		out := r.outstanding
		fw.mu.Unlock()
		if len(r.handed) > 0 || out == 0 {
			return r.handed, nil
		}
		if !r.sleep(ctx) {
			return nil, r.timeoutError()
		}
	}
}

// sleep waits until the request may have news, and reports false if ctx has ended.
func (r *Request) sleep(ctx context.Context) bool {
	if r.task != nil {
		return r.task.Wait(ctx)
	}
	select {
	case <-r.wake:
		return true
	case <-ctx.Done():
		return false
	}
}

// rouse ends the request's sleep, at once or when woken is started. The caller holds the Forwarder's lock.
func (r *Request) rouse(woken *convoy.Convoy) {
	if r.task != nil {
		r.task.Wake(woken)
	} else {
		r.wake.Send()
	}
}

// Pace reports whether so many requests wait for each flush that reading them together pays. If so, it returns for how
// long they may lie unread without missing one.
func (fw *Forwarder) Pace() (wait time.Duration, crowded bool) {
	if p := fw.pace.Load(); p != nil && fw.clock.Mono() < p.until {
		return p.untilSweep(fw.clock.Now()), true
	}
	return 0, false
}

// Pause waits for one flush interval, which a caller does before it sends throttled items again. It reports false if
// ctx ends first.
func Pause(ctx context.Context) bool { return clock.Sleep(ctx, flushInterval) }

func (r *Request) timeoutError() error {
	r.forwarder.mu.Lock()
	defer r.forwarder.mu.Unlock()
	if q := r.failing; q != nil {
		return fmt.Errorf("partition %d has not stored the write in time: %s", q.partition, q.cause)
	}
	return errors.New("no majority of replicas has confirmed the write in time")
}

// Close ends the request. Unless reusable, the Forwarder may still be reading
// it, its items and their batches, and they must be left to the garbage collector.
func (r *Request) Close() (reusable bool) {
	fw := r.forwarder
	fw.mu.Lock()
	defer fw.mu.Unlock()
	fw.open--
	r.task = nil
	r.returned = r.returned[:0]
	r.abandoned = r.outstanding > 0
	return !r.abandoned
}

func (fw *Forwarder) queueOf(p model.Partition, class Class) *queue {
	i := int(p)*int(numClasses) + int(class)
	if i >= len(fw.queues) {
		fw.queues = append(fw.queues, make([]*queue, i+1-len(fw.queues))...)
	}
	if fw.queues[i] == nil {
		fw.queues[i] = &queue{partition: p, class: class}
	}
	return fw.queues[i]
}

func (fw *Forwarder) enqueue(item *Item, immediate bool) {
	q := item.queue
	q.items = append(q.items, item)
	if q.failures > 0 {
		item.request.failing = q
	}
	fw.schedule(q, immediate)
}

// schedule has a queue sent at once or on the next flush, and wakes Run if it would not notice.
func (fw *Forwarder) schedule(q *queue, immediate bool) {
	switch {
	case immediate && !q.immediate:
		q.immediate = true
		fw.immediate = append(fw.immediate, q)
		fw.wake.Send()
	case !immediate && !q.due:
		q.due = true
		fw.due = append(fw.due, q)
		if !fw.timerSet {
			fw.wake.Send()
		}
	}
}

// Run sends what is queued until ctx ends.
func (fw *Forwarder) Run(ctx context.Context) error {
	defer fw.goroutines.Wait()
	next := time.NewTimer(flushInterval)
	defer next.Stop()
	for {
		onTimer := false
		select {
		case <-fw.wake:
		case <-next.C:
			onTimer = true
		case <-ctx.Done():
			return nil
		}
		fw.mu.Lock()
		if onTimer {
			fw.timerSet = false
			fw.cancelSilentCalls()
			fw.surveyLags()
		}
		fw.dispatch(ctx, onTimer)
		if !fw.timerSet && len(fw.due)+len(fw.inflight) > 0 {
			fw.timerSet = true
			next.Reset(fw.policy.untilFlush(fw.clock.Now(), fw.clock.Mono()))
		}
		fw.mu.Unlock()
	}
}
