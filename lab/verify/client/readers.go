package client

import (
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/lab/agents"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

const (
	maxReaders = 1024
	listEvery  = 10 // one look for a fresh point in so many comes with a listing of its series
	againEvery = 5  // one dashboard's total in so many is also asked for by a join, and as many from histograms

	auditPoints    = 200_000   // covered by one of the audit's queries
	rawAuditPoints = 1_000_000 // a larger run is audited by counts and sums
)

// Readers ask questions of every member, sound or not.
type Readers struct {
	w     *world.World
	nodes *Nodes
	rec   Recorder
	fresh chan record.Batch

	mu      sync.Mutex
	deleted []world.Deletion
}

// NewReaders returns readers that have yet to Run.
func NewReaders(w *world.World, nodes *Nodes, rec Recorder) *Readers {
	return &Readers{w: w, nodes: nodes, rec: rec, fresh: make(chan record.Batch)}
}

// Acked offers a batch to a reader that is waiting to look for one the moment it is acknowledged.
func (r *Readers) Acked(b record.Batch) {
	select {
	case r.fresh <- b:
	default:
	}
}

// Run asks perSecond questions of a dashboard's kind, and as many about points just acknowledged, until ctx ends.
func (r *Readers) Run(ctx context.Context, perSecond int) {
	var asking errgroup.Group
	asking.SetLimit(maxReaders)
	start := func(how func(context.Context, int, world.Question), q world.Question) {
		asking.TryGo(func() error {
			how(ctx, r.nodes.any(), q)
			return nil
		})
	}
	ask := func(q world.Question) { start(r.Ask, q) }
	gap := time.Second / time.Duration(perSecond)
	var wg sync.WaitGroup
	wg.Go(func() {
		for ticks := time.Tick(gap); tick(ctx, ticks); {
			select {
			case b := <-r.fresh:
				q := r.about(b)
				ask(q)
				if rand.IntN(listEvery) == 0 {
					q.Shape = world.List
					ask(q)
				}
			case <-ctx.Done():
			}
		}
	})
	for rnd, ticks := rand.New(rand.NewPCG(r.w.Seed, 2)), time.Tick(gap); tick(ctx, ticks); {
		q := r.dashboard(rnd)
		start(r.askBehindWatermark, q)
		if q.Shape == world.Raw {
			continue
		}
		switch rand.IntN(againEvery) {
		case 0:
			q.Shape = world.Joined
			ask(q)
		case 1:
			ask(histograms(q))
		}
	}
	wg.Wait()
	_ = asking.Wait() // no reader returns an error
}

// tick keeps a rate, which sleeping between questions would fall short of on a busy machine.
func tick(ctx context.Context, ticks <-chan time.Time) bool {
	select {
	case <-ticks:
		return true
	case <-ctx.Done():
		return false
	}
}

func (r *Readers) about(b record.Batch) world.Question {
	h := r.w.Hosts[b.Host]
	return world.Question{Shape: world.Raw, Tenant: h.Tenant, Rack: h.Rack, Host: b.Host, Metric: world.Any,
		End: r.w.Timestamp(b.Host, b.To-1), Window: r.w.Scrape.Milliseconds(), Steps: 1}
}

func histograms(q world.Question) world.Question {
	q.Shape = world.Histograms
	q.Metric = world.LoadSlot
	return q
}

// dashboard draws a question, from one host's points up to a whole tenant's totals. Most end now.
func (r *Readers) dashboard(rnd *rand.Rand) world.Question {
	host := rnd.IntN(len(r.w.Hosts))
	now := r.rec.Now()
	if rnd.IntN(2) == 0 { // small tenants get their turn
		host = r.w.Racks[r.w.Tenants[rnd.IntN(len(r.w.Tenants))].Racks[0]].From
	}
	if rnd.IntN(4) == 0 {
		now = time.Duration(rnd.Float64() * float64(now))
	}
	h := r.w.Hosts[host]
	scrape := r.w.Scrape.Milliseconds()
	q := world.Question{
		Shape: []world.Shape{world.Count, world.Sum}[rnd.IntN(2)], Tenant: h.Tenant, Rack: h.Rack, Host: world.Any,
		Metric: world.Metric(rnd.IntN(r.w.SeriesPerHost)), End: r.w.Clock(now), Window: scrape * (1 + rnd.Int64N(4)), Steps: 1 + rnd.IntN(12),
	}
	switch kind := rnd.IntN(10); {
	case kind < 4:
		q.Shape = world.Raw
		q.Host = host
		q.Window = q.Window * int64(q.Steps)
		q.Steps = 1
	case kind < 6:
		q.Metric, q.Steps = world.Any, 1
	case kind < 7:
		q.Rack = world.Any
		q.Metric = rnd.IntN(2)
		q.Steps = min(q.Steps, 4)
	}
	return q
}

// Ask puts a question to one node until the answer is complete, or has been wanting for too long.
func (r *Readers) Ask(ctx context.Context, node int, q world.Question) { r.ask(ctx, node, q, 0) }

// askBehindWatermark first reads the tenant's watermark, which the answer must honour as well as its own.
func (r *Readers) askBehindWatermark(ctx context.Context, node int, q world.Question) {
	reading, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var tenant struct{ Watermark float64 }
	if body, err := r.nodes.Call(reading, node, http.MethodGet, "/api/v1/watermark", r.w.Tenants[q.Tenant].Name, nil); err == nil {
		_ = json.Unmarshal(body, &tenant) // Without it, the answer is judged by its own watermark only.
	}
	r.ask(ctx, node, q, millis(tenant.Watermark))
}

func (r *Readers) ask(ctx context.Context, node int, q world.Question, tenantWatermark int64) {
	for since := r.rec.Now(); ; {
		read := record.Read{Question: q, TenantWatermark: tenantWatermark, Strict: rand.IntN(4) == 0, Attempt: record.Attempt{Node: node, Since: since, Start: r.rec.Now()}}
		path, params := request(q, read.Strict)
		reply, err := r.nodes.query(ctx, node, r.w.Tenants[q.Tenant].Name, path, params)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			read.Status, read.Error = status(err), clip(err.Error())
		} else {
			read.Status, read.Answer = 200, answer(r.w, q, reply)
		}
		r.rec.Note(record.Event{Read: &read})
		if read.Complete || r.rec.Now()-since >= queryTimeout || !agents.Sleep(ctx, 2*time.Second) {
			return
		}
	}
}

