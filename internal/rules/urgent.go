package rules

// A rule is *urgent* if an early pass of it is likely to page: it has just got a result, or an alert of it has been pending for
// long enough. Most rules that are not quiet have a pass only to record, to keep an alert firing, or to find that they still wait.
// A node that cannot give all groups their passes in time puts those off, and evaluates only the urgent.

// KeepToUrgent has Run leave all other rules as they are, and reports whether any is urgent. Call it after ReadAhead.
func (e *EarlyPass) KeepToUrgent(a *ReadAhead, progress *EarlyProgress) bool {
	e.ForNotice, e.only = false, map[*Rule]bool{}
	for _, r := range e.Group.Rules {
		if !r.Recording && r.In(e.State.Members) && e.isUrgent(r, a, progress.rules[r.Key]) {
			e.only[r] = true
		}
	}
	return len(e.only) > 0
}

// isUrgent holds until a pass has got a window beyond that in which the alert could fire. A rule whose series are late
// then waits with the others, or a late fleet would make all its rules urgent for good.
func (e *EarlyPass) isUrgent(r *Rule, a *ReadAhead, p *ruleProgress) bool {
	isUntried := func(firesAt int64) bool { return p == nil || p.last <= firesAt }
	if read, known := a.rules[r]; known && !read.isEmpty && e.mayBeQuiet(r) {
		return isUntried(read.last + r.For.Milliseconds())
	}
	committed := e.State.Rule(r.Key)
	for labels, alert := range committed.Alerts {
		_, isSettled := committed.Early[labels]
		if firesAt := alert.ActiveAt + r.For.Milliseconds(); !alert.Firing() && !isSettled && firesAt < e.Outlook.Limit && isUntried(firesAt) {
			return true
		}
	}
	return false
}
