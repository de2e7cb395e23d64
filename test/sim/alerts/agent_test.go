package alerts

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/test/sim"
)

const (
	scrapeEvery = 5 * sec
	sendTimeout = 10 * sec
)

// An agent scrapes one host and sends its points, oldest first, until they are acknowledged.
// It keeps to its tenant's settings, with little to spare.
type agent struct {
	*team
	style
	host, service string
	cores         []model.Labels
	// others are series that no rule reads. They come last in each request.
	others []model.Labels
	home   *node
	// direct says that it writes to its home, even if the others use a load balancer.
	direct bool
	// roams says that it takes the nodes in turn by itself, and so has a new home for each request.
	roams bool
	// failsOver says that it goes to the next node after a failure, and stays there.
	failsOver bool
	// steered says that it is the load balancer which sends it there each time.
	steered          bool
	movedToFirstZone bool
	// source is its X-Tidemark-Source, if it has one of its own.
	source string
	// router is the address that it writes from, if it shares one.
	router string
	// breaker, unless nil, takes the place of each batch's own backoff.
	breaker *breaker
	// gateway, unless nil, is where each of its requests waits for a connection.
	gateway *gateway
	// channel, unless nil, is its connection for gRPC.
	channel *channel

	// The time between two scrapes is every, plus up to jitter.
	every, jitter        time.Duration
	deadUntil, busyUntil time.Duration
	// An agent that has ended scrapes no more, but may first send stale markers.
	ended, marksStale bool
	// strandedUntil is the end of the wait for a host that lost power together with a node.
	strandedUntil time.Duration

	scraped []model.Point
	// For each scrape, planned is the timestamp that the next was to have, and acknowledged when it was, or 0.
	planned      []int64
	acknowledged []time.Duration
	batched      int
	open         []*batch // oldest first

	// A slow agent works off a backlog at twice real time.
	slow      bool
	restUntil time.Duration

	// These make the agent itself a fault. It abandons every upload, or sends at half speed, or is over the series limit.
	abandonsUntil, lagsUntil time.Duration
	refused                  bool
	// failsUnseen says that no watermark can wait for it. Its alerts must be right all the same.
	failsUnseen bool
}

// A style is how an agent batches and retries.
type style struct {
	batchSize, parallel    int
	minBackoff, maxBackoff time.Duration
}

func (t *team) newAgent(host string) *agent {
	w, settings := t.w, t.widest.Settings
	a := &agent{team: t, host: host, home: sim.Pick(w, w.nodes...), every: scrapeEvery}
	a.batchSize, a.parallel = sim.Pick(w, 1, 2, 10), sim.Pick(w, 1, 1, 4)
	a.minBackoff, a.maxBackoff = sim.Pick(w, 250*ms, sec, 4*sec), sim.Pick(w, 5*sec, settings.RetryHorizon()-sendTimeout-sec)
	a.slow = w.OneIn(8)
	if a.slow {
		a.batchSize, a.parallel = 1, 1
	}
	for core := range 1 + w.Rand.IntN(3) {
		a.cores = append(a.cores, model.FromStrings("__name__", "load", "core", fmt.Sprint(core), "host", host))
	}
	a.expectBasicAlerts()
	w.After(2*sec+w.UpTo(scrapeEvery), a.scrape)
	return a
}

func settleAt(a *agent, home *node) *agent {
	a.style = style{batchSize: 100, parallel: 1, minBackoff: 30 * ms, maxBackoff: 5 * sec}
	a.every, a.jitter, a.home = scrapeEvery, 0, home
	return a
}

func (a *agent) scrape() {
	w, gap := a.w, a.every
	if a.jitter > 0 {
		gap += w.UpTo(a.jitter)
	}
	if !a.ended {
		w.After(gap, a.scrape)
	}
	p := model.Point{T: w.clock()}
	switch {
	case w.Now < a.deadUntil, a.ended && !a.marksStale:
		return
	case a.ended:
		w.Reached["stale_marker_sent"]++
		p = staleMarker(p.T)
	case w.Now < a.busyUntil:
		p.V = 1
	}
	a.scraped = append(a.scraped, p)
	a.planned = append(a.planned, w.began.Add(w.Now+gap).UnixMilli())
	a.acknowledged = append(a.acknowledged, 0)
	w.After(w.UpTo(a.widest.Settings.Lateness()/3), a.send)
}

func (a *agent) faulty() bool { return a.abandonsUntil != 0 || a.lagsUntil != 0 || a.refused }

// lagUntil has the agent send one point at a time at half the rate at which it scrapes, and then all that it has left.
func (a *agent) lagUntil(end time.Duration) {
	a.lagsUntil = end
	a.batchSize, a.parallel = 1, 1
	a.w.After(end-a.w.Now, func() { a.batchSize = 100 })
}

