package server

import (
	"context"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
)

// noteGivenUpV10 marks the whole partition, since a catalog of cluster version 10 cannot say whose points are lost.
func (l leadership) noteGivenUpV10(ctx context.Context, p model.Partition, at int64) error {
	if err := l.NoteLoss(ctx, p); err != nil {
		return err
	}
	return l.catalog.Apply(ctx, catalog.Change{NoteBlockGivenUp: at})
}
