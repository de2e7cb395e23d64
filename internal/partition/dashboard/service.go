package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/dashboard/dashboardpb"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodChange rpc.Method = "dashboard.change"
	methodRead   rpc.Method = "dashboard.read"

	// timeout is long enough for the partition to elect a new leader.
	timeout    = 10 * time.Second
	hedgeAfter = 100 * time.Millisecond
	// attemptTimeout keeps a replica that has fallen silent from using up the whole timeout.
	attemptTimeout = timeout / 4
)

// The reasons for which a change is refused.
var (
	ErrConflict  = errors.New("the dashboard is not the version that this change was made from; load it again")
	ErrOverLimit = errors.New("the tenant's dashboards would take more than max_dashboard_bytes, or than their share of a node's memory; delete one, or ask for a higher limit")
)

var errNoReplica = errors.New("this node has no replica of the partition")

// Catalog says where a tenant's first partition is.
type Catalog interface {
	Tenant(id string) (*tenant.Tenant, bool)
	EnsureTenant(ctx context.Context, id string) (*tenant.Tenant, error)
	Replicas(p model.Partition) []rpc.NodeID
	Sync(ctx context.Context) error
}

// Replica is a partition on this node.
type Replica interface {
	Dashboards() *Store
	// ProposeDashboard proposes an entry, and waits until it is applied.
	ProposeDashboard(ctx context.Context, entry []byte) (dashboardpb.Outcome, error)
}

// Config connects a Service to its node.
type Config struct {
	Catalog Catalog
	Network *rpc.Network
	Replica func(model.Partition) (Replica, bool)
	// CatchUp returns once this node's replica has all that was committed before the call.
	CatchUp func(context.Context, model.Partition) error
	// Room is how much of this node's memory a tenant's dashboards may take.
	Room func(tenant string) int64
}

// A Service reads and changes dashboards on behalf of one node, by calling the replicas that hold them.
type Service struct{ cfg Config }

// NewService returns a Service, which answers other nodes at once.
func NewService(cfg Config) *Service {
	s := &Service{cfg}
	cfg.Network.Handle(methodChange, s.serveChange)
	cfg.Network.Handle(methodRead, s.serveRead)
	return s
}

// Partition returns the partition that keeps a tenant's dashboards. Resharding never changes it.
func Partition(t *tenant.Tenant) model.Partition { return t.Layout.Partitions()[0] }

// Read returns the dashboard with an id, if there is one. With an empty id it returns all, without their documents.
//
// An outage is when dashboards are wanted most. So if the partition has no majority, Read gives what one replica has,
// and current is false.
func (s *Service) Read(ctx context.Context, tenantID, id string) (found []*Dashboard, current bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	t, err := s.find(ctx, tenantID)
	if t == nil {
		return nil, err == nil, err
	}
	var response dashboardpb.ReadResponse
	request := &dashboardpb.ReadRequest{Partition: uint32(Partition(t)), Tenant: t.ID, Id: id}
	firstAttempt, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if s.ask(firstAttempt, Partition(t), methodRead, request, &response) == nil {
		return response.Dashboards, true, nil
	}
	request.Stale = true
	err = s.ask(ctx, Partition(t), methodRead, request, &response)
	return response.Dashboards, false, err
}

// Save stores a dashboard, and creates its tenant if need be. Unless ifMatch is nil, it is the etag that the stored
// dashboard must have, or empty if there must be none.
func (s *Service) Save(ctx context.Context, tenantID string, d *Dashboard, ifMatch *string) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	t, err := s.cfg.Catalog.EnsureTenant(ctx, tenantID)
	if err != nil {
		return err
	}
	return s.change(ctx, t, d, ifMatch)
}

// Delete removes a dashboard, if there is one. ifMatch is as for Save.
func (s *Service) Delete(ctx context.Context, tenantID, id string, ifMatch *string) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	t, err := s.find(ctx, tenantID)
	if t == nil {
		return err
	}
	return s.change(ctx, t, &Dashboard{Id: id}, ifMatch)
}

// find returns nil and no error for a tenant that is known not to exist.
func (s *Service) find(ctx context.Context, id string) (*tenant.Tenant, error) {
	if t, ok := s.cfg.Catalog.Tenant(id); ok {
		return t, nil
	}
	if err := s.cfg.Catalog.Sync(ctx); err != nil {
		return nil, err
	}
	t, _ := s.cfg.Catalog.Tenant(id)
	return t, nil
}

func (s *Service) change(ctx context.Context, t *tenant.Tenant, d *Dashboard, ifMatch *string) error {
	request := &dashboardpb.ChangeRequest{Partition: uint32(Partition(t)), Change: &dashboardpb.Change{
		Tenant: t.ID, Generation: t.Generation, Dashboard: d, IfMatch: ifMatch, MaxBytes: t.Settings.MaxDashboardBytes,
	}}
	var response dashboardpb.ChangeResponse
	if err := s.ask(ctx, Partition(t), methodChange, request, &response); err != nil {
		return fmt.Errorf("%w; the change may or may not have been made, and it is safe to send it again", err)
	}
	switch response.Outcome {
	case dashboardpb.Outcome_OUTCOME_CONFLICT:
		return ErrConflict
	case dashboardpb.Outcome_OUTCOME_OVER_LIMIT:
		return ErrOverLimit
	case dashboardpb.Outcome_OUTCOME_TENANT_DELETED:
		return errors.New("the tenant has just been deleted")
	}
	return nil
}

// ask calls a partition's replicas until one of them answers, or ctx ends.
func (s *Service) ask(ctx context.Context, p model.Partition, m rpc.Method, request, response proto.Message) error {
	body, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	call := func(ctx context.Context, node rpc.NodeID) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		return s.cfg.Network.Call(ctx, node, rpc.Bulk, m, body)
	}
	for {
		if answer, ok := scatter.First(ctx, s.cfg.Catalog.Replicas(p), hedgeAfter, call); ok {
			return proto.Unmarshal(answer, response)
		}
		if !clock.Sleep(ctx, hedgeAfter) {
			return errors.New("too few of the nodes that keep this tenant's dashboards answer")
		}
	}
}

func (s *Service) serveChange(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	var request dashboardpb.ChangeRequest
	if err := proto.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	r, ok := s.cfg.Replica(model.Partition(request.Partition))
	if !ok {
		return nil, errNoReplica
	}
	if c := request.Change; c != nil {
		room := s.cfg.Room(c.Tenant)
		c.MaxBytes = min(cmp.Or(c.MaxBytes, room), room)
	}
	entry, err := proto.Marshal(request.Change)
	if err != nil {
		return nil, err
	}
	outcome, err := r.ProposeDashboard(ctx, entry)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&dashboardpb.ChangeResponse{Outcome: outcome})
}

func (s *Service) serveRead(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	var request dashboardpb.ReadRequest
	if err := proto.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	p := model.Partition(request.Partition)
	if !request.Stale {
		if err := s.cfg.CatchUp(ctx, p); err != nil {
			return nil, err
		}
	}
	r, ok := s.cfg.Replica(p)
	if !ok {
		return nil, errNoReplica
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
