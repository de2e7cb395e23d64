package index

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
)

const (
	// worthKeeping is the number of series below which a search costs little more than the checks of a Kept.
	worthKeeping = 16
	// idleTime is how long a Kept lasts without being used.
	idleTime = 5 * time.Minute
	// A Kept gives way once it has been idle for leastIdle, and for so many times as long as another selection took to come again.
	leastIdle, idleFactor = 70 * time.Second, 16
	// bytesPerEntry is about what a Kept takes beside its series, with its place in the map.
	bytesPerEntry = 512
	// One tenant may have one in so many of a Keeper's bytes.
	tenantsShare = 2
)

// A Query is what a Kept is kept for.
type Query struct {
	Matchers []*labels.Matcher
	// Labels names all that the query needs of each series. If it is nil, no labels are kept.
	Labels []string
	// OnlyNames says that it needs the names of all labels instead. They are kept with empty values.
	OnlyNames bool
}

// A Keeper keeps, within a budget, the selections that rules and dashboards make again and again. One serves all of
// a node's indexes. It is safe for concurrent use.
//
// A selection is kept from the second time that it is made. When the budget is used up, it takes the place only of those of
// its tenant that have been idle for much longer than it took to come again. Rules come round in turn, so dropping the one
// used longest ago would drop each just before it was needed.
type Keeper struct {
	budget int64
	now    func() time.Duration

	mu sync.Mutex
	// seen has the selections that have been made since the last sweep, and are not kept.
	seen    map[keptKey]sighting
	bytes   int64
	byIndex map[*Index]*holding
	sweptAt time.Duration
}

// A holding is what is kept of one index. Its bytes include those of selections that are being made.
type holding struct {
	bytes int64
	kept  *simplelru.LRU[xxh3.Uint128, *Kept]
}

// A sighting is the last time that a selection was made, and what it would take to keep.
type sighting struct {
	at    time.Duration
	bytes int
}

// As series are, queries are known by their 128-bit hashes.
type keptKey struct {
	ix    *Index
	query xxh3.Uint128
}

// NewKeeper returns a Keeper of so many bytes, which reads the time from a clock that never runs back.
func NewKeeper(budget int64, now func() time.Duration) *Keeper {
	budget = min(budget, math.MaxUint32) // A Kept has offsets of 32 bits.
	return &Keeper{budget: budget, now: now, seen: map[keptKey]sighting{}, byIndex: map[*Index]*holding{}}
}

func keyOf(v View, q Query) keptKey {
	var buf [256]byte
	b := codec.AppendCount(buf[:0], len(q.Matchers))
	for _, m := range q.Matchers {
		b = codec.AppendString(codec.AppendString(append(b, byte(m.Type)), m.Name), m.Value)
	}
	b = codec.AppendBool(codec.AppendBool(b, q.Labels == nil), q.OnlyNames)
	for _, name := range q.Labels {
		b = codec.AppendString(b, name)
	}
	return keptKey{v.ix, xxh3.Hash128Seed(b, v.ix.seed)}
}

// Find returns what a query selects in a view, or nil if that is not kept. The caller must then search, and call Note.
func (k *Keeper) Find(ctx context.Context, v View, s *Search, q Query) (*Kept, error) {
	key := keyOf(v, q)
	old, isWanted := k.use(key)
	if !isWanted {
		return nil, nil
	}
	if old != nil {
		if isTrue, err := old.isTrueOf(ctx, v, s, q.Matchers); isTrue || err != nil {
			return old, err
		}
		k.replace(key, nil)
	}
	return k.keep(ctx, v, s, q, key, old)
}

func (k *Keeper) keep(ctx context.Context, v View, s *Search, q Query, key keptKey, old *Kept) (kept *Kept, _ error) {
	fresh, needed := new(Kept), 0
	grow := func(bytes int) bool {
		k.mu.Lock()
		defer k.mu.Unlock()
		needed = int(fresh.bytes) + bytes
		hasRoom := bytes < 0 || k.hasRoom(key.ix, bytes)
		if hasRoom {
			fresh.bytes += int64(bytes)
			k.account(key.ix, int64(bytes))
		}
		return hasRoom
	}
	if !grow(bytesPerEntry) {
		return nil, nil
	}
	defer func() {
		if kept == nil {
			grow(-int(fresh.bytes))
		}
	}()
	ok, err := fresh.fill(ctx, v, s, q, old, grow)
	if !ok {
		if err == nil {
			k.see(key, 2*needed) // So finding that out is not wasted each time.
		}
		return nil, err
	}
	k.replace(key, fresh)
	return fresh, nil
}

