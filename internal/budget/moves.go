package budget

import (
	"maps"
	"slices"
)

// Resharding makes a tenant's series again in their new partitions, while the old ones still have them. So it begins
// only where FitsMove holds, the room is kept as owed until the series have come, and MayMove then lets them in.

// FitsMove reports whether a node may be sent series that take a further fraction of its memory. The tenant must be able
// to make new series beside both copies, unless it is too small to matter.
func FitsMove(now, further Fullness) bool {
	return further == 0 || now+further < Tight || (further < float64(tiny) && now+further < critical)
}

// MayMove decides whether series that MayCreate has just refused may be created all the same, since they have only moved.
// It takes back the blame for them. It refuses only if a node would otherwise run out of memory.
func (b *Budget) MayMove(tenant string, series int, follower Fullness) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if asked, ok := b.asked[tenant]; ok {
		b.asked[tenant] = max(0, asked-float64(series))
		if asked >= b.most {
			b.most = slices.Max(slices.Collect(maps.Values(b.asked)))
		}
	}
	if max(b.Fullness(), follower) >= full {
		return b.shortageBeside(follower, "it has no room even for the series that tenant "+tenant+" is moving")
	}
	return nil
}
