package server

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
)

// announceLost tells the catalog of a recovery, so that the lost nodes' replicas are rebuilt.
func (n *node) announceLost(ctx context.Context) error {
	if len(n.lost) == 0 {
		return nil
	}
	for n.catalog.Apply(ctx, catalog.Change{Lost: n.lost}) != nil || n.claimRevived(ctx) != nil {
		if !clock.Poll(ctx, time.Second) {
			return nil
		}
	}
	return n.dir.SaveLost(nil)
}

// claimRevived moves to this node, in the catalog, the partitions that were revived here and that the catalog places elsewhere.
func (n *node) claimRevived(ctx context.Context) error {
	for {
		var moves []catalog.Move
		for g, p := range n.catalog.Placements() {
			status, _ := n.host.Status(g)
			if !slices.Contains(p.Holders(), n.self.ID) && slices.Equal(status.Voters, []rpc.NodeID{n.self.ID}) {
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
