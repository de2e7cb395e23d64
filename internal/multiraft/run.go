package multiraft

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft/core"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/wakeup"
)

// Run works until ctx ends, and then closes the machines and returns nil. It
// returns sooner if the disk fails, or can't be trusted (ErrStaleDisk, ErrDamaged).
func (h *Host) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	h.running = ctx
	for _, p := range h.pools {
		p.start(&workers)
	}
	h.loop(ctx)
	// The stopped node refuses what is left, and starts no job for it.
	h.inbox.close()
	h.feed(h.inbox.swap(nil))
	h.node.Process()
	for _, p := range h.pools {
		p.stop()
	}
	workers.Wait()
	return errors.Join(h.node.Err(), h.node.Close())
}

func (h *Host) loop(ctx context.Context) {
	var (
		ticker     = time.NewTicker(core.TickInterval)
		flushTimer = time.NewTimer(0)
		stop       = ctx.Done()
		inputs     []input
	)
	defer ticker.Stop()
	defer flushTimer.Stop()
	for !h.node.Done() {
		var tick time.Time
		select {
		case <-h.inbox.wake:
		case <-flushTimer.C:
		case tick = <-ticker.C:
		case <-stop:
			stop = nil
			h.node.Stop()
		}
		// What has arrived goes first, so that a node which was starved does not take its peers for silent.
		inputs = h.inbox.swap(inputs)
		h.feed(inputs)
		if wait := h.flushWithin(MaxLinger); wait <= 0 {
			h.metrics.flushed.Observe(float64(h.node.Queued()))
			h.node.Flush()
			h.flushAt = never
		} else if wait != never {
			flushTimer.Reset(wait)
		}
		if !tick.IsZero() {
			h.node.Tick(time.Since(tick))
			h.metrics.stats.Store(new(h.node.Stats()))
		}
		h.node.Process()
		for _, p := range h.pools {
			p.dispatch()
		}
	}
}

// flushWithin brings the flush of the queued proposals forward, if there are any, and returns the time until then.
func (h *Host) flushWithin(wait time.Duration) time.Duration {
	if h.node.Queued() == 0 {
		return never
	}
	now := h.cfg.Clock.Mono()
	h.flushAt = min(h.flushAt, now+wait)
	return h.flushAt - now
}

func (h *Host) feed(inputs []input) {
	for _, in := range inputs {
		switch {
		case in.run != nil:
			in.run()
		case in.done != nil:
			h.node.Propose(in.group, in.data, in.done)
			if h.cfg.Critical(in.group) {
				h.flushWithin(0)
			}
		default:
			h.node.Receive(in.from, in.data)
		}
	}
	clear(inputs)
}

// environment is the real world, as the core sees it.
type environment struct{ h *Host }

func (e environment) Send(to rpc.NodeID, connClass rpc.Class, body []byte) {
	method := methodRaft
	if connClass == rpc.Bulk {
		method = methodSnapshot
	}
	e.h.cfg.Network.Send(to, connClass, method, body)
}

func (e environment) Go(q core.Queue, work, then func()) {
	if write := work; q == core.QueueWAL {
		work = func() {
			began := e.h.cfg.Clock.Mono()
			write()
			e.h.metrics.writes.Observe((e.h.cfg.Clock.Mono() - began).Seconds())
		}
	}
	e.h.pools[q].add(job{work, then})
}

// input is a function to run, or else a proposal, or else a message batch.
type input struct {
	run   func()
	done  func(any, error)
	group Group
	from  rpc.NodeID
	data  []byte
}

// inbox is where inputs wait for the loop.
type inbox struct {
	wake wakeup.Signal

	mu           sync.Mutex
	inputs       []input
	bytes, limit int64
	closed       bool
}

func newInbox(limit int64) *inbox { return &inbox{wake: wakeup.New(), limit: limit} }

// offer adds an input from outside, unless too many are waiting.
func (b *inbox) offer(in input) error {
	const overhead = 256
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.closed:
		return &NotLeader{}
	case b.bytes > b.limit:
		return ErrBusy
	}
	b.bytes += int64(len(in.data)) + overhead
	b.inputs = append(b.inputs, in)
	b.notify()
	return nil
}

// post adds a function to run, and reports whether it will be.
func (b *inbox) post(run func()) bool {
	defer b.notify()
	return b.postQuietly(run)
}

// postQuietly is post without waking the loop.
func (b *inbox) postQuietly(run func()) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.closed {
		b.inputs = append(b.inputs, input{run: run})
	}
	return !b.closed
}

func (b *inbox) notify() { b.wake.Send() }

func (b *inbox) swap(spare []input) []input {
	b.mu.Lock()
	defer b.mu.Unlock()
	inputs := b.inputs
	b.inputs = spare[:0]
	b.bytes = 0
	return inputs
}

func (b *inbox) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
}
