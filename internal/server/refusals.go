package server

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/api"
	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodRefused rpc.Method = "node.refused"
	relayHedge               = 100 * time.Millisecond
	relayTimeout             = 3 * time.Second
)

// missed reports a client that was turned away before it had named its tenant.
func (p *process) missed(how string) {
	if sender := p.currentSender.Load(); sender != nil {
		sender.Missed(how)
	}
}

// hungUp reports a client that went away before its first request.
func (p *process) hungUp() {
	if sender := p.currentSender.Load(); sender != nil {
		sender.HungUp()
	}
}

// holdFor holds the watermark of a tenant whose write was turned away before it reached the intake.
func (n *node) holdFor(id, sender, why string) {
	if n.sender == nil {
		return
	}
	if t, known := n.catalog.Tenant(id); known {
		n.sender.Begin(t, sender).Refused(limits.Unavailable, why)
	} else if tenant.CheckID(id) == nil {
		n.sender.BeginUnidentified(id, sender).Refused(limits.Unavailable, why)
	}
}

func (n *node) overflowed(id string) {
	n.holdFor(id, "", "the tenant opens connections faster than the node accepts them, so some may have been turned away")
}

func (n *node) pipelined(id, address string, waited time.Duration) {
	if t, known := n.catalog.Tenant(id); known && n.sender != nil {
		n.sender.Pipelined(t, address, waited)
	}
}

// A refusal is a write that reached a node without the intake role.
type refusal struct{ Tenant, Sender, Node string }

// relayRefusals reports each write that the routes refuse to an intake, which holds the tenant's watermark for it.
// This node cannot do that itself, because without the intake role it sends no heartbeats.
func (n *node) relayRefusals(routes []rest.Route) {
	for i, route := range routes {
		routes[i].Serve = func(w http.ResponseWriter, r *http.Request, tenant string) {
			if !rest.IsBackfill(r) {
				n.relay(refusal{tenant, r.RemoteAddr, fmt.Sprintf("node %s (%s)", n.self.ID, n.self.URL)})
			}
			route.Serve(w, r, tenant)
		}
	}
}

func (n *node) relay(r refusal) {
	const most = 3
	ctx, cancel := context.WithTimeout(context.Background(), relayTimeout)
	defer cancel()
	intakes := n.intakes()
	scatter.First(ctx, intakes[:min(len(intakes), most)], relayHedge, func(ctx context.Context, id rpc.NodeID) (struct{}, error) {
		return rpc.CallJSON[struct{}](ctx, n.network, id, rpc.Write, methodRefused, r)
	})
}

func (n *node) serveRefused(_ context.Context, _ rpc.NodeID, r refusal) (struct{}, error) {
	if t, ok := n.catalog.Tenant(r.Tenant); ok {
		n.sender.Begin(t, r.Sender).Refused("no_intake_role", "it wrote to "+r.Node+", which takes no writes")
	}
	return struct{}{}, nil
}

// handler serves the node's routes.
func (n *node) handler(routes []rest.Route, authorizer *access.Authorizer) http.Handler {
	handler := api.Handler(routes, authorizer, n.cfg.Logger)
	if n.cfg.AdminToken != "" {
		return handler
	}
	names := slices.Clone(n.cfg.AllowedHosts)
	if n.cfg.Insecure {
		names = append(names, api.PrivateNames()...)
	}
	for _, address := range []string{n.cfg.ExternalURL, n.self.URL} {
		if u, err := url.Parse(address); err == nil {
			names = append(names, u.Hostname())
		}
	}
	return api.RefuseRebinding(handler, names...)
}
