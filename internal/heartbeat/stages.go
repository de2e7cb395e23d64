package heartbeat

import (
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file keeps holding from feeding an overload. When thousands of tenants are late at once, their holds cost the
// nodes more than their writes. Heartbeats are then slow to commit, so each carries the holds of the last ones again,
// until the intakes are taken for lost and refuse every write, which makes more holds.
//
// So an overloaded intake sends a large heartbeat in stages, to a few partitions each second, and makes no new one
// meanwhile. The other partitions are deferred: they hear that the intake is alive, and their clocks stand still, which
// holds every tenant at no cost. The holds that arise are merged for the next heartbeat. To a partition it is as if the
// heartbeats between were lost. See journal/heartbeats-in-stages.md.

const (
	// A heartbeat is large from manyHolds on.
	manyHolds = 1000
	// A stage has about holdsPerStage holds, unless that would take more than mostStages.
	holdsPerStage, mostStages = 400, 45
	// A node counts as overloaded until it has not been for calmAfter. From then on it sends calmStages each second.
	calmAfter, calmStages = 8 * second, 4
)

// An outgoing is a heartbeat with what it carries.
type outgoing struct {
	heartbeat watermark.Heartbeat
	holds     []pendingHold
	reports   []pendingReport
	deferred  partitionSet
}

// A staged is a large heartbeat that is on its way. Partitions get it in the order of their numbers.
type staged struct {
	whole outgoing
	// everywhere are its holds for all partitions. holdsOf and reportsOf have the positions of each partition's others.
	everywhere         []pendingHold
	holdsOf, reportsOf [][]int32
	sent, stages       int
	// waited is for how many seconds no stage has begun.
	waited int
}

// takeDue returns what is to be sent at the time of a new heartbeat. trailing are holds that last only until the
// next, and so go with this heartbeat or not at all. s.mu must be held.
func (s *Sender) takeDue(hb watermark.Heartbeat, trailing []pendingHold) outgoing {
	tr := s.tracker
	if s.cfg.Overloaded() {
		s.overloadedUntil = s.mono() + calmAfter
	}
	overloaded := s.mono() < s.overloadedUntil
	// Two more seconds let the last stage commit, or the next heartbeat would carry it again.
	if tr.staged == nil || tr.staged.sent >= tr.staged.stages+2 || hb.Goodbye {
		holds := append(tr.holds(hb.At), trailing...)
		hb.Stored = tr.retries.stored(hb.At)
		whole := outgoing{heartbeat: hb, holds: holds, reports: tr.heard.due(hb.At, tr.committed)}
		if tr.staged = nil; !overloaded || len(holds) < manyHolds || hb.Goodbye {
			return whole
		}
		tr.staged = inStages(whole, s.cfg.Partitions)
	}
	tr.staged.advance(overloaded, tr.committed)
	return tr.staged.due(hb, tr.committed)
}

func inStages(whole outgoing, partitions int) *staged {
	st := &staged{whole: whole, holdsOf: make([][]int32, partitions), reportsOf: make([][]int32, partitions)}
	st.stages = min(len(whole.holds)/holdsPerStage, mostStages)
	for i := range whole.holds {
		h := &whole.holds[i]
		if h.partitions == nil {
			st.everywhere = append(st.everywhere, *h)
		}
		for _, p := range h.partitions {
			st.holdsOf[p] = append(st.holdsOf[p], int32(i))
		}
	}
	for i := range whole.reports {
		for _, p := range whole.reports[i].partitions {
			st.reportsOf[p] = append(st.reportsOf[p], int32(i))
		}
	}
	return st
}

// advance begins the next stage. What is uncommitted is sent again each second, so it first waits a while for all but
// the last stage to commit. It must not wait long, since a partition may be down.
func (st *staged) advance(overloaded bool, committed []int64) {
	const longestWait = 2
	overdue := 0
	for _, at := range committed[st.end(st.sent-3):st.end(st.sent-1)] {
		if at < st.whole.heartbeat.At {
			overdue++
		}
	}
	switch {
	case !overloaded:
		st.sent += calmStages
	case overdue > 0 && st.waited < longestWait:
		st.waited++
	default:
		st.sent, st.waited = st.sent+1, 0
	}
}

// end returns the first partition that so many stages leave out.
func (st *staged) end(stages int) int {
	return (min(max(stages, 0), st.stages)*len(st.holdsOf) + st.stages - 1) / st.stages
}

// due returns the staged heartbeat for the partitions whose turn has come, and which have yet to commit it. What it says
// of the intake itself, such as its epoch, is taken from the latest.
func (st *staged) due(latest watermark.Heartbeat, committed []int64) outgoing {
	latest.At, latest.Stored = st.whole.heartbeat.At, st.whole.heartbeat.Stored
	o := outgoing{heartbeat: latest, holds: append([]pendingHold(nil), st.everywhere...)}
	for p, at := range committed {
		only := []model.Partition{model.Partition(p)}
		if p >= st.end(st.sent) || at >= latest.At {
			o.deferred.add(only[0])
		} else {
			for _, i := range st.holdsOf[p] {
				o.holds = append(o.holds, pendingHold{Hold: st.whole.holds[i].Hold, partitions: only})
			}
			for _, i := range st.reportsOf[p] {
				o.reports = append(o.reports, pendingReport{Report: st.whole.reports[i].Report, partitions: only})
			}
		}
	}
	return o
}

// saysSplit takes whether the cluster may be split just now. A partition passes over a heartbeat whose time it has had, so
// a sign that comes during the stages is repeated until every partition has had a later one.
func (s *Sender) saysSplit(now bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now && s.tracker.staged != nil {
		s.splitUntil = s.mono() + 2*(mostStages+2)*second
	}
	return now || s.mono() < s.splitUntil
}

// setDeferred names the partitions whose turn has not come or is over, and for which the message so lacks holds.
func (m *message) setDeferred(deferred partitionSet) {
	m.deferred = deferred
	for i := range min(len(deferred), len(m.complete)) {
		m.complete[i] &^= deferred[i]
	}
}

// standIn returns what a deferred partition records in the place of the heartbeat: the intake's present epoch at the time
// that the partition already has. So an intake that was taken for lost is awaited again at once, and may take writes.
func (a *arrival) standIn(known watermark.Intake) watermark.Heartbeat {
	hb := a.heartbeat
	hb.At, hb.Stored = known.At, nil
	if known.Away {
		hb.At++ // Or it would be passed over. The loss holds for that millisecond.
	}
	return hb
}

// defers reports whether a partition that knows an intake so may record a standIn.
func (a *arrival) defers(p model.Partition, known watermark.Intake) bool {
	return a.deferred.has(p) && known.At != 0 && known.At+1 < a.sentAt()
}
