package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

const (
	// One acknowledged batch in so many is sent again with other values.
	rewriteEvery = 100

	// maxRequests keeps the senders within a common limit on open files. Each tenant has
	// its own share, so that one whose requests hang can't make another's points late.
	maxRequests, maxSurgeRequests = 11_000, 1000
)

// Senders are the world's agents. They batch and back off as real ones do,
// but never drop a point, so that all that was measured arrives in the end.
type Senders struct {
	w     *world.World
	nodes *Nodes
	rec   Recorder
	acked func(record.Batch)

	styles   []agents.Style
	encoders sync.Pool
	requests []chan struct{} // under way, by tenant
	surge    chan struct{}
	sent     []int // for each host, the scrapes before this one have been sent
	failing  atomic.Int64
}

// NewSenders returns agents that call acked, from many goroutines, after each acknowledgement.
func NewSenders(w *world.World, nodes *Nodes, rec Recorder, acked func(record.Batch)) *Senders {
	s := &Senders{w: w, nodes: nodes, rec: rec, acked: acked, styles: agents.Styles(), sent: make([]int, len(w.Hosts))}
	s.encoders.New = func() any { return newEncoder(w) }
	for _, t := range w.Tenants {
		s.requests = append(s.requests, make(chan struct{}, max(maxRequests*t.Series/w.SeriesPerHost/w.Spec.Hosts, 5)))
	}
	s.surge = make(chan struct{}, maxSurgeRequests)
	speed := time.Duration(w.Speed)
	for i := range s.styles {
		style := &s.styles[i]
		style.Timeout = max(style.Timeout/speed, 2*time.Second)
		style.MinBackoff = max(style.MinBackoff/speed, 30*time.Millisecond)
		style.MaxBackoff /= speed
	}
	return s
}

// Failing is how many batches have failed and are still being tried.
func (s *Senders) Failing() int { return int(s.failing.Load()) }

// Run scrapes until stop is closed, and then returns once every batch under way is acknowledged or ctx ends.
func (s *Senders) Run(ctx context.Context, stop <-chan struct{}) {
	scraping, cancel := context.WithCancel(ctx)
	defer cancel()
	var wg sync.WaitGroup
	for host := range s.w.Hosts {
		wg.Go(func() { s.runHost(ctx, scraping, host) })
	}
	select {
	case <-stop:
	case <-ctx.Done():
	}
	cancel()
	wg.Wait()
}

func (s *Senders) runHost(ctx, scraping context.Context, host int) {
	h := &s.w.Hosts[host]
	style := s.styles[host%len(s.styles)]
	if h.Until != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, s.w.Offset(h.Until)-s.rec.Now())
		defer cancel()
	}
	most := max(style.Batch/s.w.SeriesPerHost, 1)
	if h.Role != world.Flood && h.Skew == 0 && (!style.Merges || s.w.SlowReplay) {
		most = 1
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	slots := make(chan struct{}, style.Parallel)
	for next := 0; ctx.Err() == nil; {
		if !s.w.Alive(host, next) {
			next++
			continue
		}
		due := s.w.Offset(s.w.Due(host, next))
		if h.Until != 0 && due >= s.w.Offset(h.Until) {
			return
		}
		wait := due - s.rec.Now()
		if !agents.Sleep(scraping, wait) {
			return
		}
		awake := s.rec.Now()
		slots <- struct{}{}
		b := s.batch(host, next, most)
		if awake-due > s.w.Lateness/2 && (wait > 0 || next == 0) {
			tardy := s.batch(host, next, int((awake-due)/s.w.Scrape)+1)
			s.rec.Note(record.Event{Tardy: &tardy})
		}
		next, s.sent[host] = b.To, b.To
		s.rec.Note(record.Event{Sent: &b})
		wg.Go(func() {
			s.deliver(ctx, style, b)
			<-slots
		})
		if s.w.SlowReplay {
			agents.Sleep(scraping, s.w.Scrape/2)
		}
	}
}

// batch takes the scrape from, and those after it that are due, up to a gap.
func (s *Senders) batch(host, from, most int) record.Batch {
	b := record.Batch{Host: host, From: from, To: from + 1}
	now := s.w.Clock(s.rec.Now())
	for b.To-from < most && s.w.Alive(host, b.To) && s.w.Due(host, b.To) <= now {
		b.To++
	}
	return b
}

func (s *Senders) deliver(ctx context.Context, style agents.Style, b record.Batch) {
	write := record.Write{Batch: b, Attempt: record.Attempt{Since: s.rec.Now()}}
	body := s.encode(b, 0)
	for failures := 1; ; failures++ {
		reply := s.attempt(ctx, style, write, body)
		if reply.Acknowledged() {
			break
		}
		if failures == 1 {
			s.failing.Add(1)
			defer s.failing.Add(-1)
		}
		if !agents.Sleep(ctx, style.Wait(failures, min(reply.RetryAfter, s.w.Horizon/3))) {
			return
		}
	}
	s.acked(b)
	if rand.IntN(rewriteEvery) == 0 {
		write.Rewrite, write.Since = true, s.rec.Now()
		style.Timeout = time.Second // the host's next scrape must not wait long for this
		s.attempt(ctx, style, write, s.encode(b, 1000))
	}
}

func (s *Senders) attempt(ctx context.Context, style agents.Style, write record.Write, body []byte) agents.Reply {
	tenant := &s.w.Tenants[s.w.Hosts[write.Host].Tenant]
	share := s.requests[s.w.Hosts[write.Host].Tenant]
	if s.w.Hosts[write.Host].Until != 0 {
		share = s.surge
	}
	share <- struct{}{}
	defer func() { <-share }()
	write.Node, write.Start = s.nodes.Pick(), s.rec.Now()
	if tenant.Pinned {
		write.Node = s.nodes.home(write.Host)
	}
	reply := agents.Reply{Message: "the load balancer has no ready node"}
	left := &departure{clock: s.rec.Now}
	if write.Node != record.NoNode {
		format := s.w.Format(write.Host)
		reply = s.nodes.all()[write.Node].writers[format].Post(left.watch(ctx), 0, agents.Request{
			Tenant: &fleet.Tenant{ID: tenant.Name}, Body: body, Header: formats[format].header,
			Agent: style.Name, Backfill: write.Rewrite, Timeout: style.Timeout,
		})
	}
	if reply.Status == 0 && ctx.Err() != nil {
		return reply
	}
	write.Status, write.Error, write.RetryAfter = reply.Status, clip(reply.Message), int(reply.RetryAfter/time.Second)
	if reply.Status == http.StatusServiceUnavailable && reply.RetryAfter == 0 {
		write.RetryAfter = -1
	}
	write.Left = time.Duration(left.earliest.Load())
	write.LeftBy = time.Duration(left.latest.Load())
	s.rec.Note(record.Event{Write: &write})
	return reply
}

// encode makes a batch's request, with off added to every value.
func (s *Senders) encode(b record.Batch, off float64) []byte {
	e := s.encoders.Get().(*encoder)
	defer s.encoders.Put(e)
	return formats[s.w.Format(b.Host)].encode(e, b, off)
}
