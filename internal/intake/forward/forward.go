// Package forward carries parcels from the node that made them to their partitions' logs.
//
// A [Forwarder] gathers the parcels of all its node's requests and, on a beat that
// the whole cluster shares, sends one message to each leading node. There a
// [AppendHandler] proposes one entry for each partition. A request that has the node to
// itself does not wait for the beat, and nor do those of a few senders that it would hold back.
//
// Storing a parcel twice is harmless, so the courier sends again whenever it is
// in doubt. Invariants:
//   - A parcel is reported Stored only on a leader's word that it is.
//   - No parcel waits for another partition's. A desk reports progress while a
//     message is open, and that is also how a paused node is told from a busy one.
//   - A partition that has just failed is tried with one parcel at a time,
//     so the traffic during an outage does not grow with the backlog.
//
// The queues hold only what open shipments have sent, so whoever admits
// requests bounds them. docs/formats/courier.md gives the bytes.
package forward

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// Timeout is how long a shipment should be waited for: enough for a failover or two,
	// and short enough that a sender with the common timeout of 10 s hears why it failed.
	Timeout = 8 * time.Second

	maxMessageBytes = 2 << 20
	// So many open shipments are a rush.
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
	Metrics prometheus.Registerer // optional
}

// A Forwarder delivers one node's parcels, while Run runs.
type Forwarder struct {
	network  Network
	leaders  Leaders
	clock    clock.Clock
	messages prometheus.Counter
	retries  prometheus.Counter
	wake     chan struct{}

	mu           sync.Mutex
	open         int // shipments
	policy       batchPolicy
	timerSet     bool
	queues       []*queue // by partition and class
	due          []*queue // to be sent on the next beat
	immediate    []*queue // to be sent now
	inflight     map[uint64]*call
	lastID       uint64
	lastHeard    map[route]time.Duration
	unresponsive map[rpc.NodeID]bool
	extraTimeout map[rpc.NodeID]time.Duration
	goroutines   sync.WaitGroup
}

// A queue holds the parcels of one class that wait to leave for one partition.
type queue struct {
	partition      model.Partition
	class          Class
	items          []*Item
	due, immediate bool

	failures int // in a row
	cause    string
	retryAt  time.Duration
	probe    *Item // the one parcel that is out while failures > 0
}

// An Item is one parcel on its way. From Send until Wait returns it, it belongs to the Forwarder.
type Item struct {
	Partition model.Partition
	Batch     []byte
	// Tag is for the sender.
	Tag int
	Ack Ack

	request *Request
	queue   *queue
}

// A Request follows the parcels of one request. It is used by one goroutine,
// and may be opened again if Close says so.
type Request struct {
	forwarder *Forwarder
	class     Class
	wake      chan struct{}
	handed    []*Item

	// Guarded by the Forwarder's lock.
	outstanding int
	sent        bool
	immediate   bool
	returned    []*Item
	failing     *queue
	abandoned   bool
}

// New returns a Forwarder.
func New(cfg Config) *Forwarder {
	metrics := promauto.With(cfg.Metrics)
	c := &Forwarder{
		network: cfg.Network, leaders: cfg.Leaders, clock: cfg.Clock,
		// A late receipt for this node's previous life must not match a message of this one.
		lastID: rand.Uint64() >> 1,
		wake:   make(chan struct{}, 1), inflight: map[uint64]*call{},
		lastHeard: map[route]time.Duration{}, unresponsive: map[rpc.NodeID]bool{}, extraTimeout: map[rpc.NodeID]time.Duration{},
		messages: metrics.NewCounter(prometheus.CounterOpts{Name: "tidemark_courier_messages_total", Help: "Messages of parcels sent to leaders."}),
		retries:  metrics.NewCounter(prometheus.CounterOpts{Name: "tidemark_courier_retries_total", Help: "Parcels sent again because a leader had moved, failed or fallen silent."}),
	}
	c.network.Receive(methodProgress, c.handleProgress)
	return c
}

// StaggerDelay is how long a shipment waits for its leaders' turns. It is zero unless there are many of them.
func (c *Forwarder) StaggerDelay() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Duration(c.policy.period(c.clock.Mono())-1) * flushInterval
}

