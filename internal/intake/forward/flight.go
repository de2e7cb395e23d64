package forward

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// A node that has said nothing for this long is given up. A desk speaks every progressEvery.
	silence = 750 * time.Millisecond
	// Each byte of a message earns it this much longer, for slow links.
	silencePerByte = 500 * time.Nanosecond
	// A node that was given up may only be far away. It gets more time on each try, up to this, until it is quick again.
	maxSlack = 5 * silence

	maxBackoff = 160 * time.Millisecond
)

var errSilent = errors.New("it does not answer")

type route struct {
	node  rpc.NodeID
	class Class
}

// A flight is one message that has not been answered in full.
type flight struct {
	route
	id      uint64
	items   []*Item // nil once settled
	bytes   int
	company time.Duration
	sentAt  time.Duration
	cancel  context.CancelCauseFunc
}

// dispatch sends the prompt queues, and on a beat the due ones too.
func (c *Forwarder) dispatch(ctx context.Context, onBeat bool) {
	now := c.clock.Mono()
	ready := c.prompt
	for _, q := range c.prompt {
		q.prompt = false
	}
	if onBeat {
		c.tempo.strike(c.clock.Now())
		c.due = slices.DeleteFunc(c.due, func(q *queue) bool {
			q.due = !c.tempo.serves(c.leaders.Leader(q.partition), now)
			if !q.due {
				ready = append(ready, q)
			}
			return !q.due
		})
	}
	loading := map[route]*flight{}
	for _, q := range ready {
		items := q.leaving(now)
		if len(q.items) > 0 {
			c.schedule(q, false)
		}
		if len(items) == 0 {
			continue
		}
		to := route{c.leaderOf(q), q.class}
		f := loading[to]
		for _, item := range items {
			if f == nil {
				f = &flight{route: to, sentAt: now, company: c.tempo.company(now, onBeat)}
			}
			f.items = append(f.items, item)
			f.bytes = f.bytes + len(item.Batch)
			if item.shipment.hurry && !onBeat {
				f.company = 0
			}
			if f.bytes >= maxMessageBytes {
				c.launch(ctx, f)
				f = nil
			}
		}
		loading[to] = f
		clear(items)
	}
	c.prompt = ready[:0]
	leaders := make([]rpc.NodeID, 0, len(loading))
	for to, f := range loading {
		leaders = append(leaders, to.node)
		if f != nil {
			c.launch(ctx, f)
		}
	}
	if onBeat {
		c.tempo.sent(leaders, now)
	}
}

// leaving takes the items that may go now. They are valid until the next enqueue.
func (q *queue) leaving(now time.Duration) []*Item {
	items := slices.DeleteFunc(q.items, func(item *Item) bool { return item.shipment.abandoned })
	switch {
	case q.failures == 0:
		q.items = items[:0]
		return items
	case q.scout != nil || now < q.retryAt || len(items) == 0:
		q.items = items
		return nil
	}
	q.scout = items[0]
	q.items = items[1:]
	return items[:1]
}

// leaderOf passes over a silent node. Its followers name it until they have elected another.
func (c *Forwarder) leaderOf(q *queue) rpc.NodeID {
	node := c.leaders.Leader(q.partition)
	if c.silent[node] {
		c.leaders.Missed(q.partition, node, 0)
		node = c.leaders.Leader(q.partition)
	}
	return node
}

func (c *Forwarder) launch(ctx context.Context, f *flight) {
	c.lastID++
	f.id = c.lastID
	c.flights[f.id] = f
	call, cancel := context.WithCancelCause(ctx)
	f.cancel = cancel
	c.messages.Inc()
	c.goroutine.Go(func() {
		// No receipt can touch f.items before the message has been sent.
		body := appendMessage(make([]byte, 0, f.bytes+(len(f.items)+4)*binary.MaxVarintLen32), f.id, f.class, f.company, f.items)
		answer, err := c.network.Call(call, f.node, f.class.lane(), methodDeliver, body)
		if call.Err() != nil && err != nil {
			err = context.Cause(call)
		}
		cancel(nil)
		c.land(ctx, f, answer, err)
	})
}

