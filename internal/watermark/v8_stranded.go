package watermark

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file keeps waiting for the senders that a loss may have left with nowhere to go.
//
// An ordinary loss cannot tell whom it has turned away. So it holds every alert that is in any doubt, and has to end.
// But a series that has been silent ever since, without a stale marker, is evidence of a sender that has not got through.
// It is stranded if it stopped with the loss, or has only ever come through the lost node, however seldom.
// Such series get a second loss beside the ordinary one, whose rolls have no deadline. In return it holds little: see loss.strandedOutlook.
// Series that roam keep it open only while the node may still be running: see gone.go.
//
// A tenant's roll is closed when its last series has turned up, when the node is back, when the tenant is released, or
// maxRollCall after the node was removed from the cluster. It then holds for a last horizon. A loss within that horizon
// may fail the same senders again, and so takes over the series that are still silent.
// testdata/scenarios/stranded has an example of each.

// lookBack is PromQL's own. Before versionPatientLosses, a series had to be written so lately to be stranded.
const lookBack = History + 2*second

// recordStranded adds the second loss for the one that has just been recorded, if that has stranded any series.
func (s *State) recordStranded(of *loss, shard Shard) {
	l := *of
	l.kind = stranded
	l.total = false
	l.inherited = maps.Clone(of.inherited)
	l.rollCall = rollCall{rolls: map[string]*roll{}, since: of.since, nextCall: of.at, deadline: never}
	idleBefore := of.clock - Recent
	if !l.patient {
		l.since = min(l.since, of.clock-lookBack)
		idleBefore = of.clock - reachBack
	}
	for _, earlier := range s.losses {
		if l.mayTakeOver(earlier) && earlier.last > of.clock-reachBack {
			l.since = min(l.since, earlier.since) // Its senders may not have had a try since.
		}
	}
	s.noteLongHorizons(&l)
	outages := s.takeOverOutages(&l)
	c := newCensus(&l, shard)
	add := func(tenant string, includesIdle bool) {
		if n := c.count(tenant, includesIdle); n.All > 0 {
			l.rolls[tenant] = &roll{
				series: n.All, missing: n.All, includesIdle: includesIdle, sticky: n.Sticky > 0 && of.kind != restarted,
				silentSince: max(n.Oldest, s.lastSilentSince(tenant, l.address)), horizonFrom: never, cleanStopEnd: never,
			}
		}
	}
	for _, tenant := range c.tenants() {
		add(tenant, false)
	}
	for tenant, from := range l.inherited {
		if s.isBeingRefused(tenant) && min(from.mark, from.clock) < idleBefore {
			add(tenant, true)
		}
	}
	l.inheritCeilings(outages)
	l.dropUnusedHorizons()
	l.openRolls = len(l.rolls)
	if l.hasOpenRolls() {
		s.insertLoss(len(s.losses)-1, &l)
		if l.patient && of.kind == saidGoodbye {
			s.markGone(&l, shard)
		}
	}
}

// mayTakeOver reports whether the senders that an earlier loss has stranded may have met this one at their next try.
func (l *loss) mayTakeOver(earlier *loss) bool {
	return earlier.kind == stranded && (earlier.address == l.address || (l.patient && (earlier.returned != 0 || earlier.goneAt != 0)))
}

// A census counts a loss's stranded series. Each count reads every series of the partition, so it makes only those that it needs.
type census struct {
	loss   *loss
	shard  Shard
	counts map[selection]map[string]SeriesCount
}

// A selection is the series that were last written through an address, at or after a time.
type selection struct {
	address uint32
	since   int64
}

func newCensus(l *loss, shard Shard) *census {
	return &census{loss: l, shard: shard, counts: map[selection]map[string]SeriesCount{}}
}

func (c *census) written(address uint32, since int64) map[string]SeriesCount {
	key := selection{address, since}
	if _, counted := c.counts[key]; !counted {
		c.counts[key] = c.shard.CountSeries(address, since)
	}
	return c.counts[key]
}

