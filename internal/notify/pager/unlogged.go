package pager

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// An alert which says that a tenant's rules cannot run must get out even when no log works. It then goes through a second
// pager for the tenant, whose state is only in one node's memory. That keeps none of the promises about failures.

const (
	methodPutUnlogged rpc.Method = "pager.put_unlogged"
	// unloggedBytes has room for a tenant's few alerts about an outage.
	unloggedBytes = 16 << 10
	// giveUpOnPagerAfter is how long the pagers that have an alert may all be out of reach before another gets it, since
	// they may have failed before they could page. It lets one repeat fail, as one does in an election.
	giveUpOnPagerAfter = 45 * time.Second
	// An alert that is newer than awaitLogFor goes only to the log, where another node may have put it just before an election.
	awaitLogFor = 10 * time.Second
	// loggedPager stands for the tenant's usual pager, in a list of the nodes that have one in memory.
	loggedPager rpc.NodeID = 0
)

type placementKey struct {
	tenant string
	alert  uint64
}

// A placement says which pagers have taken one spell of an alert, and when one of them last did.
type placement struct {
	startsAt int64
	pagers   []rpc.NodeID
	takenAt  time.Duration
}

// PutDespiteOutage is Put for an alert that must page even if the pager's partition has no majority. If it has none, the first
// of its replicas that answers pages from memory, or else this node does. The calls for one alert must not overlap.
//
// A pager pages for an alert that is new to it, and resolves one of which it hears no more. So this node gives the
// alert to as few as it can, and goes on telling all of those until the alert ends.
func (s *Service) PutDespiteOutage(ctx context.Context, id string, alert *pagerstate.Alert) error {
	source := s.cfg.Catalog.Pager(id)
	t, ok := s.cfg.Catalog.Tenant(id)
	if source == nil || !ok {
		return ErrNotConfigured
	}
	change := &pagerstate.Change{Tenant: id, Epoch: source.Created, Alerts: []*pagerstate.Alert{alert}}
	key := placementKey{id, pagerstate.ID(alert)}
	stored, _ := s.outageAlerts.LoadOrStore(key, &placement{})
	p := stored.(*placement)
	firing := alert.EndsAt > s.Now()
	if firing && p.startsAt != alert.StartsAt {
		*p = placement{startsAt: alert.StartsAt}
	}
	missed := slices.DeleteFunc(slices.Clone(p.pagers), func(pager rpc.NodeID) bool { return s.putAt(ctx, pager, t, change) })
	if !firing {
		p.pagers = missed
		if len(missed) > 0 {
			return ErrUnavailable
		}
		s.outageAlerts.Delete(key)
		return nil
	}
	if len(missed) < len(p.pagers) {
		p.takenAt = s.cfg.Clock.Mono()
		return nil
	}
	if len(missed) > 0 && s.cfg.Clock.Mono()-p.takenAt < giveUpOnPagerAfter {
		return ErrUnavailable
	}
	// The pagers are asked one at a time and in the same order everywhere, so that usually only one pages.
	replicas := slices.Sorted(slices.Values(s.cfg.Catalog.Replicas(t.Layout.First())))
	pagers := slices.Concat([]rpc.NodeID{loggedPager}, replicas, []rpc.NodeID{s.cfg.Network.Self()})
	if age := s.Now() - alert.StartsAt; 0 <= age && age < awaitLogFor.Milliseconds() {
		pagers = pagers[:1]
	}
	for _, pager := range pagers {
		if !slices.Contains(missed, pager) && s.putAt(ctx, pager, t, change) {
			p.pagers = append(p.pagers, pager)
			p.takenAt = s.cfg.Clock.Mono()
			return nil
		}
	}
	return ErrUnavailable
}

// putAt makes one attempt, and reports whether the pager took the change.
func (s *Service) putAt(ctx context.Context, pager rpc.NodeID, t *tenant.Tenant, c *pagerstate.Change) bool {
	ctx, cancel := context.WithTimeout(ctx, remote.AttemptTimeout)
	defer cancel()
	var err error
	switch pager {
	case loggedPager:
		var result pagerstate.Result
		answer, err := s.client.Ask(ctx, t, rpc.Read, methodChange, c)
		return err == nil && proto.Unmarshal(answer, &result) == nil && !result.Superseded
	case s.cfg.Network.Self():
		_, err = s.servePutUnlogged(ctx, proto.CloneOf(c))
	default:
		_, err = s.cfg.Network.Call(ctx, pager, rpc.Read, methodPutUnlogged, codec.AppendProto(nil, c))
	}
	return err == nil
}

func (s *Service) servePutUnlogged(ctx context.Context, c *pagerstate.Change) ([]byte, error) {
	if _, r, err := s.replicaOf(c.Tenant); err == nil && s.inMemory.Tenant(c.Tenant) == nil {
		inherit(c, r.Pagers().Tenant(c.Tenant), s.Now())
	}
	var err error
	late := s.unloggedOrder.Change(ctx, func() { err = unlogged{s}.commit(ctx, c) })
	return nil, cmp.Or(late, err)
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

// inherit adds to a change what the usual pager has told its receivers of the change's alerts, so that they do not page again.
func inherit(c *pagerstate.Change, logged *pagerstate.Tenant, now int64) {
	if logged.GetEpoch() != c.Epoch {
		return
	}
	for _, a := range c.Alerts {
		id := pagerstate.ID(a)
		if !slices.ContainsFunc(logged.GetAlerts(), func(l *pagerstate.Alert) bool { return pagerstate.ID(l) == id && pagerstate.Until(l) > now }) {
			continue
		}
		for _, r := range logged.Records {
			if slices.Contains(r.Firing, id) {
				c.Records = append(c.Records, &pagerstate.Record{
					Key: r.Key, Revision: 1, Receiver: r.Receiver, Integration: r.Integration, Open: true,
					FlushedAt: r.FlushedAt, NotifiedAt: r.NotifiedAt, Firing: []uint64{id}, Thread: r.Thread, TenantInKey: r.TenantInKey,
				})
			}
		}
	}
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
