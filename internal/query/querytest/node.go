package querytest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Fault is what is wrong with a node.
type Fault int

// The faults.
const (
	Healthy        Fault = iota
	Killed               // every call to it fails
	Paused               // every call to it waits
	PausesOnRead         // it becomes Paused when it is next asked to read
	SlowToRead           // it answers probes, and reads wait
	FailsToRead          // it answers probes, and reads fail
	PanicsOnRead         // it answers probes, and reads meet a bug
	SetsReadsAside       // it answers probes, and refuses reads because they have crashed it
	Unaware              // it hears of no more commits
	Behind               // it hears of commits, and applies none
)

// Node is one member of a Cluster.
type Node struct {
	*query.Engine
	// Probes and Reads count the calls that have reached it, and Reading those not yet over.
	Probes, Reads, Reading atomic.Int64
	// Taken is how much of NodeMemory other work has.
	Taken atomic.Int64
	// LacksBefore, unless 0, fails each read that reaches back beyond it, as if older blocks were in a bucket that is down.
	LacksBefore atomic.Int64

	cluster  *Cluster
	network  *rpc.Network
	store    *shard.Store
	replicas map[model.Partition]*replica

	// Guarded by cluster.mu:
	fault   Fault
	tenants map[string]*tenant.Tenant
}

// NodeMemory is what each node has.
const NodeMemory = 1 << 50

func (n *Node) lacks(request []byte) bool {
	before := n.LacksBefore.Load()
	if before == 0 {
		return false
	}
	q, err := scan.DecodeRequest(request)
	return err != nil || slices.ContainsFunc(q.Tasks, func(t scan.Task) bool { return t.MinT < before })
}

func (n *Node) free() int64 { return NodeMemory - n.Taken.Load() }

// ID is the node's identity.
func (n *Node) ID() rpc.NodeID { return n.network.Self() }

// Set replaces the node's fault.
func (n *Node) Set(f Fault) {
	n.cluster.change(func() {
		n.fault = f
		for _, r := range n.replicas {
			n.follow(r)
		}
	})
}

// Damage writes the node's replica of a partition to a block, flips a bit of that, and opens the replica again.
func (n *Node) Damage(p model.Partition) { n.reopen(p, true) }

// Reopen opens the node's replica of a partition again, from a snapshot.
func (n *Node) Reopen(p model.Partition) { n.reopen(p, false) }

func (n *Node) reopen(p model.Partition, damage bool) {
	t := n.cluster.t
	r := n.replicas[p]
	state, names, err := r.shard.Capture()()
	require.NoError(t, err)
	r.shard.Close()
	for _, name := range names {
		if damage && strings.HasSuffix(name, "chunks") {
			require.NoError(t, r.dir.Corrupt(name, 20))
		}
	}
	r.shard, err = n.store.Open(p, r.dir, state)
	require.NoError(t, err)
	t.Cleanup(r.shard.Close)
}

// follow takes a replica as far along its log as the node's fault allows.
func (n *Node) follow(r *replica) {
	entries := n.cluster.logs[r.partition]
	if n.fault != Unaware {
		r.commit = len(entries)
	}
	for ; n.fault != Behind && r.applied < r.commit; r.applied++ {
		entries[r.applied](r.shard)
	}
}

type replica struct {
	cluster   *Cluster
	partition model.Partition
	shard     *shard.Shard
	dir       *vfstest.Memory

	commit, applied int // guarded by cluster.mu
}

func (r *replica) Mark(t *tenant.Tenant) int64 { return r.Outlook(t).Tenant }

func (r *replica) Outlook(*tenant.Tenant) watermark.Outlook {
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	return r.cluster.outlooks[r.partition]
}

func (r *replica) RecoveredAt() int64 {
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	return r.cluster.recoveries[r.partition]
}

func (r *replica) ChangesSince(id string, since int64) shard.Changes {
	return r.shard.ChangesSince(id, since)
}

func (r *replica) Stale(id string, assumedShardSize int, maxT int64) bool {
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	fence := r.cluster.fences[id]
	return assumedShardSize < fence.ShardSize && maxT >= fence.From
}

// log is a node's replicas as the read path sees them.
type log struct{ *Node }

func (l log) Positions(groups []multiraft.Group) (positions []quorum.Position) {
	l.cluster.mu.Lock()
	defer l.cluster.mu.Unlock()
	for _, g := range groups {
		if r, ok := l.replicas[model.Partition(g)]; ok {
			voters := cache(l).Replicas(r.partition)
			positions = append(positions, quorum.Position{Group: uint32(g), Commit: uint64(r.commit), Applied: uint64(r.applied), Voters: voters})
		}
	}
	return positions
}

