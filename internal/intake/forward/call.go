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
	silenceTimeout = 750 * time.Millisecond
	// Each byte of a message earns it this much longer, for slow links.
	timeoutPerByte = 500 * time.Nanosecond
	// A node that was given up may only be far away. It gets more time on each try, up to this, until it is quick again.
	maxExtraTimeout = 5 * silenceTimeout

	maxBackoff = 160 * time.Millisecond
)

var errSilent = errors.New("it does not answer")

type route struct {
	node  rpc.NodeID
	class Class
}

// A call is one message that has not been answered in full.
type call struct {
	route
	id     uint64
	items  []*Item // nil once settled
	bytes  int
	linger time.Duration
	sentAt time.Duration
	cancel context.CancelCauseFunc
}

// dispatch sends the prompt queues, and on a beat the due ones too.
func (c *Forwarder) dispatch(ctx context.Context, onTimer bool) {
	now := c.clock.Mono()
	ready := c.immediate
	for _, q := range c.immediate {
		q.immediate = false
	}
	if onTimer {
		c.policy.beginFlush(c.clock.Now())
		c.due = slices.DeleteFunc(c.due, func(q *queue) bool {
			q.due = !c.policy.isDue(c.leaders.Leader(q.partition), now)
			if !q.due {
				ready = append(ready, q)
			}
			return !q.due
		})
	}
	loading := map[route]*call{}
	for _, q := range ready {
		items := q.takeSendable(now)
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
				f = &call{route: to, sentAt: now, linger: c.policy.linger(now, onTimer)}
			}
			f.items = append(f.items, item)
			f.bytes = f.bytes + len(item.Batch)
			if item.request.immediate && !onTimer {
				f.linger = 0
			}
			if f.bytes >= maxMessageBytes {
				c.startCall(ctx, f)
				f = nil
			}
		}
		loading[to] = f
		clear(items)
	}
	c.immediate = ready[:0]
	leaders := make([]rpc.NodeID, 0, len(loading))
	for to, f := range loading {
		leaders = append(leaders, to.node)
		if f != nil {
			c.startCall(ctx, f)
		}
	}
	if onTimer {
		c.policy.endFlush(leaders, now)
	}
}

// takeSendable takes the items that may go now. They are valid until the next enqueue.
func (q *queue) takeSendable(now time.Duration) []*Item {
	items := slices.DeleteFunc(q.items, func(item *Item) bool { return item.request.abandoned })
	switch {
	case q.failures == 0:
		q.items = items[:0]
		return items
	case q.probe != nil || now < q.retryAt || len(items) == 0:
		q.items = items
		return nil
	}
	q.probe = items[0]
	q.items = items[1:]
	return items[:1]
}

// leaderOf passes over a silent node. Its followers name it until they have elected another.
func (c *Forwarder) leaderOf(q *queue) rpc.NodeID {
	node := c.leaders.Leader(q.partition)
	if c.unresponsive[node] {
		c.leaders.Missed(q.partition, node, 0)
		node = c.leaders.Leader(q.partition)
	}
	return node
}

func (c *Forwarder) startCall(ctx context.Context, f *call) {
	c.lastID++
	f.id = c.lastID
	c.inflight[f.id] = f
	callCtx, cancel := context.WithCancelCause(ctx)
	f.cancel = cancel
	c.messages.Inc()
	c.goroutines.Go(func() {
		// No receipt can touch f.items before the message has been sent.
		body := appendMessage(make([]byte, 0, f.bytes+(len(f.items)+4)*binary.MaxVarintLen32), f.id, f.class, f.linger, f.items)
		response, err := c.network.Call(callCtx, f.node, f.class.connClass(), methodAppend, body)
		if callCtx.Err() != nil && err != nil {
			err = context.Cause(callCtx)
		}
		cancel(nil)
		c.finishCall(ctx, f, response, err)
	})
}

