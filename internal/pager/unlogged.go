package pager

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
)

// An alert which says that a tenant's rules cannot run must get out even when no log works. It then goes through a second
// pager for the tenant, whose state is only in one node's memory. That keeps none of the promises about failures.

const (
	methodPutUnlogged rpc.Method = "pager.put_unlogged"
	// unloggedBytes has room for a tenant's few alerts about an outage.
	unloggedBytes = 16 << 10
)

// PutDespiteOutage is Put for an alert that must page even if the pager's partition has no majority. If it has none, the first
// of its replicas that answers pages from memory, or else this node does.
//
// Only the pager that sent a page can resolve it. So once it has fallen back, this node goes on so until the alert ends.
func (s *Service) PutDespiteOutage(ctx context.Context, id string, alert *pagerstate.Alert) error {
	source := s.cfg.Catalog.Pager(id)
	if source == nil {
		return ErrNotConfigured
	}
	change := &pagerstate.Change{Tenant: id, Epoch: source.Created, Alerts: []*pagerstate.Alert{alert}}
	body := codec.AppendProto(nil, change)
	_, fellBack := s.fellBack.LoadAndDelete(id)
	if !fellBack {
		if _, err := s.ask(ctx, id, methodChange, body); err == nil {
			return nil
		}
	}
	if alert.EndsAt > s.Now() {
		s.fellBack.Store(id, true)
	}
	t, ok := s.cfg.Catalog.Tenant(id)
	if !ok {
		return ErrNotConfigured
	}
	// The nodes are asked one at a time and in the same order everywhere, so that usually only one pages.
	for _, node := range slices.Sorted(slices.Values(s.cfg.Catalog.Replicas(ownerPartition(t)))) {
		if _, ok := scatter.First(ctx, []rpc.NodeID{node}, 0, s.caller(methodPutUnlogged, body)); ok {
			return nil
		}
	}
	return unlogged{s}.commit(ctx, change)
}

func (s *Service) servePutUnlogged(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	var c pagerstate.Change
	if err := proto.Unmarshal(body, &c); err != nil {
		return nil, err
	}
	return nil, unlogged{s}.commit(ctx, &c)
}

// unlogged is the store of the pagers that run from memory.
type unlogged struct{ *Service }

func (unlogged) lasts() bool { return true }

// read adds the tenant's silences, as far as this node's replica knows them.
func (u unlogged) read(tenant string) *pagerstate.Tenant {
	state := u.inMemory.Tenant(tenant)
	if _, r, err := u.replicaOf(tenant); state != nil && err == nil {
		now := u.Now()
		state.Silences = slices.DeleteFunc(r.Pagers().Tenant(tenant).GetSilences(), func(s *pagerstate.Silence) bool { return s.EndsAt <= now })
	}
	return state
}

func (u unlogged) commit(_ context.Context, c *pagerstate.Change) error {
	c.At = u.Now()
	c.MaxBytes = unloggedBytes
	_, err := u.inMemory.Apply(codec.AppendProto(nil, c))
	if len(c.Alerts) > 0 {
		u.wake(runnerKey{tenant: c.Tenant, unlogged: true})
	}
	return err
}

func (u unlogged) record(ctx context.Context, c *pagerstate.Change) {
	_ = u.commit(ctx, c) // What was just encoded always decodes.
}
