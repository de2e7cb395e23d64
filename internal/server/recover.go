package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs"
)

// Recovery says what is at stake when a cluster goes on without some nodes.
type Recovery struct {
	// Partitions go on from one replica, and lose whatever was acknowledged without it.
	Partitions []model.Partition `json:"partitions"`
	// Catalog says the same of the catalog.
	Catalog bool `json:"catalog"`
	// Reset start again, empty.
	Reset []model.Partition `json:"reset"`
	// Beyond had all their replicas on the lost nodes, and stay down.
	Beyond []model.Partition `json:"beyond_recovery"`
	// Tenants use any of those partitions.
	Tenants []string `json:"tenants"`
	// Replaced are nodes whose addresses empty nodes have taken, but that were not named as lost. They are reported
	// because no other command lists them any more. They are not treated as lost automatically, since all survivors
	// must use the same list, and their catalogs may differ.
	Replaced []rpc.NodeID `json:"replaced"`
}

// Recover revives the groups on a stopped node that have no majority without the lost nodes.
// It empties the partitions in reset, of which no other surviving node may hold a replica. A dry run changes nothing.
func Recover(data string, lost []rpc.NodeID, reset []model.Partition, dryRun bool) (r Recovery, err error) {
	dir := datadir.Dir{FS: vfs.OS(data)}
	if !dir.HasLogs() {
		return r, fmt.Errorf("%s is not the data folder of a node", data)
	}
	if err := checkFormats(data); err != nil {
		return r, err
	}
	unlock, err := datadir.Lock(data)
	if err != nil {
		return r, fmt.Errorf("stop the node first: %w", err)
	}
	defer unlock()
	self, err := dir.Identity()
	if err != nil {
		return r, err
	}
	saved, err := dir.Catalog()
	if err != nil {
		return r, err
	}
	if saved == nil {
		return r, fmt.Errorf("%s has no catalog", data)
	}
	if err := checkRecovery(*saved, self, lost, reset); err != nil {
		return r, err
	}
	logs, err := dir.Logs()
	if err == nil && !dryRun && len(lost) > 0 {
		err = dir.SaveLost(lost)
	}
	if err != nil {
		return r, err
	}
	survivors, err := multiraft.Force(self, logs, lost, dryRun)
	if err == nil && !dryRun {
		groups := make([]multiraft.Group, len(reset))
		for i, p := range reset {
			groups[i] = multiraft.Group(p)
		}
		err = multiraft.Reset(self, logs, groups)
	}
	return assess(*saved, lost, reset, survivors), err
}

func checkRecovery(s catalog.Snapshot, self rpc.NodeID, lost []rpc.NodeID, reset []model.Partition) error {
	for _, id := range lost {
		if _, member := s.Members[id]; !member || id == self {
			return fmt.Errorf("%s is not another node of this cluster; this one is %s", id, self)
		}
	}
	for _, p := range reset {
		if int(p) >= s.InitialCluster.Cluster.Partitions {
			return fmt.Errorf("there is no partition %d; the cluster has %d", p, s.InitialCluster.Cluster.Partitions)
		}
		for _, id := range s.Placements[multiraft.Group(p)].Holders() {
			if id != self && !slices.Contains(lost, id) {
				return fmt.Errorf("partition %d cannot be reset here, as node %s has a replica of it; "+
					"if that node is gone for good, name it in --lost", p, id)
			}
		}
	}
	return nil
}

func assess(s catalog.Snapshot, lost []rpc.NodeID, reset []model.Partition, survivors []multiraft.Survivor) (r Recovery) {
	cluster := s.InitialCluster.Cluster
	hit := map[model.Partition]bool{}
	for p := range model.Partition(cluster.Partitions) {
		switch g := multiraft.Group(p); {
		case slices.Contains(reset, p):
			r.Reset = append(r.Reset, p)
			hit[p] = true
		case slices.ContainsFunc(survivors, func(x multiraft.Survivor) bool { return x.Group == g }):
			r.Partitions = append(r.Partitions, p)
			hit[p] = true
		case allLost(s.Placements[g], lost):
			r.Beyond = append(r.Beyond, p)
			hit[p] = true
		}
	}
	r.Catalog = slices.ContainsFunc(survivors, func(x multiraft.Survivor) bool { return x.Group == catalog.Group })
	for id, t := range s.Tenants {
		used := tenant.NewLayout(id, cluster.Seed, cluster.Partitions, t.Spans...).Partitions()
		if slices.ContainsFunc(used, func(p model.Partition) bool { return hit[p] }) {
			r.Tenants = append(r.Tenants, id)
		}
	}
	for id, m := range s.Members {
		if m.State == catalog.Replaced && !slices.Contains(lost, id) {
			r.Replaced = append(r.Replaced, id)
		}
	}
	slices.Sort(r.Tenants)
	slices.Sort(r.Replaced)
	return r
}

func allLost(p catalog.Placement, lost []rpc.NodeID) bool {
	return !slices.ContainsFunc(p.Holders(), func(id rpc.NodeID) bool { return !slices.Contains(lost, id) })
}

// announceLost tells the catalog of a recovery, so that the lost nodes' replicas are rebuilt.
func (n *node) announceLost(ctx context.Context) error {
	if len(n.lost) == 0 {
		return nil
	}
	for n.claimReset(ctx) != nil || n.catalog.Apply(ctx, catalog.Change{Lost: n.lost}) != nil {
		if !clock.Sleep(ctx, time.Second) {
			return nil
		}
	}
	return n.dir.SaveLost(nil)
}

// claimReset moves to this node, in the catalog, the partitions that were reset here and that the catalog still
// places only on lost nodes.
func (n *node) claimReset(ctx context.Context) error {
	for {
		var moves []catalog.Move
		for g, p := range n.catalog.Placements() {
			status, _ := n.host.Status(g)
			if allLost(p, n.lost) && slices.Equal(status.Voters, []rpc.NodeID{n.self.ID}) {
				moves = append(moves, catalog.Move{Group: g, Version: p.Version, Voters: status.Voters})
			}
		}
		if moves == nil {
			return nil
		}
		if err := n.catalog.Apply(ctx, catalog.Change{Moves: moves}); err != nil {
			return err
		}
	}
}
