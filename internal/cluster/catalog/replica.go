package catalog

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
)

// A replica keeps its latest changes in memory for the nodes' copies, up to a number and a size. A copy that is
// further behind fetches a snapshot.
const (
	keptChanges = 16384
	keptBytes   = 16 << 20
)

// Log is the part of multiraft.Host that a Replica uses.
type Log interface {
	Propose(g multiraft.Group, entry []byte, done func(result any, err error))
	Barrier(ctx context.Context, g multiraft.Group) (uint64, error)
}

// Replica is the state machine of the catalog's Raft group. It is open only on the nodes that hold that group.
type Replica struct {
	order     *rpc.Order
	initial   InitialCluster
	encodings coalescer

	mu      sync.Mutex
	state   *state // nil while this node holds no replica
	dir     vfs.FS
	recent  recentChanges
	changed chan struct{}
}

type recentChanges struct {
	entries []json.RawMessage
	bytes   int
}

func (c *recentChanges) add(entry []byte) {
	c.entries = append(c.entries, bytes.Clone(entry))
	c.bytes += len(entry)
	for len(c.entries) > keptChanges || c.bytes > keptBytes {
		c.bytes -= len(c.entries[0])
		c.entries[0] = nil
		c.entries = c.entries[1:]
	}
}

// NewReplica returns a replica that is not open yet.
func NewReplica(c InitialCluster) *Replica {
	// Every change asks its caller afresh, so the order needs no term.
	return &Replica{initial: c, changed: make(chan struct{}), order: rpc.NewOrder(func() uint64 { return 0 })}
}

// Open is multiraft.Config.Open for Group.
func (r *Replica) Open(_ multiraft.Group, dir vfs.FS, from multiraft.Snapshot) (multiraft.StateMachine, error) {
	s, err := newState(InitialSnapshot(r.initial))
	if len(from.State) > 0 {
		s, err = readSnapshot(dir, from)
	}
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state, r.dir = s, dir
	r.recent = recentChanges{}
	return r, nil
}

// Apply makes a change. Its result is an *Invalid, errVoid or nil.
func (r *Replica) Apply(_ uint64, entry []byte) (any, error) {
	a, err := decodeEntry(entry)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if refusal := r.state.applyAttempt(a); errors.Is(refusal, errVoid) {
		return refusal, nil
	} else if refusal != nil {
		return invalid("%v", refusal), nil // Any other error would pass for a failed call, and be sent again.
	}
	r.recent.add(entry)
	close(r.changed)
	r.changed = make(chan struct{})
	return nil, nil
}

// Capture implements multiraft.StateMachine.
func (r *Replica) Capture() func() (multiraft.Snapshot, error) {
	s, _ := r.Snapshot() // The log captures only an open state machine.
	dir := r.dir
	return func() (multiraft.Snapshot, error) { return s.writeSnapshot(dir) }
}

// Close drops the state.
func (r *Replica) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state = nil
	r.recent = recentChanges{}
}

// Snapshot returns the state, or an error if the replica is not open.
func (r *Replica) Snapshot() (Snapshot, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.state == nil {
		return Snapshot{}, multiraft.ErrNoReplica
	}
	return r.state.clone(), nil
}

// Serve answers other nodes' copies, and this node's.
func (r *Replica) Serve(network *rpc.Network, log Log) {
	rpc.HandleJSON(network, methodExchange, func(ctx context.Context, _ rpc.NodeID, req request) (reply, error) {
		return r.exchange(ctx, log, req)
	})
	network.Handle(methodSnapshot, func(ctx context.Context, _ rpc.NodeID, _ []byte) ([]byte, error) {
		return r.encodings.join(ctx, r.encode)
	})
}

func (r *Replica) encode() ([]byte, error) {
	s, err := r.Snapshot()
	if err != nil {
		return nil, err
	}
	return s.encode()
}

func (r *Replica) exchange(ctx context.Context, log Log, req request) (reply, error) {
	var err error
	switch {
	case req.Change != nil:
		err = propose(ctx, log, r.order, req.Change)
	case req.Sync:
		_, err = log.Barrier(ctx, Group)
	default:
		r.await(ctx, req.After)
	}
	if refused, ok := errors.AsType[*Invalid](err); ok {
		return reply{Invalid: refused.Reason}, nil
	}
	if other, ok := errors.AsType[*multiraft.NotLeader](err); ok {
		return reply{Redirected: true, Leader: other.Leader}, nil
	}
	void := errors.Is(err, errVoid)
	if err != nil && !void {
		return reply{}, err
	}
	rep, err := r.since(req.After)
	rep.Void = void
	return rep, err
}

// propose checks that an entry decodes before it proposes it, because one that does not would halt every replica.
// A call that was given up is not proposed, since its client may have been refused and have made a later change.
func propose(ctx context.Context, log Log, order *rpc.Order, entry []byte) error {
	if err := CheckEntry(entry); err != nil {
		return invalid("%v", err)
	}
	outcome := make(chan error, 1)
	err := order.Change(ctx, func() {
		log.Propose(Group, entry, func(result any, err error) {
			if err == nil {
				err, _ = result.(error)
			}
			outcome <- err
		})
	})
	if err != nil {
		return err
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *Replica) await(ctx context.Context, after uint64) {
	r.mu.Lock()
	if r.state == nil || r.state.Version > after {
		r.mu.Unlock()
		return
	}
	changed := r.changed
	timeout := longPoll(len(r.state.members))
	r.mu.Unlock()
	select {
	case <-changed:
	case <-ctx.Done():
	case <-time.After(timeout):
	}
}

func (r *Replica) since(after uint64) (reply, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.state == nil {
		return reply{}, multiraft.ErrNoReplica
	}
	rep := reply{Version: r.state.Version}
	if kept := uint64(len(r.recent.entries)); after < rep.Version && rep.Version-after <= kept {
		rep.Changes = slices.Clone(r.recent.entries[kept-(rep.Version-after):])
	}
	return rep, nil
}
