package ruler

import (
	"cmp"
	"time"
)

// Early passes have a small part of each node's processors, and their scans wait for it (see scheduler.Job.LimitToEarlyPasses).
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

// If slow passes took all those places, no other group could even read ahead, and a new breach would wait for a whole round of
// them. So while some are slow, a crowded node lets only a few evaluate their whole groups. The others keep to their urgent rules
// (rules/urgent.go), and soon ask again. The longer a group has been put off, the more of the places it may have. Only the longest
// waiting may have all, however long a round takes, so no group is put off for good.
const (
	leastWholePasses, mostWholePasses = 32, maxEarlyPasses - 8
	// A group has all places no sooner than after leastWaitForAll. One with a long interval asks again after putOffFor.
	leastWaitForAll, putOffFor = 6 * time.Minute, 30 * time.Second
	// Passes are short of processor time if so many have been under way for so long.
	manySlowPasses, slowPass = 8, 500 * time.Millisecond
)

// beginWholePass reports whether the step may evaluate all rules early. It must call end in either case.
// Its lane's next window is overdue by so much, and any longer wait was in an earlier hold.
func (s *step) beginWholePass(overdue time.Duration) (end func(), ok bool) {
	work, now := &s.work.early, s.cfg.Clock.Mono()
	since := max(cmp.Or(work.putOffAt, now), now-max(overdue, 0))
	waited := now - since
	places := leastWholePasses + int64((mostWholePasses-leastWholePasses)*waited/max(s.longestWait(now, waited), leastWaitForAll))
	if s.wholePasses.Add(1) > places && s.crowded && s.slowPasses.Load() >= manySlowPasses {
		s.wholePasses.Add(-1)
		work.putOffAt = since
		return func() {}, false
	}
	work.putOffAt = 0
	slow := time.AfterFunc(slowPass, func() { s.slowPasses.Add(1) })
	return func() {
		if s.wholePasses.Add(-1); !slow.Stop() {
			s.slowPasses.Add(-1)
		}
	}, true
}

// longestWait notes one group's wait, and returns about the longest of any. That fades by a second each second.
func (s *Scheduler) longestWait(now, waited time.Duration) time.Duration {
	longest := time.Duration(s.longestWaitFadesAt.Load()) - now
	if waited > longest {
		s.longestWaitFadesAt.Store(int64(now + waited)) // A longer one that this overwrites is soon noted again.
	}
	return max(longest, waited)
}
