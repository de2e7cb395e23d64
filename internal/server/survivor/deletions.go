package survivor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/recovery"
	"github.com/harborlight/tidemark/internal/maintenance/deletion"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
)

// readBucketTimeout allows for some thousands of deletions, which are read one by one.
const readBucketTimeout = 10 * time.Minute

// A BucketDeletion is one that the bucket has, and that no survivor knows of. A copy of the cluster may have made it, and one with the
// original's addresses leaves just what the original would have. So only the operator can say whether to repeat it.
type BucketDeletion struct {
	ID     string `json:"id"`
	Tenant string `json:"tenant"`
	// Selectors are those of the series, and Start and End the span in milliseconds. Without Selectors the whole tenant was deleted.
	Selectors []string `json:"selectors,omitempty"`
	Start     int64    `json:"start"`
	End       int64    `json:"end"`
	// By is the node that put it into the bucket.
	By deletion.Writer `json:"by"`
	// Doubted says that there is a sign of a copy: no survivor knows that node at that address, or the bucket is marked as shared.
	Doubted bool `json:"doubted"`
	// Repeat says that the operator has chosen it.
	Repeat bool `json:"repeat"`

	committed map[model.Partition]catalog.LogPosition
}

// These can stand in RecoveryRequest.RepeatDeletions in place of IDs.
const (
	allDeletions = "all"
	noDeletions  = "none"
)

// planWithBucket is plan, with those of the bucket's deletions that the operator has chosen. It also returns all that there were
// to choose from. It does not need the bucket unless something goes on from this node's replica.
func (s *survivor) planWithBucket(q RecoveryRequest) (_ recovery.Plan, offered []BucketDeletion, _ error) {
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
	all := slices.Equal(q.RepeatDeletions, []string{allDeletions})
	for _, d := range remembered {
		if known[d.ID] {
			continue
		}
		offer, err := describeDeletion(d)
		if err != nil {
			return plan, nil, err
		}
		offer.Doubted, offer.Repeat = shared || !members[d.By], all || slices.Contains(q.RepeatDeletions, offer.ID)
		if offer.Repeat {
			s.report.RecentDeletions = append(s.report.RecentDeletions, d.RecentDeletion)
		}
		offered = append(offered, offer)
	}
	if !all && !slices.Equal(q.RepeatDeletions, []string{noDeletions}) {
		for _, id := range q.RepeatDeletions {
			if !slices.ContainsFunc(offered, func(d BucketDeletion) bool { return d.ID == id }) {
				return plan, nil, fmt.Errorf("--repeat-deletions has %q, which is no deletion that only the bucket knows of; "+
					"give all, none, or some of the ids that this command lists without that flag and --accept-loss", id)
			}
		}
	}
	slices.SortFunc(offered, func(a, b BucketDeletion) int { return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.ID, b.ID)) })
	plan, err = s.plan(q)
	return plan, offered, err
}

func describeDeletion(d deletion.Object) (BucketDeletion, error) {
	described := BucketDeletion{ID: fmt.Sprintf("%016x", d.ID), Tenant: d.Tenant, By: d.By, committed: d.Committed}
	if d.Series == nil {
		return described, nil
	}
	series, err := shard.DecodeDeletion(d.Series)
	if err != nil {
		return described, fmt.Errorf("the bucket's deletion %s: %w; delete that object, or add --without-bucket", described.ID, err)
	}
	described.Start, described.End = series.MinT, series.MaxT
	for _, matchers := range series.Selectors {
		var parts []string
		for _, m := range matchers {
			parts = append(parts, m.String())
		}
		described.Selectors = append(described.Selectors, "{"+strings.Join(parts, ",")+"}")
	}
	return described, nil
}

// deletionsInBucket also reports whether the bucket is marked as shared with a copy of the cluster.
func (s *survivor) deletionsInBucket() (remembered []deletion.Object, shared bool, _ error) {
	b, err := s.openBucket()
	if b == nil || err != nil {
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

// openBucket returns the bucket with which the node last ran, if it had one.
func (s *survivor) openBucket() (bucket.Bucket, error) {
	address, err := s.dir.Bucket()
	if err != nil || address == "" {
		return nil, err
	}
	return bucket.OpenExisting(address)
}
