package pager

import (
	"cmp"
	"context"
	"errors"
	"math"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/partition/pagerstate/pagerstatepb"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodRead   rpc.Method = "pager.read"
	methodChange rpc.Method = "pager.change"

	// A call is made again until callTimeout, which outlasts an election.
	callTimeout = 8 * time.Second
	// syncTimeout is how long a change waits for the configuration that it was made under.
	syncTimeout = 500 * time.Millisecond

	// fullAlert tells a tenant that its pager has no room for other alerts. It fires for fullFor after the last refusal.
	fullAlert = "TidemarkPagerFull"
	fullFor   = 5 * time.Minute
)

var (
	// ErrNotConfigured means that a tenant has no pager.
	ErrNotConfigured = errors.New("this tenant has no pager of its own; post a configuration to /alertmanager/config first")
	// ErrUnavailable means that the pager's partition has no leader that this node can reach. A change may still take effect.
	ErrUnavailable = errors.New("the tenant's pager cannot be reached just now; try again")

	errSuperseded = errors.New("the tenant's pager has been deleted, and this node has yet to hear what followed; try again")
	errNotLeader  = errors.New("this node does not lead the pager's partition")
)

// Read returns the state of a tenant's pager.
func (s *Service) Read(ctx context.Context, id string, withAlerts bool) (*pagerstate.Tenant, error) {
	source := s.cfg.Catalog.Pager(id)
	if source == nil {
		return nil, ErrNotConfigured
	}
	var state pagerstate.Tenant
	if err := s.call(ctx, id, methodRead, &pagerstatepb.ReadRequest{Tenant: id, WithoutAlerts: !withAlerts}, &state); err != nil {
		return nil, err
	}
	if state.Epoch < source.Created {
		return &pagerstate.Tenant{}, nil
	}
	return &state, nil
}

// Put stores alerts and silences in a tenant's pager, and says how many it had no room for.
// If this node's copy of the catalog has a pager that has been deleted, it goes on until it knows the next.
func (s *Service) Put(ctx context.Context, id string, alerts []*pagerstate.Alert, silences []*pagerstate.Silence) (*pagerstate.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if s.writesV11() {
		keepToV11(alerts)
	}
	for {
		source := s.cfg.Catalog.Pager(id)
		if source == nil {
			return nil, ErrNotConfigured
		}
		change := &pagerstate.Change{Tenant: id, Epoch: source.Created, Revision: source.Revision, Alerts: alerts, Silences: silences}
		var result pagerstate.Result
		if err := s.call(ctx, id, methodChange, change, &result); err != nil || !result.Superseded {
			return &result, err
		}
		if s.cfg.Catalog.Sync(ctx) != nil || s.Epoch(id) == source.Created {
			return nil, errSuperseded
		}
	}
}

// Retire must follow the deletion of a tenant's configuration. Once it has returned nil, no node acknowledges an alert
// or a silence for the deleted pager, however old its copy of the catalog.
func (s *Service) Retire(ctx context.Context, id string) error {
	// The version is read first, so a pager that is not found has a later epoch.
	next := s.cfg.Catalog.Version() + 1
	fence := &pagerstate.Change{Tenant: id, Epoch: cmp.Or(s.Epoch(id), next), Fence: true}
	if err := s.call(ctx, id, methodChange, fence, new(pagerstate.Result)); !errors.Is(err, ErrNotConfigured) {
		return err
	}
	return nil
}

// isSuperseded reports whether this node's catalog shows that a change is meant for a pager that has been deleted.
func (s *Service) isSuperseded(c *pagerstate.Change) bool {
	return !c.Fence && s.cfg.Catalog.Version() >= c.Epoch && s.Epoch(c.Tenant) != c.Epoch
}

// Epoch tells a tenant's pager from any that it had before. It is 0 if the tenant has none.
func (s *Service) Epoch(id string) uint64 {
	if source := s.cfg.Catalog.Pager(id); source != nil {
		return source.Created
	}
	return 0
}

