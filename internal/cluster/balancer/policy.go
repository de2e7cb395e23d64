package balancer

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/placement"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// InitialCluster chooses a new cluster's ID and hash seed, and places its Raft groups on its first members.
func InitialCluster(members []catalog.Member, partitions, replicas int) (catalog.InitialCluster, error) {
	c := catalog.InitialCluster{
		Cluster: catalog.Cluster{ID: rand.Uint64() | 1, Seed: rand.Uint64(), Partitions: partitions, Replicas: replicas},
		Members: members,
		Voters:  map[multiraft.Group][]rpc.NodeID{},
	}
	var nodes []placement.Node
	for _, m := range members {
		if m.Has(catalog.Storage) {
			nodes = append(nodes, placementNode(m))
		}
	}
	if len(nodes) == 0 {
		return c, errors.New("none of the first nodes has the storage role; give it to some with --roles")
	}
	groups := slices.Repeat([]placement.Group{{Replicas: replicas, Load: 1}}, partitions)
	groups = append(groups, placement.Group{Replicas: catalogReplicas(len(nodes))})
	for i, voters := range placement.Initial(nodes, groups) {
		c.Voters[groupAt(i, partitions)] = voters
	}
	return c, nil
}

func placementNode(m catalog.Member) placement.Node {
	host, _, _ := net.SplitHostPort(m.Peer)
	return placement.Node{ID: m.ID, Zone: m.Zone, Machine: host}
}

func catalogReplicas(nodes int) int {
	if nodes >= 5 {
		return 5
	}
	return 3
}

// groupAt maps an index in the list given to package placement to its Raft group. The catalog's comes last.
func groupAt(i, partitions int) multiraft.Group {
	if i == partitions {
		return catalog.Group
	}
	return multiraft.Group(i)
}

// A view holds the desired state, from the catalog, and the actual state, from a status poll.
type view struct {
	cluster    catalog.Cluster
	members    []catalog.Member
	placements map[multiraft.Group]catalog.Placement
	reports    statuspoll.Result
	groups     statuspoll.Groups
}

// A policy decides what to change. It has no clock or network. Its only state is how long each node has been
// silent, how long each tenant has been large, which reshardings are due, and the smoothed load of each partition.
type policy struct {
	deadAfter time.Duration
	silent    map[rpc.NodeID]time.Duration
	large     map[string]time.Duration
	load      load
	wishes    map[string]wish
	waits     map[string]*wait
}

func newPolicy(deadAfter time.Duration) *policy {
	return &policy{deadAfter: deadAfter, load: load{}, waits: map[string]*wait{}}
}

// members returns the changes of member state: a node that has been silent for too long becomes Dead, a Dead one
// that answers becomes Active, and a Leaving one that holds no more replicas becomes Removed.
func (j *policy) members(v view, elapsed time.Duration) (changes []catalog.Change) {
	holding := map[rpc.NodeID]bool{}
	for _, p := range v.placements {
		for _, id := range p.Holders() {
			holding[id] = true
		}
	}
	silent := map[rpc.NodeID]time.Duration{}
	for _, m := range v.members {
		_, answered := v.reports[m.ID]
		if !answered {
			silent[m.ID] = j.silent[m.ID] + elapsed
		}
		to := m.State
		switch {
		case m.State == catalog.Active && silent[m.ID] > j.deadAfter:
			to = catalog.Dead
		case m.State == catalog.Dead && answered:
			to = catalog.Active
		case m.State == catalog.Leaving && !holding[m.ID]:
			to = catalog.Removed
		}
		if to != m.State {
			changes = append(changes, catalog.Change{SetState: &catalog.SetState{ID: m.ID, From: m.State, To: to}})
		}
	}
	j.silent = silent
	return changes
}

// moves ends the moves that are complete, and starts the next ones.
func (j *policy) moves(v view) (moves []catalog.Move) {
	var nodes []placement.Node
	inService := 0
	for _, m := range v.members {
		n := placementNode(m)
		report, answered := v.reports[m.ID]
		n.ShortOfMemory = report.ShortOfMemory
		n.Retiring = m.State != catalog.Active || !m.Has(catalog.Storage)
		n.Unreachable = !answered
		nodes = append(nodes, n)
		if !n.Retiring {
			inService++
		}
	}
	loads, avoided := j.load.weights(v.cluster.Partitions), j.avoided(v)
	groups := make([]placement.Group, v.cluster.Partitions+1)
	for i := range groups {
		id := groupAt(i, v.cluster.Partitions)
		want := v.placements[id]
		is := v.groups[id]
		g := placement.Group{
			Replicas: v.cluster.Replicas, Voters: want.Voters, Load: loads[id], Leaderless: is.Leader == 0, Avoid: avoided[id],
		}
		if id == catalog.Group {
			g.Replicas, g.Urgent = min(catalogReplicas(inService), v.mostCatalogReplicas()), true
		}
		if want.Moving && !g.Leaderless {
			g.Arriving = slices.DeleteFunc(slices.Clone(want.Voters), func(id rpc.NodeID) bool {
				return slices.Contains(is.Voters, id)
			})
		}
		groups[i] = g
		if v.moveComplete(id) {
			moves = append(moves, catalog.Move{Group: id, Version: want.Version})
		}
	}
	plan := placement.Plan(nodes, groups)
	for _, i := range slices.Sorted(maps.Keys(plan)) {
		id := groupAt(i, v.cluster.Partitions)
		moves = append(moves, catalog.Move{Group: id, Version: v.placements[id].Version, Voters: plan[i]})
	}
	return moves
}

// mostCatalogReplicas lets the catalog shrink to the storage nodes that the operator keeps, or a removal that leaves fewer
// than three would never end. It does not shrink while one of those is away, since the rest might be no majority.
func (v view) mostCatalogReplicas() (kept int) {
	for _, m := range v.members {
		if !m.Has(catalog.Storage) || m.State.Gone() || m.State == catalog.Leaving || m.State == catalog.Draining {
			continue
		}
		if _, answered := v.reports[m.ID]; !answered || m.State != catalog.Active {
			return math.MaxInt
		}
		kept++
	}
	return max(kept, v.cluster.Replicas)
}

// moveComplete reports whether a moving group has the voters that it should have. Its leader must also have seen
// the placement, because one that follows an older placement would move the group back.
func (v view) moveComplete(id multiraft.Group) bool {
	want := v.placements[id]
	is := v.groups[id]
	return want.Moving && is.Leader != 0 && v.reports[is.Leader].PlacementVersion >= want.Version && len(is.Learners) == 0 &&
		slices.Equal(slices.Sorted(slices.Values(is.Voters)), slices.Sorted(slices.Values(want.Voters)))
}

// storageChanges records which of some tenants have reached max_stored_bytes, and which are below it again. A partition
// without a leader is missing from the sum, so that can show a tenant to be over its limit, but not under it.
func storageChanges(v view, tenants []*tenant.Tenant) (changes []catalog.Change) {
	for _, t := range tenants {
		usage, complete := v.groups.Usage(t)
		change := &catalog.SetStored{Tenant: t.ID, Generation: t.Generation}
		switch over := usage.Bytes >= t.Settings.MaxStoredBytes; {
		case over && !t.IsFull():
			change.Bytes = usage.Bytes
		case over || !complete || t.StoredBytes == 0:
			continue
		}
		changes = append(changes, catalog.Change{SetStored: change})
	}
	return changes
}
