package scheduler

// StallWrite has a write that will wait for a slow partition give up its place among the writes under way. It reports false,
// and changes nothing, if the stalled writes have no room for it. The permit is released as before.
func (s *Scheduler) StallWrite(p *Permit) bool {
	if p.stalled != nil {
		return true
	}
	stalled, ok := s.stalled.TryAcquire(Claim{Flow: p.flow.Flow, Size: p.size})
	if ok {
		p.Release()
		p.stalled = &stalled
	}
	return ok
}

// MustKeepPlace reports whether a write's place is what holds back an overload: this node is overloaded itself, or the write's
// tenant is surging. More such writes under way would only slow their leader further.
func (s *Scheduler) MustKeepPlace(p Permit) bool { return p.surging || s.Overloaded() }

// ManyWritesAreStalled reports whether they hold a quarter of their room, which is half of what one tenant may.
func (s *Scheduler) ManyWritesAreStalled() bool {
	used := s.stalled.used.Load()
	return used > 0 && used >= s.stalled.cfg.Room()/4
}

// StalledWrites returns the queue of StallWrite.
func (s *Scheduler) StalledWrites() *Queue { return s.stalled }
