package server

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat/ingress"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/rpc"
)

// assembleIngress starts this intake's part in watching the load balancer.
func (n *node) assembleIngress() *ingress.Monitor {
	monitor := ingress.New(ingress.Config{
		Intakes: func() []rpc.NodeID { return n.livingMembers(catalog.Intake) },
		Probe:   probeOf(n.cfg.ExternalURL),
		Seed:    n.catalog.Cluster().Seed,
		Network: n.network, Logger: n.cfg.Logger, Metrics: n.metrics,
	})
	n.tasks = append(n.tasks, monitor.Run)
	n.checked = monitor.Checked
	return monitor
}

// livingMembers returns the members that have a role, leaving out those that the catalog lists as dead.
func (n *node) livingMembers(role catalog.Role) (ids []rpc.NodeID) {
	for _, m := range n.catalog.Members() {
		if m.Has(role) && m.State != catalog.Dead {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// probeOf returns a function that reports whether any node answers at externalURL, or nil if that is empty.
func probeOf(externalURL string) func(context.Context) bool {
	if externalURL == "" {
		return nil
	}
	target, _ := url.JoinPath(externalURL, "/-/ready") // Config.check has parsed it.
	// Each probe has a connection of its own, since an old one may outlive the load balancer's listener.
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	return func(ctx context.Context) bool {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
		if err != nil {
			return false
		}
		response, err := (&http.Client{Transport: transport}).Do(request)
		if err != nil {
			return false
		}
		_ = response.Body.Close()
		return response.Header.Get("X-Tidemark-Node") != ""
	}
}

// A monitoredIntake tells the monitor of each live write, and of how it ended.
type monitoredIntake struct {
	writeapi.Intake
	monitor *ingress.Monitor
}

func (in monitoredIntake) Accept(ctx context.Context, r intake.Request) (written intake.Written, err error) {
	if r.Backfill {
		return in.Intake.Accept(ctx, r)
	}
	request := in.monitor.Begin(r.Tenant)
	defer func() {
		refusal, refused := errors.AsType[*limits.Refusal](err)
		// A sender that has gone was told nothing. The load balancer may have died under it.
		request.End(refused && !refusal.Final && ctx.Err() == nil)
	}()
	return in.Intake.Accept(ctx, r)
}
