package core

// A replica that finds damage in its open machine copies another replica's snapshot. It must stop applying meanwhile, or
// the snapshot would be too old on arrival. But the others may be down, or damaged in other places. So the machine is only
// paused, and not given up: if no copy comes, it goes on with what is undamaged, lends its snapshot, and tries again later.
//
// Invariant: an open machine and the log that it needs are given up only for a whole, checked snapshot.

const (
	// A paused machine waits repairPatienceTicks for a transfer that works.
	repairPatienceTicks ticks = 30
	// It then serves for at least firstRepairRetryTicks, and twice as long after each further failure.
	firstRepairRetryTicks ticks = 100
	maxRepairDoublings    int   = 7
)

// A flaw is damage that has been found in an open machine, and not yet repaired.
type flaw struct {
	cause    error // nil if there is none
	failures int
	// until is when the pause ends, or the time of serving between two pauses.
	until ticks
	// lenders is how many other voters were active at the last tick.
	lenders int
}

// isPaused reports whether the machine is out of service for a repair, and can go on from where it is.
func (m *machine) isPaused() bool { return m.state == machineDamaged && m.flaw.cause != nil }

// repair is for damage that a read has met. A group's only voter has nobody to copy from, so it goes on serving.
func (r *replica) repair(cause error) {
	switch m := &r.machine; {
	case len(r.members.Voters) == 1 && r.members.Votes(r.n.cfg.Self):
		r.n.cfg.Logger.Error("the only replica of a group is damaged, and goes on with what is not", "group", r.group, "error", cause)
	case m.state != machineOpen:
		r.markDamaged(cause)
	case m.flaw.cause == nil:
		r.n.observe(MachineDamaged)
		r.n.cfg.Logger.Error("a replica is damaged, and will be copied again from another node", "group", r.group, "error", cause)
		m.flaw.cause = cause
		r.pauseForRepair()
	}
}

func (r *replica) pauseForRepair() {
	m := &r.machine
	m.state = machineDamaged
	m.current, m.snapshotDue = false, false
	m.flaw.until = r.n.now + repairPatienceTicks
	r.markDirty()
}

// tickRepair ends a pause that has brought no copy, or begins the next. It lets a transfer end first, in either direction.
func (r *replica) tickRepair() {
	n, m := r.n, &r.machine
	if m.flaw.cause == nil {
		return
	}
	r.noteLenders()
	switch {
	case n.now < m.flaw.until || r.receiver != nil:
	case m.isPaused():
		n.cfg.Logger.Warn("no other node could repair a damaged replica, which goes on with what is undamaged and will try again",
			"group", r.group, "error", m.flaw.cause)
		// Two damaged replicas repair each other only if they pause at different times.
		wait := firstRepairRetryTicks << min(m.flaw.failures, maxRepairDoublings)
		m.flaw.until = n.now + wait + ticks(n.cfg.Rand.IntN(int(wait)))
		m.flaw.failures++
		m.state, m.replayed = machineOpen, false
		r.markDirty()
	case m.pins == 0 && len(r.members.Voters) > 1:
		r.pauseForRepair()
	}
}

// noteLenders ends the waiting between two tries when a voter returns, since the failures were those of its absence.
func (r *replica) noteLenders() {
	n, m := r.n, &r.machine
	lenders := 0
	for _, id := range r.members.Voters {
		if id != n.cfg.Self && n.isActive(n.peer(id)) {
			lenders++
		}
	}
	if lenders > m.flaw.lenders {
		m.flaw.failures = 0
		if !m.isPaused() {
			m.flaw.until = min(m.flaw.until, n.now+ticks(n.cfg.Rand.IntN(int(repairPatienceTicks))))
		}
	}
	m.flaw.lenders = lenders
}

// markDamaged is for a machine that cannot be opened. The replica serves nothing until it has another's snapshot.
func (r *replica) markDamaged(cause error) {
	if m := &r.machine; r.raft != nil && m.state != machineDamaged {
		r.n.observe(MachineDamaged)
		r.n.cfg.Logger.Error("a replica is damaged, and will be copied again from another node; "+
			"if there is none, see tidemark recover --reset", "group", r.group, "error", cause)
		m.state = machineDamaged
		m.current = false
		r.markDirty()
	}
}
