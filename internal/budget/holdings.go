package budget

import "time"

// A Fullness is the fraction of a node's memory that is in use, or that its series are about to take.
type Fullness = float64

const (
	// From watched, a node counts what each tenant holds, so that it knows by the time it must refuse one.
	watched Fullness = 0.65
	// From Tight, the tenants that have lately asked for the most new series get no more, and points are saved early.
	Tight Fullness = 0.75
	// From critical, the tenants that hold the most are refused. Ever smaller ones follow, and at full only the tiny go on.
	critical, full Fullness = 0.90, 0.95
)

const (
	// A tenant that holds less than tiny is not why a node is full, unless all such tenants together hold over allTiny.
	tiny, allTiny = whole / 200, whole / 16
	// notable is the least growth, in series or in points, that a tenant is blamed for.
	notable = whole / 100
	// A tenant is modest beside one that holds modestFactor times as much.
	modestFactor = 8
	// watchTime is how long a node keeps counting after it has last heard of a replica that was watched.
	watchTime = time.Minute
)

// A Holding is the memory that one tenant's series take on a node, as leader or as follower.
type Holding struct {
	// Bytes includes the room for each series' first points, whether or not they have come.
	Bytes int64
	// Surplus is the part of Bytes that is further points. A snapshot frees it for long.
	Surplus int64
}

// A census is the Holdings of all tenants at one time. It never changes.
type census struct {
	byTenant map[string]Holding
	// largest is the Bytes of the tenant that holds the most, and inTiny is those of all the tiny ones.
	largest, inTiny int64
}

// SetOwed says how much more memory the series that exist will take for their first points. It counts as used.
func (b *Budget) SetOwed(bytes int64) { b.owed.Store(bytes) }

// Fullness says how full this node is. It may be over 1.
func (b *Budget) Fullness() Fullness { return float64(b.used()+b.owed.Load()) / float64(b.limit) }

// NeedsHoldings reports whether this node, or a replica of what it leads, is so full that SetHoldings should be called.
func (b *Budget) NeedsHoldings() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.Fullness() >= watched || b.clock.Mono() < b.watchedUntil
}

// SetHoldings says what each tenant holds now. The Budget keeps the map.
func (b *Budget) SetHoldings(byTenant map[string]Holding) {
	c := &census{byTenant: byTenant}
	for _, h := range byTenant {
		c.largest = max(c.largest, h.Bytes)
		if h.Bytes < tiny.Of(b.limit) {
			c.inTiny += h.Bytes
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.census.Store(c)
	clear(b.granted)
}

// MayAppend decides whether a tenant may add points to the series that it has, and otherwise says why not. It refuses only
// a tenant whose points come faster than snapshots free them, so the refusal ends by itself. Refusing one for the memory
// of its series would free nothing, and hold its alerts without end.
func (b *Budget) MayAppend(tenant string) error {
	if b.Fullness() >= critical && b.census.Load().byTenant[tenant].Surplus >= notable.Of(b.limit) {
		return b.Shortage("tenant " + tenant + " must wait until its latest points have been saved")
	}
	return nil
}

// isModest reports whether a tenant that would hold so many bytes is far from the largest, and leaves more than that free.
func (b *Budget) isModest(bytes float64, foreseen Fullness) bool {
	room := int64((critical - foreseen) * float64(b.limit))
	return int64(bytes) <= min(b.census.Load().largest/modestFactor, Share(room, 0))
}

// mayHoldWhenCritical reports whether a tenant may grow to so many bytes on a node that is critical. It needs mu.
func (b *Budget) mayHoldWhenCritical(bytes float64, foreseen Fullness) bool {
	c := b.census.Load()
	if int64(bytes) < tiny.Of(b.limit) && c.inTiny+int64(b.promised)+b.reserved < allTiny.Of(b.limit) {
		return true
	}
	return bytes < float64(c.largest)/2*(full-foreseen)/(full-critical)
}