// call asks the replicas of a tenant's first partition until one answers.
func (s *Service) call(ctx context.Context, id string, m rpc.Method, request, answer proto.Message) error {
	t, ok := s.cfg.Catalog.Tenant(id)
	if !ok {
		return ErrNotConfigured
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := s.client.Call(ctx, t, rpc.Read, m, request, answer)
	if errors.Is(err, remote.ErrNoAnswer) {
		return ErrUnavailable
	}
	return err
}

func (s *Service) replicaOf(id string) (*tenant.Tenant, *partition.Replica, error) {
	t, ok := s.cfg.Catalog.Tenant(id)
	if !ok {
		return nil, nil, ErrNotConfigured
	}
	r, ok := s.cfg.Replicas.Get(t.Layout.First())
	if !ok {
		return nil, nil, errNotLeader
	}
	return t, r, nil
}

func (s *Service) serveRead(ctx context.Context, request *pagerstatepb.ReadRequest) ([]byte, error) {
	t, ok := s.cfg.Catalog.Tenant(request.Tenant)
	if !ok {
		return nil, ErrNotConfigured
	}
	local := remote.Local[*partition.Replica]{Get: s.cfg.Replicas.Get, CatchUp: s.cfg.CatchUp}
	r, err := local.Current(ctx, t.Layout.First())
	if err != nil {
		return nil, err
	}
	state := r.Pagers().Tenant(request.Tenant)
	if state != nil && request.WithoutAlerts {
		state.Alerts = nil
	}
	return proto.Marshal(state)
}

func (s *Service) serveChange(ctx context.Context, c *pagerstate.Change) ([]byte, error) {
	t, r, err := s.replicaOf(c.Tenant)
	if err != nil {
		return nil, err
	}
	if !r.Status().Leading {
		return nil, errNotLeader
	}
	if err := s.cfg.Clock.Doubt(); err != nil {
		return nil, err
	}
	// An alert that was posted after a change of configuration should not be routed by the one before. But
	// if this node is cut off from the catalog, that is better than no page.
	if s.cfg.Catalog.Version() < c.Revision {
		syncing, cancel := context.WithTimeout(ctx, syncTimeout)
		_ = s.cfg.Catalog.Sync(syncing)
		cancel()
	}
	if s.isSuperseded(c) {
		return proto.Marshal(&pagerstate.Result{Superseded: true})
	}
	c.At = s.Now()
	c.JoinsSpells = true
	c.MaxBytes = min(s.room(t.ID), t.Settings.MaxPagerBytes())
	// An entry is committed even if nothing is left in it, because that shows that the state which it was compared with is current.
	c.Alerts = r.Pagers().News(c)
	result, err := r.ProposePosted(ctx, c)
	if err != nil {
		return nil, err
	}
	if result.Superseded {
		return proto.Marshal(&pagerstate.Result{Superseded: true})
	}
	if result.RefusedSilences == 0 && len(c.Silences) > 0 {
		s.noteSilences(c)
	}
	if result.RefusedAlerts > 0 {
		s.refused.Add(float64(result.RefusedAlerts))
		_, err = r.ProposePager(ctx, fullChange(c))
	}
	if len(c.Alerts)+len(c.Silences)+len(c.Records) > 0 {
		s.wake(runnerKey{tenant: c.Tenant})
	}
	return codec.AppendProto(nil, result), err
}

// room is the memory that a tenant's alerts may have on this node. Its silences and its notification log may each have as much.
// However much those who came first have taken, it has a part of an equal share.
func (s *Service) room(id string) int64 {
	const partsOfShare = 8
	tenants := 1
	left := s.cfg.Replicas.Room(s.cfg.StateBytes, func(r *partition.Replica) (own, all int64) {
		tenants += r.Pagers().Count()
		return r.Pagers().Bytes(id)
	})
	return max(left, s.cfg.StateBytes/int64(partsOfShare*tenants))
}

// fullChange raises fullAlert, for which there is always room.
func fullChange(refused *pagerstate.Change) *pagerstate.Change {
	return &pagerstate.Change{
		Tenant: refused.Tenant, Epoch: refused.Epoch, At: refused.At, MaxBytes: math.MaxInt64,
		Alerts: []*pagerstate.Alert{{
			Labels: model.FromStrings("alertname", fullAlert, "severity", "critical", "tenant", refused.Tenant),
			Annotations: model.FromStrings(
				"summary", "The pager has no room for more alerts, so new ones page nobody until others have resolved.",
				"remedy", "Fix the rule with the most alerts, or have max_alert_state_bytes raised.",
				"room_bytes", strconv.FormatInt(refused.MaxBytes, 10),
			),
			StartsAt: refused.At, EndsAt: refused.At + fullFor.Milliseconds(),
		}},
	}
}