func (l log) WaitApplied(ctx context.Context, g multiraft.Group, need quorum.ReadIndex) error {
	return l.cluster.await(ctx, func() bool { return uint64(l.replicas[model.Partition(g)].applied) >= need.Index })
}

// link is a node's network, with its fault in front of every handler.
type link struct{ node *Node }

func (l link) Self() rpc.NodeID { return l.node.ID() }

func (l link) Call(ctx context.Context, to rpc.NodeID, connClass rpc.Class, m rpc.Method, body []byte) ([]byte, error) {
	if limit := l.node.cluster.cfg.DeferAbove; limit > 0 && m == scan.Method {
		q, err := scan.DecodeRequest(body)
		if err != nil {
			return nil, err
		}
		for i := range q.Tasks {
			q.Tasks[i].DeferAbove = min(q.Tasks[i].DeferAbove, limit)
		}
		body, err = q.Encode()
		if err != nil {
			return nil, err
		}
	}
	return l.node.network.Call(ctx, to, connClass, m, body)
}

func (l link) Handle(m rpc.Method, h rpc.Handler) {
	n := l.node
	isRead := m == scan.Method
	n.network.Handle(m, func(ctx context.Context, from rpc.NodeID, body []byte) ([]byte, error) {
		if isRead {
			n.Reads.Add(1)
			n.Reading.Add(1)
			defer n.Reading.Add(-1)
			time.Sleep(n.cluster.cfg.ReadTime)
		} else {
			n.Probes.Add(1)
			time.Sleep(n.cluster.cfg.ProbeTime)
		}
		var fault Fault
		err := n.cluster.await(ctx, func() bool {
			if isRead && n.fault == PausesOnRead {
				n.fault = Paused
			}
			fault = n.fault
			return fault != Paused && (fault != SlowToRead || !isRead)
		})
		if err != nil || fault == Killed || (isRead && (fault == FailsToRead || n.lacks(body))) {
			return nil, errFault
		}
		switch {
		case isRead && fault == PanicsOnRead:
			return nil, fmt.Errorf("%w: a bug", scan.ErrPanic)
		case isRead && fault == SetsReadsAside:
			q, err := scan.DecodeRequest(body)
			if err != nil {
				return nil, err
			}
			return nil, q.Blame(&crashguard.Error{Work: crashguard.Work{Kind: "rule's scan"}, Cause: "it crashed a node"})
		}
		return h(ctx, from, body)
	})
}

func (c cache) Confirm(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	return c.Sync(ctx) == nil
}

// ConfirmForAnswer knows at once that the catalog has been lost, and otherwise waits.
func (c cache) ConfirmForAnswer(ctx context.Context) bool {
	c.cluster.mu.Lock()
	isLost := c.cluster.catalogDown && !c.cluster.catalogElects
	c.cluster.mu.Unlock()
	return (isLost && c.Confirm(ctx)) || (!isLost && c.Sync(ctx) == nil)
}

// Version is 1 if the node has the retentions, restored losses and keys of tags of all the tenants that it knows, and otherwise 0.
func (c cache) Version() uint64 {
	c.cluster.mu.Lock()
	defer c.cluster.mu.Unlock()
	for id, t := range c.tenants {
		if now := c.cluster.tenants[id]; now != nil && t != nil &&
			(now.Settings.RetentionDays != t.Settings.RetentionDays || now.Settings.RestoredLossAt != t.Settings.RestoredLossAt ||
				now.TagKeys.Len() != t.TagKeys.Len()) {
			return 0
		}
	}
	return 1
}

func (c cache) RetentionsVersion() uint64 { return c.Version() }

func (c cache) BoundRetention(_ context.Context, id string, voters []rpc.NodeID) (time.Duration, bool) {
	c.cluster.mu.Lock()
	defer c.cluster.mu.Unlock()
	return c.cluster.tenants[id].Settings.Retention(), len(voters) > 0
}

func (r *replica) MayHoldPredecessor(string, uint64) bool { return false }

func (r *replica) DeletedAt(id string) uint64 {
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	if t := r.cluster.tenants[id]; t != nil {
		return t.Generation
	}
	return 0
}

func (c cache) ForgottenAt() int64 { return 0 }