// tenants returns those that may have stranded series, in no order, and some of them twice.
func (c *census) tenants() []string {
	l := c.loss
	if !l.patient {
		return slices.Collect(maps.Keys(c.written(l.address, l.since)))
	}
	tenants := slices.AppendSeq(slices.Collect(maps.Keys(c.written(l.address, 0))), maps.Keys(c.written(anyAddress, l.since)))
	return slices.AppendSeq(tenants, maps.Keys(l.longHorizons))
}

// count returns a tenant's stranded series. Sticky are those that know only the lost node.
func (c *census) count(tenant string, includesIdle bool) SeriesCount {
	l := c.loss
	since := l.sinceFor(tenant)
	if includesIdle {
		since = 0
	}
	lately := c.written(l.address, since)[tenant]
	if !l.patient {
		return SeriesCount{All: lately.Sticky, Sticky: lately.Sticky}
	}
	running, own := c.written(anyAddress, since)[tenant], c.written(l.address, 0)[tenant]
	stopped := running.All - c.written(anyAddress, l.stoppedBy())[tenant].All
	slow := own.Sticky - lately.Sticky
	return SeriesCount{All: stopped + slow, Sticky: own.Sticky, Oldest: running.Oldest}
}

// stoppedBy returns the time before which a series must have fallen silent, to have stopped with the loss.
func (l *loss) stoppedBy() int64 { return max(l.at, l.returned) + loadBalancerDelay }

// callStranded is callRolls for the rolls of stranded series.
func (s *State) callStranded(l *loss, shard Shard) {
	c := newCensus(l, shard)
	for tenant, r := range l.rolls {
		if r.closed {
			continue
		}
		n := c.count(tenant, r.includesIdle)
		awaited := n.All
		if l.goneAt != 0 {
			awaited = n.Sticky
		}
		r.missing = awaited
		if awaited == 0 || s.now >= l.deadline {
			r.missing = n.All
			s.closeStranded(l, tenant)
		}
	}
}

// closeStranded starts a roll's last horizon, unless the roll of the ordinary loss is still open, and will see to that.
// Even then, a patient loss keeps the roll while series are missing, for a later loss to take over.
func (s *State) closeStranded(l *loss, tenant string) {
	r := l.rolls[tenant]
	l.closeRoll(r, s.now)
	switch {
	case !slices.ContainsFunc(s.losses, func(other *loss) bool { return l.accompanies(other) && other.hasOpenRoll(tenant) }):
	case l.patient && r.missing > 0:
		r.sticky = false
	default:
		delete(l.rolls, tenant)
	}
}

// A run is the losses in a row that strand one tenant's series, each within the last horizon of the one before.
// A sender may have met one of them at every try, so the first holds for as long as a series that it stranded stays silent.
type run struct {
	// began is the clock of the earliest, and silentSince that of the oldest series which they still await in their own right.
	began, silentSince int64
}

// with returns the run that an earlier loss begins, given that it holds: by itself, or only for the run's sake.
func (r run) with(l *loss, t Terms, byItself bool) run {
	if !l.joinsRuns() {
		return r
	}
	r.began = min(r.began, l.clock)
	if byItself {
		r.silentSince = min(r.silentSince, l.rolls[t.Tenant].silentSince)
	}
	return r
}

// keeps reports whether the run keeps an earlier loss from expiring.
func (r run) keeps(l *loss, t Terms) bool {
	own := l.rolls[t.Tenant]
	return l.joinsRuns() && own != nil && r.silentSince-loadBalancerDelay < own.horizonFrom && l.holds(t, r.began)
}

func (l *loss) joinsRuns() bool { return l.kind == stranded && l.patient }

// continuesARun reports whether a loss has taken over the series of an earlier one.
func (l *loss) continuesARun() bool {
	return l.joinsRuns() && (l.since < l.clock-Recent || l.continuesALongRun())
}

