package regions

import (
	"context"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file has what is needed while either cluster is at version 11.

// stillAfterV11 is the wait for the writes that a cluster without epochs had begun to serve when it yielded.
const stillAfterV11 = 12 * time.Second

// profileFor leaves out what a catalog of version 11 cannot read.
func (p *peer) profileFor(profile catalog.Profile) *catalog.Profile {
	if p.run == nil {
		profile.Born, profile.RecoveredAt = 0, 0
	}
	return &profile
}

// yieldsFor does the same.
func yieldsFor(c *catalog.Catalog, asked []catalog.Yield) (all []catalog.Yield) {
	for _, y := range asked {
		if c.Versions().Current.WritesV11() {
			y.Born, y.PromotedAt = 0, 0
		}
		all = append(all, y)
	}
	return all
}

// dropPagesV11 precedes the deletion of a copy, which at version 11 would resolve them.
func (p *peer) dropPagesV11(ctx context.Context, t *tenant.Tenant) error {
	if p.run != nil {
		return nil
	}
	for _, in := range t.Layout.Partitions() {
		if err := p.adopt(ctx, adoptRequest{Partition: in, Rules: map[string][]byte{t.ID: nil}}); err != nil {
			return err
		}
	}
	return nil
}
