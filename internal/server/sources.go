package server

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/api"
	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/outbound"
	"github.com/harborlight/tidemark/internal/rpc"
)

func (n *node) admitsWrites() bool { return n.sender != nil && n.sender.Ready() }

// unansweredProbes is about a minute's worth.
const unansweredProbes = 180

// newProbe returns the probe of an external URL, or nil if that is empty. Failures count for nothing until a node has answered,
// so it says once if none ever does.
func newProbe(externalURL string, logger *slog.Logger) heartbeat.Probe {
	if externalURL == "" {
		return nil
	}
	ask := newReadinessCheck(externalURL)
	var answered atomic.Bool
	var failures atomic.Int64
	return func(ctx context.Context, keptConnection bool) rpc.NodeID {
		node, admits, err := ask(ctx, keptConnection)
		if err == nil {
			answered.Store(true)
		} else if !answered.Load() && failures.Add(1) == unansweredProbes {
			logger.Warn("no node has ever answered at --external-url, so this node cannot tell when the load balancer fails; "+
				"check the address, and give a private authority's certificate as SSL_CERT_FILE", "error", err)
		}
		if admits {
			return node
		}
		return 0
	}
}

// answersClients reports whether a member answers at its own URL, ready or not.
func (n *node) answersClients(ctx context.Context, id rpc.NodeID) bool {
	for _, m := range n.catalog.Members() {
		if m.ID == id {
			node, _, _ := newReadinessCheck(m.URL)(ctx, false)
			return node == id
		}
	}
	return false
}

// newReadinessCheck returns a function that finds which node answers at a URL, if any, and whether that would admit a write.
func newReadinessCheck(address string) func(ctx context.Context, keptConnection bool) (_ rpc.NodeID, admits bool, _ error) {
	target, _ := url.JoinPath(address, "/-/ready") // An address that does not parse fails every probe.
	fresh, kept := outbound.NewTransport(), outbound.NewTransport()
	fresh.DisableKeepAlives, kept.MaxIdleConnsPerHost, kept.IdleConnTimeout = true, 1, 5*time.Second
	clients := map[bool]*http.Client{false: {Transport: fresh}, true: {Transport: kept}}
	return func(ctx context.Context, keptConnection bool) (rpc.NodeID, bool, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
		if err != nil {
			return 0, false, err
		}
		request.Header.Set(api.ProbeHeader, "true")
		response, err := clients[keptConnection].Do(request)
		if err != nil {
			return 0, false, err
		}
		const longestAnswer = 4 << 10
		_, _ = io.CopyN(
			io.Discard,
			response.Body,
			longestAnswer,
		) // A connection is kept only once its answer has been read.
		_ = response.Body.Close()
		node, err := rpc.ParseID(response.Header.Get("X-Tidemark-Node"))
		if err != nil {
			return 0, false, fmt.Errorf("the answer, %s, is no node's", response.Status)
		}
		return node, response.StatusCode == http.StatusOK || response.Header.Get(api.AdmitsHeader) != "", nil
	}
}

// awaitExpired has the partitions wait for the sender of an expired token, unless that expired over a patience ago.
func (n *node) awaitExpired(r *http.Request, token catalog.Token) {
	t, known := n.catalog.Tenant(cmp.Or(token.Tenant, r.Header.Get("X-Scope-OrgID")))
	if known && n.sender != nil && n.time.Now().Sub(time.UnixMilli(token.ExpiresAt)) < t.Settings.Patience() {
		n.sender.Expired(t, writeapi.AddressingOf(r), strings.TrimSpace(token.ID+" "+token.Name))
	}
}

func (n *node) isTokenDeleted(idAndName string) bool {
	id, _, _ := strings.Cut(idAndName, " ")
	_, known := n.catalog.Token(id)
	return !known
}

// probeRefusingNodes asks the intakes that refuse this node's connections whether they are ready for senders all the same,
// as they are behind a firewall that rejects only the traffic between nodes.
func (n *node) probeRefusingNodes(ctx context.Context) error {
	const every, timeout = 5 * time.Second, 2 * time.Second
	for clock.Sleep(ctx, every) {
		refusing := n.sender.Refusing()
		if len(refusing) == 0 {
			continue
		}
		round, cancel := context.WithTimeout(ctx, timeout)
		var probes sync.WaitGroup
		for _, m := range n.catalog.Members() {
			if probe := newProbe(m.URL, n.cfg.Logger); probe != nil && m.Has(catalog.Intake) && slices.Contains(refusing, m.ID) {
				probes.Go(func() { n.sender.SeenServing(probe(round, false)) })
			}
		}
		probes.Wait()
		cancel()
	}
	return nil
}
