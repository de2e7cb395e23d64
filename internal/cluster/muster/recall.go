package muster

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/peer"
)

const (
	// listenFor is long enough for any running node that shares a group with this one to call.
	listenFor = time.Second
	// maxAsked is how many members are asked, besides the seeds.
	maxAsked = 16
)

// Recall returns the catalog that a restarting member should go by. It must come before the network has joined.
//
// That is the saved one, unless it makes the node a group's only voter. Such a
// node needs nobody's vote, so if its disk is a copy from before the cluster grew,
// it would serve that as the whole truth. It therefore asks its seeds, the members
// it knows and whoever calls, and takes a newer catalog if one of them has it.
// The voters named there then find out whether its log is old.
func (m *Muster) Recall(ctx context.Context, saved catalog.Snapshot) catalog.Snapshot {
	if !onlyVoter(saved, m.cfg.Self.ID) {
		return saved
	}
	known := slices.Concat(m.cfg.Seeds, m.fellows(saved))
	for began := time.Now(); ; {
		last, addresses := time.Since(began) >= listenFor, known
		if caller, ok := m.cfg.Network.Seeker(); ok {
			addresses = append(slices.Clip(known), caller)
		}
		met, _ := m.meet(ctx, addresses, false) // A node that is truly alone must start all the same.
		for _, x := range met {
			if x.Cluster != saved.Charter.Cluster.ID {
				continue
			}
			if x.Version <= saved.Version {
				return saved
			}
			if newer, err := m.join(ctx, x.Member.Peer); err == nil {
				return newer
			}
		}
		if last || !clock.Sleep(ctx, listenFor/10) {
			return saved
		}
	}
}

func onlyVoter(s catalog.Snapshot, self peer.ID) bool {
	for _, p := range s.Placements {
		if len(p.Voters) == 1 && p.Voters[0] == self {
			return true
		}
	}
	return false
}

func (m *Muster) fellows(s catalog.Snapshot) (addresses []string) {
	for _, id := range slices.Sorted(maps.Keys(s.Members)) {
		if member := s.Members[id]; id != m.cfg.Self.ID && !member.State.Gone() && len(addresses) < maxAsked {
			addresses = append(addresses, member.Peer)
		}
	}
	return addresses
}
