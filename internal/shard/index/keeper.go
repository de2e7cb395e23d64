package index

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
)

const (
	// worthKeeping is the number of series below which a search costs little more than the checks of a Kept.
	worthKeeping = 16
	// idleTime is how long a Kept lasts without being used.
	idleTime = 5 * time.Minute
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
// A selection is kept from the second time that it is made. When the budget is used up, those that are in use stay, and
// new ones are searched for each time. Rules come round in turn, so dropping the one used longest ago would drop each just
// before it was needed.
type Keeper struct {
	budget int64
	now    func() time.Duration

	mu   sync.Mutex
	kept map[keptKey]*Kept
	// seen has the selections that have been made since the last sweep, and are not kept. It is false for one whose labels
	// did not fit, so that finding that out is not wasted each time.
	seen    map[keptKey]bool
	bytes   int64
	byIndex map[*Index]int64
	sweptAt time.Duration
}

// As series are, queries are known by their 128-bit hashes.
type keptKey struct {
	ix    *Index
	query xxh3.Uint128
}

// NewKeeper returns a Keeper of so many bytes, which reads the time from a clock that never runs back.
func NewKeeper(budget int64, now func() time.Duration) *Keeper {
	budget = min(budget, math.MaxUint32) // A Kept has offsets of 32 bits.
	return &Keeper{
		budget: budget, now: now, seen: map[keptKey]bool{},
		kept: map[keptKey]*Kept{}, byIndex: map[*Index]int64{},
	}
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
	fresh := new(Kept)
	grow := func(bytes int) bool {
		k.mu.Lock()
		defer k.mu.Unlock()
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
			k.see(key, 0, false)
		}
		return nil, err
	}
	k.replace(key, fresh)
	return fresh, nil
}

// Note tells of a search that has found so many series.
func (k *Keeper) Note(v View, q Query, series int) {
	if series >= worthKeeping {
		k.see(keyOf(v, q), series, true)
	}
}

func (k *Keeper) see(key keptKey, series int, isWanted bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	_, isKnown := k.seen[key]
	if !isKnown && int64(len(k.seen)) < k.budget/bytesPerEntry && k.hasRoom(key.ix, bytesPerEntry+bytesPerKept*series) {
		k.seen[key] = isWanted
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
		for key, kept := range k.kept {
			if now-kept.usedAt > idleTime {
				k.drop(key)
			}
		}
	}
	if kept := k.kept[key]; kept != nil {
		kept.usedAt = now
		return kept, true
	}
	if isWanted = k.seen[key]; isWanted {
		delete(k.seen, key)
	}
	return nil, isWanted
}

// replace drops what is kept under a key. Unless fresh is nil, that takes its place, and has been accounted for.
func (k *Keeper) replace(key keptKey, fresh *Kept) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.drop(key)
	if fresh != nil {
		k.kept[key], fresh.usedAt = fresh, k.now()
	}
}

// These need the lock.

func (k *Keeper) drop(key keptKey) {
	if old := k.kept[key]; old != nil {
		k.account(key.ix, -old.bytes)
		delete(k.kept, key)
	}
}

func (k *Keeper) hasRoom(ix *Index, bytes int) bool {
	return k.bytes+int64(bytes) <= k.budget && k.byIndex[ix]+int64(bytes) <= k.budget/tenantsShare
}

func (k *Keeper) account(ix *Index, bytes int64) {
	k.bytes += bytes
	if k.byIndex[ix] += bytes; k.byIndex[ix] == 0 {
		delete(k.byIndex, ix)
	}
}
