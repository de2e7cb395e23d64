package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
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
func (s *survivor) planWithBucket(q RecoveryRequest) (recovery.Plan, error) {
	plan, err := s.plan(q)
	kept := func(c recovery.Choice) bool { return c.Node == s.report.Node && !c.Reset }
	if err != nil || q.WithoutBucket || !slices.ContainsFunc(slices.Collect(maps.Values(plan.Choices)), kept) {
		return plan, err
	}
	remembered, err := s.deletionsInBucket()
	if err != nil {
		return plan, fmt.Errorf("cannot ask this node's bucket for the deletions that the node has missed: %w; give this command the node's "+
			"credentials, or add --without-bucket and make those deletions again", err)
	}
	s.report.RecentDeletions = append(s.report.RecentDeletions, remembered...)
	return s.plan(q)
}

func (s *survivor) deletionsInBucket() ([]catalog.RecentDeletion, error) {
	address, err := s.dir.Bucket()
	if err != nil || address == "" {
		return nil, err
	}
	b, err := bucket.OpenExisting(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), readBucketTimeout)
	defer cancel()
	return deletion.Remembered(ctx, b, s.report.Cluster)
}
