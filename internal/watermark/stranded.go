package watermark

import (
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file keeps waiting for the senders that know only a lost node, for however long that node stays away.
//
// An ordinary loss cannot tell whom it has turned away. So it holds every alert that is in any doubt, and has to end.
// But a series that has only ever come through the lost node, and has been silent since without a stale marker, is
// evidence of a sender with nowhere to go. Such series are stranded. They get a second loss beside the ordinary one,
// whose rolls have no deadline. In return it holds little: see loss.strandedOutlook.
//
// A tenant's roll is closed when its last series has turned up, when the node is back, when the tenant is released, or
// maxRollCall after the node was removed from the cluster. testdata/scenarios/stranded has an example of each.

// lookBack is how lately a series must have been written to count as running when a loss began. It is PromQL's own lookback.
const lookBack = History + 2*second

// recordStranded adds the second loss for the one that has just been recorded, if that has stranded any series.
func (s *State) recordStranded(of *loss, shard Shard) {
	l := *of
	l.kind = stranded
	l.total = false
	l.rollCall = rollCall{rolls: map[string]*roll{}, since: min(of.since, of.clock-lookBack), nextCall: of.at, deadline: never}
	for _, earlier := range s.losses {
		if earlier.kind == stranded && earlier.address == l.address && earlier.last > of.clock-reachBack {
			l.since = min(l.since, earlier.since) // Its senders may not have had a try since.
		}
	}
	add := func(tenant string, n SeriesCount, includesIdle bool) {
		if n.Sticky > 0 {
			l.rolls[tenant] = &roll{series: n.Sticky, missing: n.Sticky, includesIdle: includesIdle, sticky: true, horizonFrom: never, cleanStopEnd: never}
		}
	}
	for tenant, n := range shard.CountSeries(l.address, l.since) {
		add(tenant, n, false)
	}
	ever := countLazily(shard, l.address, 0)
	for tenant, c := range l.inherited {
		if s.isBeingRefused(tenant) && min(c.mark, c.clock) < of.clock-reachBack {
			add(tenant, ever(tenant), true)
		}
	}
	l.openRolls = len(l.rolls)
	if l.hasOpenRolls() {
		s.insertLoss(len(s.losses)-1, &l)
	}
}

// callStranded is callRolls for the rolls of stranded series.
func (s *State) callStranded(l *loss, shard Shard) {
	recent := shard.CountSeries(l.address, l.since)
	ever := countLazily(shard, l.address, 0)
	for tenant, r := range l.rolls {
		if r.closed {
			continue
		}
		r.missing = recent[tenant].Sticky
		if r.includesIdle {
			r.missing = ever(tenant).Sticky
		}
		if r.missing == 0 || s.now >= l.deadline {
			s.closeStranded(l, tenant)
		}
	}
}

// closeStranded starts a roll's last horizon, unless the roll of the ordinary loss is still open, and will see to that.
func (s *State) closeStranded(l *loss, tenant string) {
	l.closeRoll(l.rolls[tenant], s.now)
	if slices.ContainsFunc(s.losses, func(other *loss) bool { return l.accompanies(other) && other.hasOpenRoll(tenant) }) {
		delete(l.rolls, tenant)
	}
}

// accompanies reports whether a loss is that of the series which the other has stranded.
func (l *loss) accompanies(other *loss) bool {
	return l.kind == stranded && other.kind != stranded && other.at == l.at && other.intake == l.intake
}

// noteRemovals gives a deadline to the senders of intakes that have left the cluster.
// It does not give them up at once, because a node that is wiped is removed too, and is about to return.
func (s *State) noteRemovals(removed []rpc.NodeID) {
	for _, l := range s.losses {
		if l.kind == stranded && slices.Contains(removed, l.intake) {
			l.deadline = min(l.deadline, s.now+maxRollCall)
		}
	}
}

// releaseRolls stops following a released tenant's series in the losses that could last for ever.
func (s *State) releaseRolls(tenant string) {
	for _, l := range s.losses {
		if l.kind == stranded && l.hasOpenRoll(tenant) {
			l.closeRoll(l.rolls[tenant], s.now)
		}
		if l.kind == stranded || l.kind == unreachable {
			delete(l.rolls, tenant)
		}
	}
}

// strandedOutlook is outlook for a tenant whose stranded series are still missing. Only the series that last came
// through the lost node wait, and those that their senders may have gained since.
func (l *loss) strandedOutlook(t Terms, clock int64) Outlook {
	mark := l.ceiling(t.Tenant).watermark(t)
	awaited := Trouble{Span: Span{From: mark + 1, To: max(l.at, l.returned) + loadBalancerDelay}, Via: l.address, Strangers: true}
	return Outlook{Tenant: mark, Unseen: clock - t.Lateness, Limit: clock - t.Lateness, Troubles: []Trouble{awaited}}
}

// Expected returns a test of whether a series that was last written through an address at a time is still being
// waited for. A shard must not forget such a series, or it would seem to have turned up. The test is nil if
// none is, and is good only until the next Apply.
func (s *State) Expected() func(tenant string, address uint32, at int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	lately := s.now - reachBack
	losses := slices.DeleteFunc(slices.Clone(s.losses), func(l *loss) bool { return !l.lasting || (!l.hasOpenRolls() && l.last < lately) })
	if len(losses) == 0 {
		return nil
	}
	return func(tenant string, address uint32, at int64) bool {
		return slices.ContainsFunc(losses, func(l *loss) bool {
			r := l.rolls[tenant]
			onRoll := r != nil && r.horizonFrom > lately
			switch {
			case l.kind == stranded:
				return onRoll && address == l.address && (r.includesIdle || at+second > l.since)
			case l.kind == unreachable:
				return (onRoll || !l.narrowed) && at+second > l.since && at < l.at+loadBalancerDelay
			}
			// The clock leaps after an outage, before it is known whether the load balancer has come back too.
			return l.total && at+second > l.clock-lookBack && at < l.at
		})
	}
}
