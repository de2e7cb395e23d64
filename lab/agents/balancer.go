package agents

import (
	"container/list"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// A balancer deals requests to the nodes in turn, as HAProxy does with a maxconn for each server.
//
// Real agents each have their own connection, and those are too many for one process. So each node has an equal share of
// the connections, and a slow node can take no other's. A node that has used its share is passed over, and a request
// waits only while no node has room.
type balancer struct {
	share  int
	queued atomic.Int64

	mu    sync.Mutex
	turn  int
	nodes []backend
	// waiting has a channel for each request that any node may take. It is sent the node.
	waiting list.List
}

type backend struct {
	down bool
	// unwanted is how far the node's weight is below 1, and spared the fraction of its turns that it misses for that.
	unwanted, spared float64
	busy             int
	// waiting is as in balancer, for the requests that only this node may take.
	waiting list.List
	// sessions ends with the requests that are under way.
	sessions    context.Context
	endSessions context.CancelFunc
}

// dropAfter is how many health checks in a row a node must fail for its requests to be ended.
const dropAfter = 5

func newBalancer(nodes, connections int) *balancer {
	b := &balancer{share: max(1, connections/nodes), nodes: make([]backend, nodes)}
	for i := range b.nodes {
		b.nodes[i].sessions, b.nodes[i].endSessions = context.WithCancel(context.Background())
	}
	return b
}

// sessions returns a context that ends if the requests now under way to a node are to be ended.
func (b *balancer) sessions(node int) context.Context {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.nodes[node].sessions
}

func (b *balancer) endSessions(node int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := &b.nodes[node]
	n.endSessions()
	n.sessions, n.endSessions = context.WithCancel(context.Background())
}

// next returns the node whose turn it is among those that are up, or among all if none is. If it must have room, there
// may be none. The caller holds b.mu.
func (b *balancer) next(needsRoom bool) (node int, ok bool) {
	anyUp := false
	for i := range b.nodes {
		anyUp = anyUp || !b.nodes[i].down
	}
	for range b.nodes {
		b.turn = (b.turn + 1) % len(b.nodes)
		n := &b.nodes[b.turn]
		if (anyUp && n.down) || (needsRoom && n.busy >= b.share) {
			continue
		}
		if node, ok = b.turn, true; n.spared == 0 || rand.Float64() >= n.spared {
			break
		}
	}
	return node, ok
}

func (b *balancer) pick() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	node, _ := b.next(false)
	return node
}

// acquire takes one of a node's connections, or one of any node's if that is Balanced. It returns the node, which must be
// released. If the request has to wait, it calls queued first.
func (b *balancer) acquire(ctx context.Context, node int, queued func()) (int, error) {
	b.mu.Lock()
	queue, ok := &b.waiting, false
	if node == Balanced {
		node, ok = b.next(true)
	} else {
		queue, ok = &b.nodes[node].waiting, b.nodes[node].busy < b.share
	}
	if ok {
		b.nodes[node].busy++
		b.mu.Unlock()
		return node, nil
	}
	given := make(chan int, 1)
	place := queue.PushBack(given)
	b.mu.Unlock()
	b.queued.Add(1)
	queued()
	select {
	case node = <-given:
		return node, nil
	case <-ctx.Done():
	}
	b.mu.Lock()
	queue.Remove(place)
	b.mu.Unlock()
	if len(given) > 0 {
		b.release(<-given)
	}
	return node, ctx.Err()
}

func (b *balancer) release(node int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.nodes[node].busy--
	if own := &b.nodes[node].waiting; own.Len() > 0 {
		b.give(own, node)
	}
	b.serveWaiting()
}

func (b *balancer) serveWaiting() {
	for b.waiting.Len() > 0 {
		node, ok := b.next(true)
		if !ok {
			return
		}
		b.give(&b.waiting, node)
	}
}

func (b *balancer) give(queue *list.List, node int) {
	b.nodes[node].busy++
	queue.Remove(queue.Front()).(chan int) <- node
}

// setHealth takes what a health check has found. As in HAProxy, only the ratios of the weights count.
func (b *balancer) setHealth(node int, up bool, weight float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.nodes[node].down, b.nodes[node].unwanted = !up, 1-weight
	heaviest := 0.01
	for i := range b.nodes {
		if n := &b.nodes[i]; !n.down {
			heaviest = max(heaviest, 1-n.unwanted)
		}
	}
	for i := range b.nodes {
		n := &b.nodes[i]
		n.spared = max(0, 1-(1-n.unwanted)/heaviest)
	}
	b.serveWaiting()
}

// wants reports whether a node is up, and takes its turn.
func (b *balancer) wants(node int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.nodes[node].down && rand.Float64() >= b.nodes[node].spared
}
