package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/bootstrap"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
)

const diskCheckEvery = 200 * time.Millisecond

// gone reports whether a member will never come back, so that the logs need not wait for its word. A folder that is known to be
// a copy takes only the operator's word for that: the member may have acknowledged writes with the original, which are then lost.
func (n *node) gone(id rpc.NodeID) bool {
	m, _ := n.catalog.Member(id)
	_, superseded := n.superseded.Load(id)
	replaced := superseded || m.State == catalog.Replaced
	return m.State == catalog.Removed || slices.Contains(n.lost, id) || (replaced && !n.copied)
}

// followDiskCheck runs until the peers have confirmed that this disk is not an old one. It says what the node waits for,
// and afterwards marks a copied folder as the original.
func (n *node) followDiskCheck(ctx context.Context) error {
	if !n.copied {
		n.markOriginal()
	}
	for warned := (time.Time{}); clock.Sleep(ctx, diskCheckEvery); {
		check := n.host.DiskCheck()
		if check.Passed {
			if n.copied {
				n.markOriginal()
			}
			break
		}
		if len(check.Awaited) > 0 && time.Since(warned) > remindEvery {
			warned = time.Now()
			n.cfg.Logger.Warn("this disk may be an old one, and only nodes that are silent can tell, so its replicas wait; "+
				"start those nodes, or see TidemarkDiskUnconfirmed in the runbook", "silent", check.Awaited, "copied", n.copied)
		}
		n.findSuperseded(ctx, check.Awaited)
	}
	return nil
}

// findSuperseded notes the members whose address an empty node has taken. The catalog can record that only with
// a majority, which may be waiting for this very node.
func (n *node) findSuperseded(ctx context.Context, ids []rpc.NodeID) {
	for _, id := range ids {
		m, _ := n.catalog.Member(id)
		there, err := bootstrap.WhoIsAt(ctx, n.network, m.Peer)
		if err == nil && !there.InCluster && there.Member.ID != id && there.Member.Peer == m.Peer {
			n.superseded.Store(id, true)
		}
	}
}

// stopIfDuplicate ends the node once a peer says that it runs elsewhere too. A start cannot see that if the other process starts later,
// or has taken over at an address that this disk does not know.
func (n *node) stopIfDuplicate(ctx context.Context) error {
	for {
		select {
		case refusal := <-n.network.Duplicate():
			if n.bootstrapper.IsCopy(ctx, refusal.By) {
				return fmt.Errorf("%w; start this node with an empty --data, or to run a copy of a cluster, "+
					"give all its nodes another --cluster-secret", refusal.Err)
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *node) markOriginal() {
	if err := datadir.MarkOriginal(n.cfg.Data); err != nil {
		n.cfg.Logger.Warn("cannot mark the data folder, so a copy of it may not be noticed", "error", err)
	}
}
