package heartbeat

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file finds the senders that have fallen behind. The age of a point does not show that, since a wrong clock, an
// import and a slow exporter all give old points. So the intake follows a sample of the targets that it has seen on
// time, and compares each with itself. Only after an outage, which explains old points, does it take those for a backlog.

const (
	// followedTargets is the size of each tenant's sample.
	followedTargets = 16
	// writerMemory is how long a silent tenant or target is remembered. Behind a load balancer, a target returns to
	// one intake only now and then.
	writerMemory = 20 * minute
	// longestBacklog is the age beyond which a target's first points are taken for an import, even after an outage.
	longestBacklog = 120 * minute
)

// A writer is a tenant that has lately written through this intake.
type writer struct {
	terms      watermark.Terms
	partitions []model.Partition
	heardAt    int64
	targets    []followedTarget
	// lateAt is when a request of any target, followed or not, last came over a lateness late. lateFrom stands for its address.
	lateAt   int64
	lateFrom uint32
	// setBackAt is when the clock of one of its targets last seemed to have been set back.
	setBackAt int64
	// heldUntil is the end of its last hold for a queue.
	heldUntil int64
	failure   queuedFailure
	surge     surge
	// isAnyone says that it stands for all tenants.
	isAnyone bool
}

type followedTarget struct {
	// hash is the target's, and address stands for its sender's.
	hash    uint16
	address uint32
	// newest is its latest point, which arrived at heardAt.
	newest, heardAt int64
	// usualAge is over the lateness only if the target's clock seems to have gone wrong.
	usualAge int64
	// wasOnTime is false for one that has been late ever since an outage.
	wasOnTime bool
	// presumed says that only an outage makes it count as behind. It may have a slow clock instead.
	presumed bool
}

func (t *followedTarget) age() int64 { return t.heardAt - t.newest }

// isBehind allows for the time that a sender spends filling a batch.
func (t *followedTarget) isBehind(terms watermark.Terms) bool {
	return t.age() > t.usualAge+terms.Lateness/3 && t.age() > terms.Lateness/2
}

// A straggle describes a target that used to be on time, and has now come over a lateness late twice in a row.
// The zero value stands for any other.
type straggle struct {
	// gap is the time between those two requests.
	gap int64
	// losesGround says that the second was the later. A wrong clock keeps its age.
	losesGround bool
}

// straggling is the Reason of a hold that has been prolonged.
const straggling = "straggling"

// unlessRetried is for a leader, and takes back a prolongation if failures explain the two late requests. Their sender
// has only retried, and may have ended since. The intake cannot know that, since it does not see all failures.
func unlessRetried(state *watermark.State, h *watermark.Hold) *watermark.Hold {
	if h.Reason != straggling || !state.AwaitsRetries(h.Terms) {
		return h
	}
	usual := *h
	usual.Longest = h.Seen + h.Horizon/2
	return &usual
}

// prolong changes the hold of the second request, if it might not last until a third.
func (s straggle) prolong(h *watermark.Hold, terms watermark.Terms) {
	until := h.Seen + min(2*s.gap, watermark.MostHorizons*terms.Horizon)
	if until <= h.Longest {
		return
	}
	h.Longest, h.Reason = until, straggling
	if s.losesGround {
		h.To, h.Streams = h.Seen-terms.Lateness/2, nil
	}
}

// punctuality is pure, and not safe for concurrent use.
type punctuality struct {
	writers map[string]*writer
	// behind has the writers that may have a target which is, so that a heartbeat in good health reads no others.
	behind map[*writer]struct{}
	// settledAt is when the delay of many targets last proved to be their habit.
	settledAt int64
	// storedAt is when the intake last stored a request. resumedAt is when it first did after its start, or after a time without any.
	storedAt, resumedAt int64
	// slowClocks counts the presumed laggards that have proved to have one, since the last that gained.
	slowClocks int
	common     commonQueue
}

