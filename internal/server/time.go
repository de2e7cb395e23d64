package server

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/heartbeat"
)

// awaitTime waits while the time is in doubt, as it is for a second or two after a start. It returns the reason if that lasts.
func (n *node) awaitTime(ctx context.Context) error {
	const patience, poll = 8 * time.Second, 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if err := n.time.Doubt(); err == nil || !clock.Sleep(ctx, poll) {
			return err
		}
	}
}

// doubtOfPresent returns a function that says why a query that names no time may miss a tenant's newest points.
func (n *node) doubtOfPresent(watermarks *heartbeat.Watermarks) func(context.Context, string) error {
	return func(ctx context.Context, id string) error {
		if err := n.doubtForQuery(ctx); err != nil {
			return err
		}
		if err := n.proposer.CheckPresent(ctx); err != nil {
			return err
		}
		if t, ok := n.catalog.Tenant(id); ok {
			return watermarks.CheckSenders(ctx, t, n.time.Timeline())
		}
		return nil
	}
}

// doubtForQuery returns why the time of a query that names none may be wrong. It waits only for a doubt that is about to end.
// A node that is not ready may be cut off, and should say at once what it has.
func (n *node) doubtForQuery(ctx context.Context) error {
	err := n.time.Doubt()
	if errors.Is(err, heartbeat.ErrUncompared) && n.ready() == nil {
		return n.awaitTime(ctx)
	}
	return err
}

// sureTime returns the time one retention after the node's cutoff, or 0 while that is in doubt.
func (n *node) sureTime(ctx context.Context, retention time.Duration) int64 {
	if n.doubtForQuery(ctx) != nil {
		return 0
	}
	cutoff := n.time.Ago(retention)
	if cutoff == math.MinInt64 {
		return 0
	}
	return cutoff + retention.Milliseconds()
}

// retentionConfirmer returns a function that reports whether points may be dropped by the retentions in this node's copy of the catalog.
func (n *node) retentionConfirmer() func(context.Context) bool {
	warn := sync.OnceFunc(func() {
		n.cfg.Logger.Warn("no expired point is dropped, since the catalog was recovered and may have forgotten a longer retention; " +
			"check each tenant's retention_days and retention_rules, and then set retention_days of _default")
	})
	return func(ctx context.Context) bool {
		current := n.catalog.Confirm(ctx)
		if n.catalog.UnconfirmedRetentions() {
			warn()
			return false
		}
		return current
	}
}

// dated makes the routes with some methods wait for a time that is not in doubt, since what they store is dated by it.
func (n *node) dated(routes []rest.Route, methods ...string) []rest.Route {
	for i, route := range routes {
		if method, _, _ := strings.Cut(route.Pattern, " "); !slices.Contains(methods, method) {
			continue
		}
		routes[i].Serve = func(w http.ResponseWriter, r *http.Request, tenant string) {
			if err := n.awaitTime(r.Context()); err != nil {
				rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
				return
			}
			route.Serve(w, r, tenant)
		}
	}
	return routes
}
