// Package resultcache keeps the answers to large range queries, so that a panel which is refreshed need compute only
// its newest steps.
//
// The usual results cache trusts that old data does not change, and is wrong after a late point or a deletion. Here
// nothing is trusted. The nodes that compute the newest steps also say how far back anything has changed since the
// entry was made, and the old steps are used only if they lie before that.
//
// Invariants:
//   - An entry never changes once it has been put.
//   - Entries take their memory from a budget.Pool, so no tenant has more than its share. One that does not fit is not kept.
package resultcache

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
)

// keepFor is how long an entry outlives its last refresh. A load balancer gives each node only some of a panel's refreshes.
const keepFor = 15 * time.Minute

// A Key is everything that an answer's value at some time depends on, besides the points.
type Key struct {
	Tenant string
	// Generation tells a tenant from an earlier one of its name.
	Generation uint64
	ShardSize  int
	// Revision is that of the tenant's settings. The retention alone would not do: points expire while it is lowered, and
	// stay away when it is raised again.
	Revision       uint64
	Expr, Filter   string
	Step, Lookback time.Duration
	// Partition is for an entry that has only the points of one.
	Partition int
}

// Sized is a pointer to an entry.
type Sized interface {
	comparable
	Bytes() int64
}

// A Cache is safe for concurrent use.
type Cache[E Sized] struct {
	clock  clock.Clock
	memory *budget.Pool

	mu      sync.Mutex
	entries *simplelru.LRU[Key, kept[E]] // in the order in which they were put
}

type kept[E Sized] struct {
	entry   E
	bytes   int64
	expires time.Duration
}

// New returns an empty Cache.
func New[E Sized](c clock.Clock, memory *budget.Pool) *Cache[E] {
	release := func(key Key, k kept[E]) { memory.Give(budget.Holder{Tenant: key.Tenant}, k.bytes) }
	entries, _ := simplelru.NewLRU(math.MaxInt, release) // It fails only for a size of 0.
	return &Cache[E]{clock: c, memory: memory, entries: entries}
}

// Get returns nil if there is no entry.
func (c *Cache[E]) Get(key Key) E {
	c.mu.Lock()
	defer c.mu.Unlock()
	k, _ := c.entries.Peek(key)
	return k.entry
}

// Put replaces a key's entry. If the new one is nil, or the tenant has no room for it, the key is left with none.
func (c *Cache[E]) Put(key Key, e E) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Remove(key)
	if e == *new(E) {
		return
	}
	bytes := e.Bytes() + int64(len(key.Expr)+len(key.Filter))
	if c.memory.Take(budget.Holder{Tenant: key.Tenant}, bytes) {
		c.entries.Add(key, kept[E]{entry: e, bytes: bytes, expires: c.clock.Mono() + keepFor})
	}
}

// Trim drops the entries that have expired, and the oldest of the others while the pool has shrunk below what they take.
func (c *Cache[E]) Trim() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		_, oldest, ok := c.entries.GetOldest()
		if !ok || (c.clock.Mono() < oldest.expires && c.memory.Used() <= c.memory.Size()) {
			return
		}
		c.entries.RemoveOldest()
	}
}
