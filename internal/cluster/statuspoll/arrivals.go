package statuspoll

import (
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A Forecast says what a resharding would move out of one partition.
type Forecast struct {
	// To counts the active series that would go to each other partition, and BytesEach is the memory of one.
	To        map[model.Partition]int `json:"to,omitempty"`
	BytesEach int64                   `json:"bytes_each,omitempty"`
	// Fenced is the largest shard size for which the partition has a fence.
	Fenced int `json:"fenced,omitempty"`
}

// An Arrival is the series that a resharding moves into one partition.
type Arrival struct {
	Tenant    string          `json:"tenant"`
	Partition model.Partition `json:"partition"`
	// ShardSize is the size to which the tenant is resharded.
	ShardSize int   `json:"shard_size"`
	Series    int   `json:"series"`
	Bytes     int64 `json:"bytes"`
}

// A Wait is a resharding that has not begun, because a node has no room for the series that it would get.
type Wait struct {
	Tenant     string `json:"tenant"`
	Partitions int    `json:"partitions"`
	// Node is the URL of the node that would be fullest, and Peak the fraction of its memory that it would need.
	Node string  `json:"node"`
	Peak float64 `json:"peak"`
}

const (
	// longestAwaited bounds the time for which a node keeps room. By then a series that has not come is idle.
	longestAwaited = 30 * time.Minute
	// A resharding that has no span after beginsWithin has failed to begin. Its next try must find the room free.
	beginsWithin = 30 * time.Second
)

// Awaited keeps the Arrivals that a node has been told of. It is safe for concurrent use, and its zero value is ready.
type Awaited struct {
	mu  sync.Mutex
	all []awaited
}

type awaited struct {
	Arrival
	// had is how many series the partition had when the node was told.
	had    int
	toldAt time.Duration
}

func (a awaited) isOver(spans []tenant.Span, now time.Duration) bool {
	i := slices.IndexFunc(spans, func(s tenant.Span) bool { return s.ShardSize >= a.ShardSize })
	if i < 0 {
		return now-a.toldAt > beginsWithin
	}
	return spans[i].Settled != 0 || now-a.toldAt > longestAwaited
}

// ActiveSeries counts a tenant's series in this node's replica of a partition, and is false if there is none.
type ActiveSeries func(p model.Partition, tenant string) (int, bool)

// Note takes in a request's Arrivals. They replace what an earlier try at the same resharding has said.
func (w *Awaited) Note(q Request, active ActiveSeries, now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, a := range q.Arrivals {
		w.all = slices.DeleteFunc(w.all, func(old awaited) bool { return old.Tenant == a.Tenant && old.Partition == a.Partition })
		if had, ok := active(a.Partition, a.Tenant); ok && a.Series > 0 {
			w.all = append(w.all, awaited{a, had, now})
		}
	}
}

// Bytes returns the memory of the series that have yet to come. It forgets the reshardings that are over, going by
// the tenants' spans.
func (w *Awaited) Bytes(active ActiveSeries, spansOf func(id string) []tenant.Span, now time.Duration) (bytes int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = slices.DeleteFunc(w.all, func(a awaited) bool {
		has, ok := active(a.Partition, a.Tenant)
		lacking := min(a.Series, a.had+a.Series-has)
		if !ok || lacking <= 0 || a.isOver(spansOf(a.Tenant), now) {
			return true
		}
		bytes += a.Bytes / int64(a.Series) * int64(lacking)
		return false
	})
	return bytes
}
