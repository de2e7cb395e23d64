package watermark

// isOverdueSuccessor reports whether a source is overdue that is too young to be followed, but began as an older one
// stopped. Its senders have most likely been renamed or have moved, so it is no job, and has the other's rhythm.
func (s *State) isOverdueSuccessor(c *source, clock int64) bool {
	if s.version < versionSuccessors || !c.mayBeSuccessor() || clock <= c.dueBy() || clock >= c.dueBy()+Recent {
		return false
	}
	for _, old := range c.team.sources[1:] {
		stoppedAsItBegan := old.last < c.last && old.last > c.first-Recent
		if old.token == "" && stoppedAsItBegan && old.hasSeveralHosts() && old.isOverdue(clock-(c.last-old.last)) {
			return true
		}
	}
	return false
}

func (c *source) mayBeSuccessor() bool {
	return c.name != "" && !c.isFollowed() && c.hasSeveralHosts()
}
