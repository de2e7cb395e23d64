package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// methodPing has no receiver. What counts is the connection that is opened for it.
	methodPing rpc.Method = "ping"
	pingEvery             = listenFor / 10
)

// Displaced is the error of a node that took itself for the only member of its cluster, and has found the
// cluster that it really belongs to. Either its disk was emptied and it founded another, or its disk is a
// copy from before the cluster grew.
type Displaced struct {
	// Mine is the catalog that the node went by, and Theirs that of its real cluster.
	Mine, Theirs catalog.Snapshot
	// Witness is the peer address of the node that told it.
	Witness string
}

func (d *Displaced) Error() string {
	return fmt.Sprintf("this node ran alone, but its address belongs to a cluster with other members, such as %s", d.Witness)
}

// displacement returns a *Displaced if the finding proves that the node is not as alone as its catalog says.
//
// A node saves its catalog before it answers a newcomer. A member of its own cluster that its catalog
// does not list has therefore joined in a past that this disk has not seen.
func (m *Bootstrapper) displacement(mine catalog.Snapshot, f inquiryResponse) error {
	if f.Catalog == nil || !mine.Alone(m.cfg.Self.ID) {
		return nil
	}
	for id := range f.Catalog.Members {
		if _, listed := mine.Members[id]; listed {
			continue
		}
		// A node that lost its disk founds its needless cluster at its own address. A disk that was
		// founded at any other belongs to an unrelated cluster, and the operator must decide about it.
		foundedAt := mine.InitialCluster.Members[0].Peer
		if mine.InitialCluster.Cluster.ID != f.Catalog.InitialCluster.Cluster.ID && foundedAt != m.cfg.Self.Peer {
			return fmt.Errorf("this disk is of a cluster that was founded at %s, and %s belongs to another; "+
				"check --join and --data", foundedAt, f.Address)
		}
		return &Displaced{Mine: mine, Theirs: *f.Catalog, Witness: f.Address}
	}
	return nil
}

// MayLack reports whether the real cluster may lack data that is on this node's disk. wroteAlone is
// the last time that the node began to take writes while it was alone, or 0 if it never has.
func (d *Displaced) MayLack(self rpc.NodeID, wroteAlone int64) bool {
	if d.Mine.InitialCluster.Cluster.ID != d.Theirs.InitialCluster.Cluster.ID {
		return wroteAlone != 0
	}
	for id, m := range d.Theirs.Members {
		if _, listed := d.Mine.Members[id]; !listed && m.Joined <= wroteAlone {
			return true
		}
	}
	return onlyVoter(d.Theirs, self)
}

// Verify returns the catalog that a node should go by, given the one that it has saved or has just founded.
// A node must not serve before Verify has returned. The error may be a *Displaced.
//
// It returns at once unless the node is some group's only voter. Such a node needs nobody's vote, so it
// would serve an empty or old disk as the whole truth. It therefore asks its seeds, the members that it
// knows and whoever calls. If it has other members and one has a newer catalog, that one is returned, and
// the voters named there find out whether its log is old.
//
// While any address is silent, the node may be cut off from its cluster, and waits. If it has reason to
// expect other nodes, it also waits for addresses at which nothing runs.
func (m *Bootstrapper) Verify(ctx context.Context, mine catalog.Snapshot) (catalog.Snapshot, error) {
	self := m.cfg.Self
	if !onlyVoter(mine, self.ID) {
		return mine, nil
	}
	alone := mine.Alone(self.ID)
	decisive := func(f inquiryResponse) bool {
		if alone {
			return m.displacement(mine, f) != nil
		}
		return f.Cluster == mine.InitialCluster.Cluster.ID
	}
	for nextWarning := time.Now().Add(warnInterval); ctx.Err() == nil; {
		f, errs := m.search(ctx, m.knownAddresses(mine), inquiryFor(mine, self), decisive)
		if !m.expectsOthers(mine) {
			errs = slices.DeleteFunc(errs, nobodyThere)
		}
		switch {
		case f != nil && alone:
			return mine, m.displacement(mine, *f)
		case f != nil && f.Catalog != nil:
			return *f.Catalog, nil
		case len(errs) == 0:
			return mine, nil
		case time.Now().After(nextWarning):
			m.cfg.Logger.Warn("waiting for another node to say whether this disk is old; if this node is alone, "+
				"start it without --join and --expect, and give any member that is gone for good to tidemark recover --lost",
				"why", errors.Join(errs...))
			nextWarning = time.Now().Add(warnInterval)
		}
	}
	return mine, ctx.Err()
}

