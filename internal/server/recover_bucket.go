package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/cluster/recovery"
	"github.com/harborlight/tidemark/internal/deletion"
)

// readBucketTimeout allows for some thousands of deletions, which are read one by one.
const readBucketTimeout = 10 * time.Minute

// noteBucket keeps --bucket in the data folder, where "tidemark recover" finds it.
func (p *process) noteBucket() {
	if was, err := p.dir.Bucket(); err == nil && was == p.cfg.Bucket {
		return
	}
	if err := p.dir.SaveBucket(p.cfg.Bucket); err != nil {
		p.cfg.Logger.Warn("cannot note --bucket in the data folder, so a recovery from this node may bring deleted data back; check the disk", "error", err)
	}
}

// planWithBucket is plan, with the deletions that the node's bucket remembers. It does not need the bucket unless
// something goes on from this node's replica.
//
// A copy of the cluster may have used the same bucket, and to repeat its deletions would destroy the original's data. So one is
// left out unless a survivor knows its writer at that address, and nobody has noticed a copy. doubted has the tenants of those.
func (s *survivor) planWithBucket(q RecoveryRequest) (_ recovery.Plan, doubted []string, _ error) {
	plan, err := s.plan(q)
	kept := func(c recovery.Choice) bool { return c.Node == s.report.Node && !c.Reset }
	if err != nil || q.WithoutBucket || !slices.ContainsFunc(slices.Collect(maps.Values(plan.Choices)), kept) {
		return plan, nil, err
	}
	remembered, shared, err := s.deletionsInBucket()
	if err != nil {
		return plan, nil, fmt.Errorf("cannot ask this node's bucket for the deletions that the node has missed: %w; give this command the node's "+
			"credentials, or add --without-bucket and make those deletions again", err)
	}
	known, members := map[uint64]bool{}, map[deletion.Writer]bool{}
	for _, r := range append([]recovery.Report{s.report}, q.Reports...) {
		for _, d := range r.RecentDeletions {
			known[d.ID] = true
		}
		for id, m := range r.Members {
			members[deletion.Writer{Node: id, Peer: m.Peer}] = true
		}
	}
	for _, d := range remembered {
		if members[d.By] && !shared {
			s.report.RecentDeletions = append(s.report.RecentDeletions, d.RecentDeletion)
		} else if !known[d.ID] {
			doubted = append(doubted, d.Tenant)
		}
	}
	slices.Sort(doubted)
	plan, err = s.plan(q)
	return plan, slices.Compact(doubted), err
}

// deletionsInBucket also reports whether the bucket is marked as shared with a copy of the cluster.
func (s *survivor) deletionsInBucket() (remembered []deletion.Object, shared bool, _ error) {
	address, err := s.dir.Bucket()
	if err != nil || address == "" {
		return nil, false, err
	}
	b, err := bucket.OpenExisting(address)
	if err != nil {
		return nil, false, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), readBucketTimeout)
	defer cancel()
	if remembered, err = deletion.Remembered(ctx, b, s.report.Cluster); err != nil {
		return nil, false, err
	}
	shared, err = blockstore.MayBeShared(ctx, b, s.report.Cluster)
	return remembered, shared, err
}
