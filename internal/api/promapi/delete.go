package promapi

import (
	"context"
	"errors"

	"github.com/harborlight/tidemark/internal/shard"
)

// Deleter deletes series. *deletion.Service is one.
type Deleter interface {
	DeleteSeries(ctx context.Context, d shard.Deletion) error
}

// deleteSeries has no response, which stands for 204.
func (a api) deleteSeries(q *request) (*response, error) {
	q.require("match[]")
	search, _, err := q.search(a.Engine)
	if err != nil {
		return nil, err
	}
	err = a.Deleter.DeleteSeries(q.ctx, shard.Deletion{Tenant: q.tenant, Selectors: search.Selectors, MinT: search.MinT, MaxT: search.MaxT})
	if errors.Is(err, shard.ErrDeletionTooLarge) {
		q.fail("match[]", "%v", err)
	}
	return nil, err
}
