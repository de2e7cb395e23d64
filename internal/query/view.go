package query

import (
	"context"

	"github.com/harborlight/tidemark/internal/query/probe"
	"github.com/harborlight/tidemark/internal/tenant"
)

// View is a tenant's data as of one moment, or later. Any number of queries may share it.
type View struct {
	tenant      *tenant.Tenant
	readIndexes *probe.Result
	// across is set for one tenant's part in a read of several. A nil tenant then stands for one that the catalog lacks.
	across *sharedWaits
}

// View probes once for a series of queries, such as the rules of a group.
func (e *Engine) View(ctx context.Context, id string) (*View, error) {
	t, ok := e.cfg.Catalog.Tenant(id)
	if !ok {
		return &View{}, nil
	}
	readIndexes, err := e.prober.Probe(ctx, t.Layout.Partitions())
	if err != nil {
		return nil, err
	}
	return &View{tenant: t, readIndexes: readIndexes}, nil
}
