package exemplars

import (
	"context"
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/exemplars/exemplarspb"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodStore  rpc.Method = "exemplars.store"
	methodLookup rpc.Method = "exemplars.lookup"

	// maxEntryBytes bounds the exemplars that are kept of one request, and so the time that applying them takes.
	maxEntryBytes = 1 << 20
	// storeTimeout is short, because the request's points are stored by then, and its sender is waiting to hear so.
	storeTimeout  = time.Second
	lookupTimeout = 2 * time.Second
	hedgeAfter    = 100 * time.Millisecond
)

var errNoReplica = errors.New("this node has no replica of the partition")

// Network is the part of rpc.Network that a Service uses.
type Network interface {
	Handle(m rpc.Method, h rpc.Handler)
	Call(ctx context.Context, to rpc.NodeID, connClass rpc.Class, m rpc.Method, body []byte) ([]byte, error)
}

// Replica is a partition on this node.
type Replica interface {
	Exemplars() *Store
	// ProposeExemplars proposes an entry, and waits until it is applied.
	ProposeExemplars(ctx context.Context, entry []byte) error
}

// Config connects a Service to its node.
type Config struct {
	Network Network
	// Holders lists the nodes that have a replica of a partition.
	Holders func(model.Partition) []rpc.NodeID
	Replica func(model.Partition) (Replica, bool)
	// CatchUp returns once this node's replica has all that was committed before the call.
	CatchUp func(context.Context, model.Partition) error
	// Room is how much of this node's memory a tenant's exemplars may take.
	Room func(tenant string) int64
}

// A Service stores and looks up exemplars on behalf of one node, by calling the replicas that hold them.
type Service struct{ cfg Config }

// NewService returns a Service, which answers other nodes at once.
func NewService(cfg Config) *Service {
	s := &Service{cfg}
	cfg.Network.Handle(methodStore, s.serveStore)
	cfg.Network.Handle(methodLookup, s.serveLookup)
	return s
}

// Partition returns the partition that keeps a tenant's exemplars. Resharding never changes it.
func (s *Service) Partition(t *tenant.Tenant) model.Partition { return t.Layout.Partitions()[0] }

// Store stores the last of some exemplars, as many as fit. It returns how many of them a majority is known to have.
func (s *Service) Store(ctx context.Context, t *tenant.Tenant, all []model.Exemplar) (stored int) {
	first := len(all)
	for room := min(t.Settings.ExemplarBytes, maxEntryBytes); first > 0; first-- {
		room -= overhead + len(all[first-1].Series) + len(all[first-1].Labels)
		if room < 0 {
			break
		}
	}
	if first == len(all) {
		return 0
	}
	entry := &exemplarspb.Entry{Tenant: []byte(t.ID), MaxBytes: int64(t.Settings.ExemplarBytes)}
	for _, e := range all[first:] {
		entry.Exemplars = append(entry.Exemplars, &exemplarspb.Exemplar{Series: e.Series, Labels: e.Labels, Time: e.T, Value: math.Float64bits(e.V)})
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if _, ok := s.ask(ctx, t, rpc.Write, methodStore, &exemplarspb.StoreRequest{Partition: uint32(s.Partition(t)), Entry: marshal(entry)}); !ok {
		return 0
	}
	return len(entry.Exemplars)
}

func (s *Service) ask(ctx context.Context, t *tenant.Tenant, class rpc.Class, m rpc.Method, request proto.Message) (answer []byte, ok bool) {
	body := marshal(request)
	return scatter.First(ctx, s.cfg.Holders(s.Partition(t)), hedgeAfter, func(ctx context.Context, node rpc.NodeID) ([]byte, error) {
		return s.cfg.Network.Call(ctx, node, class, m, body)
	})
}

func (s *Service) serveStore(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	var request exemplarspb.StoreRequest
	if err := proto.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	r, ok := s.cfg.Replica(model.Partition(request.Partition))
	if !ok {
		return nil, errNoReplica
	}
	var entry exemplarspb.Entry
	if err := proto.Unmarshal(request.Entry, &entry); err != nil {
		return nil, err
	}
	entry.MaxBytes = min(entry.MaxBytes, s.cfg.Room(string(entry.Tenant)))
	return nil, r.ProposeExemplars(ctx, marshal(&entry))
}

// Lookup returns a tenant's exemplars in a span of time, of some metrics or, if none is named, of all. It is not
// complete if their partition could not be read.
func (s *Service) Lookup(ctx context.Context, t *tenant.Tenant, metrics []string, minT, maxT int64) (found []model.Exemplar, complete bool) {
	request := &exemplarspb.LookupRequest{Partition: uint32(s.Partition(t)), Tenant: []byte(t.ID), MinTime: minT, MaxTime: maxT}
	for _, metric := range metrics {
		request.Metrics = append(request.Metrics, []byte(metric))
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	answer, ok := s.ask(ctx, t, rpc.Read, methodLookup, request)
	entry, err := decode(answer)
	if !ok || err != nil {
		return nil, false
	}
	for _, e := range entry.Exemplars {
		found = append(found, model.Exemplar{Series: e.Series, Labels: e.Labels, T: e.Time, V: math.Float64frombits(e.Value)})
	}
	return found, true
}

func (s *Service) serveLookup(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	var request exemplarspb.LookupRequest
	if err := proto.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	p := model.Partition(request.Partition)
	if err := s.cfg.CatchUp(ctx, p); err != nil {
		return nil, err
	}
	r, ok := s.cfg.Replica(p)
	if !ok {
		return nil, errNoReplica
	}
	return marshal(r.Exemplars().lookup(&request)), nil
}
