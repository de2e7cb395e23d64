package ruler

// Early passes have a fixed part of each node's processors, and their scans wait for it (see scheduler.Job.LimitToEarlyPasses).
// So when most tenants are held, a pass is slow, and its group can do nothing else meanwhile. Only a few may therefore be
// under way: in their own tier, and as many again in the others, whose places are for windows.
const maxEarlyPasses = 64

// placesOf is how many steps of the tier may be under way on a node.
func placesOf(t tier) int {
	if t == early {
		return maxEarlyPasses
	}
	return maxRunning
}

// hasRoomToPassEarly reports what mayPassEarly would, but takes no place.
func (s *step) hasRoomToPassEarly() bool {
	return s.tier == early || s.hasPassPlace || s.passesInOtherTiers.Load() < maxEarlyPasses
}

// mayPassEarly reports whether the step has a place for an early pass, which it then keeps until it ends.
func (s *step) mayPassEarly() bool {
	if s.tier == early || s.hasPassPlace {
		return true
	}
	if s.hasPassPlace = s.passesInOtherTiers.Add(1) <= maxEarlyPasses; !s.hasPassPlace {
		s.passesInOtherTiers.Add(-1)
	}
	return s.hasPassPlace
}

func (s *step) leavePassPlace() {
	if s.hasPassPlace {
		s.passesInOtherTiers.Add(-1)
	}
}
