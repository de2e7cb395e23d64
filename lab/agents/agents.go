// Package agents sends a fleet's points the way real agents do: many small senders and a
// few big relays, each with a buffer, and with the timeouts and backoff of a real program.
//
// A sender's buffer is only a cursor, since the fleet can work out any point again. So it
// never overflows, and a sender never gives up on a batch that its style would retry. One
// goroutine wakes all senders; others exist only while a request is under way or backing off.
package agents

import (
	"cmp"
	"container/heap"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/lab/fleet"
)

// Config describes the senders of a fleet.
type Config struct {
	Fleet  *fleet.Fleet
	Client *Client

	// From is the oldest timestamp to send. The default is the time of New on each sender's clock.
	From   int64
	Format Format
	// Styles are dealt to the senders at random. The default is all of Styles.
	Styles []Style
	// Relayed is the fraction of all hosts that send through relays of up to RelayHosts
	// hosts (500 by default). They are taken from the largest tenants, or in an irregular fleet from all alike.
	Relayed    float64
	RelayHosts int
	// Pinned is the fraction of senders that know only one node. The others use the balancer.
	Pinned float64
	// Skew, if set, says how far a host's clock is ahead. A relay has its first host's clock.
	Skew func(*fleet.Host) time.Duration

	// Observe, if set, is called after every attempt, from many goroutines, and before
	// Settled reflects the attempt.
	Observe func(Attempt)
}

// An Attempt is one try at delivering a batch.
type Attempt struct {
	Reply
	Sender  *Sender
	Scrapes []fleet.Scrape // the batch; it may be kept, but not changed
	Points  int            // in this request, which may have only some of the batch's
	Try     int            // 1 for a batch's first
	Dropped bool           // refused, and the sender will not try again
}

// Agents are all the senders of a fleet.
type Agents struct {
	cfg      Config
	byTenant [][]*Sender
	// settled is beside byTenant. Every query reads all of its tenant's, so they are kept together.
	settled [][]atomic.Int64
	queue   wakeupQueue
	workers sync.WaitGroup

	mu    sync.Mutex
	until int64 // no scrape from this time on is sent
}

// New gives every host a sender.
func New(cfg Config) *Agents {
	if len(cfg.Styles) == 0 {
		cfg.Styles = Styles()
	}
	a := &Agents{cfg: cfg, byTenant: make([][]*Sender, len(cfg.Fleet.Tenants)), until: math.MaxInt64}
	rng := rand.New(rand.NewPCG(cfg.Fleet.Config.Seed, 1))
	relayed := int(cfg.Relayed * float64(len(cfg.Fleet.Hosts)))
	now := time.Now().UnixMilli()
	for _, t := range cfg.Fleet.Tenants {
		settled := make([]atomic.Int64, len(t.Hosts))
		if cfg.Fleet.Config.Irregular {
			relayed = int(cfg.Relayed*float64(len(t.Hosts)) + rng.Float64())
		}
		for hosts := t.Hosts; len(hosts) > 0; {
			n := max(1, min(relayed, cmp.Or(cfg.RelayHosts, 500), len(hosts)))
			s := newSender(cfg, hosts[:n], &settled[len(a.byTenant[t.Index])], now, rng)
			a.byTenant[t.Index] = append(a.byTenant[t.Index], s)
			a.queue = append(a.queue, wakeup{at: s.nextWake(s.released), sender: s})
			hosts = hosts[n:]
			relayed -= n
		}
		a.settled = append(a.settled, settled[:len(a.byTenant[t.Index])])
	}
	heap.Init(&a.queue)
	return a
}

// Run sends until ctx ends, and returns once no request is under way.
func (a *Agents) Run(ctx context.Context) error {
	defer a.workers.Wait()
	for Sleep(ctx, time.Millisecond) {
		a.mu.Lock()
		until := a.until
		a.mu.Unlock()
		now := time.Now().UnixMilli()
		for a.queue[0].at <= now {
			s := a.queue[0].sender
			scraped := now + s.skew - s.delay + 1
			for range s.release(min(scraped, until)) {
				a.workers.Go(func() { a.drain(ctx, s) })
			}
			a.queue[0].at = max(s.nextWake(scraped), now+1)
			heap.Fix(&a.queue, 0)
		}
	}
	return nil
}