// unsent returns the points from the oldest that no node has acknowledged.
func (a *agent) unsent() []model.Point {
	for _, b := range a.open {
		if !b.stored {
			return a.scraped[b.first:]
		}
	}
	return a.scraped[a.batched:]
}

// address is where the next attempt goes, or nil if the load balancer has nowhere to send it.
func (a *agent) address() *life {
	if a.channel != nil {
		return a.channel.peer(a)
	}
	return a.dial()
}

// dial is where a new connection goes.
func (a *agent) dial() *life {
	w := a.w
	if a.roams {
		a.home = sim.Pick(w, w.nodes...)
	}
	if w.pinned || a.direct {
		return a.home.life
	}
	return w.balance()
}

// balance returns the process that the load balancer chooses, or nil.
func (w *world) balance() *life {
	if w.Now < w.balancerDownUntil {
		return nil
	}
	if healthy := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.healthy || w.Now < n.droppedUntil }); len(healthy) > 0 {
		return sim.Pick(w, healthy...).life
	}
	return nil
}

// A batch is some points that are tried, with a backoff of their own, until they are acknowledged.
type batch struct {
	*agent
	first   int // in scraped
	points  []model.Point
	backoff time.Duration
	stored  bool // though the answer that said so was lost
}

func (b *batch) series() (all []model.Series) {
	for _, labels := range b.cores {
		all = append(all, model.Series{Labels: labels, Points: b.points})
	}
	if b.fleet != nil {
		all = append(all, b.probes()...)
	}
	for _, labels := range b.others {
		all = append(all, model.Series{Labels: labels, Points: b.points})
	}
	return all
}

// A request is one attempt.
type request struct {
	*batch
	addressing heartbeat.Addressing
	over       bool
	// abandoned says that the sender hangs up in the middle of the body.
	abandoned bool
	// connected says that it has one of its gateway's connections.
	connected bool
}

func (a *agent) send() {
	for len(a.open) < a.parallel && a.batched < len(a.scraped) && a.w.Now >= a.restUntil {
		b := &batch{agent: a, first: a.batched, points: a.scraped[a.batched:min(a.batched+a.batchSize, len(a.scraped))]}
		a.open, a.batched = append(a.open, b), a.batched+len(b.points)
		b.try()
	}
}

func (b *batch) try() {
	if b.breaker != nil && !b.breaker.admits(b) {
		return
	}
	if r := (&request{batch: b}); b.gateway != nil {
		b.gateway.enqueue(r)
	} else {
		r.start()
	}
}

func (r *request) start() {
	b, w := r.batch, r.w
	l := b.address()
	if l == nil || l.closed {
		r.fail("no connection")
		return
	}
	r.addressing = b.addressingOf(l)
	if (!b.direct && w.Now < l.unreachedUntil) || b.isCutOff() {
		w.After(sendTimeout, func() { r.fail("timeout") })
		return
	}
	r.abandoned = b.abandonNext || w.Now < b.abandonsUntil
	b.abandonNext = false
	l.connections = append(l.connections, func() { r.fail("reset") })
	w.After(sendTimeout, func() { r.fail("timeout") })
	l.after(w.UpTo(w.latency), func() { l.after(max(l.starvedUntil-w.Now, 0), func() { l.accept(r) }) })
}

func (r *request) succeed() {
	r.leaveGateway()
	if r.breaker != nil {
		r.breaker.note(r.batch, false)
	}
	r.over, r.open = true, slices.DeleteFunc(r.open, func(b *batch) bool { return b == r.batch })
	w := r.w
	w.count("delivered_out_of_order", len(r.open) > 0 && r.open[0].first < r.first)
	for i := range r.points {
		r.acknowledged[r.first+i] = w.Now
	}
	if r.backoff > 0 {
		r.retriedAt = w.Now
	}
	rest := w.UpTo(sim.Pick(w, 10*ms, sec))
	if r.slow && len(r.unsent()) > 1 {
		rest, r.restUntil = scrapeEvery/2, w.Now+scrapeEvery/2
		w.trouble(0)
	}
	if w.Now < r.lagsUntil {
		rest, r.restUntil = 2*r.every, w.Now+2*r.every
	}
	w.After(rest, r.send)
}

func (r *request) fail(why string) {
	if r.over {
		return
	}
	if r.failsOver {
		r.home = r.w.nodes[(slices.Index(r.w.nodes, r.home)+1)%len(r.w.nodes)]
	}
	r.leaveGateway()
	r.over, r.backoff = true, min(max(2*r.backoff, r.minBackoff), r.maxBackoff)
	if r.breaker != nil {
		r.breaker.note(r.batch, true)
		return
	}
	r.w.Tell("%s fails to send %v (%s), and waits %v", r.host, r.w.when(r.points[0].T), why, r.backoff)
	r.w.After(r.backoff, r.try)
}
