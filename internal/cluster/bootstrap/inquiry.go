package bootstrap

import (
	"context"
	"errors"
	"maps"
	"math"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	methodInquire rpc.Method = rpc.Open + "inquire"

	// listenFor is long enough for a running cluster to call the address of one of its members.
	listenFor = time.Second
	// maxAsked bounds how many members are asked besides the seeds, and how many callers.
	maxAsked = 16
	// anyTime is an inquiry's JoinedBefore for a node that has joined nothing.
	anyTime = math.MaxInt64
)

// An inquiry asks another node for its catalog, but only if that could show the caller's own to be out of date.
type inquiry struct {
	// A catalog of the same Cluster is wanted if its version is above After.
	Cluster uint64 `json:"cluster"`
	After   uint64 `json:"after"`
	// A catalog of another cluster is wanted if it lists a member at Address that joined before JoinedBefore.
	// Only a node whose own catalog is unreadable asks for that.
	Address      string `json:"address,omitempty"`
	JoinedBefore int64  `json:"joined_before,omitempty"`
	// Working wants no catalog from a node that reaches no majority of its own.
	Working bool `json:"working,omitempty"`
}

// inquiryFor returns what a node with the given catalog needs to know.
func inquiryFor(mine catalog.Snapshot, self catalog.Member) inquiry {
	q := inquiry{Cluster: mine.InitialCluster.Cluster.ID}
	// A node that is alone raises its version by itself, so comparing versions would prove nothing.
	if !mine.Alone(self.ID) {
		q.After = mine.Version
	}
	return q
}

func (q inquiry) wants(s catalog.Snapshot) bool {
	if s.InitialCluster.Cluster.ID == q.Cluster {
		return s.Version > q.After
	}
	m, listed := s.MemberAt(q.Address)
	return listed && m.Joined < q.JoinedBefore
}

// An inquiryResponse says which cluster the answering node belongs to.
type inquiryResponse struct {
	// Address is the peer address of the node that answers.
	Address string `json:"address"`
	// Cluster is 0 if that node has no catalog.
	Cluster uint64 `json:"cluster,omitempty"`
	// Catalog is nil unless the inquiry wants it.
	Catalog *catalog.Snapshot `json:"catalog,omitempty"`
}

// serveInquiry uses the saved catalog until the node is running, so that a member that is still starting is not
// mistaken for an empty node.
func (b *Bootstrapper) serveInquiry(ctx context.Context, _ rpc.NodeID, q inquiry) (inquiryResponse, error) {
	f := inquiryResponse{Address: b.cfg.Self.Peer}
	s := b.saved.Load()
	if c := b.served(); c != nil {
		s = new(c.Snapshot())
	}
	if s == nil {
		return f, nil
	}
	f.Cluster = s.InitialCluster.Cluster.ID
	if q.wants(*s) && (!q.Working || b.synced(ctx)) {
		f.Catalog = s
	}
	return f, nil
}

// synced reports whether the node has heard from its catalog's leader just now.
func (b *Bootstrapper) synced(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, discoverTimeout)
	defer cancel()
	c := b.served()
	return c != nil && c.Sync(ctx) == nil
}

// inquire lets one node at a time send its catalog, since a dozen at once may not fit into memory. So that a silent
// node does not hold up the others, it is first sent the empty inquiry, which wants none.
func (b *Bootstrapper) inquire(ctx context.Context, address string, q inquiry) (inquiryResponse, error) {
	first, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	f, err := rpc.CallAnyClusterJSON[inquiryResponse](first, b.cfg.Network, address, methodInquire, inquiry{})
	if err != nil || q == (inquiry{}) {
		return inquiryResponse{Address: f.Address, Cluster: f.Cluster}, err
	}
	select {
	case b.inquiring <- struct{}{}:
		defer func() { <-b.inquiring }()
	case <-ctx.Done():
		return inquiryResponse{}, ctx.Err()
	}
	err = b.patience.Try(ctx, func(ctx context.Context) (err error) {
		f, err = rpc.CallAnyClusterJSON[inquiryResponse](ctx, b.cfg.Network, address, methodInquire, q)
		return err
	})
	if f.Catalog != nil && (f.Catalog.Check() != nil || !q.wants(*f.Catalog)) {
		f.Catalog = nil
	}
	return f, err
}

// search sends an inquiry to the addresses, and to any unknown node that calls within listenFor. It returns the
// first response that is decisive. If none is, it returns nil and the errors of the inquiries that failed.
func (b *Bootstrapper) search(ctx context.Context, addresses []string, q inquiry, decisive func(inquiryResponse) bool) (*inquiryResponse, []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		inquiryResponse
		err error
	}
	most := len(addresses) + maxAsked
	results := make(chan result, most)
	asked := map[string]bool{}
	pending := 0
	ask := func(address string) {
		if address == b.cfg.Self.Peer || asked[address] || len(asked) == most {
			return
		}
		asked[address] = true
		pending++
		go func() {
			f, err := b.inquire(ctx, address, q)
			results <- result{f, err}
		}()
	}
	for _, address := range addresses {
		ask(address)
	}

	var errs []error
	callers := b.cfg.Network.UnknownCallers()
	listened := time.After(listenFor)
	for listened != nil || pending > 0 {
		select {
		case address := <-callers:
			ask(address)
		case <-listened:
			listened = nil
		case r := <-results:
			pending--
			if r.err != nil {
				errs = append(errs, r.err)
			} else if decisive(r.inquiryResponse) {
				return &r.inquiryResponse, nil
			}
		case <-ctx.Done():
			return nil, []error{ctx.Err()}
		}
	}
	return nil, errs
}

// nobodyThere reports whether a failed call proves that no node of this cluster runs at its address.
func nobodyThere(err error) bool {
	name, ok := errors.AsType[*net.DNSError](err)
	return (ok && name.IsNotFound) || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, rpc.ErrRejected)
}

// knownAddresses returns the addresses of some other members, and the seeds but for those of members that have gone.
// A node that is alone keeps those too, since new members may have taken their addresses after its disk was saved.
func (b *Bootstrapper) knownAddresses(s catalog.Snapshot) (addresses []string) {
	seeds, alone := slices.Clone(b.cfg.Seeds), s.Alone(b.cfg.Self.ID)
	for _, id := range slices.Sorted(maps.Keys(s.Members)) {
		switch member := s.Members[id]; {
		case alone && member.State.Gone() && !slices.Contains(b.cfg.Lost, id):
		case id == b.cfg.Self.ID, member.State.Gone(), slices.Contains(b.cfg.Lost, id):
			seeds = slices.DeleteFunc(seeds, func(seed string) bool { return seed == member.Peer })
		case len(addresses) < maxAsked:
			addresses = append(addresses, member.Peer)
		}
	}
	return append(addresses, seeds...)
}
