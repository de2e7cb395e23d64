package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/harborlight/tidemark/internal/maintenance/deletion"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/shard"
)

// A list obeys only its own tombstones. But before cluster version 11 a tenant could delete while a list was set aside, so those
// deletions are carried out as such a list is read. They never apply to the head of the log that went on.

// lackedBy returns those of a bucket's former deletions that came after one of a partition's lists.
// A restore's own is left out, since it was made for the sake of the list's points.
func lackedBy(list shard.SavedList, isHead bool, p model.Partition, former func() ([]deletion.Object, error)) (lacked []*shard.Deletion, _ error) {
	if list.HasEpochs() { // It is of version 11 or later.
		return nil, nil
	}
	all, err := former()
	if err != nil {
		return nil, fmt.Errorf("reading the bucket's deletions: %w", err)
	}
	for _, d := range all {
		at, isHere := d.Committed[p]
		// The head of a log's earlier life may have yet to be set aside.
		isLeftBehind := !isHead || multiraft.Status{Term: list.Term}.Life() < multiraft.Status{Term: at.Term}.Life()
		isLater := cmp.Or(cmp.Compare(list.Term, at.Term), cmp.Compare(list.Index, at.Index)) < 0
		isOfItsTenant := isHere && d.Series != nil && d.Version == list.Generations[d.Tenant]
		if !isOfItsTenant || d.OfRestore || !isLeftBehind || !isLater {
			continue
		}
		decoded, err := shard.DecodeDeletion(d.Series)
		if err != nil {
			return nil, err
		}
		lacked = append(lacked, decoded)
	}
	return lacked, nil
}

// eraser returns a function that takes the points which a tenant has deleted out of one of its series.
func eraser(ctx context.Context, all []*shard.Deletion, tenant string) func(model.Labels, *shard.Samples) error {
	own := slices.DeleteFunc(slices.Clone(all), func(d *shard.Deletion) bool { return d.Tenant != tenant })
	var selects []func(context.Context, model.Labels) (bool, error)
	for _, d := range own {
		selects = append(selects, d.Matcher())
	}
	return func(ls model.Labels, samples *shard.Samples) error {
		for i, d := range own {
			if selected, err := selects[i](ctx, ls); err != nil {
				return err
			} else if !selected {
				continue
			}
			first, _ := slices.BinarySearch(samples.T, d.MinT)
			end := first
			for end < len(samples.T) && samples.T[end] <= d.MaxT {
				end++
			}
			samples.T, samples.V = slices.Delete(samples.T, first, end), slices.Delete(samples.V, first, end)
			samples.Histograms = slices.DeleteFunc(samples.Histograms, func(h model.Histogram) bool { return d.MinT <= h.T && h.T <= d.MaxT })
		}
		return nil
	}
}
