package server

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/bootstrap"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	// noticePeriod is how long a stopping node goes on serving, for load balancers to see that it is not ready.
	noticePeriod   = 3 * time.Second
	drainTimeout   = 12 * time.Second
	goodbyeTimeout = 3 * time.Second
	catchUpTimeout = 10 * time.Second
)

// A node is the node under one ID.
type node struct {
	*process
	self         catalog.Member
	network      *rpc.Network
	catalog      *catalog.Catalog
	bootstrapper *bootstrap.Bootstrapper
	startedAt    time.Duration
	// bootstrappedAlone says that this life began by founding a cluster alone.
	bootstrappedAlone bool
	saved             savedCatalog
	lone              loneWrites

	metrics  *prometheus.Registry
	host     *multiraft.Host
	replicas *partition.Set
	sender   *heartbeat.Sender // nil without the intake role
	// tasks run side by side. An error from any ends the life.
	tasks      []func(context.Context) error
	routes     []rest.Route
	authorizer *access.Authorizer

	// placementVersion is the version of the catalog whose placement the host has been given.
	placementVersion          atomic.Uint64
	opened, started, stopping atomic.Bool
}

func (n *node) run(ctx context.Context) error {
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	tasks, working := errgroup.WithContext(working)
	for _, task := range n.tasks {
		tasks.Go(func() error { return task(working) })
	}
	n.currentSender.Store(n.sender)

	tasks.Go(func() error {
		for n.ready() != nil && clock.Sleep(working, 20*time.Millisecond) {
		}
		if working.Err() == nil {
			n.cfg.Logger.Info("ready", "url", n.self.URL, "peer", n.self.Peer,
				"node", n.self.ID, "members", len(n.catalog.Members()))
		}
		return nil
	})
	tasks.Go(func() error {
		err := n.awaitEnd(ctx, working)
		if !errors.Is(err, errReplaced) && working.Err() == nil {
			n.shutDown(working)
		}
		return err
	})
	if err := tasks.Wait(); !errors.Is(err, errLeft) {
		return err
	}
	return nil
}

// errLeft ends the tasks of a node that was removed while it ran, which is no failure.
var errLeft = errors.New("this node has left its cluster")

// awaitEnd returns the reason for which the life must end.
func (n *node) awaitEnd(ctx, working context.Context) error {
	for {
		changed := n.catalog.Changed()
		switch m, _ := n.catalog.Member(n.self.ID); {
		case m.State == catalog.Replaced:
			return errReplaced
		case m.State == catalog.Removed && n.started.Load():
			n.cfg.Logger.Info("this node has been removed from its cluster, and stops")
			return errLeft
		case m.State == catalog.Removed:
			return errRemoved
		}
		select {
		case <-changed:
		case <-ctx.Done():
			n.cfg.Logger.Info("stopping", "why", context.Cause(ctx))
			return ctx.Err()
		case <-working.Done():
			return nil
		}
	}
}

// shutDown stops the node so that nobody notices: no write is refused, no election
// is waited for, and no watermark freezes.
func (n *node) shutDown(ctx context.Context) {
	within := func(d time.Duration, do func(context.Context)) {
		ctx, cancel := context.WithTimeout(ctx, d)
		defer cancel()
		do(ctx)
	}
	if n.sender != nil {
		n.sender.GiveNotice()
	}
	n.stopping.Store(true)
	n.listener.DisableKeepAlives()
	if len(n.catalog.Members()) > 1 {
		within(noticePeriod, func(ctx context.Context) {
			_ = n.host.Resign(ctx) // What is not handed over is taken over, a little later.
			<-ctx.Done()
		})
	}
	shutdown := func(ctx context.Context) { _ = n.server.Shutdown(ctx) }
	draining, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if n.sender != nil {
		// Heartbeats vouch for whoever knocks, so the door closes only once they have stopped.
		n.sender.Drain(draining)
		n.sender.Hush()
		within(heartbeat.LongestHush, shutdown)
		within(goodbyeTimeout, n.sender.Goodbye)
	}
	shutdown(draining)
}

func (n *node) ready() error {
	switch {
	case n.stopping.Load():
		return errors.New("stopping")
	case !n.opened.Load():
		return errors.New("listening for a cluster that this node may belong to")
	case n.sender != nil && !n.sender.Ready():
		return errors.New("the partitions do not hear this intake, or its clock is off")
	case n.started.Load():
		return nil
	}
	if !n.caughtUp() {
		return errors.New("replicas are still catching up")
	}
	n.started.Store(true)
	return nil
}

// caughtUp reports whether this node's replicas count again, so that a rolling restart may go on to the
// next node. With a new disk they count once they vote in the old one's place.
// A partition that is down is not waited for long.
func (n *node) caughtUp() bool {
	voting := 0
	serving := 0
	overdue := n.env.clock.Mono()-n.startedAt > catchUpTimeout
	for g, p := range n.catalog.Placements() {
		s, _ := n.host.Status(g)
		switch {
		case !slices.Contains(p.Voters, n.self.ID):
		case !p.Moving:
			voting++
			if s.Serving {
				serving++
			}
		case slices.ContainsFunc(p.Leaving, n.replaced) && (s.Leader != 0 || !overdue):
			inherited := s.Serving && slices.Contains(s.Voters, n.self.ID) && !slices.ContainsFunc(s.Voters, n.replaced)
			if !inherited {
				return false
			}
		}
	}
	return serving == voting || (2*serving >= voting && overdue)
}

// replaced reports whether id is an earlier disk at this node's address.
func (n *node) replaced(id rpc.NodeID) bool {
	m, _ := n.catalog.Member(id)
	return m.State == catalog.Replaced && m.Peer == n.self.Peer
}
