package server

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/api/conntrack"
	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/heartbeat/ingress"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/server/datadir"
	"github.com/harborlight/tidemark/internal/tenant"
)

// assembleIngress starts this intake's part in watching the load balancer.
func (n *node) assembleIngress() *ingress.Monitor {
	saved, err := n.dir.Balancer()
	if err != nil {
		n.cfg.Logger.Warn("the record of the load balancer is unreadable, so --external-url is taken to have answered before", "error", err)
		saved = datadir.Balancer{URL: n.cfg.ExternalURL}
	}
	memory := ingress.Memory{
		Answered: saved.URL != "" && saved.URL == n.cfg.ExternalURL, Checkers: saved.Checkers,
		Waits: codec.Convert(saved.Waits, func(w datadir.Wait) ingress.Wait { return ingress.Wait(w) }),
	}
	monitor := ingress.New(ingress.Config{
		Memory:     memory,
		Intakes:    func() []rpc.NodeID { return n.livingMembers(catalog.Intake) },
		Probe:      probeOf(n.cfg.ExternalURL, func(id rpc.NodeID) { n.sender.SeenServing(id) }),
		Deserted:   func() { n.sender.Deserted() },
		DesertedBy: func(t *tenant.Tenant, since int64) { n.sender.DesertedBy(t, since) },
		Tenants:    n.catalog.Tenants,
		Await:      func(t *tenant.Tenant, since int64) func() { return n.sender.Await(t, since) },
		Now:        func() time.Time { return n.sender.Now() },
		Seed:       n.catalog.Cluster().Seed,
		Network:    n.network, Logger: n.cfg.Logger,
	})
	keepBalancer := func(ctx context.Context) error { return n.keepBalancer(ctx, monitor, saved) }
	n.tasks = append(n.tasks, n.whileV8(monitor.Run), n.whileV8(keepBalancer))
	n.checked = func(address, userAgent string) {
		if n.heedsIngress() {
			monitor.Checked(address, userAgent)
		}
	}
	return monitor
}

func (n *node) heedsIngress() bool { return n.sender.HeedsIngress() }

// whileV8 returns a task that does nothing more once version 9 has taken over the watch.
func (n *node) whileV8(task func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		running, stop := context.WithCancel(ctx)
		var group errgroup.Group
		if n.heedsIngress() {
			group.Go(func() error { return task(running) })
		}
		for n.heedsIngress() && clock.Sleep(ctx, time.Second) {
		}
		stop()
		<-ctx.Done()
		return group.Wait()
	}
}

// keepBalancer saves what the monitor must know after a restart, whenever that has changed.
func (n *node) keepBalancer(ctx context.Context, monitor *ingress.Monitor, saved datadir.Balancer) error {
	for clock.Sleep(ctx, time.Second) {
		memory := monitor.Memory()
		known := datadir.Balancer{Checkers: memory.Checkers}
		known.Waits = codec.Convert(memory.Waits, func(w ingress.Wait) datadir.Wait { return datadir.Wait(w) })
		if memory.Answered {
			known.URL = n.cfg.ExternalURL
		}
		unchanged := known.URL == saved.URL && slices.Equal(known.Checkers, saved.Checkers) && slices.Equal(known.Waits, saved.Waits)
		if unchanged {
			continue
		}
		if err := n.dir.SaveBalancer(known); err != nil {
			n.cfg.Logger.Debug("the record of the load balancer could not be saved", "error", err)
			continue
		}
		saved = known
	}
	return nil
}

// probeOf returns a function that reports whether any node answers at externalURL, or nil if that is empty.
// If that node is ready, it tells serving which it is.
func probeOf(externalURL string, serving func(rpc.NodeID)) func(context.Context) bool {
	if externalURL == "" {
		return nil
	}
	target, _ := url.JoinPath(externalURL, "/-/ready") // An address that does not parse fails every probe.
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
		node := response.Header.Get("X-Tidemark-Node")
		if id, err := rpc.ParseID(node); err == nil && response.StatusCode == http.StatusOK {
			serving(id)
		}
		return node != ""
	}
}

// A monitoredIntake tells the monitor of each live write, and of how it ended.
type monitoredIntake struct {
	writeapi.Intake
	monitor  *ingress.Monitor
	isHeeded func() bool
}

func (in monitoredIntake) Accept(ctx context.Context, r intake.Request) (written intake.Written, err error) {
	if r.Backfill || !in.isHeeded() {
		return in.Intake.Accept(ctx, r)
	}
	request := in.monitor.Begin(conntrack.Address(ctx), r.Tenant)
	defer func() {
		refusal, refused := errors.AsType[*limits.Refusal](err)
		// A sender that has gone was told nothing. The load balancer may have died under it.
		request.End(refused && !refusal.Final && ctx.Err() == nil)
	}()
	return in.Intake.Accept(ctx, r)
}
