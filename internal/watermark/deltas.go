package watermark

// This file bounds the watermark of a series of deltas.
//
// The point of any other series is final once it is stored, so timestamps without a gap show that nothing is missing.
// But any sender may add to a delta's point, and one that gets through keeps up the rhythm for all. So a delta's
// timestamps prove nothing. It is complete only as far as none of its senders is in trouble.

// lateDeltas returns the time up to which no sender can still add to a series, and whether a sender is awaited from then on.
func (o *Outlook) lateDeltas(e Evidence) (watermark int64, awaited bool) {
	watermark = o.Limit
	for _, t := range o.Troubles {
		if t.mayConcern(e) && t.From <= o.Limit {
			watermark, awaited = min(watermark, t.From-1), true
		}
	}
	if !e.HasTarget {
		watermark = min(watermark, o.newContributors())
	}
	return max(watermark, o.Tenant), awaited
}

// newContributors returns the watermark of the deltas from senders that have never added to their series. A delta that
// names no target is a sum across hosts, so it awaits them as an aggregate awaits series that have never been seen:
// for as long as a sender is seen to fail, and for a horizon if a source is only silent.
func (o *Outlook) newContributors() int64 {
	mark := o.Unseen
	for _, t := range o.Troubles {
		if t.Strangers && t.Via == 0 {
			mark = min(mark, t.From-1)
		}
	}
	return mark
}
