package promdir

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// AddLabels gives a series external labels. Where it has one of their names, its own value wins, as in remote write. With
// export, the external value wins, and the series' own moves to exported_NAME, as in a scrape.
func AddLabels(own, external labels.Labels, export bool) labels.Labels {
	if external.IsEmpty() {
		return own
	}
	builder := labels.NewBuilder(own)
	external.Range(func(l labels.Label) {
		value := own.Get(l.Name)
		if l.Value == "" || (value != "" && !export) {
			return
		}
		if value != "" {
			name := "exported_" + l.Name
			for builder.Get(name) != "" || external.Has(name) {
				name = "exported_" + name
			}
			builder.Set(name, value)
		}
		builder.Set(l.Name, l.Value)
	})
	return builder.Labels()
}

// CheckApart returns an error if two series that the blocks keep apart at one time would get the same labels. added are the
// external labels that come on top of each block's.
func (f *Folder) CheckApart(ctx context.Context, added labels.Labels, matches func(labels.Labels) bool) error {
	type origin struct {
		block *Block
		hash  uint64
	}
	// The blocks are in the order of their beginnings, so a series need only be compared with the origin that ends last.
	origins := map[uint64]origin{}
	for _, b := range f.Blocks {
		external := b.Thanos.externalLabels()
		err := b.eachSeries(ctx, func(s indexedSeries) error {
			named := AddLabels(s.labels, external, false)
			if !matches(named) {
				return nil
			}
			named = AddLabels(named, added, false)
			this := origin{b, AddLabels(AddLabels(s.labels, external, true), added, true).Hash()}
			other, seen := origins[named.Hash()]
			if seen && other.hash != this.hash && b.MinTime < other.block.MaxTime {
				return fmt.Errorf("two series of blocks %s and %s would both become %v, since a series' own label hides an external "+
					"label of that name; give --exported-labels to keep them apart", other.block.ULID, b.ULID, named)
			}
			if !seen || other.block.MaxTime < b.MaxTime {
				origins[named.Hash()] = this
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// HiddenLabels returns the names of the external labels that some series has too. Without any, no series are merged.
func (f *Folder) HiddenLabels(ctx context.Context, added labels.Labels) (hidden []string, _ error) {
	external := added.Map()
	for _, b := range f.Blocks {
		b.Thanos.externalLabels().Range(func(l labels.Label) { external[l.Name] = l.Value })
	}
	for _, b := range f.Blocks {
		names, err := b.index.LabelNames(ctx)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if external[name] != "" && !slices.Contains(hidden, name) {
				hidden = append(hidden, name)
			}
		}
	}
	return hidden, nil
}
