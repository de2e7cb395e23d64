package heartbeat

import (
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

// splitByNode splits a heartbeat among the nodes. All replicas get it, so that a new
// leader has it already. But holds go only to a node known to lead, and to the
// others the heartbeat is not complete for a partition that has any. through is as outbox.due returns it.
func splitByNode(hb watermark.Heartbeat, holds []pendingHold, through map[model.Partition]int64,
	leads map[rpc.NodeID]partitionSet, partitions int, placement Placement,
) map[rpc.NodeID]*message {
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
	messages := map[rpc.NodeID]*message{}
	leaders := make([][]*message, partitions)
	for p := range model.Partition(partitions) {
		for _, id := range placement.Replicas(p) {
			m := messages[id]
			if m == nil {
				m = &message{Heartbeat: hb}
				if leads[id] != nil {
					m.Holds = slices.Clone(everywhere)
					m.targets = make([][]model.Partition, len(everywhere))
				}
				messages[id] = m
			}
			if leads[id].has(p) {
				leaders[p] = append(leaders[p], m)
			}
			if leads[id].has(p) || (!held.has(p) && everywhere == nil) {
				if m.complete.add(p); through[p] != 0 {
					m.partial = append(m.partial, partial{p, through[p]})
				}
			}
		}
	}
	for _, m := range messages { // A tenant's partitions have about eight leaders.
		share := min(len(holds), 8*len(holds)/len(messages))
		m.Holds, m.targets = slices.Grow(m.Holds, share), slices.Grow(m.targets, share)
	}
	var touched []*message
	for _, h := range holds {
		touched = touched[:0]
		for _, p := range h.partitions {
			for _, m := range leaders[p] {
				if !slices.Contains(touched, m) {
					touched = append(touched, m)
					m.Holds = append(m.Holds, h.Hold)
					m.targets = append(m.targets, nil)
				}
				m.targets[len(m.targets)-1] = append(m.targets[len(m.targets)-1], p)
			}
		}
	}
	return messages
}

// skipFollowers drops the messages to nodes that only follow, in partitions whose leader has committed the
// last heartbeat. When one fails, the next heartbeat but one goes to all its replicas, about as soon as they have elected another.
func skipFollowers(messages map[rpc.NodeID]*message, leads map[rpc.NodeID]partitionSet, upToDate partitionSet, partitions int, placement Placement) {
	needed := map[rpc.NodeID]bool{}
	for p := range model.Partition(partitions) {
		replicas := placement.Replicas(p)
		led := upToDate.has(p) && slices.ContainsFunc(replicas, func(id rpc.NodeID) bool { return leads[id].has(p) })
		for _, id := range replicas {
			if !led || leads[id].has(p) {
				needed[id] = true
			}
		}
	}
	maps.DeleteFunc(messages, func(id rpc.NodeID, _ *message) bool { return !needed[id] })
}
