package server

import (
	"context"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/release"
)

// This release writes no format older than cluster version 8, so it cannot share a cluster that is below that version
// with the releases before it. Such a cluster is upgraded by a full stop, which three things make safe even if the
// operator leaves an old node running:
//
//  1. Before a node writes to its logs, it marks its disk so that no older release starts there.
//  2. Until the version has risen, it talks to no node of an older release (see rpc.Config.RefusesOlder).
//  3. Since there is no way back, the nodes finalize the upgrade themselves.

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
			if v := n.catalog.Versions(); v.NeedsFullStop() && v.Target < release.V8 && n.catalog.AllSupport(newest) {
				_ = n.catalog.Apply(ctx, catalog.Change{Finalize: n.fullStopTarget(ctx)}) // The next turn tries again.
			}
		}
		if !clock.Sleep(ctx, time.Second) {
			return nil
		}
	}
	n.inFullStop.Store(false)
	return nil
}

// fullStopTarget is the newest version at which the cluster is sure to go on sealing.
func (n *node) fullStopTarget(ctx context.Context) release.Version {
	if err := n.checkBucketFit(ctx); err != nil {
		n.cfg.Logger.Warn("the upgrade stops at cluster version 8; mend the bucket, and run tidemark upgrade finalize",
			"error", err)
		return release.V8
	}
	return n.self.Supports.Newest
}
