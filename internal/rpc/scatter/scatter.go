// Package scatter does scatter-gather: it asks the replicas of many items at once, and stops when the answers are good enough.
//
// It is for questions that any replica may answer, and that may be asked twice: how far a
// watermark or a rule has got, how many series a shard has. Reads of points need more, and
// have query/probe and query/fanout.
//
// Invariants:
//   - A node gets one call for all the items that it is asked about at one time.
//   - A node that is silent costs at most Hedge or Timeout, if another has an answer.
//   - Run returns by the end of its context, and cancels the calls that it leaves behind.
package scatter

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
)

// Quality is how good the answers about one item are so far. It never decreases.
type Quality int

const (
	// Unknown means that there is no usable answer. Run waits until every replica has answered or failed.
	Unknown Quality = iota
	// Known means that there is a usable answer. Run waits up to Timeout for a better one.
	Known
	// Final needs no other answer.
	Final
)

// A Gather describes one kind of scatter-gather request. All its functions but Ask run on Run's goroutine.
type Gather[Item, Answer any] struct {
	// Replicas lists the nodes that can answer for an item, the likeliest first.
	Replicas func(Item) []rpc.NodeID
	Ask      func(ctx context.Context, node rpc.NodeID, items []Item) (Answer, error)
	// Take receives what each successful Ask was given, and what it returned.
	Take    func(items []Item, answer Answer)
	Quality func(Item) Quality

	// Hedge, unless zero, is how long each item's first replica is the only one asked.
	Hedge time.Duration
	// Timeout is how long Run waits for better answers about items that are Known.
	Timeout time.Duration
}

type reply[Item, Answer any] struct {
	items  []Item
	answer Answer
	err    error
}

// Run asks about the items that are not Final, until the answers are good enough or no more can come.
func (c Gather[Item, Answer]) Run(ctx context.Context, items []Item) {
	unfinished := c.skip(items, Final)
	if len(unfinished) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply[Item, Answer])
	asked := make([]rpc.NodeID, len(unfinished))
	items, unknown := unfinished, unfinished
	pending := c.send(ctx, items, asked, c.Hedge > 0, replies)
	timeout := time.After(c.Timeout)
	hedge := (<-chan time.Time)(nil)
	if c.Hedge > 0 {
		hedge = time.After(c.Hedge)
	}
	for len(unfinished) > 0 && (timeout != nil || len(unknown) > 0) {
		if pending == 0 && hedge != nil {
			hedge = nil
			pending = c.send(ctx, items, asked, false, replies)
		}
		if pending == 0 {
			return
		}
		select {
		case r := <-replies:
			pending--
			if r.err == nil {
				c.Take(r.items, r.answer)
			}
		case <-hedge:
			hedge = nil
			pending += c.send(ctx, items, asked, false, replies)
		case <-timeout:
			timeout = nil
		case <-ctx.Done():
			return
		}
		unfinished, unknown = c.skip(unfinished, Final), c.skip(unknown, Known)
	}
}

// skip returns the items from the first whose quality is below want.
func (c Gather[Item, Answer]) skip(items []Item, want Quality) []Item {
	for len(items) > 0 && c.Quality(items[0]) >= want {
		items = items[1:]
	}
	return items
}

// send asks either the first replica of each item, which it notes in asked, or all but that one. It returns the number of calls.
func (c Gather[Item, Answer]) send(
	ctx context.Context, items []Item, asked []rpc.NodeID, firstOnly bool, replies chan<- reply[Item, Answer],
) int {
	byNode := map[rpc.NodeID][]Item{}
	for i, item := range items {
		if c.Quality(item) == Final {
			continue
		}
		for _, node := range c.Replicas(item) {
			if node != asked[i] {
				byNode[node] = append(byNode[node], item)
			}
			if firstOnly {
				asked[i] = node
				break
			}
		}
	}
	for node, items := range byNode {
		go func() {
			answer, err := c.Ask(ctx, node, items)
			select {
			case replies <- reply[Item, Answer]{items, answer, err}:
			case <-ctx.Done():
			}
		}()
	}
	return len(byNode)
}

// First returns the first answer that any of the nodes gives. It asks the first of them,
// and all the others if that one fails or takes longer than hedge.
func First[Answer any](
	ctx context.Context, nodes []rpc.NodeID, hedge time.Duration, ask func(context.Context, rpc.NodeID) (Answer, error),
) (first Answer, ok bool) {
	type whole struct{}
	Gather[whole, Answer]{
		Replicas: func(whole) []rpc.NodeID { return nodes },
		Ask:      func(ctx context.Context, node rpc.NodeID, _ []whole) (Answer, error) { return ask(ctx, node) },
		Take:     func(_ []whole, answer Answer) { first, ok = answer, true },
		Quality:  func(whole) Quality { return QualityOf(ok, ok) },
		Hedge:    hedge,
	}.Run(ctx, []whole{{}})
	return first, ok
}

// QualityOf returns the quality of an item that is known, settled, or neither.
func QualityOf(known, final bool) Quality {
	switch {
	case final:
		return Final
	case known:
		return Known
	}
	return Unknown
}
