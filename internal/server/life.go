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
	noticePeriod  = 3 * time.Second
	drainWithin   = 12 * time.Second
	goodbyeWithin = 3 * time.Second
	catchUpWithin = 10 * time.Second
)

// A life is the node under one ID.
type life struct {
	*process
	self    catalog.Member
	network *rpc.Network
	catalog *catalog.Catalog
	muster  *bootstrap.Bootstrapper
	born    time.Duration
	// founded says that this life began by founding a cluster alone.
	founded bool
	saved   savedCatalog
	lone    loneWrites

	metrics  *prometheus.Registry
	host     *multiraft.Host
	replicas *partition.Set
	beacon   *heartbeat.Sender // nil without the intake role
	// tasks run side by side. An error from any ends the life.
	tasks  []func(context.Context) error
	routes []rest.Route
	guard  *access.Authorizer

	// steered is the version of the catalog whose placement the host has been given.
	steered                   atomic.Uint64
	opened, started, stopping atomic.Bool
}

func (l *life) run(ctx context.Context) error {
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	tasks, working := errgroup.WithContext(working)
	for _, task := range l.tasks {
		tasks.Go(func() error { return task(working) })
	}
	l.listening.Store(l.beacon)

	tasks.Go(func() error {
		for l.ready() != nil && clock.Sleep(working, 20*time.Millisecond) {
		}
		if working.Err() == nil {
			l.cfg.Logger.Info("ready", "url", l.self.URL, "peer", l.self.Peer,
				"node", l.self.ID, "members", len(l.catalog.Members()))
		}
		return nil
	})
	tasks.Go(func() error {
		err := l.awaitEnd(ctx, working)
		if !errors.Is(err, errReplaced) && working.Err() == nil {
			l.leave(working)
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
func (l *life) awaitEnd(ctx, working context.Context) error {
	for {
		changed := l.catalog.Changed()
		switch m, _ := l.catalog.Member(l.self.ID); {
		case m.State == catalog.Replaced:
			return errReplaced
		case m.State == catalog.Removed && l.started.Load():
			l.cfg.Logger.Info("this node has been removed from its cluster, and stops")
			return errLeft
		case m.State == catalog.Removed:
			return errRemoved
		}
		select {
		case <-changed:
		case <-ctx.Done():
			l.cfg.Logger.Info("stopping", "why", context.Cause(ctx))
			return ctx.Err()
		case <-working.Done():
			return nil
		}
	}
}

// leave stops the node so that nobody notices: no write is refused, no election
// is waited for, and no watermark freezes.
func (l *life) leave(ctx context.Context) {
	within := func(d time.Duration, do func(context.Context)) {
		ctx, cancel := context.WithTimeout(ctx, d)
		defer cancel()
		do(ctx)
	}
	if l.beacon != nil {
		l.beacon.GiveNotice()
	}
	l.stopping.Store(true)
	l.inbox.GiveNotice()
	if len(l.catalog.Members()) > 1 {
		within(noticePeriod, func(ctx context.Context) {
			_ = l.host.Resign(ctx) // What is not handed over is taken over, a little later.
			<-ctx.Done()
		})
	}
	shutdown := func(ctx context.Context) { _ = l.server.Shutdown(ctx) }
	draining, cancel := context.WithTimeout(ctx, drainWithin)
	defer cancel()
	if l.beacon != nil {
		// Heartbeats vouch for whoever knocks, so the door closes only once they have stopped.
		l.beacon.Drain(draining)
		l.beacon.Hush()
		within(heartbeat.LongestHush, shutdown)
		within(goodbyeWithin, l.beacon.Goodbye)
	}
	shutdown(draining)
}

func (l *life) ready() error {
	switch {
	case l.stopping.Load():
		return errors.New("stopping")
	case !l.opened.Load():
		return errors.New("listening for a cluster that this node may belong to")
	case l.beacon != nil && !l.beacon.Ready():
		return errors.New("the partitions do not hear this intake, or its clock is off")
	case l.started.Load():
		return nil
	}
	if !l.caughtUp() {
		return errors.New("replicas are still catching up")
	}
	l.started.Store(true)
	return nil
}

// caughtUp reports whether this node's replicas count again, so that a rolling restart may go on to the
// next node. With a new disk they count once they vote in the old one's place.
// A partition that is down is not waited for long.
func (l *life) caughtUp() bool {
	voting := 0
	serving := 0
	overdue := l.machine.clock.Mono()-l.born > catchUpWithin
	for g, p := range l.catalog.Placements() {
		s, _ := l.host.Status(g)
		switch {
		case !slices.Contains(p.Voters, l.self.ID):
		case !p.Moving:
			voting++
			if s.Serving {
				serving++
			}
		case slices.ContainsFunc(p.Leaving, l.replaced) && (s.Leader != 0 || !overdue):
			inherited := s.Serving && slices.Contains(s.Voters, l.self.ID) && !slices.ContainsFunc(s.Voters, l.replaced)
			if !inherited {
				return false
			}
		}
	}
	return serving == voting || (2*serving >= voting && overdue)
}

// replaced reports whether id is an earlier disk at this node's address.
func (l *life) replaced(id rpc.NodeID) bool {
	m, _ := l.catalog.Member(id)
	return m.State == catalog.Replaced && m.Peer == l.self.Peer
}
