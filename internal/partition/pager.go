package partition

import (
	"context"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// Pagers returns the state of the pagers of the tenants whose first partition this is. Callers must only read it.
func (r *Replica) Pagers() *pagerstate.State { return &r.pagers }

// ProposePager proposes a change to a tenant's pager, and waits until it is applied.
func (r *Replica) ProposePager(ctx context.Context, c *pagerstate.Change) (*pagerstate.Result, error) {
	entry, err := encodeEntry(kindPager, c)
	if err != nil {
		return nil, err
	}
	return resultOf[*pagerstate.Result](r.proposeAndWait(ctx, entry))
}

// ProposePosted is ProposePager for a change that a call has brought. It does not propose one whose call has been given up.
func (r *Replica) ProposePosted(ctx context.Context, c *pagerstate.Change) (*pagerstate.Result, error) {
	entry, err := encodeEntry(kindPager, c)
	if err != nil {
		return nil, err
	}
	return resultOf[*pagerstate.Result](r.proposeInOrder(ctx, r.order(c.Tenant, kindPager).Change, entry))
}
