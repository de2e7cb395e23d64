package catalog

import (
	"context"
	"maps"

	"github.com/harborlight/tidemark/internal/model"
)

// Paged says how far the rule groups of a partition have had their pages delivered. It outlasts the partition's replicas, so that
// one which is reset need not repeat those. It needs release.NotedPages.
type Paged struct {
	// Catalog is the version whose groups it speaks of.
	Catalog uint64 `json:"catalog"`
	// Every page that ended before Until has been delivered. Behind has an earlier time for some groups, by their Created.
	Until  int64            `json:"until"`
	Behind map[uint64]int64 `json:"behind,omitempty"`
}

// Of returns the time for one group, or 0 if nothing is known of it.
func (p Paged) Of(group uint64) int64 {
	if until, behind := p.Behind[group]; behind || group > p.Catalog {
		return until
	}
	return p.Until
}

// Paged returns what was last noted of a partition.
func (c *Catalog) Paged(p model.Partition) Paged {
	return read(c, func(s *state) Paged { return s.Paged[p] })
}

// NotePaged replaces the notes of some partitions. One that arrives late is still true.
func (c *Catalog) NotePaged(ctx context.Context, notes map[model.Partition]Paged) error {
	return c.Apply(ctx, Change{NotePaged: notes})
}

func (s *state) notePaged(notes map[model.Partition]Paged) {
	paged := map[model.Partition]Paged{}
	maps.Copy(paged, s.Paged)
	maps.Copy(paged, notes)
	s.Paged = paged
}
