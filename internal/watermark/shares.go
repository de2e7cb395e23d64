package watermark

import "slices"

// A source that only adds to sums without a target shows no hosts, and no series keeps to it. But while other sources
// go on adding, its silence makes those sums short. So it is awaited for as long as the tenant has any that are shared.

// OnlyShares is what earlier releases report as the Heard.Target of such a source, if it has one sum. No machine has so high a number.
const OnlyShares = 1 << 17

// SeveralShares is the Heard.Target of such a source. It also counts as SeveralHosts, since each sum may be another machine's.
const SeveralShares = OnlyShares + 2

func areShares(target uint32) bool { return target == OnlyShares || target == SeveralShares }

// noteShares keeps a request of shares from passing for a change of target, and returns the target that stands for it.
func (c *source) noteShares(target uint32) uint32 {
	switch {
	case !areShares(target) || (!areShares(c.target) && c.isFollowed()):
		return target
	case areShares(c.target):
		target = max(target, c.target)
	}
	if target == SeveralShares && !c.isFollowed() { // Its first request could not show that it shares.
		c.severalAt = 0
	}
	c.target = target
	return target
}

// leavesSumsShort reports whether a source is of that kind, and another that wrote beside it has been heard since.
// One whose way is blocked is awaited like any other.
func (s *State) leavesSumsShort(c *source) bool {
	if c == nil || c.name == "" || !areShares(c.target) || c.hasSeveralTargets() || s.isBlocked(c) {
		return false
	}
	since := c.last
	if c.target == SeveralShares { // Its silence is judged only once, and the other may not have been due yet.
		since = c.runningSince()
	}
	return slices.ContainsFunc(c.team.sources[1:], func(other *source) bool {
		return other.token == "" && other.first < c.last && other.last > since
	})
}
