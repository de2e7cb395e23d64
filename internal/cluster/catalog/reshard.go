package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodFence rpc.Method = "catalog.fence"

	// reshardLeadTime gives the nodes time to hear of a new shard size before it applies.
	reshardLeadTime = 5 * time.Second
	fenceTimeout    = 5 * time.Second
	fenceRetry      = 100 * time.Millisecond
)

// A Fence asks a partition for the span that follows a tenant's present shard size, OldShardSize. ShardSize,
// NotBefore and Spread are a proposal, which is used only if the partition has no such fence yet. See partition.Replica.Fence.
type Fence struct {
	Partition    model.Partition `json:"partition"`
	Tenant       string          `json:"tenant"`
	OldShardSize int             `json:"old_shard_size"`
	ShardSize    int             `json:"shard_size"`
	NotBefore    int64           `json:"not_before"`
	Spread       int64           `json:"spread,omitempty"`
}

// Proposal returns the span that the fence proposes.
func (f Fence) Proposal() tenant.Span {
	return tenant.Span{From: f.NotBefore, ShardSize: f.ShardSize, Spread: f.Spread}
}

// A Fencer sets a fence in a partition, or returns the one that is already there.
type Fencer func(context.Context, Fence) (tenant.Span, error)

// ServeFences answers other nodes from this node's replicas.
func ServeFences(network *rpc.Network, fence Fencer) {
	rpc.HandleJSON(network, methodFence, func(ctx context.Context, _ rpc.NodeID, f Fence) (tenant.Span, error) {
		return fence(ctx, f)
	})
}

// NextSpan fences each of a tenant's partitions, and returns the span that starts at the latest of their fences. No
// point from that time on is stored under the old shard size, so a retried write cannot be stored twice.
//
// The first partition decides the new size and the spread, and a fence never changes. All callers therefore get the same span,
// whatever they propose, and the catalog serves only to tell the other nodes.
func NextSpan(ctx context.Context, t *tenant.Tenant, now time.Time, spread time.Duration, fence Fencer) (tenant.Span, error) {
	partitions := t.Layout.Partitions()
	last := t.Layout.Spans[len(t.Layout.Spans)-1]
	notBefore := max(now.Add(reshardLeadTime).UnixMilli(), last.End()+1)
	first, err := fence(ctx, Fence{partitions[0], t.ID, last.ShardSize, t.Settings.Partitions, notBefore, spread.Milliseconds()})
	if err != nil {
		return tenant.Span{}, err
	}
	fences, ctx := errgroup.WithContext(ctx)
	from := slices.Repeat([]int64{first.From}, len(partitions))
	for i, p := range partitions[1:] {
		fences.Go(func() error {
			span, err := fence(ctx, Fence{p, t.ID, last.ShardSize, first.ShardSize, first.From, first.Spread})
			from[i] = span.From
			return err
		})
	}
	err = fences.Wait()
	return tenant.Span{From: slices.Max(from), ShardSize: first.ShardSize, Spread: first.Spread}, err
}

// Resharded returns the tenant with a larger shard size than t has. If this copy knows of none, it gets the next
// span from the tenant's partitions, so it works even while the catalog has no majority.
func (c *Catalog) Resharded(ctx context.Context, t *tenant.Tenant) (*tenant.Tenant, error) {
	return c.BeginResharding(ctx, t, 0)
}

// BeginResharding is Resharded for whoever may set the first fence, and so chooses the span's Spread.
func (c *Catalog) BeginResharding(ctx context.Context, t *tenant.Tenant, spread time.Duration) (*tenant.Tenant, error) {
	if now, ok := c.Tenant(t.ID); ok && now.Layout.ShardSize() > t.Layout.ShardSize() {
		if now.Generation != t.Generation {
			return t.WithLayout(now.Layout), nil // The partitions will refuse the deleted tenant.
		}
		return now, nil
	}
	select {
	case r := <-c.reshardings.DoChan(fmt.Sprintln(t.ID, t.Generation, t.Layout.ShardSize()), func() (any, error) { return c.reshard(t, spread) }):
		return r.Val.(*tenant.Tenant), r.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("its partitions have yet to agree on the new shard size: %w", context.Cause(ctx))
	}
}

func (c *Catalog) reshard(t *tenant.Tenant, spread time.Duration) (*tenant.Tenant, error) {
	ctx, cancel := context.WithTimeout(context.Background(), fenceTimeout)
	defer cancel()
	span, err := NextSpan(ctx, t, c.cfg.Clock.Now(), spread, c.fence)
	if err != nil {
		return nil, err
	}
	layout := tenant.NewLayout(t.ID, c.cluster.Seed, c.cluster.Partitions, append(slices.Clip(t.Layout.Spans), span)...)
	c.mu.Lock()
	defer c.mu.Unlock()
	if newer, ok := c.newerLayouts[t.ID]; !ok || newer.ShardSize() < layout.ShardSize() {
		c.newerLayouts[t.ID] = layout
	}
	return t.WithLayout(layout), nil
}

// fence asks every replica. Any that has the fence can tell it, and the leader can set it.
func (c *Catalog) fence(ctx context.Context, f Fence) (tenant.Span, error) {
	type answer struct {
		span tenant.Span
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := c.Replicas(f.Partition)
	answers := make(chan answer, len(replicas))
	for _, id := range replicas {
		go func() {
			for {
				span, err := rpc.CallJSON[tenant.Span](ctx, c.cfg.Network, id, rpc.Control, methodFence, f)
				if err == nil || !clock.Sleep(ctx, fenceRetry) {
					answers <- answer{span, err}
					return
				}
			}
		}()
	}
	var errs []error
	for range replicas {
		a := <-answers
		if a.err == nil {
			return a.span, nil
		}
		errs = append(errs, a.err)
	}
	return tenant.Span{}, fmt.Errorf("partition %d cannot be fenced: %w", f.Partition, errors.Join(errs...))
}