// handleProgress takes the receipts that a desk sends ahead of its answer.
func (c *Forwarder) handleProgress(from rpc.NodeID, body []byte) {
	id, acks := openResponse(body)
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.inflight[id]; f != nil && f.node == from {
		c.handleAcks(f, acks)
	}
}

// finishCall ends a flight. Whatever it has no receipt for is sent again.
func (c *Forwarder) finishCall(ctx context.Context, f *call, response []byte, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.inflight, f.id)
	cause := "no majority of its replicas has confirmed it"
	if err == nil {
		_, acks := openResponse(response)
		c.handleAcks(f, acks)
		if c.clock.Mono()-f.sentAt < silenceTimeout/2 {
			delete(c.extraTimeout, f.node)
		}
	} else {
		cause = fmt.Sprintf("node %v: %v", f.node, err)
		if !c.unresponsive[f.node] && ctx.Err() == nil {
			c.unresponsive[f.node] = true
			if errors.Is(err, errSilent) {
				c.extraTimeout[f.node] = min(2*c.extraTimeout[f.node]+silenceTimeout, maxExtraTimeout)
			}
			c.goroutines.Go(func() { c.pingUntilAlive(ctx, f.node) })
		}
	}
	for _, item := range f.items {
		if item != nil {
			c.retry(item, cause)
		}
	}
}

func (c *Forwarder) handleAcks(f *call, acks *codec.Reader) {
	c.lastHeard[f.route] = c.clock.Mono()
	for acks.Len() > 0 {
		i, ack := readAck(acks)
		if acks.Err() != nil || i >= len(f.items) || f.items[i] == nil {
			continue
		}
		item := f.items[i]
		f.items[i] = nil
		switch ack.Outcome {
		case notLeader:
			if ack.leader != f.node {
				c.leaders.Missed(item.Partition, f.node, ack.leader)
			}
			c.retry(item, "it has no leader that a majority of its replicas follows")
		case unavailable:
			c.retry(item, ack.Detail)
		default:
			c.complete(item, ack)
		}
	}
}

func (c *Forwarder) complete(item *Item, ack Ack) {
	q := item.queue
	s := item.request
	if q.probe == item {
		q.probe, q.failures = nil, 0
		c.schedule(q, true)
	}
	if ack.Outcome != Stored {
		item.Ack = ack
		s.returned = append(s.returned, item)
	}
	s.outstanding--
	if s.outstanding == 0 || ack.Outcome != Stored {
		signal(s.wake)
	}
}

// retry queues an item again. A leader that has merely moved is followed at once.
func (c *Forwarder) retry(item *Item, cause string) {
	const eagerTries = 2
	q := item.queue
	if q.probe == item || q.failures == 0 {
		q.probe = nil
		q.cause = cause
		q.failures = q.failures + 1
		q.retryAt = c.clock.Mono() + min(time.Duration(max(0, q.failures-eagerTries))*flushInterval/2, maxBackoff)
		for _, waiting := range q.items {
			waiting.request.failing = q
		}
	}
	c.retries.Inc()
	c.enqueue(item, q.failures <= eagerTries)
}

func (c *Forwarder) cancelSilentCalls() {
	now := c.clock.Mono()
	for _, f := range c.inflight {
		quiet := now - max(f.sentAt, c.lastHeard[f.route])
		if quiet > silenceTimeout+c.extraTimeout[f.node]+time.Duration(f.bytes)*timeoutPerByte || now-f.sentAt > Timeout {
			f.cancel(errSilent)
		}
	}
}

// pingUntilAlive sends a silent node empty messages until it answers one. After a
// while it gives up, and then the next parcel for that node finds out.
func (c *Forwarder) pingUntilAlive(ctx context.Context, node rpc.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, 3*Timeout)
	defer cancel()
	for ctx.Err() == nil {
		if _, err := c.network.Call(ctx, node, rpc.Write, methodAppend, appendMessage(nil, 0, Live, 0, nil)); err == nil {
			break
		}
		clock.Sleep(ctx, maxBackoff)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.unresponsive, node)
}
