package scan

import (
	"slices"
	"sync"
)

// A server sends one scrape in many requests, so a half that is late has come further with some series than with others.
// Beyond the watermark those would be read from one half and these from the other, and a rule would compare two scrapes.
// So the nodes name each half that is late for any of the selected series. The coordinator then asks again, and all
// series pass over what that half has sent since it first fell behind with any of them. See journal/a-targets-half.md.

// progress is how far one half of a pair has come.
type progress struct {
	sender uint64
	// watermark is the half's own, and unbroken as in unbrokenUntil.
	watermark, unbroken int64
	isAwaited           bool
	// wasRunning says that it has a point since watermark.History before the tenant's watermark.
	wasRunning bool
}

// lateHalves gathers Work.LateHalves.
type lateHalves struct {
	mu    sync.Mutex
	ranks []uint64
	// after is the earliest of their own watermarks, if there are any.
	after int64
}

// note takes the halves of one pair, the preferred first.
func (l *lateHalves) note(halves []progress) {
	for i, h := range halves {
		if h.isAwaited && slices.ContainsFunc(halves[i+1:], func(other progress) bool { return other.unbroken > h.watermark }) {
			l.mu.Lock()
			if len(l.ranks) == 0 || h.watermark < l.after {
				l.after = h.watermark
			}
			if !slices.Contains(l.ranks, h.sender) {
				l.ranks = append(l.ranks, h.sender)
			}
			l.mu.Unlock()
		}
	}
}

// withoutLateHalves corrects the verdict on a pair of which pair.Pair.PassOver drops some points. It is complete only as far as
// another half has come without a gap.
func (x *execution) withoutLateHalves(d LaggingSeries, halves []progress) LaggingSeries {
	isLate := func(h progress) bool { return slices.Contains(x.LateHalves, h.sender) }
	if !slices.ContainsFunc(halves, isLate) {
		return d
	}
	unbroken, standsIn := x.Outlook.Tenant, false
	for _, h := range halves {
		if !isLate(h) && h.wasRunning {
			unbroken, standsIn = max(unbroken, h.unbroken), true
		}
	}
	if standsIn && unbroken < d.Watermark {
		d.Watermark, d.Awaited = unbroken, true
	}
	return d
}
