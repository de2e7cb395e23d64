package pager

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// A store is where a runner keeps its tenant's state.
type store interface {
	// lasts reports whether this node is still the one to notify.
	lasts() bool
	// read returns nil for a tenant without state.
	read(tenant string) *pagerstate.Tenant
	// commit returns nil only if the change was stored while this node was the one to notify.
	commit(ctx context.Context, c *pagerstate.Change) error
	// record stores the outcome of an attempt, whoever notifies by now. It tries for as long as that takes, because
	// without the record the notification would be sent again.
	record(ctx context.Context, c *pagerstate.Change)
}

// A leadership is one term in which this node leads a partition. It is the store of the pagers that live there.
type leadership struct {
	*Service
	replica *partition.Replica
	term    uint64
	since   time.Duration
	// awaited has the tenants whose notifications the old leader has under way. It is nil until that has been asked.
	awaited atomic.Pointer[map[string]bool]
}

func (l *leadership) lasts() bool {
	status := l.replica.Status()
	open, _ := l.cfg.Replicas.Get(l.replica.ID())
	return status.Leading && status.Term == l.term && open == l.replica && l.cfg.Clock.Doubt() == nil
}

func (l *leadership) read(tenant string) *pagerstate.Tenant { return l.replica.Pagers().Tenant(tenant) }

func (l *leadership) commit(ctx context.Context, c *pagerstate.Change) error {
	if !l.lasts() {
		return errNotLeader
	}
	c.At = l.Now()
	_, err := l.replica.ProposePager(ctx, c)
	if err == nil && !l.lasts() {
		return errNotLeader
	}
	return err
}

func (l *leadership) record(ctx context.Context, c *pagerstate.Change) {
	for ctx.Err() == nil && errors.Is(l.call(ctx, c.Tenant, methodChange, c, new(pagerstate.Result)), ErrUnavailable) {
	}
}
