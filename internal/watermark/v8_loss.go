package watermark

import (
	"iter"
	"slices"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file records losses, and says how long each holds. It follows the tables under "Losses" in docs/watermark.md.

const (
	maxLosses = 1024
	// longestChain bounds how long outages in a row can keep the ceiling of the first.
	longestChain = 10 * minute
	// longestRecurrence does the same for the losses of one node, for senders that know no other.
	longestRecurrence = 2 * maxRollCall
	// firstRetries is how long senders take to get past a failure that lasted only a moment.
	firstRetries = 25 * second
)

// lossKind is how service was lost.
type lossKind uint8

const (
	silent lossKind = iota
	restarted
	saidGoodbye
	nobodyServed // not one intake's loss, but the end of a time without any
	unreachable  // not one intake's loss, but a time in which senders could reach none
	stranded     // the part of another loss that concerns the series which stopped with it
)

// A loss is a moment from which senders may have been turned away without a record.
//
// Each has its own ceiling, taken without regard to other losses, so that one
// loss after another stops only the alerts that its stranded series could change.
type loss struct {
	intake rpc.NodeID
	name   string
	// address is as State.Address gives it, or zero if the loss is not one intake's.
	address uint32
	kind    lossKind
	// total says that no intake was left, or that the partition stood still, so that nobody
	// who was waiting out an earlier loss could have got through since.
	total bool
	// lasting says that it was recorded by the rules of versionLastingWaits, under which no timer ends it while its sign lasts.
	lasting bool
	// patient says that it was recorded by the rules of versionPatientLosses. Then it takes nothing for granted of senders:
	// neither that they back off in proportion to an absence, nor that they try another node, nor that their next try succeeds.
	patient bool
	// narrowed says that senders have been unable to reach the cluster for so long that only the tenants with rolls are held.
	narrowed  bool
	clock     int64              // the partition's, when it happened
	inherited map[string]ceiling // from tenants' troubles, which may expire before it does

	at         int64 // when it was recorded
	freezeFrom int64 // when its freeze runs from: that, or the last sign of a split
	returned   int64 // when the intake came back, or zero
	goneAt     int64 // when its process was known to have ended, or zero: see gone.go
	last       int64 // the latest time from which any tenant's retry horizon runs
	// presumedGone says that goneAt rests on a refusal alone.
	presumedGone bool

	rollCall
	longHorizons map[string]longHorizon // by tenant, for stranded series and outages
}

// concerns knows a wiped node by its name, as its senders do.
func (l *loss) concerns(in *Intake) bool {
	return l.intake == in.ID || l.address == in.address()
}

// ceiling is how far a tenant's watermark may go while the loss holds.
func (l *loss) ceiling(tenant string) ceiling {
	c := clockCeiling(l.clock)
	if inherited, ok := l.inherited[tenant]; ok {
		return c.lower(inherited)
	}
	return c
}

// mayEndEarly reports whether the loss is a clean stop that has no freeze, and holds only until its series have turned up.
func (l *loss) mayEndEarly() bool { return l.kind == saidGoodbye && !l.patient }

func (l *loss) freezes(t Terms, clock int64) bool {
	return !l.mayEndEarly() && l.kind != stranded && !l.narrowed && clock < l.freezeEnd(t)
}

// freezeEnd is when the freeze ends. A silent intake may be alive and cut off. Then it
// keeps senders waiting before it refuses them, and their horizon starts only then.
func (l *loss) freezeEnd(t Terms) int64 {
	switch {
	case t.Horizon == 0:
		return l.at
	case l.kind == silent && l.returned == 0:
		return l.freezeFrom + max(t.Horizon, min(t.Horizon+lastRefusal, ampleHorizon))
	}
	return l.freezeFrom + t.Horizon
}

// holds reports whether the loss keeps a tenant back at a time, by its freeze or by its roll call.
func (l *loss) holds(t Terms, clock int64) bool {
	if !l.hasOpenRolls() && clock >= l.last+t.Horizon+lastRefusal {
		return false
	}
	r := l.rolls[t.Tenant]
	return l.freezes(t, clock) || (r != nil && r.holds(t, clock))
}

// retriedBy returns when the senders that have been failing since a time will have tried again.
// A common sender's backoff grows with the time for which it has been failing. A patient loss does not count on that.
func (l *loss) retriedBy(since int64) int64 {
	return since + max(firstRetries, (l.returned-since)*5/2)
}

// A sequel is what the later losses mean for one that holds.
type sequel struct {
	// extends says that one of them keeps it from expiring.
	extends bool
	// awaitsRoamers says that a loss of stranded series holds for those that roam, too.
	awaitsRoamers bool
}

// lossesHolding yields the losses that keep a tenant back, newest first, each with its sequel.
//
// A later loss may have failed the very retries that an earlier one was waiting for.
// Time then stands still for the earlier one, from the later one's start and for as long as that holds.
func (s *State) lossesHolding(t Terms) iter.Seq2[*loss, sequel] {
	return s.holdingAmong(s.losses, t, noSuccessors().run)
}

// holdingAmong is lossesHolding for the oldest losses, given the run that the others make.
func (s *State) holdingAmong(losses []*loss, t Terms, others run) iter.Seq2[*loss, sequel] {
	return func(yield func(*loss, sequel) bool) {
		clock := s.Clock()
		released := s.releases[t.Tenant]
		// A later loss that no longer awaits the series that roam keeps no earlier one waiting for them.
		later, laterForRoamers := successors{run: others}, successors{run: others}
		outages := chain{asOf: clock, clock: clock}
		for _, l := range slices.Backward(losses) {
			all := later.standing(l, t, clock)
			if l.at <= released || !all.holds || (s.remembers() && outages.hasEnded(l, t.Horizon)) {
				continue
			}
			outages = outages.with(l)
			roamers := laterForRoamers.standingForRoamers(l, t, clock)
			if !yield(l, sequel{extends: all.extended || !all.byItself, awaitsRoamers: l.patient && roamers.holds}) {
				return
			}
			later.add(l, t, clock, all.byItself)
			if roamers.holds {
				laterForRoamers.add(l, t, clock, roamers.byItself)
			}
		}
	}
}

// successors are the losses that hold, and are later than the one at hand.
type successors struct {
	extenders extenders
	run       run
}

func noSuccessors() successors { return successors{run: run{began: never, silentSince: never}} }

func (later *successors) add(l *loss, t Terms, clock int64, byItself bool) {
	later.run = later.run.with(l, t, byItself)
	later.extenders = later.extenders.with(l, t, clock)
}

// A standing says whether a loss holds, whether it would without a run, and whether time stands still for it.
type standing struct{ holds, byItself, extended bool }

func (later *successors) standing(l *loss, t Terms, clock int64) standing {
	asOf := clock
	extended := false
	for _, e := range later.extenders {
		if clock < e.extendsUntil(l, t) {
			asOf = min(asOf, e.clock)
			extended = true
		}
	}
	byItself := l.holds(t, asOf)
	return standing{holds: byItself || later.run.keeps(l, t), byItself: byItself, extended: extended}
}

// extenders are the later losses that may extend an earlier one. Those that are alike extend the same ones, and
// the earliest does so furthest. So only that is kept, and a watermark costs no more than in proportion to the losses.
type extenders []extender

type extender struct {
	*loss
	likeness likeness
}

// A likeness is all that extendsUntil asks of a later loss.
type likeness struct {
	address                         uint32
	kind                            lossKind
	sticky, total, lasting, chained bool
}

func (es extenders) with(l *loss, t Terms, clock int64) extenders {
	e := extender{l, likeness{l.address, l.kind, l.hasStickyRoll(t.Tenant), l.total, l.lasting, clock < l.at+longestChain}}
	i := slices.IndexFunc(es, func(other extender) bool { return other.likeness == e.likeness })
	switch {
	case i < 0:
		return append(es, e)
	case l.clock < es[i].clock:
		es[i] = e
	}
	return es
}

// extendsUntil returns for how long a loss may keep an earlier one from expiring, or zero if it is unlikely to have met that one's retries.
func (e extender) extendsUntil(earlier *loss, t Terms) int64 {
	sameSenders := e.address == earlier.address && e.likeness.sticky
	afterOutage := (earlier.total || earlier.kind == unreachable) && !e.mayEndEarly()
	switch {
	case e.kind == unreachable && e.lasting: // No retry can get through while it holds.
		return never
	case earlier.kind == stranded && (e.total || (e.address == earlier.address && earlier.hasStickyRoll(t.Tenant))):
		return never
	case earlier.kind == stranded, e.kind == stranded:
		return 0
	case sameSenders && e.kind != restarted: // It is away again, and they know no other.
		return earlier.at + longestRecurrence + t.Horizon
	case e.total: // Nobody could get through.
		return e.at + longestChain
	case sameSenders, afterOutage: // Many were backing off, but each is unlikely to meet a new loss at every try.
		return earlier.last + reachBack + t.Horizon
	}
	return 0
}

// markAway takes an intake off the list of those that the clock waits for.
func (s *State) markAway(in *Intake, how lossKind, shard Shard) {
	if in.Away {
		return
	}
	in.Away = true
	s.intakesVersion++
	if s.Clock() == 0 {
		return
	}
	// To its senders, a node that was wiped and is back already has merely restarted.
	replaced := how == silent && s.isReplaced(in)
	if replaced {
		how = restarted
	}
	l := s.recordLossOf(in, how)
	l.since = l.clock - Recent
	// Senders that are still backing off from the node's last loss have written nothing since.
	lostAgain := false
	for _, earlier := range s.losses {
		if earlier != l && earlier.kind != stranded && earlier.address == l.address && max(earlier.last, earlier.returned) > s.now-reachBack {
			l.since = min(l.since, max(earlier.since, l.clock-longestRecurrence))
			lostAgain = true
		}
	}
	// After a single restart, the freeze lasts as long as a roll call would.
	if how != restarted || lostAgain {
		s.openRollCall(l, shard)
	}
	if l.patient || (how != restarted && l.lasting) {
		s.recordStranded(l, shard)
	}
	if replaced {
		s.recordReturn(in, shard)
	}
}

// recordReturn notes, in every loss of an intake's node, that the node takes writes again.
func (s *State) recordReturn(in *Intake, shard Shard) {
	for _, l := range s.losses {
		if l.returned == 0 && l.concerns(in) {
			s.markReturned(l, shard)
		}
	}
}

// prolongFreezes is for a sign of a split. A silent intake on its far side stays ready, and goes on turning away
// senders that a load balancer sends there. A freeze that may have ended for some tenant is left alone, and a new one begins instead.
func (s *State) prolongFreezes() {
	prolonged := map[rpc.NodeID]bool{}
	for _, l := range s.losses {
		if l.kind == silent && l.returned == 0 && s.Clock() < l.freezeFrom+lastRefusal && (l.lasting || s.now < l.at+maxRollCall) {
			l.freezeFrom = s.now
			l.last = max(l.last, s.now)
			prolonged[l.intake] = true
		}
	}
	if !s.lasts() || s.Clock() == 0 {
		return
	}
	for i := range s.intakes {
		if in := &s.intakes[i]; in.Away && !prolonged[in.ID] && !s.isReplaced(in) {
			s.recordLossOf(in, silent)
		}
	}
}

func (s *State) isBeingRefused(tenant string) bool {
	return slices.ContainsFunc(s.troubles[tenant], func(t *trouble) bool { return t.kind.isFailure() })
}

// recordOutage starts a freeze when service resumes, however cleanly it ended.
func (s *State) recordOutage() {
	if n := len(s.losses); n > 0 {
		if l := s.losses[n-1]; l.total && !l.mayEndEarly() && l.at == s.now {
			return
		}
	}
	s.recordLoss(nobodyServed)
}

func (s *State) recordLossOf(in *Intake, how lossKind) *loss {
	l := s.recordLoss(how)
	l.intake = in.ID
	l.name = in.Name
	l.address = in.address()
	return l
}

func (s *State) recordLoss(how lossKind) *loss {
	// A clock that is far behind shows that the partition took no writes meanwhile, and a lost intake cannot tell whom it refused.
	total := !s.anySurvivor() || s.now-s.Clock() > minOutage
	l := &loss{
		kind: how, total: total, lasting: s.lasts(), patient: s.version >= versionPatientLosses,
		clock: s.Clock(), inherited: map[string]ceiling{}, at: s.now, freezeFrom: s.now, last: s.now,
	}
	for id, troubles := range s.troubles {
		c := unlimited()
		for _, t := range troubles {
			if l.total {
				c = c.lower(t.from)
			} else {
				c = c.lower(t.passedOn(l.clock))
			}
		}
		l.inherited[id] = c
	}
	s.insertLoss(len(s.losses), l)
	return l
}

// insertLoss makes room by dropping the oldest loss, but for one whose sign still lasts. That is a last resort: see many_losses.go.
func (s *State) insertLoss(i int, l *loss) {
	s.losses = slices.Insert(s.losses, i, l)
	if len(s.losses) > maxLosses {
		isOver := func(l *loss) bool { return !l.lasting || (!l.hasOpenRolls() && l.last < s.now-reachBack) }
		oldest := max(slices.IndexFunc(s.losses, isOver), 0)
		s.losses = slices.Delete(s.losses, oldest, oldest+1)
	}
}

// expireLosses forgets the losses whose last sign was before a time, unless a long one that followed closely may still extend them.
// From versionRememberedLosses on any outage counts as long, since each extends those before it, and many can make a chain.
func (s *State) expireLosses(before int64) {
	longBegan := int64(never)
	for i, l := range slices.Backward(s.losses) {
		switch {
		case !l.hasOpenRolls() && l.last+l.keptBeyondRetention() < before && l.last+max(maxRollCall, l.reach(), s.longestHorizon+lastRefusal) < longBegan:
			s.losses = slices.Delete(s.losses, i, i+1)
		case l.lasting && (l.hasOpenRolls() || l.last > l.clock+reachBack || l.continuesARun() || (s.remembers() && (l.kind == unreachable || l.total))):
			longBegan = l.clock
		}
	}
}
