package exemplars

import (
	"context"
	"errors"
	"math"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/exemplars/exemplarspb"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodStore  rpc.Method = "exemplars.store"
	methodLookup rpc.Method = "exemplars.lookup"

	// fullEntryBytes is where an entry ends and the next begins, which bounds the time that applying one takes.
	fullEntryBytes = 1 << 20
	// syncTimeout is short, because a sender is waiting, and nothing is lost if the catalog does not answer.
	syncTimeout   = 250 * time.Millisecond
	lookupTimeout = 2 * time.Second
)

var errNotInherited = errors.New("the partition's new leader has yet to learn whether it has missed a change of exemplar_bytes; try again")

// Replica is a partition on this node.
type Replica interface {
	Exemplars() *Store
	Status() multiraft.Status
	// AddExemplars proposes an entry, and waits until it is applied. mostAge is as in a StoreRequest.
	AddExemplars(ctx context.Context, entry *exemplarspb.Entry, mostAge time.Duration) error
}

// Config connects a Service to its node.
type Config struct {
	Client remote.Client
	Local  remote.Local[Replica]
	// Room is how much of this node's memory a tenant's exemplars may take.
	Room func(tenant string) int64
	// Inherited is catalog.Catalog.Inherited. A partition takes no exemplars until it holds.
	Inherited func(model.Partition, multiraft.Status) bool
}

// A Service stores and looks up exemplars on behalf of one node, by calling the replicas that hold them.
type Service struct{ cfg Config }

// NewService returns a Service, which answers other nodes at once.
func NewService(cfg Config) *Service {
	s := &Service{cfg}
	remote.Handle(cfg.Client, methodStore, s.serveStore)
	remote.Handle(cfg.Client, methodLookup, s.serveLookup)
	return s
}

// Store stores the last of some exemplars, as many as the tenant keeps, and returns their number once a majority has them.
// It tries until ctx ends. After an error any of them may have been stored.
func (s *Service) Store(ctx context.Context, t *tenant.Tenant, all []model.Exemplar) (stored int, _ error) {
	first := len(all)
	for room := t.Settings.ExemplarBytes; first > 0; first-- {
		if room -= sizeOf(all[first-1]); room < 0 {
			break
		}
	}
	for rest := all[first:]; len(rest) > 0; {
		entry := &exemplarspb.Entry{Tenant: []byte(t.ID), MaxBytes: int64(t.Settings.ExemplarBytes)}
		for bytes := 0; len(rest) > 0 && bytes < fullEntryBytes; rest = rest[1:] {
			e := rest[0]
			bytes += sizeOf(e)
			entry.Exemplars = append(entry.Exemplars, &exemplarspb.Exemplar{Series: e.Series, Labels: e.Labels, Time: e.T, Value: math.Float64bits(e.V)})
		}
		request := &exemplarspb.StoreRequest{Partition: uint32(t.Layout.First()), Entry: marshal(entry), MostAge: mostAge(ctx)}
		if err := s.cfg.Client.CallPatiently(ctx, t, rpc.Write, methodStore, request, new(emptypb.Empty)); err != nil {
			return 0, err
		}
	}
	return len(all) - first, nil
}

// mostAge returns what a StoreRequest says of the age of its request. No copy of it is sent after ctx has ended.
func mostAge(ctx context.Context) int64 {
	began, dated := rpc.Beginning(ctx)
	if deadline, ends := ctx.Deadline(); dated && ends {
		return deadline.Sub(began).Milliseconds() + 1
	}
	return 0
}

// MemoryToStore is about how much memory Store holds while it waits. That can be far more than the exemplars take, since
// they share the labels of their series and an entry repeats them.
func MemoryToStore(t *tenant.Tenant, all []model.Exemplar) int {
	// The entry, the request that wraps it, and that of the attempt before, which may not have left the node.
	const copies = 3
	bytes := 0
	for _, e := range all {
		if bytes += sizeOf(e); bytes >= fullEntryBytes {
			break
		}
	}
	return copies * min(bytes, t.Settings.ExemplarBytes)
}

func sizeOf(e model.Exemplar) int { return overhead + len(e.Series) + len(e.Labels) }

func (s *Service) serveStore(ctx context.Context, request *exemplarspb.StoreRequest) ([]byte, error) {
	r, err := s.cfg.Local.Replica(model.Partition(request.Partition))
	if err != nil {
		return nil, err
	}
	if status := r.Status(); !status.Leading {
		return nil, &multiraft.NotLeader{Leader: status.Leader}
	} else if !s.cfg.Inherited(model.Partition(request.Partition), status) {
		return nil, errNotInherited
	}
	var entry exemplarspb.Entry
	if err := proto.Unmarshal(request.Entry, &entry); err != nil {
		return nil, err
	}
	if s.isStored(ctx, model.Partition(request.Partition), r, &entry) {
		return nil, nil
	}
	entry.MaxBytes = min(s.limit(ctx, r, string(entry.Tenant), entry.MaxBytes), s.cfg.Room(string(entry.Tenant)))
	return nil, r.AddExemplars(ctx, &entry, time.Duration(request.MostAge)*time.Millisecond)
}

// limit returns the bytes of exemplars that a tenant may keep, given what the sender took that to be. It evicts them for
// good, and either node may have missed that it was raised. So a store shrinks only on the word of a current catalog.
func (s *Service) limit(ctx context.Context, r Replica, id string, sent int64) int64 {
	known := func() int64 {
		if t, ok := s.cfg.Client.Catalog.Tenant(id); ok {
			return max(sent, int64(t.Settings.ExemplarBytes))
		}
		return sent
	}
	if held, _ := r.Exemplars().Bytes(id); held > known() {
		ctx, cancel := context.WithTimeout(ctx, syncTimeout)
		defer cancel()
		if s.cfg.Client.Catalog.Sync(ctx) != nil {
			return held
		}
	}
	return known()
}

// Lookup returns a tenant's exemplars in a span of time, of some metrics or, if none is named, of all. It is not
// complete if their partition could not be read.
func (s *Service) Lookup(ctx context.Context, t *tenant.Tenant, metrics []string, minT, maxT int64) (found []model.Exemplar, complete bool) {
	request := &exemplarspb.LookupRequest{Partition: uint32(t.Layout.First()), Tenant: []byte(t.ID), MinTime: minT, MaxTime: maxT}
	for _, metric := range metrics {
		request.Metrics = append(request.Metrics, []byte(metric))
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	answer, err := s.cfg.Client.Ask(ctx, t, rpc.Read, methodLookup, request)
	entry, malformed := decode(answer)
	if err != nil || malformed != nil {
		return nil, false
	}
	for _, e := range entry.Exemplars {
		found = append(found, model.Exemplar{Series: e.Series, Labels: e.Labels, T: e.Time, V: math.Float64frombits(e.Value)})
	}
	return found, true
}

func (s *Service) serveLookup(ctx context.Context, request *exemplarspb.LookupRequest) ([]byte, error) {
	r, err := s.cfg.Local.Current(ctx, model.Partition(request.Partition))
	if err != nil {
		return nil, err
	}
	return marshal(r.Exemplars().lookup(request)), nil
}
