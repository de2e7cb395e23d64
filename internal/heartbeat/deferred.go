package heartbeat

import (
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file keeps a slow leader from losing a healthy intake, and from being buried by it.
//
// A node that does not answer still gets the holds of every partition that it may be leading. But it gets one large
// message at a time. Those between defer its partitions: they say that the intake is alive, and its time stands still.

// heavyMessage is the number of holds and reports from which a node gets only one message at a time.
const heavyMessage = 256

// possibleLeaders returns the partitions that each node leads, as of its last answer. A node that has stopped answering
// is taken to lead its partitions that no other claims.
func possibleLeaders(claims map[rpc.NodeID]partitionSet, silent map[rpc.NodeID]bool, partitions int, placement Placement) map[rpc.NodeID]partitionSet {
	if len(silent) == 0 {
		return claims
	}
	var claimed partitionSet
	leads := make(map[rpc.NodeID]partitionSet, len(claims)+len(silent))
	for id, set := range claims {
		leads[id] = set
		claimed.addAll(set)
	}
	for p := range model.Partition(partitions) {
		if claimed.has(p) {
			continue
		}
		for _, id := range placement.Replicas(p) {
			if _, answers := claims[id]; silent[id] && !answers {
				set := leads[id]
				set.add(p)
				leads[id] = set
			}
		}
	}
	return leads
}

// takeTurn returns what to send to a node in the place of a message, and a function to call once that is answered. While a
// heavy message is unanswered, the node is only reminded of that one, which costs it nothing to read.
func (s *Sender) takeTurn(to rpc.NodeID, m *message) (_ *message, answered func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if heavy := s.heavy[to]; heavy != nil && heavy.Epoch == m.Epoch && !m.Goodbye {
		return heavy.reminder(), func() {}
	}
	if len(m.Holds)+len(m.reports) < heavyMessage {
		return m, func() {}
	}
	s.heavy[to] = m
	return m, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.heavy[to] == m {
			delete(s.heavy, to)
		}
	}
}

// reminder returns the same heartbeat without what it carries.
func (m *message) reminder() *message {
	bare := &message{Heartbeat: m.Heartbeat, senders: m.senders, probes: m.probes}
	bare.Holds, bare.Stored = nil, nil
	bare.deferred.addAll(m.complete)
	return bare
}

// remindedBy returns the arrival as of a later message with the same heartbeat, which may have come without its holds.
func (a *arrival) remindedBy(later *arrival) *arrival {
	if later.heartbeat.Epoch != a.heartbeat.Epoch || later.heartbeat.At != a.heartbeat.At || len(later.complete) > 0 {
		return later
	}
	kept := *a
	kept.received, kept.age = later.received, later.age
	return &kept
}

// standIn returns what a deferred partition records in the place of the heartbeat: the intake's present epoch at the time
// that the partition already has. So an intake that was taken for lost is awaited again at once, and may take writes.
func (a *arrival) standIn(known watermark.Intake) watermark.Heartbeat {
	hb := a.heartbeat
	hb.At, hb.Through, hb.Stored = known.At, known.Through, nil
	if known.Away {
		hb.At++ // Or it would be passed over. The loss holds for that millisecond.
	}
	return hb
}

// defers reports whether a partition that knows an intake so may record a standIn.
func (a *arrival) defers(p model.Partition, known watermark.Intake) bool {
	return a.deferred.has(p) && known.At != 0 && known.At+1 < a.sentAt()
}
