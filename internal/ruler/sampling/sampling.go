// Package sampling notes in the catalog which metrics recording rules make from single deltas, so that queries refuse
// to take their rates. The ruler asks it about running rules, and a replay about the past that it fills in.
package sampling

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A Notary needs the node's engine and catalog.
type Notary struct {
	Engine  *query.Engine
	Catalog *catalog.Catalog
}

// Note adds an entry to a tenant's Samplings if its rule's expression samples deltas between two times. The revision is
// that of the entry's group, or 0.
func (n Notary) Note(ctx context.Context, t *tenant.Tenant, expr *query.Prepared, from, to int64, s tenant.Sampling, revision uint64) error {
	isNoted := func(old tenant.Sampling) bool {
		return old.Metric == s.Metric && old.Group == s.Group && old.From <= s.From && old.Until >= s.Until
	}
	if !expr.MaySample() || slices.ContainsFunc(t.Samplings, isNoted) {
		return nil
	}
	samples, err := n.Engine.SamplesDeltas(ctx, t.ID, expr, time.UnixMilli(from), time.UnixMilli(to))
	if errors.Is(err, query.ErrBadQuery) {
		return nil // Such a rule records nothing.
	}
	if !samples {
		return err
	}
	note := catalog.NoteSamplings{Tenant: t.ID, Generation: t.Generation, Samplings: tenant.Samplings{s}, Revision: revision}
	return n.Catalog.Apply(ctx, catalog.Change{NoteSamplings: &note})
}
