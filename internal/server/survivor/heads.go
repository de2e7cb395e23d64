package survivor

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/recovery"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/shard"
)

const concurrentHeads = 16

// readHeads returns the heads in the bucket from which the partitions that are kept on this node may go on. The node
// that keeps the catalog needs those of the other survivors' partitions too, for replacedTenants. It only
// reads, since it may be run on a copy of a disk as a rehearsal. Each partition's leader replaces its head later.
func (s *survivor) readHeads(plan recovery.Plan, offered []BucketDeletion,
) (map[multiraft.Group]*shard.SavedList, error) {
	b, err := s.openBucket()
	if b == nil || err != nil {
		return nil, err
	}
	var mu sync.Mutex
	heads := map[multiraft.Group]*shard.SavedList{}
	all, ctx := errgroup.WithContext(context.Background()) // Each request has a timeout of its own.
	all.SetLimit(concurrentHeads)
	for g, c := range plan.Choices {
		p := model.Partition(g)
		// If the operator says that a copy of the cluster made a deletion, that copy has written the head too.
		isDisowned := slices.ContainsFunc(offered, func(d BucketDeletion) bool {
			_, concerns := d.committed[p]
			return concerns && !d.Repeat
		})
		isNeeded := c.Node == s.report.Node || plan.Choices[catalog.Group].Node == s.report.Node
		if g == catalog.Group || !isNeeded || c.Reset || isDisowned {
			continue
		}
		all.Go(func() error {
			head, err := s.readUsableHead(ctx, blockstore.InBucket(b, s.report.Cluster, p), g, c.Node == s.report.Node)
			mu.Lock()
			defer mu.Unlock()
			if head != nil {
				heads[g] = head
			}
			return err
		})
	}
	return heads, all.Wait()
}

// readUsableHead returns none if the replica that is kept may have points that the head cannot give: if the bucket has
// lost the head or one of its blocks, or if the head is from the other side of a fork.
func (s *survivor) readUsableHead(ctx context.Context, in *blockstore.Partition, g multiraft.Group, isKeptHere bool,
) (*shard.SavedList, error) {
	data, err := in.ReadRecord(ctx, blockstore.HeadName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, bucket.ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	head, err := shard.DecodeSavedList(data)
	if err != nil {
		return nil, err
	}
	// The shard itself knows what to do with a head of another life.
	isSameLife := multiraft.Status{Term: head.Term}.Life() == s.report.Replicas[g].Life
	if own := s.histories[g]; isKeptHere && isSameLife && head.IsOfAFork(own.Commit, own.Terms, s.epochs[g]) {
		return nil, nil
	}
	for _, m := range head.Blocks.Blocks {
		has := in.HasObject
		// Only a block that is new to the replica can take the place of its points. The rest may be terabytes.
		if own := s.blocks[g]; isKeptHere && own != nil && !own.Names(m.Name) {
			has = in.HasWholeObject
		}
		if found, err := has(ctx, m.Ref); !found {
			return nil, err
		}
	}
	head.FollowsEmptyList = true
	return &head, nil
}

// replacedTenants returns the deletions of those tenants whose names the heads give to later ones than this node knows
// of. If the bucket has lost the record of such a deletion, the deleted tenant would read the later one's points.
func (s *survivor) replacedTenants(heads map[multiraft.Group]*shard.SavedList) (deletions []catalog.RecentDeletion) {
	for g, head := range heads {
		for id, generation := range head.Generations {
			if generation > s.saved.Version {
				place := catalog.LogPosition{Term: head.Term, Index: head.Index}
				deletions = append(deletions, catalog.RecentDeletion{
					ID: rand.Uint64(), Tenant: id, Version: generation,
					Committed: map[model.Partition]catalog.LogPosition{model.Partition(g): place},
				})
			}
		}
	}
	return deletions
}

// revivalEntries returns what is added to the log of a partition that is kept or reset on this node.
func (s *survivor) revivalEntries(p model.Partition, head *shard.SavedList, at time.Time,
	recent []catalog.RecentDeletion, tenants []recovery.Deletion,
) ([][]byte, error) {
	var beforeHead, afterHead []catalog.RecentDeletion
	for _, d := range recent {
		place := d.Committed[p]
		isKnown := head != nil && cmp.Or(cmp.Compare(place.Term, head.Term), cmp.Compare(place.Index, head.Index)) <= 0
		if isKnown {
			beforeHead = append(beforeHead, d)
		}
		// A tenant's deletion does nothing the second time, and partition.Traces sees only an entry of its own.
		if !isKnown || d.Series == nil {
			afterHead = append(afterHead, d)
		}
	}
	isInHead := func(d recovery.Deletion) bool { return head != nil && head.Generations[d.Tenant] >= d.Version }
	known, err := deletionEntries(beforeHead, slices.DeleteFunc(slices.Clone(tenants), func(d recovery.Deletion) bool {
		return !isInHead(d)
	}))
	if err != nil {
		return nil, err
	}
	entry, err := partition.NewLifeEntry(at.UnixMilli(), head, known)
	if err != nil {
		return nil, err
	}
	later, err := deletionEntries(afterHead, tenants)
	return slices.Insert(later, 0, entry), err
}
