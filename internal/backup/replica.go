package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"math"
	"os"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock/timeline"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/dashboard"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/watermark"
)

var errDamaged = errors.New("it is damaged: its checksum is not the manifest's")

// An eachSeries calls visit for each series of one tenant in one partition, until that fails.
type eachSeries func(visit func(model.Labels, *shard.Samples) error) error

// mayHold reports whether a partition may have series of a tenant. A tenant that is being
// resharded may have written to partitions that the catalog has yet to give it.
func mayHold(p model.Partition, t *tenant.Tenant) bool {
	return t.Settings.Partitions > t.Layout.ShardSize() || slices.Contains(t.Layout.Partitions(), p)
}

// A tempReplica is a partition's archive, unpacked into a temporary folder and opened for reading.
type tempReplica struct {
	partition  model.Partition
	folder     string
	store      *shard.Store
	dashboards *dashboard.Store
	// lost are the blocks that the folder lacks.
	lost  []shard.LostBlock
	close func()
	// deletions are later than the replica, and are carried out as it is read.
	deletions []*shard.Deletion
	// recoveredAt is the time of the partition's latest recovery, or 0.
	recoveredAt int64
	// timeline is empty, and watermark nil, unless the replica is from an archive.
	timeline  timeline.Timeline
	watermark *watermark.State
}

// newTempReplica has fill put a replica's files into a temporary folder, and open it.
func newTempReplica(p model.Partition, fill func(vfs.FS, *tempReplica) (closeReplica func(), _ error)) (*tempReplica, error) {
	folder, err := os.MkdirTemp("", "tidemark-partition-")
	if err != nil {
		return nil, client.Permanent{Err: err}
	}
	// The folder has every block that can be had, so the block store needs no bucket.
	blocks, err := blockstore.New(blockstore.Config{FS: vfs.Sub(vfs.OS(folder), "cache")})
	if err != nil {
		return nil, client.Permanent{Err: errors.Join(err, os.RemoveAll(folder))}
	}
	r := &tempReplica{partition: p, folder: folder, store: shard.New(shard.Config{Blocks: blocks, MayLackBlocks: true}), dashboards: new(dashboard.Store)}
	r.close, err = fill(vfs.OS(folder), r)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(folder))
	}
	return r, nil
}

// unpackReplica reads an archive to its end, and then has addBlocks unpack those that it lacks. The checksum
// and addBlocks are nil for an archive that comes straight from a node.
func unpackReplica(p model.Partition, archive io.Reader, checksum *string, addBlocks func(vfs.FS) error) (*tempReplica, error) {
	return newTempReplica(p, func(dir vfs.FS, r *tempReplica) (func(), error) {
		snapshot, err := readChecked(archive, checksum, dir, anyFile)
		if err == nil && addBlocks != nil {
			err = addBlocks(dir)
		}
		if err != nil {
			return nil, err
		}
		machine, err := partition.NewSet(partition.Config{Store: r.store}).Open(multiraft.Group(p), dir, snapshot)
		if err != nil {
			return nil, err
		}
		r.dashboards = machine.(*partition.Replica).Dashboards()
		r.recoveredAt = machine.(*partition.Replica).RecoveredAt()
		r.timeline = machine.(*partition.Replica).Shard().Timeline()
		r.watermark = machine.(*partition.Replica).Watermark()
		r.lost = machine.(*partition.Replica).Shard().SkipRemoteBlocks()
		return machine.Close, nil
	})
}

// Close deletes the folder.
func (r *tempReplica) Close() {
	r.close()
	_ = os.RemoveAll(r.folder) // The system clears its temporary folder in the end.
}

func (r *tempReplica) sourceOf(t *tenant.Tenant) (s tenant.SourceState) {
	if r.watermark != nil {
		s.Through = r.watermark.Mark(t)
		s.Sites, _ = r.watermark.Sites(t.ID)
	}
	return s
}

func (r *tempReplica) lostOf(t *tenant.Tenant) []shard.LostBlock {
	return slices.DeleteFunc(slices.Clone(r.lost), func(b shard.LostBlock) bool { return !slices.Contains(b.Tenants, t.ID) })
}

// seriesOf goes on past a series that is damaged, and fails at the end.
func (r *tempReplica) seriesOf(ctx context.Context, t *tenant.Tenant) eachSeries {
	return func(visit func(model.Labels, *shard.Samples) error) error {
		set, err := r.store.Select(ctx, shard.Selection{
			Tenant: t.ID, Partitions: []model.Partition{r.partition}, MinT: math.MinInt64, MaxT: math.MaxInt64,
			KeepTallies: true, ReplicaLabel: t.Settings.HAReplicaLabel,
		}, budget.Unlimited{}) // This is a command's process, and no node.
		if err != nil {
			return err
		}
		defer set.Close()
		var samples shard.Samples
		var damage error
		erase := eraser(ctx, r.deletions, t.ID)
		for from, i := range StoredSeries(set) {
			if err := from.Read(ctx, i, &samples); ctx.Err() != nil {
				return ctx.Err()
			} else if err != nil {
				damage = cmp.Or(damage, err)
				continue
			}
			ls := from.StoredLabels(i, nil)
			if err := erase(ls, &samples); err != nil {
				return err
			}
			if err := visit(ls, &samples); err != nil {
				return err
			}
		}
		return damage
	}
}

// StoredSeries yields each series as a set and a place in that. The halves of a pair are copied apart, since their
// merge leaves points out, and is wrong near a resharding if it sees only one partition.
func StoredSeries(set *shard.Set) iter.Seq2[*shard.Set, int] {
	return func(yield func(*shard.Set, int) bool) {
		for _, i := range byFirstDay(set) {
			halves, from, to := set.Halves(i)
			for half := from; half < to; half++ {
				if !yield(halves, half) {
					return
				}
			}
		}
	}
}

// byFirstDay orders a set's series by the day on which they began, and otherwise as they lie on the disk. The target compares a
// request with the series that it has for the same days, which in any other order would be all that it has got so far.
func byFirstDay(set *shard.Set) []int {
	order, days := make([]int, set.Len()), make([]int64, set.Len())
	for i := range order {
		order[i], days[i] = i, set.Began(i)/(24*time.Hour).Milliseconds()
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(days[a], days[b]) })
	return order
}
