package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/dashboard/dashboardpb"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodChange rpc.Method = "dashboard.change"
	methodRead   rpc.Method = "dashboard.read"

	// timeout is long enough for the partition to elect a new leader.
	timeout = 10 * time.Second
)

// The reasons for which a change is refused.
var (
	ErrConflict  = errors.New("the dashboard is not the version that this change was made from; load it again")
	ErrOverLimit = errors.New("the tenant's dashboards would take more than max_dashboard_bytes, or than their share of a node's memory; delete one, or ask for a higher limit")
)

// Replica is a partition on this node.
type Replica interface {
	Dashboards() *Store
	MayHoldPredecessor(tenant string, generation uint64) bool
	// ProposeDashboard proposes an entry, and waits until it is applied.
	ProposeDashboard(ctx context.Context, tenant string, entry []byte) (dashboardpb.Outcome, error)
}

// Config connects a Service to its node.
type Config struct {
	Client remote.Client
	Local  remote.Local[Replica]
	// EnsureTenant returns a tenant, and creates it if there is none.
	EnsureTenant func(ctx context.Context, id string) (*tenant.Tenant, error)
	// Room is how much of this node's memory a tenant's dashboards may take.
	Room func(tenant string) int64
}

// A Service reads and changes dashboards on behalf of one node, by calling the replicas that hold them.
type Service struct{ cfg Config }

// NewService returns a Service, which answers other nodes at once.
func NewService(cfg Config) *Service {
	s := &Service{cfg}
	remote.Handle(cfg.Client, methodChange, s.serveChange)
	remote.Handle(cfg.Client, methodRead, s.serveRead)
	return s
}

// Read returns the dashboard with an id, if there is one. With an empty id it returns all, without their documents.
//
// An outage is when dashboards are wanted most. So if the partition has no majority, Read gives what one replica has,
// and current is false.
func (s *Service) Read(ctx context.Context, tenantID, id string) (found []*Dashboard, current bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	t, err := s.cfg.Client.Find(ctx, tenantID)
	if t == nil {
		return nil, err == nil, err
	}
	var response dashboardpb.ReadResponse
	request := &dashboardpb.ReadRequest{Partition: uint32(t.Layout.First()), Tenant: t.ID, Id: id}
	firstAttempt, cancel := context.WithTimeout(ctx, remote.AttemptTimeout)
	defer cancel()
	if s.cfg.Client.Call(firstAttempt, t, rpc.Bulk, methodRead, request, &response) == nil {
		return response.Dashboards, true, nil
	}
	request.Stale = true
	err = s.cfg.Client.Call(ctx, t, rpc.Bulk, methodRead, request, &response)
	return response.Dashboards, false, err
}

// Save stores a dashboard, and creates its tenant if need be. Unless ifMatch is nil, it is the etag that the stored
// dashboard must have, or empty if there must be none. An exempt one may exceed max_dashboard_bytes.
func (s *Service) Save(ctx context.Context, tenantID string, d *Dashboard, ifMatch *string, exempt bool) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	t, err := s.cfg.EnsureTenant(ctx, tenantID)
	if err != nil {
		return err
	}
	if exempt {
		t = t.WithoutWriteLimits()
	}
	return s.change(ctx, t, d, ifMatch)
}

// Delete removes a dashboard, if there is one. ifMatch is as for Save.
func (s *Service) Delete(ctx context.Context, tenantID, id string, ifMatch *string) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	t, err := s.cfg.Client.Find(ctx, tenantID)
	if t == nil {
		return err
	}
	return s.change(ctx, t, removal(id), ifMatch)
}

// removal returns what a change has in place of a dashboard that it deletes. It has a random number for a time, to tell a repeat from another request.
func removal(id string) *Dashboard {
	return &Dashboard{Id: id, SavedAt: 1 + rand.Int64N(math.MaxInt64)}
}

func (s *Service) change(ctx context.Context, t *tenant.Tenant, d *Dashboard, ifMatch *string) error {
	request := &dashboardpb.ChangeRequest{Partition: uint32(t.Layout.First()), Change: &dashboardpb.Change{
		Tenant: t.ID, Generation: t.Generation, Dashboard: d, IfMatch: ifMatch, MaxBytes: t.Settings.MaxDashboardBytes,
	}}
	var response dashboardpb.ChangeResponse
	if err := s.cfg.Client.Call(ctx, t, rpc.Bulk, methodChange, request, &response); err != nil {
		return fmt.Errorf("%w; the change may or may not have been made, and it is safe to send it again", err)
	}
	switch response.Outcome {
	case dashboardpb.Outcome_OUTCOME_CONFLICT:
		return ErrConflict
	case dashboardpb.Outcome_OUTCOME_OVER_LIMIT:
		return ErrOverLimit
	case dashboardpb.Outcome_OUTCOME_TENANT_DELETED:
		return tenant.ErrDeleted
	}
	return nil
}

func (s *Service) serveChange(ctx context.Context, request *dashboardpb.ChangeRequest) ([]byte, error) {
	r, err := s.cfg.Local.Replica(model.Partition(request.Partition))
	if err != nil {
		return nil, err
	}
	if c := request.Change; c != nil {
		room := s.cfg.Room(c.Tenant)
		c.MaxBytes = min(cmp.Or(c.MaxBytes, room), room)
	}
	entry, err := proto.Marshal(request.Change)
	if err != nil {
		return nil, err
	}
	outcome, err := r.ProposeDashboard(ctx, request.Change.GetTenant(), entry)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&dashboardpb.ChangeResponse{Outcome: outcome})
}

func (s *Service) serveRead(ctx context.Context, request *dashboardpb.ReadRequest) ([]byte, error) {
	p := model.Partition(request.Partition)
	r, err := s.cfg.Local.Replica(p)
	if !request.Stale {
		r, err = s.cfg.Local.Current(ctx, p)
	}
	if err != nil {
		return nil, err
	}
	if c := tenant.CallerOf(ctx); request.Stale && c != nil && r.MayHoldPredecessor(c.Tenant, c.Generation) {
		return nil, errors.New("this replica is behind the deletion of an earlier tenant of the name")
	}
	var response dashboardpb.ReadResponse
	for _, d := range r.Dashboards().All(request.Tenant) {
		switch request.Id {
		case "":
			response.Dashboards = append(response.Dashboards, &Dashboard{Id: d.Id, Title: d.Title, Etag: d.Etag, SavedAt: d.SavedAt})
		case d.Id:
			response.Dashboards = append(response.Dashboards, d)
		}
	}
	return proto.Marshal(&response)
}