// lastSilentSince returns silentSince of the tenant's latest stranded series. No later
// roll has an earlier one, or it could revive a loss that has ended, and move the watermark back.
//
// Nothing is revived by that of a roll which is still in its last horizon, as are all after it. It is earlier
// if one process has ended twice in a row, which must not end the run sooner than if it had stayed away.
// Only the loss of another address goes back to it, or one node in a crash loop could keep the run going for ever.
func (s *State) lastSilentSince(tenant string, lost uint32) int64 {
	t := Terms{Tenant: tenant, Horizon: s.longHorizons[tenant]}
	var last *roll
	for _, l := range slices.Backward(s.losses) {
		r := l.rolls[tenant]
		if r == nil || !l.joinsRuns() {
			continue
		}
		if last == nil && (s.version < versionUnbrokenRuns || l.address == lost) {
			return r.silentSince
		}
		if last != nil && (!r.closed || !r.holds(t, s.Clock())) {
			break
		}
		if last == nil || r.silentSince < last.silentSince {
			last = r
		}
	}
	if last == nil {
		return 0
	}
	return last.silentSince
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

// strandedOutlook is outlook for a tenant whose stranded series are still missing. Only those wait,
// and the series that their senders may have gained since.
func (l *loss) strandedOutlook(t Terms, clock int64, awaitsRoamers bool) Outlook {
	mark := l.ceiling(t.Tenant).watermark(t)
	span := Span{From: mark + 1, To: l.stoppedBy()}
	awaited := []Trouble{{Span: span, Via: l.address, Strangers: true}}
	if awaitsRoamers {
		awaited = append(awaited, Trouble{Span: span, NoHoles: true})
	}
	return Outlook{Tenant: mark, Unseen: clock - t.Lateness, Limit: clock - t.Lateness, Troubles: awaited}
}

// expectedByLosses returns a test of whether a series that was last written through an address at a time is still being
// waited for. A shard must not forget such a series, or it would seem to have turned up. The test is nil if
// none is, and is good only until the next Apply.
func (s *State) expectedByLosses() func(tenant string, address uint32, at int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	// Time stands still for the losses that an outage extends, since a loss after that may take over their series.
	now, clock, pauses := s.now, s.Clock(), s.remembers()
	var losses []*loss // newest first
	asOf := now
	for _, l := range slices.Backward(s.losses) {
		if l.lasting && (l.hasOpenRolls() || l.last >= asOf-l.reach()) {
			losses = append(losses, l)
			if pauses && l.kind == unreachable {
				asOf = min(asOf, l.clock)
			}
		}
	}
	if len(losses) == 0 {
		return nil
	}
	return func(tenant string, address uint32, at int64) bool {
		asOf, outages := now, chain{asOf: clock, clock: clock}
		for _, l := range losses {
			reach := max(reachBack, l.longHorizons[tenant].horizon)
			if pauses && outages.hasEnded(l, reach) {
				continue
			}
			outages = outages.with(l)
			reached := asOf - reach
			if l.expects(tenant, address, at, reached) {
				return true
			}
			if pauses && l.kind == unreachable && l.concernsAfter(tenant, reached) {
				asOf = min(asOf, l.clock)
			}
		}
		return false
	}
}

// expects is Expected for one loss, which no longer counts if it had ended at the time reached.
func (l *loss) expects(tenant string, address uint32, at, reached int64) bool {
	r := l.rolls[tenant]
	switch {
	case !l.concernsAfter(tenant, reached):
		return false
	case l.kind == stranded && l.patient:
		return at < l.stoppedBy() && (address == l.address || r.includesIdle || at+second > l.sinceFor(tenant))
	case l.kind == stranded:
		return address == l.address && (r.includesIdle || at+second > l.since)
	case l.kind == unreachable:
		return at+second > l.since && at < l.at+loadBalancerDelay
	}
	// The clock leaps after an outage, before it is known whether the load balancer has come back too.
	return l.total && at+second > l.clock-lookBack && at < l.at
}

// concernsAfter reports whether a tenant's last horizon begins after a time.
func (l *loss) concernsAfter(tenant string, at int64) bool {
	if l.kind == stranded || l.narrowed {
		r := l.rolls[tenant]
		return r != nil && r.horizonFrom > at
	}
	return l.hasOpenRolls() || l.last >= at
}
