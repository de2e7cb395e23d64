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
	// While some uploads are abandoned, it is one in so many.
	abandonEvery = 10_000

	// maxRequests keeps the senders within a common limit on open files. Each tenant has
	// its own share, so that one whose requests hang can't make another's points late.
	maxRequests, maxSurgeRequests = 11_000, 1000
)

// Senders are the world's agents. They batch and back off as real ones do,
// but never drop a point, so that all that was measured arrives in the end.
type Senders struct {
	w      *world.World
	nodes  *Nodes
	rec    Recorder
	acked  func(record.Batch)
	tap    *Tap
	relays map[string]*agents.Client

	styles   []agents.Style
	encoders sync.Pool
	requests []chan struct{} // under way, by tenant
	surge    chan struct{}
	sent     []int // for each host, the scrapes before this one have been sent
	failing  atomic.Int64
	uploads  atomic.Int64 // that might have been abandoned
}

// NewSenders returns agents that call acked, from many goroutines, after each acknowledgement.
// The tap must know the relays that the world names.
func NewSenders(w *world.World, nodes *Nodes, tap *Tap, rec Recorder, acked func(record.Batch)) *Senders {
	s := &Senders{w: w, nodes: nodes, tap: tap, rec: rec, acked: acked, styles: agents.Styles(), sent: make([]int, len(w.Hosts))}
	s.encoders.New = func() any { return newEncoder(w) }
	for _, t := range w.Tenants {
		s.requests = append(s.requests, make(chan struct{}, max(maxRequests*t.Series/w.SeriesPerHost/(w.Spec.Hosts+w.Largest), 5)))
	}
	s.surge = make(chan struct{}, maxSurgeRequests)
	speed := time.Duration(w.Speed)
	for i := range s.styles {
		style := &s.styles[i]
		style.Timeout = max(style.Timeout/speed, 2*time.Second)
		style.MinBackoff = max(style.MinBackoff/speed, 30*time.Millisecond)
		style.MaxBackoff /= speed
		if w.Varied && style.Name == agents.VMAgent().Name {
			style.Parallel = 8
			style.Merges = false // as the real one on four cores, which delivers a backlog out of order
		}
	}
	s.relays = map[string]*agents.Client{}
	for name, url := range tap.Relays {
		s.relays[name] = nodes.newWriter(url)
	}
	tap.senders.Store(s)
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
	relayed := s.w.Tenants[h.Tenant].Relay != ""
	if relayed {
		most, style.Parallel = 1, 1
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	var twin chan record.Batch
	if s.w.Paired(host) {
		twin = make(chan record.Batch, maxTwinBacklog)
		defer close(twin)
		wg.Go(func() { s.runTwin(ctx, scraping, style, twin) })
	}
	slots := make(chan struct{}, style.Parallel)
	for next := 0; ctx.Err() == nil; {
		if h.Ends != 0 && next == h.Ends {
			s.markStale(ctx, scraping, style, slots, host)
			return
		}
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
		select {
		case twin <- b:
		default:
		}
		wg.Go(func() {
			if relayed {
				s.relay(ctx, b, slots)
				return
			}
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
	write := record.Write{Batch: b}
	if !s.insist(ctx, style, write, s.encode(b, 0)) {
		return
	}
	s.acked(b)
	// Sent again after a deletion, a point would rightly come back.
	if rand.IntN(rewriteEvery) == 0 && !s.w.Deletable(b.Host) {
		write.Rewrite, write.Since = true, s.rec.Now()
		style.Timeout = time.Second // the host's next scrape must not wait long for this
		s.attempt(ctx, style, write, s.encode(b, 1000))
	}
}

// insist tries a write until it is acknowledged, and reports false if ctx ended first.
func (s *Senders) insist(ctx context.Context, style agents.Style, write record.Write, body []byte) bool {
	write.Since = s.rec.Now()
	for failures := 1; ; failures++ {
		write.Abandoned = s.abandons(write.Host)
		reply := s.attempt(ctx, style, write, body)
		if reply.Acknowledged() {
			return true
		}
		if failures == 1 {
			s.failing.Add(1)
			defer s.failing.Add(-1)
		}
		if !agents.Sleep(ctx, style.Wait(failures, min(reply.RetryAfter, s.w.Horizon/3))) {
			return false
		}
		if write.Abandoned {
			write.Since = s.rec.Now() // The wait so far was the sender's own doing.
		}
	}
}

// abandons reports whether the host is to break off its next upload.
func (s *Senders) abandons(host int) bool {
	h := &s.w.Hosts[host]
	now := s.w.Clock(s.rec.Now())
	if from, to := s.w.MishapSpan(); now < from || now >= to || h.Tenant != 0 {
		return false
	}
	if s.w.Mishap.Kind == world.AbandonSome {
		return s.uploads.Add(1)%abandonEvery == 0
	}
	return s.w.Mishap.Kind == world.AbandonAll && h.Faulty
}

// markStale ends the series of a host that has been replaced, if it is one that does so.
func (s *Senders) markStale(ctx, scraping context.Context, style agents.Style, slots chan<- struct{}, host int) {
	ends := s.w.Hosts[host].Ends
	if !s.w.MarksStale(host) || !agents.Sleep(scraping, s.w.Offset(s.w.Due(host, ends))-s.rec.Now()) {
		return
	}
	slots <- struct{}{}
	body := newEncoder(s.w).staleMarkers(host)
	if s.w.Tenants[s.w.Hosts[host].Tenant].Relay != "" {
		s.handOver(ctx, host, body)
	} else {
		s.insist(ctx, style, record.Write{Batch: record.Batch{Host: host, From: ends, To: ends}, Stale: true}, body)
	}
}

// relay hands a scrape to its tenant's relay, frees the host's slot, and waits until the cluster has acknowledged it.
func (s *Senders) relay(ctx context.Context, b record.Batch, slots <-chan struct{}) {
	acknowledged := s.tap.expect(b)
	s.handOver(ctx, b.Host, s.encode(b, 0))
	<-slots
	select {
	case <-acknowledged:
		s.acked(b)
	case <-ctx.Done():
	}
}

func (s *Senders) handOver(ctx context.Context, host int, body []byte) {
	tenant := &s.w.Tenants[s.w.Hosts[host].Tenant]
	request := agents.Request{Tenant: &fleet.Tenant{ID: tenant.Name}, Body: body, Timeout: time.Minute}
	for !s.relays[tenant.Relay].Post(new(trip).attach(ctx), 0, request).Acknowledged() {
		if !agents.Sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
}

func (s *Senders) attempt(ctx context.Context, style agents.Style, write record.Write, body []byte) agents.Reply {
	share := s.requests[s.w.Hosts[write.Host].Tenant]
	if s.w.Hosts[write.Host].Until != 0 {
		share = s.surge
	}
	share <- struct{}{}
	defer func() { <-share }()
	reply := s.post(ctx, style, &write, body)
	if reply.Status != 0 || ctx.Err() == nil {
		s.rec.Note(record.Event{Write: &write})
	}
	return reply
}

// post makes one attempt, and fills in what came of it.
func (s *Senders) post(ctx context.Context, style agents.Style, write *record.Write, body []byte) agents.Reply {
	tenant := &s.w.Tenants[s.w.Hosts[write.Host].Tenant]
	sender := write.Host
	if tenant.Relay != "" {
		sender = s.w.Racks[tenant.Racks[0]].From // A relay is one sender, whichever hosts' points it carries.
	}
	to, node := s.nodes.route(sender, tenant.Pinned)
	way := &trip{abandon: write.Abandoned, balanced: node == record.UnknownNode, node: node}
	left := &departure{clock: s.rec.Now}
	write.Start = s.rec.Now()
	reply := agents.Reply{Message: "the load balancer has no ready node"}
	if to != nil {
		format := s.w.Format(write.Host)
		if write.Stale {
			format = world.RemoteWrite1
		}
		reply = to.writers[format].Post(left.watch(way.attach(ctx)), 0, agents.Request{
			Tenant: &fleet.Tenant{ID: tenant.Name}, Body: body, Header: formats[format].header,
			Agent: style.Name, Backfill: write.Rewrite, Timeout: style.Timeout,
		})
	}
	write.Node = way.node
	write.Status, write.Error = reply.Status, clip(reply.Message)
	write.RetryAfter = int(reply.RetryAfter / time.Second)
	if reply.Status == http.StatusServiceUnavailable && reply.RetryAfter == 0 {
		write.RetryAfter = -1
	}
	write.Left = time.Duration(left.earliest.Load())
	write.LeftBy = time.Duration(left.latest.Load())
	return reply
}

// encode makes a batch's request, with off added to every value.
func (s *Senders) encode(b record.Batch, off float64) []byte {
	e := s.encoders.Get().(*encoder)
	defer s.encoders.Put(e)
	return formats[s.w.Format(b.Host)].encode(e, b, off)
}
