package query

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/probe"
	"github.com/harborlight/tidemark/internal/tenant"
)

// sharedWaits is what a read of several tenants has already waited for. Their reads come one after another, and each would
// otherwise sit out the same outage again. The nil value, for a read of one tenant, remembers nothing.
type sharedWaits struct {
	// readIndexes cover all partitions of these tenants. They are nil until they are needed.
	tenants     map[string]*tenant.Tenant
	readIndexes *probe.Result
	// catalogSilent says that a tenant which this node does not know may exist all the same.
	catalogSilent bool
	// unconfirmed says that the catalog could not confirm a retention.
	unconfirmed bool
	// unserved are the partitions for which unservedLimit has passed.
	unserved []model.Partition
}

// viewAcross returns the view for one of several tenants.
func (r *read) viewAcross(ctx context.Context, id string) (_ *View, err error) {
	w := r.waits
	if w.readIndexes == nil {
		defer r.timed(&r.stats.Probe)()
		w.tenants = map[string]*tenant.Tenant{}
		var partitions []model.Partition
		for _, id := range tenant.Split(r.id) {
			if t, ok := r.cfg.Catalog.Tenant(id); ok {
				w.tenants[id], partitions = t, append(partitions, t.Layout.Partitions()...)
			}
		}
		slices.Sort(partitions)
		w.readIndexes, err = r.prober.Probe(ctx, slices.Compact(partitions))
	}
	return &View{tenant: w.tenants[id], readIndexes: w.readIndexes, across: w}, err
}

// noteCoverage has the partitions probed again if one tenant's read shows that a majority has been lost since.
func (w *sharedWaits) noteCoverage(c *Coverage) {
	if slices.ContainsFunc(c.Missing, func(p model.Partition) bool {
		_, hadMajority := w.readIndexes.ReadIndex(p)
		return hadMajority && !slices.Contains(c.Unreadable, p)
	}) {
		w.readIndexes = nil
	}
}

// confirm asks the catalog, unless that has already failed.
func (w *sharedWaits) confirm(ctx context.Context, ask func(context.Context) bool) bool {
	if w == nil {
		return ask(ctx)
	}
	w.unconfirmed = w.unconfirmed || !ask(ctx)
	return !w.unconfirmed
}

func (w *sharedWaits) giveUp(p model.Partition) {
	if w != nil {
		w.unserved = append(w.unserved, p)
	}
}

func (w *sharedWaits) hasGivenUp(p model.Partition) bool {
	return w != nil && slices.Contains(w.unserved, p)
}
