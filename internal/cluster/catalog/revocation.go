package catalog

import (
	"context"
	"errors"
	"reflect"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
)

// A node takes the tokens in its copy only while it has the *token lease*, which runs from the last moment at which the
// copy is known to have had every revocation that was reported as done.
//
// A Sync shows that. But partitions must go on serving without the catalog, so most voters of any one partition can
// *vouch* for a copy too. In return, a revocation is reported as done only once most voters of every partition have it.
// See journal/token-lease.md.
const (
	// docs/security.md promises tokenLease.
	tokenLease = 2 * time.Minute
	// The lease is renewed once less than renewalMargin is left, which is time for several tries.
	renewalMargin = 30 * time.Second
	// A request waits for renewalWait, since a node that has just started or woken is about to get the lease. Heartbeats
	// wait for a write meanwhile, so it is too short for the node to be taken for lost.
	renewalWait = time.Second
)

var (
	errNoTokenLease = errors.New("this node cannot tell whether the token has been revoked, because it reaches a majority of " +
		"neither the catalog nor any partition; try again, or ask another node")
	errRevocationNotBound = errors.New("the token is revoked, but most nodes of some partition have not confirmed that, and take it " +
		"for as long as they are cut off together; repeat the request until it succeeds or finds no such token")
)

// CheckTokenLease returns nil if this copy has every revocation for which BindRevocations returned nil, at any node,
// more than tokenLease ago.
func (c *Catalog) CheckTokenLease() error {
	for began := c.cfg.Clock.Mono(); c.tokenLeaseLeft() <= 0; time.Sleep(retryAfter) {
		if c.cfg.Clock.Mono()-began >= renewalWait {
			return errNoTokenLease
		}
	}
	return nil
}

// HasTokenLease reports whether CheckTokenLease would return nil at once.
func (c *Catalog) HasTokenLease() bool { return c.tokenLeaseLeft() > 0 }

func (c *Catalog) tokenLeaseLeft() time.Duration {
	return time.Duration(c.tokensUntil.Load()) - c.cfg.Clock.Mono()
}

// extendTokenLease takes the time at which the question was sent, since the node may have been paused before the answer came.
func (c *Catalog) extendTokenLease(asked time.Duration) {
	c.tokensUntil.Store(int64(asked + tokenLease))
}

// KeepTokenLease renews the lease until ctx ends.
func (c *Catalog) KeepTokenLease(ctx context.Context) error {
	for ok := true; ok; ok = clock.Sleep(ctx, max(retryAfter, c.tokenLeaseLeft()-renewalMargin)) {
		// The catalog comes first, since that takes one call, and not one to every node.
		if c.tokenLeaseLeft() <= renewalMargin && !c.syncBriefly(ctx) {
			c.askToVouch(ctx)
		}
	}
	return nil
}

// askToVouch renews the lease if this copy comes to be as new as those of most voters of one partition.
func (c *Catalog) askToVouch(ctx context.Context) {
	asked := c.cfg.Clock.Mono()
	partitions, placements := c.allKeepers()
	b := &binding{placements: placements, spare: len(partitions) - 1}
	if c.askReplicas(ctx, bindRequest{Partitions: partitions, Vouch: true}, b) != nil {
		return
	}
	var newest uint64
	for node, rep := range b.replies {
		newest = max(newest, rep.Bound)
		_ = c.fetchSnapshot(ctx, node, methodCopy, rep.Bound) // The version shows a failure.
	}
	// By a newer copy, those that answered may no longer be the voters.
	if _, now := c.allKeepers(); c.Version() >= newest && reflect.DeepEqual(now, placements) {
		c.extendTokenLease(asked)
	}
}

// BindRevocations returns nil once no partition vouches for a copy that lacks a revocation which this one has.
func (c *Catalog) BindRevocations(ctx context.Context) error {
	partitions, placements := c.allKeepers()
	if c.bind(ctx, bindRequest{Version: c.Version(), Partitions: partitions, Fetch: true}, placements) != nil {
		return errRevocationNotBound
	}
	return nil
}

// allKeepers returns all partitions, and the placements by which a revocation is bound to them, as a retention is.
func (c *Catalog) allKeepers() (partitions []model.Partition, placements map[model.Partition]Placement) {
	placements = map[model.Partition]Placement{}
	for i := range c.cluster.Partitions {
		p := model.Partition(i)
		partitions = append(partitions, p)
		placements[p] = read(c, func(s *state) Placement { return s.retentionKeepers(p) })
	}
	return partitions, placements
}

// BindAnyRevocations is BindRevocations, but asks nobody in a cluster that has never revoked a token, or had a copy of one.
func (c *Catalog) BindAnyRevocations(ctx context.Context) error {
	if read(c, func(s *state) bool { return len(s.Revoked)+len(s.RevokedPeople) == 0 && s.Epoch == 0 }) {
		return nil
	}
	return c.BindRevocations(ctx)
}

// WithRevocations returns the catalog after the revocations of a later one.
func (s Snapshot) WithRevocations(later Snapshot) Snapshot {
	next := s.clone()
	if len(later.RevokedPeople) > 0 {
		next.revokePeople(later.RevokedPeople)
	}
	for _, id := range later.Revoked {
		next.revokeWithDescendants(id)
	}
	return next
}
