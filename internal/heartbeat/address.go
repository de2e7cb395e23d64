package heartbeat

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/peer"
	"github.com/harborlight/tidemark/internal/series"
	"github.com/harborlight/tidemark/internal/watermark"
)

// address splits a beat among the nodes. All replicas get it, so that a new
// leader has it already. But holds go only to a node known to lead, and to the
// others the beat does not vouch for a partition that has any.
func address(beat watermark.Beat, holds []posting, leads map[peer.ID]partitionSet, partitions int, placement Placement) map[peer.ID]*message {
	var held partitionSet
	var everywhere []watermark.Hold
	for _, h := range holds {
		for _, p := range h.partitions {
			held.add(p)
		}
		if h.partitions == nil {
			everywhere = append(everywhere, h.Hold)
		}
	}
	messages := map[peer.ID]*message{}
	leaders := make([][]*message, partitions)
	for p := range series.Partition(partitions) {
		for _, id := range placement.Replicas(p) {
			m := messages[id]
			if m == nil {
				m = &message{Beat: beat}
				if leads[id] != nil {
					m.Holds, m.targets = slices.Clone(everywhere), make([][]series.Partition, len(everywhere))
				}
				messages[id] = m
			}
			if leads[id].has(p) {
				leaders[p] = append(leaders[p], m)
			}
			if leads[id].has(p) || !held.has(p) && everywhere == nil {
				m.vouches.add(p)
			}
		}
	}
	var touched []*message
	for _, h := range holds {
		touched = touched[:0]
		for _, p := range h.partitions {
			for _, m := range leaders[p] {
				if !slices.Contains(touched, m) {
					touched, m.Holds, m.targets = append(touched, m), append(m.Holds, h.Hold), append(m.targets, nil)
				}
				m.targets[len(m.targets)-1] = append(m.targets[len(m.targets)-1], p)
			}
		}
	}
	return messages
}

// spareFollowers drops the messages to nodes that only follow, in partitions whose leader has committed the
// last beat. When one fails, the next beat but one goes to all its replicas, about as soon as they have elected another.
func spareFollowers(messages map[peer.ID]*message, leads map[peer.ID]partitionSet, abreast partitionSet, partitions int, placement Placement) {
	needed := map[peer.ID]bool{}
	for p := range series.Partition(partitions) {
		replicas := placement.Replicas(p)
		led := abreast.has(p) && slices.ContainsFunc(replicas, func(id peer.ID) bool { return leads[id].has(p) })
		for _, id := range replicas {
			if !led || leads[id].has(p) {
				needed[id] = true
			}
		}
	}
	maps.DeleteFunc(messages, func(id peer.ID, _ *message) bool { return !needed[id] })
}
