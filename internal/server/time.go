package server

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/heartbeat"
)

// saveTimeEvery is well within the leap that a node takes for granted, so that a crash does not look like a wrong date.
const saveTimeEvery = 5 * time.Minute

// openTime starts the node's time from the machine's clock, and from how far it had come when it last ran.
func (n *node) openTime() *heartbeat.NodeTime {
	proven, err := n.dir.ProvenTime()
	if err != nil {
		n.cfg.Logger.Warn("the record of when this node last ran is unreadable, so nothing expires for some hours", "error", err)
		proven = 1
	}
	return heartbeat.NewNodeTime(n.env.clock, proven)
}

// keepProvenTime saves the proven time whenever it has moved by saveTimeEvery, as it may at once after a first start, and
// when the node stops. A failure only makes the next start more careful.
func (n *node) keepProvenTime(ctx context.Context) error {
	var saved time.Time
	for running := true; ; running = clock.Sleep(ctx, time.Second) {
		if proven := time.UnixMilli(n.time.Proven()); !running || proven.Sub(saved).Abs() >= saveTimeEvery {
			saved = proven
			if err := n.dir.SaveProvenTime(proven.UnixMilli()); err != nil {
				n.cfg.Logger.Debug("the time could not be saved", "error", err)
			}
		}
		if !running {
			return nil
		}
	}
}

// dated makes the routes that post something wait for a time that is not in doubt, since what they store is dated by it.
// A node is in doubt for a second or two after each start.
func (n *node) dated(routes []rest.Route) []rest.Route {
	const patience, poll = 8 * time.Second, 20 * time.Millisecond
	for i, route := range routes {
		if !strings.HasPrefix(route.Pattern, "POST ") {
			continue
		}
		routes[i].Serve = func(w http.ResponseWriter, r *http.Request, tenant string) {
			ctx, cancel := context.WithTimeout(r.Context(), patience)
			defer cancel()
			for err := n.time.Doubt(); err != nil; err = n.time.Doubt() {
				if !clock.Sleep(ctx, poll) {
					rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
					return
				}
			}
			route.Serve(w, r, tenant)
		}
	}
	return routes
}