// note takes a request that has been stored. slow says that the intake is.
func (p *punctuality) note(f *activeRequest, slow bool) straggle {
	if f.began > p.storedAt+sightingMemory {
		p.resumedAt = f.began
	}
	p.storedAt = max(p.storedAt, f.began)
	w := p.writers[f.terms.Tenant]
	if w == nil {
		w = &writer{}
		p.writers[f.terms.Tenant] = w
	}
	if w.terms != f.terms && !p.common.isUsual(f.terms) {
		p.common.unusual[w] = struct{}{}
	}
	w.terms, w.partitions, w.heardAt = f.terms, f.partitions, f.began
	if f.heldBack {
		w.noteSurge(f.began, true)
	}
	if f.began-f.newest > f.terms.Lateness {
		w.lateAt, w.lateFrom = f.began, uint32(hostKey(f.sender))
	}
	afterOutage := max(p.settledAt, w.setBackAt) < p.resumedAt && f.began < p.resumedAt+watermark.MostHorizons*f.terms.Horizon
	i := slices.IndexFunc(w.targets, func(t followedTarget) bool { return t.hash == f.firstTarget })
	if i < 0 {
		if w.follow(f, afterOutage); afterOutage {
			p.behind[w] = struct{}{}
		}
		return straggle{}
	}
	t, before, lateness := &w.targets[i], w.targets[i], f.terms.Lateness
	if f.newest <= t.newest || f.newest > f.began+lateness {
		if !t.isBehind(f.terms) && f.began-f.newest > lateness { // Its clock may have been set back.
			w.targets, w.setBackAt = slices.Delete(w.targets, i, i+1), f.began
		}
		return straggle{}
	}
	t.newest, t.heardAt = f.newest, f.began
	// A leap that nothing explains may be a clock's, so it counts only once the age has grown further.
	hasLeapt := !slow && before.age() <= lateness && t.age() > f.terms.Horizon
	switch {
	case hasLeapt && afterOutage && before.heardAt < p.resumedAt:
		t.presumed = true
	case t.presumed:
		p.checkGain(t, &before, f.terms)
	case t.isBehind(f.terms) && (hasLeapt || before.heardAt <= p.settledAt):
		t.usualAge = t.age()
	case t.usualAge > lateness:
		t.usualAge = min(t.usualAge, t.age())
	}
	if t.isBehind(f.terms) {
		t.address, p.behind[w] = uint32(hostKey(f.sender)), struct{}{}
	}
	t.wasOnTime = t.wasOnTime || t.age() <= lateness
	if !t.wasOnTime || min(before.age(), t.age()) < lateness {
		return straggle{}
	}
	return straggle{gap: t.heardAt - before.heardAt, losesGround: t.age() > before.age()+lateness/3}
}

// checkGain tells a backlog, which gains, from a slow clock, which keeps its age. Most targets come to one intake only
// now and then, so a few slow clocks in a row speak for all that are presumed to be behind.
func (p *punctuality) checkGain(t, before *followedTarget, terms watermark.Terms) {
	const leastGain = 50 // It gains one part in so many of the time that passes.
	if t.presumed = t.isBehind(terms); !t.presumed {
		return
	}
	if leastGain*(before.age()-t.age()) > t.heardAt-before.heardAt || t.age() > before.age()+terms.Lateness/3 {
		p.slowClocks = 0
		return
	}
	t.usualAge, t.presumed = t.age(), false
	if p.slowClocks++; p.slowClocks < leastCrowd {
		return
	}
	p.slowClocks, p.resumedAt = 0, 0
	for w := range p.behind {
		for i := range w.targets {
			if other := &w.targets[i]; other.presumed {
				other.usualAge, other.presumed = other.age(), false
			}
		}
	}
}

// follow adds a request's target to the sample, if it is on time or an outage explains why not. The least hashes stay, so
// that a target which writes seldom has the same chance as any.
func (w *writer) follow(f *activeRequest, afterOutage bool) {
	t := followedTarget{hash: f.firstTarget, newest: f.newest, heardAt: f.began}
	switch age := t.age(); {
	case abs(age) <= f.terms.Lateness:
		t.usualAge, t.wasOnTime = age, true
	case !afterOutage || age < 0 || age > longestBacklog:
		return
	default:
		t.presumed = true
	}
	if len(w.targets) == followedTargets {
		if f.firstTarget > w.targets[followedTargets-1].hash {
			return
		}
		w.targets = w.targets[:followedTargets-1]
	}
	t.address = uint32(hostKey(f.sender))
	w.targets = append(w.targets, t)
	slices.SortFunc(w.targets, func(a, b followedTarget) int { return cmp.Compare(a.hash, b.hash) })
}

// settle takes the laggards' delay for their habit. So it does with any that a target shows when it is next heard.
func (p *punctuality) settle(behind []laggard, now int64) {
	p.settledAt = now
	for _, l := range behind {
		l.usualAge = l.age()
	}
}

// forget drops the tenants and targets that have been silent for long.
func (p *punctuality) forget(now int64) {
	for id, w := range p.writers {
		w.targets = slices.DeleteFunc(w.targets, func(t followedTarget) bool { return t.heardAt < now-writerMemory })
		if w.heardAt < now-writerMemory {
			delete(p.writers, id)
			delete(p.common.unusual, w)
		}
	}
}
