// Package remote reaches the small stores in a tenant's first partition from any node: its metadata,
// exemplars, dashboards, usage and pager. Each store has its own messages, and this package carries them.
//
// A caller does not know which replica leads. It asks the likeliest, and all the others if that one fails or is slow.
// Any replica can serve a read once it has caught up, and only the leader can propose a change.
//
// Invariants:
//   - A request may be served more than once, so serving it again at once must be harmless. A change is proposed through an
//     rpc.Order, so that a late copy does not follow a later change.
//   - A request for a tenant that has been deleted reaches no later one of the name.
//   - A call blocks no longer than its context.
package remote

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// hedgeAfter is how long only the first replica is asked, and the pause before all are asked again.
	hedgeAfter = 200 * time.Millisecond
	// AttemptTimeout keeps a replica that has fallen silent from using up all of a caller's time.
	AttemptTimeout = 3 * time.Second
)

var (
	// ErrNoAnswer means that no replica served a request. A change may still take effect.
	ErrNoAnswer = errors.New("too few of the nodes that keep this tenant's data answer")

	errNoReplica = errors.New("this node has no replica of the partition")
)

// Catalog is this node's copy of the catalog.
type Catalog interface {
	Tenant(id string) (*tenant.Tenant, bool)
	// Replicas lists the nodes that have a partition, the preferred leader first.
	Replicas(p model.Partition) []rpc.NodeID
	Sync(ctx context.Context) error
}

// A Client calls the replicas of partitions.
type Client struct {
	Catalog Catalog
	Network rpc.Caller
	// DeletedAt is partition.Set.DeletedAt. It is needed only to serve requests.
	DeletedAt func(p model.Partition, tenant string) (version uint64, open bool)

	// patient is set in the copy that CallPatiently uses.
	patient bool
}

// Find returns a tenant, even one that was created a moment ago. It returns nil and no error if there is none.
func (c Client) Find(ctx context.Context, id string) (*tenant.Tenant, error) {
	if t, ok := c.Catalog.Tenant(id); ok {
		return t, nil
	}
	err := c.Catalog.Sync(ctx)
	if t, ok := c.Catalog.Tenant(id); ok {
		return t, nil
	}
	return nil, err
}

// AskPartition is Ask for a request that is not one tenant's.
func (c Client) AskPartition(ctx context.Context, p model.Partition, class rpc.Class, m rpc.Method, request proto.Message) ([]byte, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	return c.send(ctx, p, class, m, body)
}

func (c Client) send(ctx context.Context, p model.Partition, class rpc.Class, m rpc.Method, body []byte) ([]byte, error) {
	if c.patient {
		return overlap(ctx, func(ctx context.Context) ([]byte, error) { return c.attempt(ctx, p, class, m, body) })
	}
	ctx, cancel := context.WithTimeout(ctx, AttemptTimeout)
	defer cancel()
	return c.attempt(ctx, p, class, m, body)
}

func (c Client) attempt(ctx context.Context, p model.Partition, class rpc.Class, m rpc.Method, body []byte) ([]byte, error) {
	answer, ok := scatter.First(ctx, c.Catalog.Replicas(p), hedgeAfter, func(ctx context.Context, node rpc.NodeID) ([]byte, error) {
		if err := rpc.Review(ctx); err != nil {
			return nil, err
		}
		return c.Network.Call(ctx, node, class, m, body)
	})
	if !ok {
		return nil, ErrNoAnswer
	}
	return answer, nil
}

// Call asks again and again until a replica answers or ctx ends, so that it can outlast an election.
func (c Client) Call(ctx context.Context, t *tenant.Tenant, class rpc.Class, m rpc.Method, request, answer proto.Message) error {
	for {
		encoded, err := c.Ask(ctx, t, class, m, request)
		if err == nil {
			return proto.Unmarshal(encoded, answer)
		}
		if !errors.Is(err, ErrNoAnswer) || !clock.Sleep(ctx, hedgeAfter) {
			return err
		}
	}
}

// Handle serves the requests that other nodes make with Ask or Call.
func Handle[M any, Request interface {
	*M
	proto.Message
}](c Client, m rpc.Method, serve func(context.Context, Request) ([]byte, error)) {
	handler := func(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
		request := Request(new(M))
		if err := proto.Unmarshal(body, request); err != nil {
			return nil, err
		}
		return serve(ctx, request)
	}
	c.Network.Handle(m, handler)
	c.Network.Handle(m+ofTenant, c.forTenant(handler))
}

// Local gives the serving side this node's replicas, as the interface R that a store needs of them.
type Local[R any] struct {
	Get func(model.Partition) (R, bool)
	// CatchUp returns once this node's replica has all that was committed before the call.
	CatchUp func(context.Context, model.Partition) error
}

// Replica returns this node's replica as it stands.
func (l Local[R]) Replica(p model.Partition) (r R, err error) {
	r, ok := l.Get(p)
	if !ok {
		err = errNoReplica
	}
	return r, err
}

// Current returns this node's replica once it has all that was committed before the call.
func (l Local[R]) Current(ctx context.Context, p model.Partition) (r R, err error) {
	if err := l.CatchUp(ctx, p); err != nil {
		return r, err
	}
	// This comes second, because catching up may replace the replica by one that is made from a snapshot.
	return l.Replica(p)
}
