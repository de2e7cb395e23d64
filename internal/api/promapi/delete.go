package promapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// Deleter deletes series. *deletion.Service is one.
type Deleter interface {
	DeleteSeries(ctx context.Context, d shard.Deletion) error
}

const (
	// deletionsPerTenant is how many of a tenant's deletions a node passes on at once. Each keeps asking all the replicas
	// of the tenant's partitions, which take one deletion at a time.
	deletionsPerTenant = 2
	maxDeletionWait    = 10 * time.Second
)

// deleteSeries has no response, which stands for 204.
func (a api) deleteSeries(q *request) (*response, error) {
	permit, err := a.deleting.Acquire(q.ctx, scheduler.Claim{Flow: scheduler.Flow{Tenant: q.tenant}, Limit: deletionsPerTenant, MaxWait: maxDeletionWait})
	if err != nil {
		return nil, fmt.Errorf("tenant %s has too many deletions under way; send %d at a time, or try again", q.tenant, deletionsPerTenant)
	}
	defer permit.Release()
	return nil, a.deleteMatching(q)
}

func (a api) deleteMatching(q *request) error {
	q.require("match[]")
	afterRestores := q.boolean("after_restores", false)
	search, _, err := q.search(a.Engine)
	if err != nil {
		return err
	}
	if search.Selectors, err = q.filter.Narrow(search.Selectors); err != nil {
		return err
	}
	err = a.Engine.CheckStored(q.ctx, q.tenant, search.Selectors)
	if _, ok := errors.AsType[*tenant.TagKeyError](err); ok {
		q.fail("match[]", "%v", err)
	}
	if err != nil {
		return err
	}
	err = a.Deleter.DeleteSeries(q.ctx, shard.Deletion{
		Tenant: q.tenant, Selectors: search.Selectors, MinT: search.MinT, MaxT: search.MaxT, AfterRestores: afterRestores,
	})
	if errors.Is(err, shard.ErrDeletionTooLarge) {
		q.fail("match[]", "%v", err)
	}
	return err
}