// Audit reads back all that senders, who must have stopped, ever sent. A small
// run is read point by point from every node; a large one once, in totals.
func (r *Readers) Audit(ctx context.Context, senders *Senders) {
	points := 0
	for _, scrapes := range senders.sent {
		points += scrapes * r.w.SeriesPerHost
	}
	var asking errgroup.Group
	asking.SetLimit(2 * len(r.nodes.Members()))
	ask := func(node int, q world.Question, shape world.Shape) {
		q.Shape = shape
		asking.Go(func() error {
			r.Ask(ctx, node, q)
			return nil
		})
	}
	for rack := range r.w.Racks {
		for _, q := range r.everything(rack, senders.sent) {
			if h := histograms(q); len(r.w.Covered(h)) > 0 {
				ask(r.nodes.any(), h, h.Shape)
			}
			if points > rawAuditPoints {
				ask(r.nodes.any(), q, world.Count)
				ask(r.nodes.any(), q, world.Sum)
				continue
			}
			for _, node := range r.nodes.Members() {
				ask(node, q, world.Raw)
			}
		}
	}
	_ = asking.Wait() // no reader returns an error
}

// everything cuts all that a rack sent into questions of a bounded size.
func (r *Readers) everything(rack int, sent []int) []world.Question {
	k := r.w.Racks[rack]
	first := int64(math.MaxInt64)
	last := int64(0)
	for h := k.From; h < k.To; h++ {
		first, last = min(first, r.w.Timestamp(h, 0)), max(last, r.w.Timestamp(h, sent[h]))
	}
	window := int64(max(auditPoints/((k.To-k.From)*r.w.SeriesPerHost), 1)) * r.w.Scrape.Milliseconds()
	var questions []world.Question
	for after := first - 1; after < last; after += window {
		window := min(window, last-after)
		questions = append(questions, world.Question{Tenant: k.Tenant, Rack: rack, Host: world.Any, Metric: world.Any,
			End: after + window, Window: window, Steps: 1})
	}
	return questions
}
