package heartbeat

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

// This file makes a heartbeat's messages. Every write takes the Sender's lock, so it is held only to take what is new.

// news is what a heartbeat takes from the Sender.
type news struct {
	heartbeat watermark.Heartbeat
	// holds are the next batch, if hasBatch is set.
	holds    []*pendingHold
	hasBatch bool
	pace     int
	reports  pendingReports
	probes   probeCount
	senders  testimony
	turnout  turnout
	// claims are the partitions that each node has said it leads.
	claims              map[rpc.NodeID]partitionSet
	silent, beyondReach map[rpc.NodeID]bool
}

// complete returns a heartbeat's message for every node that holds a replica.
func (s *Sender) complete(hb watermark.Heartbeat) map[rpc.NodeID]*message {
	s.mu.Lock()
	out, committed := s.tracker.outbox, slices.Clone(s.tracker.committed)
	s.mu.Unlock()
	n := s.takeNews(hb, out.acknowledge(committed, hb.At))
	if hb = n.heartbeat; n.hasBatch {
		out.post(n.holds, hb.At, n.pace != noBound)
	} else {
		hb.Through = out.batch
	}
	holds, through := out.due(hb.At, n.pace)
	out.reports.addAll(n.reports)

	var upToDate partitionSet
	for p, at := range committed {
		if hb.At-at < 3*second/2 {
			upToDate.add(model.Partition(p))
		}
	}
	partitions, placement := s.cfg.Partitions, s.cfg.Placement
	hb.Split = mayBeSplit(n.beyondReach, upToDate, partitions, placement)
	messages := splitByNode(hb, holds, through, possibleLeaders(n.claims, n.silent, partitions, placement), partitions, placement)
	if len(messages) > manyPeers && !hb.Goodbye {
		skipFollowers(messages, n.claims, upToDate, partitions, placement)
	}
	s.testify(messages, n.senders)
	addReports(messages, out.reports.due(hb.At, committed), placement)
	for _, m := range messages {
		m.probes, m.mostStopped = &n.probes, n.turnout.haveMostStopped()
	}
	return messages
}

// takeNews leaves the holds with the tracker if the outbox is full, unless they cannot wait.
func (s *Sender) takeNews(hb watermark.Heartbeat, full bool) news {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wasPaused(hb.At) {
		s.woke = hb.At
	}
	if s.missed != "" && hb.At-s.epoch >= missedEvery {
		s.startEpoch(s.missed) // Not before now, as it may have been a request for which this heartbeat has waited.
		s.missed, hb.Epoch, hb.Resumes = "", s.epoch, 0
	}
	if s.pausedSince != 0 && s.hungUpAt.Load() > s.pausedSince {
		s.startEpoch("a client hung up while it was paused")
		hb.Epoch, hb.Resumes = s.epoch, 0
	}
	s.lastSent, s.pausedSince = hb.At, 0
	tr := s.tracker
	n := news{
		pace: s.pace(hb), probes: s.countProbes(), senders: s.time.testimony(),
		claims: make(map[rpc.NodeID]partitionSet, len(s.peers)), silent: maps.Clone(s.silent), beyondReach: s.beyondReach(),
	}
	allRefused := tr.most.review(hb.At)
	tr.queues.allRefused = tr.most.holds
	tr.queues.update(hb.At, n.probes.bypassed && s.probes.answeredAt != 0)
	for f := range tr.active {
		s.hear(f, hb.At)
	}
	if n.hasBatch = !full || allRefused || n.pace == noBound; n.hasBatch {
		n.holds = tr.holds(hb.At, allRefused)
	}
	s.logCrowd(allRefused, tr.queues.common.stands(hb.At), full)
	hb.Stored = tr.retries.stored(hb.At)
	n.heartbeat, n.reports, tr.heard = hb, tr.heard, make(pendingReports, len(tr.heard))
	for id, node := range s.peers {
		if n.claims[id] = node.leads; hb.At-node.answered <= fresh { // A follower may not have been asked since.
			n.turnout.add(node.turnout)
		}
	}
	return n
}

// pace is as outbox.due takes it.
func (s *Sender) pace(hb watermark.Heartbeat) int {
	if s.cfg.Overloaded() {
		s.overloadedUntil = s.mono() + calmAfter
	}
	switch {
	case hb.Goodbye:
		return noBound
	case s.mono() < s.overloadedUntil:
		return 1
	}
	return idlePace
}

// logCrowd writes one line for each cause, when the intake begins to hold all tenants for it.
func (s *Sender) logCrowd(allRefused, commonQueue, full bool) {
	var why string
	switch {
	case allRefused:
		why = "it refuses most of them"
	case commonQueue:
		why = "it is slow, or most of their writes arrive late"
	case full:
		why = "it has more late or failed writes to report than one heartbeat carries"
	default:
		return
	}
	if last, logged := s.heldAllAt[why]; !logged || s.mono()-last > minute {
		s.cfg.Logger.Warn("this intake holds the watermarks of all tenants", "because", why)
	}
	s.heldAllAt[why] = s.mono()
}