// Open begins a shipment.
func (c *Forwarder) Open(s *Request, class Class) {
	if s.wake == nil {
		s.wake = make(chan struct{}, 1)
	}
	s.forwarder = c
	s.class = class
	s.sent = false
	s.immediate = false
	s.failing = nil
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open++
}

// Send queues items. A shipment's later ones have waited for the beat once already, and do so again only
// in a rush, when each would otherwise make messages and entries of its own.
func (s *Request) Send(items []*Item) {
	c := s.forwarder
	c.mu.Lock()
	defer c.mu.Unlock()
	immediate := s.class == Backfill || (s.sent && c.open <= busyRequests)
	if !immediate && !s.sent {
		s.immediate = c.policy.observeRequest(c.clock.Now(), c.clock.Mono(), c.open)
		immediate = s.immediate
	}
	s.outstanding = s.outstanding + len(items)
	s.sent = true
	for _, item := range items {
		item.request, item.queue = s, c.queueOf(item.Partition, s.class)
		c.enqueue(item, immediate)
	}
}

// Wait returns the items that have come back without being Stored, as soon as
// there are any. It returns none once all are stored. The slice is valid until the next call.
func (s *Request) Wait(ctx context.Context) ([]*Item, error) {
	c := s.forwarder
	for {
		c.mu.Lock()
		s.handed, s.returned = s.returned, s.handed[:0]
		out := s.outstanding
		c.mu.Unlock()
		if len(s.handed) > 0 || out == 0 {
			return s.handed, nil
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return nil, s.timeoutError()
		}
	}
}

// Pause waits a beat, before throttled items are sent again. It is false if ctx ends first.
func Pause(ctx context.Context) bool { return clock.Sleep(ctx, flushInterval) }

func (s *Request) timeoutError() error {
	s.forwarder.mu.Lock()
	defer s.forwarder.mu.Unlock()
	if q := s.failing; q != nil {
		return fmt.Errorf("partition %d has not stored the write in time: %s", q.partition, q.cause)
	}
	return errors.New("no majority of replicas has confirmed the write in time")
}

// Close ends the shipment. Unless reusable, the Forwarder may still be reading
// it, its items and their parcels, and they must be left to the garbage collector.
func (s *Request) Close() (reusable bool) {
	c := s.forwarder
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open--
	s.returned = s.returned[:0]
	s.abandoned = s.outstanding > 0
	return !s.abandoned
}

func (c *Forwarder) queueOf(p model.Partition, class Class) *queue {
	i := int(p)*int(numClasses) + int(class)
	if i >= len(c.queues) {
		c.queues = append(c.queues, make([]*queue, i+1-len(c.queues))...)
	}
	if c.queues[i] == nil {
		c.queues[i] = &queue{partition: p, class: class}
	}
	return c.queues[i]
}

func (c *Forwarder) enqueue(item *Item, immediate bool) {
	q := item.queue
	q.items = append(q.items, item)
	if q.failures > 0 {
		item.request.failing = q
	}
	c.schedule(q, immediate)
}

func (c *Forwarder) schedule(q *queue, immediate bool) {
	switch {
	case immediate && !q.immediate:
		q.immediate, c.immediate = true, append(c.immediate, q)
		signal(c.wake)
	case !immediate && !q.due:
		q.due, c.due = true, append(c.due, q)
		if !c.timerSet {
			signal(c.wake)
		}
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Run sends what is queued until ctx ends.
func (c *Forwarder) Run(ctx context.Context) error {
	defer c.goroutines.Wait()
	next := time.NewTimer(flushInterval)
	defer next.Stop()
	for {
		onTimer := false
		select {
		case <-c.wake:
		case <-next.C:
			onTimer = true
		case <-ctx.Done():
			return nil
		}
		c.mu.Lock()
		if onTimer {
			c.timerSet = false
			c.cancelSilentCalls()
		}
		c.dispatch(ctx, onTimer)
		if !c.timerSet && len(c.due)+len(c.inflight) > 0 {
			c.timerSet = true
			next.Reset(c.policy.untilFlush(c.clock.Now(), c.clock.Mono()))
		}
		c.mu.Unlock()
	}
}
