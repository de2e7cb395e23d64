package bootstrap

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// A Roster has the addresses of the other members of a cluster, as a node knew them at a version of the catalog.
type Roster struct {
	Cluster   uint64   `json:"cluster"`
	Version   uint64   `json:"version"`
	Addresses []string `json:"addresses"`
}

// roster returns this node's Roster, without the members that are known to have lost their disks.
func (b *Bootstrapper) roster() Roster {
	r := b.cfg.Roster
	r.Addresses = slices.DeleteFunc(slices.Clone(r.Addresses), b.cfg.Emptied)
	return r
}

// recallWith looks for forgotten members again, by the addresses that the seeds give for themselves. A former cluster knew
// them by those, while --join may have their host names.
func (k *seeker) recallWith(seeds []Introduction) {
	var advertised []string
	for _, x := range seeds {
		advertised = append(advertised, x.Member.Peer)
	}
	respelt := slices.ContainsFunc(advertised, func(address string) bool { return !slices.Contains(k.cfg.Seeds, address) })
	if !respelt || k.forgotten != nil || k.cfg.ForgottenWith == nil || k.flags().Expect < 2 {
		return
	}
	k.setAwaits(true) // The bucket may take some seconds to answer.
	k.forgotten = k.cfg.ForgottenWith(advertised)
	k.setAwaits(k.forgotten != nil)
}

// askForgotten returns the forgotten members through which the node can rejoin. It fails unless each has said that it no longer
// belongs to their cluster.
func (k *seeker) askForgotten(ctx context.Context) (serving []string, err error) {
	known := k.forgotten()
	members, newest := known, k.cfg.Roster
	answers := map[string]Introduction{}
	for k.askEach(ctx, members, answers) {
		for _, there := range answers {
			if there.Roster.Cluster == newest.Cluster && there.Roster.Version > newest.Version {
				newest = there.Roster
				members = k.withLaterMembers(known, newest)
			}
		}
	}
	var awaited []string
	for address, clusters := range members {
		there := answers[address]
		belongs := (there.InCluster || there.Belonged) && (there.Cluster == 0 || slices.Contains(clusters, there.Cluster))
		if there.Member.ID == 0 || belongs {
			awaited = append(awaited, address)
		}
		if belongs && there.InCluster {
			serving = append(serving, address)
		}
	}
	if len(awaited) > 0 {
		slices.Sort(awaited)
		return serving, fmt.Errorf("this node has belonged to a cluster that may live on at %v, so it creates no other", awaited)
	}
	return nil, nil
}

// withLaterMembers adds the members that joined in this node's absence. Only the newest roster counts, since an older one may
// name members that have left. One that does not name this node says that the cluster is no longer its own.
func (k *seeker) withLaterMembers(known map[string][]uint64, newest Roster) map[string][]uint64 {
	if !slices.Contains(newest.Addresses, k.cfg.Self.Peer) {
		return known
	}
	members := maps.Clone(known)
	for _, address := range newest.Addresses {
		if members[address] == nil && address != k.cfg.Self.Peer && !k.cfg.Emptied(address) {
			members[address] = []uint64{newest.Cluster}
		}
	}
	return members
}

// askEach calls the members that have no entry in answers, and reports whether there were any. A silent one gets an empty entry.
func (k *seeker) askEach(ctx context.Context, members map[string][]uint64, answers map[string]Introduction) bool {
	var unasked []string
	for address := range members {
		if _, asked := answers[address]; !asked {
			unasked = append(unasked, address)
		}
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, address := range unasked {
		calls.Go(func() {
			there, err := WhoIsAt(ctx, k.cfg.Network, address)
			if err != nil {
				there = Introduction{}
			}
			mu.Lock()
			defer mu.Unlock()
			answers[address] = there
		})
	}
	calls.Wait()
	return len(unasked) > 0
}
