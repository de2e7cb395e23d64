package watermark

import "slices"

// A source that only adds to sums without a target shows no hosts, and no series keeps to it. But while other sources
// go on adding, its silence makes those sums short. So if an intake has seen it share one, it is awaited for as long
// as the tenant has any that are shared.

// OnlyShares is the Heard.Target of such a source. No machine has so high a number.
const OnlyShares = 1 << 17

// leavesSumsShort reports whether a source is of that kind, and another that wrote beside it has been heard since.
// One whose way is blocked is awaited like any other.
func (s *State) leavesSumsShort(c *source) bool {
	if c == nil || c.name == "" || c.target != OnlyShares || c.hasSeveralHosts() || s.isBlocked(c) {
		return false
	}
	return slices.ContainsFunc(c.team.sources[1:], func(other *source) bool {
		return other.token == "" && other.first < c.last && other.last > c.last
	})
}