// expectsOthers reports whether an only voter's flags or catalog say that its cluster was about to grow, or has grown.
func (m *Bootstrapper) expectsOthers(s catalog.Snapshot) bool {
	if len(s.Members) == 1 {
		return m.cfg.Expect != 1
	}
	for id, other := range s.Members {
		takesReplicas := other.State == catalog.Active && other.Has(catalog.Storage) && s.InitialCluster.Cluster.Replicas > 1
		if takesReplicas && id != m.cfg.Self.ID && !slices.Contains(m.cfg.Lost, id) {
			return true
		}
	}
	return false
}

func onlyVoter(s catalog.Snapshot, self rpc.NodeID) bool {
	for _, p := range s.Placements {
		if len(p.Voters) == 1 && p.Voters[0] == self {
			return true
		}
	}
	return false
}

// Watch goes on verifying a running node's catalog until ctx ends, because its real cluster may reach it only
// later. It must follow Verify and Serve, and lets newcomers join. The error is a *Displaced.
func (m *Bootstrapper) Watch(ctx context.Context) error {
	close(m.verified)
	c := m.served()
	for ctx.Err() == nil {
		if len(c.Members()) > 1 {
			m.catchUp(ctx, c)
		}
		select {
		case <-ctx.Done():
		case caller := <-m.cfg.Network.UnknownCallers():
			if err := m.callBack(ctx, c, caller); err != nil {
				return err
			}
		}
	}
	return nil
}

// callBack finds out whether a caller that the node does not know displaces it. The caller's own word is not enough.
func (m *Bootstrapper) callBack(ctx context.Context, c *catalog.Catalog, caller string) error {
	if len(c.Members()) > 1 {
		m.lastCaller = caller
		clock.Sleep(ctx, listenFor)
		return nil
	}
	f, err := m.inquire(ctx, caller, inquiryFor(c.Snapshot(), m.cfg.Self))
	// The catalog is read again, since a node may have joined meanwhile.
	if displaced := m.displacement(c.Snapshot(), f); displaced != nil {
		return displaced
	}
	if time.Since(m.ignoredAt) > warnInterval && ctx.Err() == nil {
		m.ignoredAt = time.Now()
		m.cfg.Logger.Warn("ignoring a node that looks for a member of its cluster at this address, "+
			"as it has not shown that this node was that member", "caller", caller, "error", err)
	}
	return nil
}

// catchUp returns once the node's copy of the catalog has been current. A copy that is so old that it names none
// of today's members cannot reach them by their IDs, so it takes a newer one from whoever is at the addresses.
func (m *Bootstrapper) catchUp(ctx context.Context, c *catalog.Catalog) {
	for nextWarning := time.Now().Add(warnInterval); ; {
		syncing, cancel := context.WithTimeout(ctx, discoverTimeout)
		err := c.Sync(syncing)
		cancel()
		if err == nil || ctx.Err() != nil {
			return
		}
		mine := c.Snapshot()
		addresses := m.knownAddresses(mine)
		if m.lastCaller != "" {
			addresses = append(addresses, m.lastCaller)
		}
		newer := inquiry{Cluster: mine.InitialCluster.Cluster.ID, After: mine.Version}
		f, errs := m.search(ctx, addresses, newer, func(f inquiryResponse) bool { return f.Catalog != nil })
		if f != nil {
			errs = append(errs, c.Adopt(*f.Catalog))
		}
		if time.Now().After(nextWarning) && ctx.Err() == nil {
			m.cfg.Logger.Warn("this node reaches no majority of the catalog that its disk names; start those nodes, "+
				"or if this disk is older than today's members, give --join a present member", "why", errors.Join(errs...))
			nextWarning = time.Now().Add(warnInterval)
		}
	}
}

// PingFirstMember has the catalog's replicas keep a connection open to the address of a node that founded the
// cluster alone, until ctx ends. That node may have no --join, and must hear from its cluster within
// listenFor even if it shares no group with anyone, as when it has been dead for long.
func (m *Bootstrapper) PingFirstMember(ctx context.Context) error {
	c := m.served()
	members := c.InitialCluster().Members
	for len(members) == 1 && clock.Sleep(ctx, pingEvery) {
		if !slices.Contains(c.Holders(catalog.Group), m.cfg.Self.ID) {
			continue
		}
		founder, _ := c.Member(members[0].ID)
		for _, member := range c.Members() {
			if member.Peer == founder.Peer {
				m.cfg.Network.Send(member.ID, rpc.Control, methodPing, nil)
			}
		}
	}
	return nil
}