// Note tells of a search that has found so many series.
func (k *Keeper) Note(v View, q Query, series int) {
	if series >= worthKeeping {
		k.see(keyOf(v, q), bytesPerEntry+bytesPerKept*series)
	}
}

func (k *Keeper) see(key keptKey, bytes int) {
	now := k.now()
	k.mu.Lock()
	defer k.mu.Unlock()
	if last, isKnown := k.seen[key]; isKnown || int64(len(k.seen)) < k.budget/bytesPerEntry {
		k.seen[key] = sighting{now, max(bytes, last.bytes)}
	}
}

// Bytes is the memory of what is kept.
func (k *Keeper) Bytes() int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.bytes
}

// use returns what is kept under a key, if anything, and whether something should be. Now and then it drops what is idle.
func (k *Keeper) use(key keptKey) (_ *Kept, isWanted bool) {
	now := k.now()
	k.mu.Lock()
	defer k.mu.Unlock()
	if now-k.sweptAt > idleTime {
		k.sweptAt = now
		clear(k.seen)
		for ix := range k.byIndex {
			k.dropWhile(ix, func(oldest *Kept) bool { return now-oldest.usedAt > idleTime })
		}
	}
	if h := k.byIndex[key.ix]; h != nil {
		if kept, ok := h.kept.Get(key.query); ok {
			kept.usedAt = now
			return kept, true
		}
	}
	last, isKnown := k.seen[key]
	if !isKnown || int64(last.bytes) > k.budget/tenantsShare {
		return nil, false
	}
	k.dropWhile(key.ix, func(oldest *Kept) bool {
		return !k.hasRoom(key.ix, last.bytes) && now-oldest.usedAt > max(leastIdle, idleFactor*(now-last.at))
	})
	if !k.hasRoom(key.ix, last.bytes) {
		return nil, false
	}
	delete(k.seen, key)
	return nil, true
}

// replace drops what is kept under a key. Unless fresh is nil, that takes its place, and has been accounted for.
func (k *Keeper) replace(key keptKey, fresh *Kept) {
	k.mu.Lock()
	defer k.mu.Unlock()
	h := k.byIndex[key.ix]
	if h == nil {
		return
	}
	if old, ok := h.kept.Peek(key.query); ok {
		h.kept.Remove(key.query)
		k.account(key.ix, -old.bytes)
	}
	if fresh != nil {
		fresh.usedAt = k.now()
		h.kept.Add(key.query, fresh)
	}
}

// These need the lock.

func (k *Keeper) dropWhile(ix *Index, mustGo func(oldest *Kept) bool) {
	for h := k.byIndex[ix]; h != nil; {
		_, oldest, ok := h.kept.GetOldest()
		if !ok || !mustGo(oldest) {
			return
		}
		h.kept.RemoveOldest()
		k.account(ix, -oldest.bytes)
	}
}

func (k *Keeper) hasRoom(ix *Index, bytes int) bool {
	var held int64
	if h := k.byIndex[ix]; h != nil {
		held = h.bytes
	}
	return k.bytes+int64(bytes) <= k.budget && held+int64(bytes) <= k.budget/tenantsShare
}

func (k *Keeper) account(ix *Index, bytes int64) {
	h := k.byIndex[ix]
	if h == nil {
		h = new(holding)
		h.kept, _ = simplelru.NewLRU[xxh3.Uint128, *Kept](math.MaxInt, nil) // It fails only for a size of 0.
		k.byIndex[ix] = h
	}
	k.bytes += bytes
	if h.bytes += bytes; h.bytes == 0 {
		delete(k.byIndex, ix)
	}
}
