package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

// This release writes no format older than cluster version 11, so it cannot share a cluster that is below that version
// with the releases before it. Such a cluster is upgraded by a full stop, which three things make safe even if the
// operator leaves an old node running:
//
//  1. Before a node writes to its logs, it marks its disk so that no older release starts there.
//  2. Until the version has risen, it talks to no node of an older release (see rpc.Config.RefusesOlder).
//  3. Since there is no way back, the nodes finalize the upgrade themselves.

// checkFullStop refuses a full stop after which the cluster could not seal. Releases before cluster version 9 also
// ran on stores without conditional writes. It must come before anything changes the data folder.
func (p *process) checkFullStop(ctx context.Context) error {
	saved, _ := p.dir.Catalog() // Damage is reported when the node needs the catalog.
	if saved == nil || !saved.Versions.NeedsFullStop() || p.bucket == nil {
		return nil
	}
	anyNode := rpc.NodeID(rand.Uint64()) // Asking the folder for the node's own ID may write one.
	if err := blockstore.CheckFit(ctx, p.bucket, uint64(saved.InitialCluster.Cluster.ID), anyNode); err != nil {
		return fmt.Errorf("%s has been left untouched, since this release could not seal into the bucket: %w; "+
			"mend the bucket, or copy its objects to a store with conditional writes and give that as --bucket",
			p.cfg.Data, err)
	}
	return nil
}

// beginFullStop takes the first two steps, if the cluster's version calls for them.
func (n *node) beginFullStop(versions catalog.Versions) error {
	if !versions.NeedsFullStop() || n.inFullStop.Load() {
		return nil
	}
	if err := n.dir.BarOlderReleases(); err != nil {
		return fmt.Errorf("recording that no older release may start on this disk: %w", err)
	}
	n.inFullStop.Store(true)
	n.cfg.Logger.Warn("this upgrade cannot roll or go back; stop every node of the older release, and start it with this one",
		"cluster_version", versions.Current)
	return nil
}

// finishFullStop finalizes the upgrade, which the catalog refuses until every member runs this release.
func (n *node) finishFullStop(ctx context.Context) error {
	newest := n.self.Supports.Newest
	for n.catalog.Versions().NeedsFullStop() {
		// This disk may be an old one, in a cluster that has since risen and must wait for its operator to finalize.
		if n.catalog.Sync(ctx) == nil {
			if v := n.catalog.Versions(); v.NeedsFullStop() && v.Target < release.V11 && n.catalog.AllSupport(newest) {
				_ = n.catalog.Finalize(ctx, newest, n.time.Now()) // The next turn tries again.
			}
		}
		if !clock.Sleep(ctx, time.Second) {
			return nil
		}
	}
	n.inFullStop.Store(false)
	return nil
}
