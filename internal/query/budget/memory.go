package budget

import (
	"sync"
	"sync/atomic"
)

// NodeMemory is the one Limit that is not the query's fault: it would have been within the pool, had the node any room.
const NodeMemory = "node_memory"

// pocketMoney is what each query may use without asking, so that small queries are
// never refused because of large ones. A full house of them must fit a small node too.
func (m *Memory) pocketMoney() int64 { return min(1<<20, m.size/256) }

// Memory is the bytes that a node's queries may hold between them. A tenant may
// hold as much as it leaves free: half if it is alone, and a third each for two.
// So there is always room for a newcomer, and the greediest is refused first.
type Memory struct {
	// NodeFree, if set, says how much the whole node has left. The pool shrinks to half of it.
	NodeFree func() int64

	size int64

	mu   sync.Mutex
	free int64
	held map[string]int64
}

// NewMemory returns a pool of size bytes.
func NewMemory(size int64) *Memory {
	return &Memory{size: size, free: size, held: map[string]int64{}}
}

// Most is the most that one query can ever hold.
func (m *Memory) Most() int64 { return m.size / 2 }

// Used is how much is held now.
func (m *Memory) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.size - m.free
}

// Lease is one query's memory. It is safe for concurrent use.
type Lease struct {
	pool   *Memory
	tenant string
	asked  atomic.Int64

	held     int64 // guarded by pool.mu
	released bool
}

// Lease starts an empty Lease.
func (m *Memory) Lease(tenant string) *Lease { return &Lease{pool: m, tenant: tenant} }

// Grow accounts for n more bytes, or refuses them.
func (l *Lease) Grow(n int64) error {
	if n == 0 || l.asked.Add(n) <= l.pool.pocketMoney() {
		return nil
	}
	m := l.pool
	m.mu.Lock()
	defer m.mu.Unlock()
	if l.released {
		return nil
	}
	free, used, tight := m.free, m.size-m.free, false
	if m.NodeFree != nil {
		left := m.NodeFree()
		free, tight = max(0, min(free, left/2-used)), left+used < m.size/2
	}
	if held := m.held[l.tenant]; n > (free-held)/2 {
		if tight && n <= (m.free-held)/2 {
			return Exceeded(NodeMemory, "other work has filled a node's memory; try again shortly")
		}
		return Exceeded("memory", "it needs over %d MiB on one node, where this tenant's other queries hold %d MiB and %d MiB are free; select fewer series, aggregate, or use a shorter range or a longer step",
			(l.held+n)>>20, (held-l.held)>>20, free>>20)
	}
	l.held += n
	m.held[l.tenant] += n
	m.free -= n
	return nil
}

// Release gives everything back for good.
func (l *Lease) Release() {
	m := l.pool
	m.mu.Lock()
	defer m.mu.Unlock()
	m.free += l.held
	if m.held[l.tenant] -= l.held; m.held[l.tenant] == 0 {
		delete(m.held, l.tenant)
	}
	l.held, l.released = 0, true
}