// StopAt makes the senders ignore scrapes from t on. They still deliver the earlier ones,
// and have done so once every tenant is Settled up to t.
func (a *Agents) StopAt(t int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.until = t
}

// Settled returns a time such that all the tenant's points before it have been acknowledged.
// It stays behind a dropped batch for good. It costs a nanosecond for each sender.
func (a *Agents) Settled(t *fleet.Tenant) int64 {
	settled := int64(math.MaxInt64)
	senders := a.settled[t.Index]
	for i := range senders {
		settled = min(settled, senders[i].Load())
	}
	return settled
}

// SenderOf returns the sender of one of the fleet's hosts.
func (a *Agents) SenderOf(h *fleet.Host) *Sender {
	senders := a.byTenant[h.Tenant.Index]
	return senders[slices.IndexFunc(senders, func(s *Sender) bool { return slices.Contains(s.Hosts, h) })]
}

// drain is one of a sender's parallel workers.
func (a *Agents) drain(ctx context.Context, s *Sender) {
	for {
		from, to, ok := s.take()
		if !ok {
			return
		}
		var scrapes []fleet.Scrape
		for _, h := range s.Hosts {
			for scrape := range h.Scrapes(from, to) {
				scrapes = append(scrapes, scrape)
			}
		}
		delivered := len(scrapes) == 0 || a.deliver(ctx, s, scrapes)
		if ctx.Err() != nil {
			return
		}
		s.finish(from, delivered)
	}
}

// deliver reports whether all of a batch's requests were acknowledged.
func (a *Agents) deliver(ctx context.Context, s *Sender, scrapes []fleet.Scrape) bool {
	if s.queues == 0 {
		return a.post(ctx, s, scrapes, len(scrapes)*fleet.SeriesPerHost, Request{Body: a.cfg.Client.encode(scrapes)})
	}
	var failed atomic.Bool
	var queues sync.WaitGroup
	for _, queue := range s.deal(scrapes) {
		queues.Go(func() {
			for points := range slices.Chunk(queue, s.Style.Batch) {
				if !a.post(ctx, s, scrapes, len(points), a.request(points)) {
					failed.Store(true)
				}
			}
		})
	}
	queues.Wait()
	return !failed.Load()
}

func (a *Agents) request(points []point) Request {
	if a.cfg.Format != "" {
		return a.cfg.Format.request(points)
	}
	return Request{Body: a.cfg.Client.encodePoints(points)}
}

// post tries until a request is acknowledged or dropped, or ctx ends.
func (a *Agents) post(ctx context.Context, s *Sender, scrapes []fleet.Scrape, points int, req Request) bool {
	client := a.cfg.Client
	req.Tenant, req.Agent, req.Timeout = s.Tenant, s.Name, s.Style.Timeout
	for try := 1; ; try++ {
		req.open = s.beginAttempt(scrapes)
		reply := client.Post(ctx, s.Node, req)
		dropped := reply.Status != 0 && !reply.Acknowledged() && !s.Style.Retries(reply.Status)
		if a.cfg.Observe != nil {
			a.cfg.Observe(Attempt{Reply: reply, Sender: s, Scrapes: scrapes, Points: points, Try: try, Dropped: dropped})
		}
		s.endAttempt(req.open)
		if reply.Acknowledged() || dropped || !Sleep(ctx, s.Style.Wait(try, reply.RetryAfter)) {
			return reply.Acknowledged()
		}
	}
}

type wakeup struct {
	at     int64
	sender *Sender
}

// wakeupQueue is a heap of constant size, with the earliest wake first.
type wakeupQueue []wakeup

func (q wakeupQueue) Len() int           { return len(q) }
func (q wakeupQueue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q wakeupQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q wakeupQueue) Push(any)           { panic("agents: the wake queue never grows") }
func (q wakeupQueue) Pop() any           { panic("agents: the wake queue never shrinks") }
