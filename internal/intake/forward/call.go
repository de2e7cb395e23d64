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
	"github.com/harborlight/tidemark/internal/convoy"
	"github.com/harborlight/tidemark/internal/prefetch"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// A call is cancelled when its node has sent nothing for silenceTimeout. A handler that is alive sends something
	// every progressEvery.
	silenceTimeout = 750 * time.Millisecond
	// Each byte of a message adds timeoutPerByte to that, to allow for slow links.
	timeoutPerByte = 500 * time.Nanosecond
	// A node that timed out may only be far away. So it gets more time on each try, up to maxExtraTimeout, until it
	// answers quickly again.
	maxExtraTimeout = 5 * silenceTimeout

	quickRetry, maxBackoff = 10 * time.Millisecond, 160 * time.Millisecond
	// A leader that says Overtaken may only have been unsure when the message was sent, and knows better for the next.
	overtakenTries = 3
)

var (
	errSilent    = errors.New("it does not answer")
	errAbandoned = errors.New("the message had the points of a request that has ended")
)

// A route is where a message goes. Each class has its own messages.
type route struct {
	node  rpc.NodeID
	class Class
}

// A call is one message to a leader that has not been answered in full.
type call struct {
	route
	id     uint64
	items  []*Item // an element is nil once it has its ack
	bytes  int
	linger time.Duration
	sentAt time.Duration
	// timeout is how long its node may stay silent.
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

// dispatch sends the immediate queues and, if the flush timer has fired, the due queues whose leaders' turn it is. It
// makes one message for each leader and class, or several if they exceed maxMessageBytes. The caller holds fw.mu.
func (fw *Forwarder) dispatch(ctx context.Context, onTimer bool) {
	now := fw.clock.Mono()
	ready := fw.immediate
	for _, q := range fw.immediate {
		q.immediate = false
	}
	if onTimer {
		fw.policy.beginFlush(fw.clock.Now())
		fw.due = slices.DeleteFunc(fw.due, func(q *queue) bool {
			q.due = !fw.policy.isDue(fw.leaders.Leader(q.partition), now)
			if !q.due {
				ready = append(ready, q)
			}
			return !q.due
		})
	}
	loading := map[route]*call{}
	for _, q := range ready {
		q.prefetch()
		items := q.takeSendable(now)
		if len(q.items) > 0 {
			fw.schedule(q, false)
		}
		if len(items) == 0 {
			continue
		}
		to := route{fw.leaderOf(q), q.class}
		c := loading[to]
		for _, item := range items {
			if c == nil {
				c = &call{route: to, sentAt: now, linger: fw.policy.linger(q.class, now, onTimer)}
			}
			c.items = append(c.items, item)
			c.bytes += len(item.Batch) + len(item.Variants)
			if item.request.immediate && !onTimer {
				c.linger = 0
			}
			if c.bytes >= maxMessageBytes {
				fw.startCall(ctx, c)
				c = nil
			}
		}
		loading[to] = c
		clear(items)
	}
	fw.immediate = ready[:0]
	leaders := make([]rpc.NodeID, 0, len(loading))
	for to, c := range loading {
		leaders = append(leaders, to.node)
		if c != nil {
			fw.startCall(ctx, c)
		}
	}
	if onTimer {
		fw.policy.endFlush(leaders, now)
		fw.pace.Store(new(fw.policy.pace(now)))
	}
}

// prefetch begins to fetch what takeSendable will need of each item, one step away from the queue at a time.
func (q *queue) prefetch() {
	if q.failures > 0 { // The items may be thousands, and wait.
		return
	}
	for _, item := range q.items {
		prefetch.Object(item)
	}
	for _, item := range q.items {
		prefetch.Object(item.request)
	}
}

// takeSendable removes and returns the items that may be sent now: all of them, or a single probe if the partition is
// failing. The slice is valid until the next enqueue.
func (q *queue) takeSendable(now time.Duration) []*Item {
	// Asking after a sender takes a system call, so that is done only when something may be sent.
	waits := q.failures > 0 && (q.probe != nil || now < q.retryAt)
	items := slices.DeleteFunc(q.items, func(item *Item) bool {
		return item.request.abandoned || (!waits && item.request.isAbandoned(now))
	})
	switch {
	case q.failures == 0:
		q.items = items[:0]
		return items
	case waits || len(items) == 0:
		q.items = items
		return nil
	}
	q.probe = items[0]
	q.items = items[1:]
	return items[:1]
}

// leaderOf returns the node to send a queue to. It tries another replica instead of an unresponsive node, because that
// node's followers go on naming it as leader until they have elected a new one.
func (fw *Forwarder) leaderOf(q *queue) rpc.NodeID {
	node := fw.leaders.Leader(q.partition)
	if fw.unresponsive[node] {
		fw.leaders.Missed(q.partition, node, 0)
		node = fw.leaders.Leader(q.partition)
	}
	return node
}

// Unresponsive reports whether the last call to a node failed, and it has not answered since.
func (fw *Forwarder) Unresponsive(node rpc.NodeID) bool {
	fw.mu.Lock()
	defer fw.mu.Unlock()
	return fw.unresponsive[node]
}

func (fw *Forwarder) startCall(ctx context.Context, c *call) {
	fw.lastID++
	c.id = fw.lastID
	c.timeout = silenceTimeout + fw.extraTimeout[c.node] + time.Duration(c.bytes)*timeoutPerByte
	fw.inflight[c.id] = c
	callCtx, cancel := context.WithCancelCause(ctx)
	c.cancel = cancel
	fw.messages.Inc()
	fw.goroutines.Go(func() {
		// Reading c.items without the lock is safe here, because no ack can arrive before the message has been sent.
		now := fw.clock.Mono()
		for _, item := range c.items {
			if item.hasSender {
				item.age = now - item.reached + time.Millisecond // The message rounds it down.
			}
		}
		body := appendMessage(make([]byte, 0, c.bytes+(3*len(c.items)+4)*binary.MaxVarintLen32), fw.version(), c.id, c.class, c.linger, c.items)
		response, err := fw.network.Call(rpc.WhenAsked(callCtx, func() { fw.cancelIfAbandoned(c) }), c.node, c.class.connClass(), methodAppend, body)
		if callCtx.Err() != nil && err != nil {
			err = context.Cause(callCtx)
		}
		cancel(nil)
		fw.finishCall(ctx, c, response, err)
	})
}

// cancelIfAbandoned gives a call up if one of its requests is abandoned. The other batches are sent again.
func (fw *Forwarder) cancelIfAbandoned(c *call) {
	fw.mu.Lock()
	defer fw.mu.Unlock()
	now := fw.clock.Mono()
	if slices.ContainsFunc(c.items, func(item *Item) bool { return item != nil && item.request.isAbandoned(now) }) {
		c.cancel(errAbandoned)
	}
}

// handleProgress takes the acks that an append handler sends ahead of its response.
func (fw *Forwarder) handleProgress(from rpc.NodeID, body []byte) {
	id, acks := openResponse(body)
	fw.mu.Lock()
	defer fw.mu.Unlock()
	if c := fw.inflight[id]; c != nil && c.node == from {
		fw.handleAcks(c, acks)
	}
}

// finishCall takes the response to a call, or its error. Every batch that has no ack by now is queued again.
func (fw *Forwarder) finishCall(ctx context.Context, c *call, response []byte, err error) {
	fw.mu.Lock()
	defer fw.mu.Unlock()
	delete(fw.inflight, c.id)
	cause := "no majority of its replicas has confirmed it"
	if err == nil {
		_, acks := openResponse(response)
		fw.handleAcks(c, acks)
		if fw.clock.Mono()-c.sentAt < silenceTimeout/2 {
			delete(fw.extraTimeout, c.node)
		}
	} else {
		cause = fmt.Sprintf("node %v: %v", c.node, err)
		if !fw.unresponsive[c.node] && ctx.Err() == nil && !errors.Is(err, errAbandoned) {
			fw.unresponsive[c.node] = true
			if errors.Is(err, errSilent) {
				fw.extraTimeout[c.node] = min(2*fw.extraTimeout[c.node]+silenceTimeout, maxExtraTimeout)
			}
			fw.goroutines.Go(func() { fw.pingUntilAlive(ctx, c.node) })
		}
	}
	for _, item := range c.items {
		if item != nil {
			item.inDoubt = true
			fw.retry(item, cause)
		}
	}
}

func (fw *Forwarder) handleAcks(c *call, acks *codec.Reader) {
	now := fw.clock.Mono()
	fw.lastHeard[c.route] = now
	var woken convoy.Convoy
	defer woken.Start()
	for acks.Len() > 0 {
		i, ack := readAck(acks)
		if acks.Err() != nil || i >= len(c.items) || c.items[i] == nil {
			continue
		}
		item := c.items[i]
		c.items[i] = nil
		item.inDoubt = item.inDoubt || ack.Outcome.mayFollowStoring()
		switch ack.Outcome {
		case notLeader:
			if ack.leader != c.node {
				fw.leaders.Missed(item.Partition, c.node, ack.leader)
			}
			fw.retry(item, "it has no leader that a majority of its replicas follows")
		case unavailable:
			fw.retry(item, ack.Detail)
		default:
			item.queue.noteAck(c.sentAt, now)
			fw.complete(item, ack, &woken)
		}
	}
}

// complete hands an item's ack to its request. If the item was a probe, the partition works again, and the rest of its
// queue is sent.
func (fw *Forwarder) complete(item *Item, ack Ack, woken *convoy.Convoy) {
	q := item.queue
	s := item.request
	if q.probe == item {
		q.probe = nil
		q.failures = 0
		fw.schedule(q, true)
	}
	if ack.Outcome == Overtaken {
		if item.overtaken++; item.overtaken < overtakenTries {
			fw.enqueue(item, true)
			return
		}
	}
	if ack.Outcome != Stored {
		item.Ack = ack
		s.returned = append(s.returned, item)
	}
	s.outstanding--
	if s.outstanding == 0 || ack.Outcome != Stored {
		s.rouse(woken)
	}
}

// retry queues an item again. The first tries are immediate, because usually the leader has merely moved. The next
// few span an election, and do not wait for a flush. Later ones back off.
func (fw *Forwarder) retry(item *Item, cause string) {
	const eagerTries, quickTries = 2, 14
	q := item.queue
	if q.probe == item || q.failures == 0 {
		q.probe = nil
		q.cause = cause
		q.failures++
		q.retryAt = fw.clock.Mono() + min(time.Duration(max(0, q.failures-quickTries))*flushInterval/2, maxBackoff)
		for _, waiting := range q.items {
			waiting.request.failing = q
		}
		if q.failures > eagerTries && q.failures <= quickTries {
			fw.scheduleSoon(q)
		}
	}
	fw.retries.Inc()
	fw.enqueue(item, q.failures <= eagerTries)
}

// scheduleSoon has a queue sent within quickRetry. A node's partitions fail together, so they share a timer and a message.
func (fw *Forwarder) scheduleSoon(q *queue) {
	if fw.soon = append(fw.soon, q); len(fw.soon) > 1 {
		return
	}
	time.AfterFunc(quickRetry, func() {
		fw.mu.Lock()
		defer fw.mu.Unlock()
		for _, q := range fw.soon {
			fw.schedule(q, true)
		}
		fw.soon = nil
	})
}

func (fw *Forwarder) cancelSilentCalls() {
	now := fw.clock.Mono()
	for _, c := range fw.inflight {
		quiet := now - max(c.sentAt, fw.lastHeard[c.route])
		if quiet > c.timeout || now-c.sentAt > Timeout {
			c.cancel(errSilent)
		}
	}
}

// pingUntilAlive sends empty messages to an unresponsive node, and clears that mark when it answers. It also clears it
// after a while without an answer; if the node is still down, the next batch for it finds that out.
func (fw *Forwarder) pingUntilAlive(ctx context.Context, node rpc.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, 3*Timeout)
	defer cancel()
	for ctx.Err() == nil {
		if _, err := fw.network.Call(ctx, node, rpc.Write, methodAppend, appendMessage(nil, fw.version(), 0, Live, 0, nil)); err == nil {
			break
		}
		clock.Sleep(ctx, maxBackoff)
	}
	fw.mu.Lock()
	defer fw.mu.Unlock()
	delete(fw.unresponsive, node)
}
