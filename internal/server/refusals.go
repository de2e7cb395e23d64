package server

import (
	"context"
	"net/http"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodRefused rpc.Method = "node.refused"
	relayHedge               = 100 * time.Millisecond
	relayWithin              = 3 * time.Second
)

// missed reports a client that was turned away before it had named its tenant.
func (p *process) missed(how string) {
	if beacon := p.listening.Load(); beacon != nil {
		beacon.Missed(how)
	}
}

// holdFor holds the watermark of a tenant whose write was turned away before it reached the intake.
func (l *life) holdFor(id, sender, why string) {
	if l.beacon == nil {
		return
	}
	if t, known := l.catalog.Tenant(id); known {
		l.beacon.Begin(t, sender).Refused(limits.Unavailable, why)
	} else if tenant.CheckID(id) == nil {
		l.beacon.BeginStranger(id, sender).Refused(limits.Unavailable, why)
	}
}

func (l *life) overflowed(id string) {
	l.holdFor(id, "", "the tenant opens connections faster than the node accepts them, so some may have been turned away")
}

// A refusal is a write that reached a node without the intake role.
type refusal struct{ Tenant, Sender, Node string }

// relayRefusals has an intake hold the watermark for each write that the routes refuse,
// as this node has no heartbeats to do it with.
func (l *life) relayRefusals(routes []rest.Route) {
	for i, route := range routes {
		routes[i].Serve = func(w http.ResponseWriter, r *http.Request, tenant string) {
			if !rest.IsBackfill(r) {
				l.relay(refusal{tenant, r.RemoteAddr, l.self.URL})
			}
			route.Serve(w, r, tenant)
		}
	}
}

func (l *life) relay(r refusal) {
	const most = 3
	ctx, cancel := context.WithTimeout(context.Background(), relayWithin)
	defer cancel()
	intakes := l.intakes()
	scatter.First(ctx, intakes[:min(len(intakes), most)], relayHedge, func(ctx context.Context, id rpc.NodeID) (struct{}, error) {
		return rpc.CallJSON[struct{}](ctx, l.network, id, rpc.Write, methodRefused, r)
	})
}

func (l *life) serveRefused(_ context.Context, _ rpc.NodeID, r refusal) (struct{}, error) {
	if t, ok := l.catalog.Tenant(r.Tenant); ok {
		l.beacon.Begin(t, r.Sender).Refused("no_intake_role", "it wrote to "+r.Node+", which takes no writes")
	}
	return struct{}{}, nil
}