// progress takes the receipts that a desk sends ahead of its answer.
func (c *Forwarder) progress(from rpc.NodeID, body []byte) {
	id, receipts := openAnswer(body)
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.flights[id]; f != nil && f.node == from {
		c.takeReceipts(f, receipts)
	}
}

// land ends a flight. Whatever it has no receipt for is sent again.
func (c *Forwarder) land(ctx context.Context, f *flight, answer []byte, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.flights, f.id)
	cause := "no majority of its replicas has confirmed it"
	if err == nil {
		_, receipts := openAnswer(answer)
		c.takeReceipts(f, receipts)
		if c.clock.Mono()-f.sentAt < silence/2 {
			delete(c.slack, f.node)
		}
	} else {
		cause = fmt.Sprintf("node %v: %v", f.node, err)
		if !c.silent[f.node] && ctx.Err() == nil {
			c.silent[f.node] = true
			if errors.Is(err, errSilent) {
				c.slack[f.node] = min(2*c.slack[f.node]+silence, maxSlack)
			}
			c.goroutine.Go(func() { c.awaitReturn(ctx, f.node) })
		}
	}
	for _, item := range f.items {
		if item != nil {
			c.retry(item, cause)
		}
	}
}

func (c *Forwarder) takeReceipts(f *flight, receipts *codec.Reader) {
	c.heard[f.route] = c.clock.Mono()
	for receipts.Len() > 0 {
		i, receipt := readReceipt(receipts)
		if receipts.Err() != nil || i >= len(f.items) || f.items[i] == nil {
			continue
		}
		item := f.items[i]
		f.items[i] = nil
		switch receipt.Outcome {
		case elsewhere:
			if receipt.leader != f.node {
				c.leaders.Missed(item.Partition, f.node, receipt.leader)
			}
			c.retry(item, "it has no leader that a majority of its replicas follows")
		case trouble:
			c.retry(item, receipt.Detail)
		default:
			c.settle(item, receipt)
		}
	}
}

func (c *Forwarder) settle(item *Item, receipt Ack) {
	q := item.queue
	s := item.shipment
	if q.scout == item {
		q.scout, q.failures = nil, 0
		c.schedule(q, true)
	}
	if receipt.Outcome != Stored {
		item.Ack = receipt
		s.returned = append(s.returned, item)
	}
	s.out--
	if s.out == 0 || receipt.Outcome != Stored {
		signal(s.wake)
	}
}

// retry queues an item again. A leader that has merely moved is followed at once.
func (c *Forwarder) retry(item *Item, cause string) {
	const eagerTries = 2
	q := item.queue
	if q.scout == item || q.failures == 0 {
		q.scout = nil
		q.cause = cause
		q.failures = q.failures + 1
		q.retryAt = c.clock.Mono() + min(time.Duration(max(0, q.failures-eagerTries))*beat/2, maxBackoff)
		for _, waiting := range q.items {
			waiting.shipment.failing = q
		}
	}
	c.retries.Inc()
	c.enqueue(item, q.failures <= eagerTries)
}

func (c *Forwarder) abandonSilent() {
	now := c.clock.Mono()
	for _, f := range c.flights {
		quiet := now - max(f.sentAt, c.heard[f.route])
		if quiet > silence+c.slack[f.node]+time.Duration(f.bytes)*silencePerByte || now-f.sentAt > Timeout {
			f.cancel(errSilent)
		}
	}
}

// awaitReturn sends a silent node empty messages until it answers one. After a
// while it gives up, and then the next parcel for that node finds out.
func (c *Forwarder) awaitReturn(ctx context.Context, node rpc.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, 3*Timeout)
	defer cancel()
	for ctx.Err() == nil {
		if _, err := c.network.Call(ctx, node, rpc.Write, methodDeliver, appendMessage(nil, 0, Live, 0, nil)); err == nil {
			break
		}
		clock.Sleep(ctx, maxBackoff)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.silent, node)
}
