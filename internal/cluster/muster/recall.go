package muster

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"syscall"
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
//
// It goes on alone only if it can tell that no other node runs at any of those
// addresses. While one is silent, the node may be cut off from its cluster, and waits.
func (m *Muster) Recall(ctx context.Context, saved catalog.Snapshot, lost []peer.ID) catalog.Snapshot {
	if !onlyVoter(saved, m.cfg.Self.ID) {
		return saved
	}
	known := m.fellows(saved, lost)
	complaint := time.Now().Add(complainEvery)
	for began := time.Now(); ; {
		listened := time.Since(began) >= listenFor
		if caller, ok := m.cfg.Network.Seeker(); ok && !slices.Contains(known, caller) {
			known = append(known, caller)
		}
		met, errs := m.meetEach(ctx, known, false)
		errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil || nobodyThere(err) })
		for _, x := range met {
			if x.Cluster != saved.Charter.Cluster.ID {
				continue
			}
			if x.Version <= saved.Version {
				return saved
			}
			newer, err := m.join(ctx, x.Member.Peer)
			if err == nil {
				return newer
			}
			errs = append(errs, err)
		}
		if listened && len(errs) == 0 || !clock.Sleep(ctx, listenFor/10) {
			return saved
		}
		if time.Now().After(complaint) {
			m.cfg.Logger.Warn("waiting for another node to say whether this disk is old; "+
				"if there is none, take it out of --join, or give it to tidemark recover --lost",
				"why", errors.Join(errs...))
			complaint = time.Now().Add(complainEvery)
		}
	}
}

// nobodyThere reports whether a failed call proves that no node of this cluster runs at its address.
func nobodyThere(err error) bool {
	name, ok := errors.AsType[*net.DNSError](err)
	return ok && name.IsNotFound || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, peer.ErrStranger)
}

func onlyVoter(s catalog.Snapshot, self peer.ID) bool {
	for _, p := range s.Placements {
		if len(p.Voters) == 1 && p.Voters[0] == self {
			return true
		}
	}
	return false
}

// fellows returns the addresses of some other members, and the seeds but for those of members that have gone.
func (m *Muster) fellows(s catalog.Snapshot, lost []peer.ID) (addresses []string) {
	seeds := slices.Clone(m.cfg.Seeds)
	for _, id := range slices.Sorted(maps.Keys(s.Members)) {
		switch member := s.Members[id]; {
		case id == m.cfg.Self.ID, member.State.Gone(), slices.Contains(lost, id):
			seeds = slices.DeleteFunc(seeds, func(seed string) bool { return seed == member.Peer })
		case len(addresses) < maxAsked:
			addresses = append(addresses, member.Peer)
		}
	}
	return append(addresses, seeds...)
}
