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
	rush = 256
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
	kick     chan struct{}

	mu        sync.Mutex
	open      int // shipments
	tempo     tempo
	beating   bool
	queues    []*queue // by partition and class
	due       []*queue // to be sent on the next beat
	prompt    []*queue // to be sent now
	flights   map[uint64]*flight
	lastID    uint64
	heard     map[route]time.Duration
	silent    map[rpc.NodeID]bool
	slack     map[rpc.NodeID]time.Duration
	goroutine sync.WaitGroup
}

// A queue holds the parcels of one class that wait to leave for one partition.
type queue struct {
	partition   model.Partition
	class       Class
	items       []*Item
	due, prompt bool

	failures int // in a row
	cause    string
	retryAt  time.Duration
	scout    *Item // the one parcel that is out while failures > 0
}

// An Item is one parcel on its way. From Send until Wait returns it, it belongs to the Forwarder.
type Item struct {
	Partition model.Partition
	Batch     []byte
	// Tag is for the sender.
	Tag int
	Ack Ack

	shipment *Request
	queue    *queue
}

// A Request follows the parcels of one request. It is used by one goroutine,
// and may be opened again if Close says so.
type Request struct {
	courier *Forwarder
	class   Class
	wake    chan struct{}
	handed  []*Item

	// Guarded by the Forwarder's lock.
	out       int
	sent      bool
	hurry     bool
	returned  []*Item
	failing   *queue
	abandoned bool
}

// New returns a Forwarder.
func New(cfg Config) *Forwarder {
	metrics := promauto.With(cfg.Metrics)
	c := &Forwarder{
		network: cfg.Network, leaders: cfg.Leaders, clock: cfg.Clock,
		// A late receipt for this node's previous life must not match a message of this one.
		lastID: rand.Uint64() >> 1,
		kick:   make(chan struct{}, 1), flights: map[uint64]*flight{},
		heard: map[route]time.Duration{}, silent: map[rpc.NodeID]bool{}, slack: map[rpc.NodeID]time.Duration{},
		messages: metrics.NewCounter(prometheus.CounterOpts{Name: "tidemark_courier_messages_total", Help: "Messages of parcels sent to leaders."}),
		retries:  metrics.NewCounter(prometheus.CounterOpts{Name: "tidemark_courier_retries_total", Help: "Parcels sent again because a leader had moved, failed or fallen silent."}),
	}
	c.network.Receive(methodProgress, c.progress)
	return c
}

// TurnWait is how long a shipment waits for its leaders' turns. It is zero unless there are many of them.
func (c *Forwarder) TurnWait() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Duration(c.tempo.turns(c.clock.Mono())-1) * beat
}

// Open begins a shipment.
func (c *Forwarder) Open(s *Request, class Class) {
	if s.wake == nil {
		s.wake = make(chan struct{}, 1)
	}
	s.courier = c
	s.class = class
	s.sent = false
	s.hurry = false
	s.failing = nil
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open++
}

// Send queues items. A shipment's later ones have waited for the beat once already, and do so again only
// in a rush, when each would otherwise make messages and entries of its own.
func (s *Request) Send(items []*Item) {
	c := s.courier
	c.mu.Lock()
	defer c.mu.Unlock()
	prompt := s.class == Backfill || (s.sent && c.open <= rush)
	if !prompt && !s.sent {
		s.hurry = c.tempo.departs(c.clock.Now(), c.clock.Mono(), c.open)
		prompt = s.hurry
	}
	s.out = s.out + len(items)
	s.sent = true
	for _, item := range items {
		item.shipment, item.queue = s, c.queueOf(item.Partition, s.class)
		c.enqueue(item, prompt)
	}
}

// Wait returns the items that have come back without being Stored, as soon as
// there are any. It returns none once all are stored. The slice is valid until the next call.
func (s *Request) Wait(ctx context.Context) ([]*Item, error) {
	c := s.courier
	for {
		c.mu.Lock()
		s.handed, s.returned = s.returned, s.handed[:0]
		out := s.out
		c.mu.Unlock()
		if len(s.handed) > 0 || out == 0 {
			return s.handed, nil
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return nil, s.overdue()
		}
	}
}

// Pause waits a beat, before throttled items are sent again. It is false if ctx ends first.
func Pause(ctx context.Context) bool { return clock.Sleep(ctx, beat) }

func (s *Request) overdue() error {
	s.courier.mu.Lock()
	defer s.courier.mu.Unlock()
	if q := s.failing; q != nil {
		return fmt.Errorf("partition %d has not stored the write in time: %s", q.partition, q.cause)
	}
	return errors.New("no majority of replicas has confirmed the write in time")
}

// Close ends the shipment. Unless reusable, the Forwarder may still be reading
// it, its items and their parcels, and they must be left to the garbage collector.
func (s *Request) Close() (reusable bool) {
	c := s.courier
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open--
	s.returned = s.returned[:0]
	s.abandoned = s.out > 0
	return !s.abandoned
}

func (c *Forwarder) queueOf(p model.Partition, class Class) *queue {
	i := int(p)*int(classes) + int(class)
	if i >= len(c.queues) {
		c.queues = append(c.queues, make([]*queue, i+1-len(c.queues))...)
	}
	if c.queues[i] == nil {
		c.queues[i] = &queue{partition: p, class: class}
	}
	return c.queues[i]
}

func (c *Forwarder) enqueue(item *Item, prompt bool) {
	q := item.queue
	q.items = append(q.items, item)
	if q.failures > 0 {
		item.shipment.failing = q
	}
	c.schedule(q, prompt)
}

func (c *Forwarder) schedule(q *queue, prompt bool) {
	switch {
	case prompt && !q.prompt:
		q.prompt, c.prompt = true, append(c.prompt, q)
		signal(c.kick)
	case !prompt && !q.due:
		q.due, c.due = true, append(c.due, q)
		if !c.beating {
			signal(c.kick)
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
	defer c.goroutine.Wait()
	next := time.NewTimer(beat)
	defer next.Stop()
	for {
		onBeat := false
		select {
		case <-c.kick:
		case <-next.C:
			onBeat = true
		case <-ctx.Done():
			return nil
		}
		c.mu.Lock()
		if onBeat {
			c.beating = false
			c.abandonSilent()
		}
		c.dispatch(ctx, onBeat)
		if !c.beating && len(c.due)+len(c.flights) > 0 {
			c.beating = true
			next.Reset(c.tempo.untilBeat(c.clock.Now(), c.clock.Mono()))
		}
		c.mu.Unlock()
	}
}
