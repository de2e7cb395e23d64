// Package notify sends alerts to Alertmanager.
//
// A Client posts a list of alerts to one Alertmanager, which is called a destination. If this node
// cannot reach the destination and another node can, the Client posts through that node. A tenant's own
// pager, which package pager runs, is one more destination.
//
// A Dispatcher delivers the pages in the rule state of a partition that this node leads. A page is
// one period for which an alert fires. For each destination by itself, the Dispatcher keeps these promises:
//
//   - It sends only committed state, and only just after the log has confirmed that this node still leads.
//   - It sends a page as firing before it sends it as resolved, and leaves it firing for long enough
//     that Alertmanager passes it on. Only after a recovery may a report take its place.
//   - A page that an outside Alertmanager mutes only because something came late is left firing until that mute is over.
//   - A page keeps its startsAt, so sending it again does not notify anyone again.
//   - A page keeps the external labels that it was first sent with, so its resolution names the same alert.
//   - It keeps trying until the log has recorded that the destination took the page.
//   - A batch that is refused is sent again in parts, so a page that is never taken holds up no other. So is one
//     that keeps failing in any other way while the destination takes an empty list.
//   - It does not end a page that another rule has for the same alert, in any group.
//   - It repeats a resolution for a while, as Prometheus does, and for as long as an earlier request may still arrive and undo it.
package notify

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	amnotify "github.com/prometheus/alertmanager/notify"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/common/model"
	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/harborlight/tidemark/internal/clock"
	series "github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/link"
	"github.com/harborlight/tidemark/internal/outbound"
	"github.com/harborlight/tidemark/internal/partition/history"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
)

const (
	alertsPath  = "/api/v2/alerts"
	postTimeout = 10 * time.Second
	// maxConns bounds the requests to one Alertmanager; others wait their turn within postTimeout.
	maxConns = 32
	// maxLinkedExpr is the longest expression that is put in a link. Browsers and chat services cut off much longer ones.
	maxLinkedExpr = 4096
)

// Operator stands in the place of a tenant for an alert that is no tenant's. Such an
// alert goes to the cluster's Alertmanagers, without the label by which they route to tenants.
const Operator = ""

// An Alert is firing until EndsAt.
type Alert struct {
	Labels, Annotations series.Labels
	StartsAt, EndsAt    int64
	// Expr is the expression that the alert's link opens. Without one, the link opens the tenant's alerts.
	Expr string
	// AboutOutage marks an alert that must page even when no log works. It must be posted by itself.
	AboutOutage bool
	// final marks the resolution of a page, which never fires again.
	final bool
	// overAt, if it is set, is when a page ended that is left firing because it came late.
	overAt int64
	// spells are for a pager: the page's own, and then those that are queued behind it.
	spells []*pagerstate.Spell
	// external takes the place of the tenant's present external labels if stamped is set.
	external series.Labels
	stamped  bool
}

// Resolved returns the alert as having ended at a time. If that is in the future, as it is
// once a wrong date has been set back, the alert ends now: Alertmanager would leave it firing until then.
func (a Alert) Resolved(at, now int64) Alert {
	a.EndsAt = at
	if at > now+time.Minute.Milliseconds() {
		a.StartsAt = min(a.StartsAt, now-1)
		a.EndsAt = now
	}
	return a
}

// Config is what a Client needs.
type Config struct {
	// URLs are the cluster's Alertmanagers.
	URLs []string
	// TenantURLs returns a tenant's own Alertmanagers, which replace the cluster's, if it has any.
	TenantURLs func(tenant string) []string
	// Pagers, if set, take the alerts of the tenants that have one, in place of the cluster's Alertmanagers.
	Pagers Pagers
	// Deleting, if set, reports whether a tenant's deletion has begun. Its pages are then left to ResolveAll.
	Deleting func(tenant string) bool
	// Generation, if set, returns that of the tenant which has a name now, if one does.
	Generation func(tenant string) (uint64, bool)
	// Standby, if set, reports whether a tenant is a copy of another cluster's. Nothing is sent for it.
	Standby func(tenant string) bool
	// ExternalLabels, if set, returns the labels to add to those of a tenant's alerts that lack them.
	ExternalLabels func(tenant string) map[string]string
	// LongestWait, if set, returns a tenant's setting for the longest wait of its Alertmanagers' routes, or 0.
	LongestWait func(tenant string) time.Duration
	// ClusterVersion, if set, says which operations may be written to a log.
	ClusterVersion func() release.Version
	// Link is the address of the UI, into which an alert's generatorURL points. It may be empty.
	Link    string
	Metrics prometheus.Registerer
	// Network and Nodes give the other nodes, through which alerts go if this one cannot reach an Alertmanager.
	// Without a Network, alerts are only posted directly, and Nodes and Clock are not needed.
	Network rpc.Caller
	Nodes   func() []rpc.NodeID
	Clock   clock.Clock
	Logger  *slog.Logger
	// History, if set, is told of the pages that are sent.
	History *history.Recorder
	// Transport replaces the default HTTP transport in tests.
	Transport http.RoundTripper
}

// A Client posts alerts to Alertmanagers. It is safe for concurrent use.
type Client struct {
	cfg Config
	// http posts alerts, and questions makes all other requests. They share no connection, so that no alert waits for an answer.
	http, questions *http.Client
	sent, failed    prometheus.Counter
	// retries bounds the questions that are asked again soon after they have failed.
	retries *rate.Limiter
	// mutes are the latest that were read, and muteReads bounds the reading.
	mutes     *lru.Cache[route, *mutes]
	muteReads *rate.Limiter

	mu       sync.Mutex
	failures map[string]*failure // by destination
}

// newHTTPClient returns a client with connections of its own, unless it is given a transport.
func newHTTPClient(transport http.RoundTripper) *http.Client {
	if transport == nil {
		own := outbound.NewTransport()
		own.MaxConnsPerHost, own.MaxIdleConnsPerHost = maxConns, maxConns
		transport = own
	}
	return &http.Client{
		Transport:     transport,
		Timeout:       postTimeout,
		CheckRedirect: followWithinAddress,
	}
}

// followWithinAddress follows a redirect that keeps the request and changes only its path. No address may be called
// but those that an administrator has set.
func followWithinAddress(next *http.Request, before []*http.Request) error {
	const maxRedirects = 10
	first := before[0]
	sameAddress := next.URL.Scheme == first.URL.Scheme && next.URL.Host == first.URL.Host
	if !sameAddress || next.Method != first.Method || len(before) >= maxRedirects {
		return http.ErrUseLastResponse
	}
	return nil
}

// NewClient returns a Client.
func NewClient(cfg Config) *Client {
	metrics := promauto.With(cfg.Metrics)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	c := &Client{
		cfg:       cfg,
		retries:   rate.NewLimiter(retriesPerSecond, retriesPerSecond),
		failures:  map[string]*failure{},
		http:      newHTTPClient(cfg.Transport),
		questions: newHTTPClient(cfg.Transport),
		sent: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_notifications_sent_total", Help: "Alerts that an Alertmanager has taken, repeats included.",
		}),
		failed: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_notification_failures_total", Help: "Requests that an Alertmanager did not take. They are tried again.",
		}),
	}
	c.mutes, _ = lru.New[route, *mutes](maxKnownMutes) // Only a size below 1 fails.
	c.muteReads = rate.NewLimiter(mutesPerSecond, maxKnownMutes)
	if cfg.Network != nil {
		rpc.HandleJSON(cfg.Network, methodRelay, c.serveRelay)
		rpc.HandleJSON(cfg.Network, methodRelayStatus, c.serveStatus)
	}
	return c
}

// Destinations returns where a tenant's alerts go: to its own Alertmanagers and its pager, or else to the cluster's Alertmanagers.
func (c *Client) Destinations(tenant string) []string {
	if pager, ok := c.pagerOf(tenant); ok {
		return append(slices.Clone(c.cfg.TenantURLs(tenant)), pager)
	}
	return c.outside(tenant)
}

// OutageDestinations returns where an alert about the cluster itself goes. The operator should hear of that too,
// so a pager does not take the place of the cluster's Alertmanagers.
func (c *Client) OutageDestinations(tenant string) []string {
	if pager, ok := c.pagerOf(tenant); ok {
		return append(slices.Clone(c.outside(tenant)), pager)
	}
	return c.outside(tenant)
}

// outside returns the URLs of the Alertmanagers that a tenant has without a pager.
func (c *Client) outside(tenant string) []string {
	if own := c.cfg.TenantURLs(tenant); len(own) > 0 && tenant != Operator {
		return own
	}
	return c.cfg.URLs
}

// Post sends a tenant's alerts to one Alertmanager, and returns nil if it took them all. It makes one
// attempt. If that fails, later calls go through another node for as long as only that one gets through.
func (c *Client) Post(ctx context.Context, destination, tenant string, alerts []Alert) (err error) {
	if c.isStandby(tenant) {
		return nil
	}
	if IsPager(destination) {
		err = c.postToPager(ctx, tenant, alerts)
	} else if relay := c.relayFor(ctx, destination, tenant); relay != 0 {
		err = c.postThrough(ctx, relay, destination, tenant, c.encode(destination, tenant, alerts))
	} else {
		err = c.postDirectly(ctx, destination, tenant, c.encode(destination, tenant, alerts))
		c.noteDirectPost(destination, err)
	}
	if err != nil {
		c.failed.Inc()
		return err
	}
	c.sent.Add(float64(len(alerts)))
	return nil
}

// Generation tells a tenant from the earlier ones of its name. It reports false if there is none, or that is being deleted.
func (c *Client) Generation(tenant string) (_ uint64, exists bool) {
	switch {
	case tenant == Operator || c.cfg.Generation == nil:
		return 0, true
	case c.cfg.Deleting != nil && c.cfg.Deleting(tenant):
		return 0, false
	}
	return c.cfg.Generation(tenant)
}

func (c *Client) writesV11() bool {
	return c.cfg.ClusterVersion != nil && c.cfg.ClusterVersion().WritesV11()
}

func (c *Client) isStandby(tenant string) bool { return c.cfg.Standby != nil && c.cfg.Standby(tenant) }

func (c *Client) postDirectly(ctx context.Context, destination, tenant string, alerts []postable) error {
	status, err := c.post(ctx, destination, tenant, alerts)
	if status == http.StatusBadRequest {
		// Alertmanager before 0.27, and later ones in classic mode, refuse names like service.name.
		status, err = c.post(ctx, destination, tenant, withClassicNames(alerts))
	}
	if isRefusal(status) {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w; %w", err, errUnknownOutcome)
	}
	return err
}

func (c *Client) post(ctx context.Context, destination, tenant string, alerts []postable) (status int, err error) {
	target, err := url.Parse(destination)
	if err != nil {
		return 0, err
	}
	if !strings.HasSuffix(target.Path, alertsPath) {
		target = target.JoinPath(alertsPath)
	}
	body, err := json.Marshal(alerts)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "Tidemark")
	// An Alertmanager that has tenants of its own refuses a request that names none.
	request.Header.Set("X-Scope-OrgID", cmp.Or(tenant, "default"))
	shown := redact(destination)
	response, err := c.http.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		failure.URL = shown
	}
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	reply, _ := io.ReadAll(io.LimitReader(response.Body, 512))
	if response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s answered %s: %s", shown, response.Status, bytes.TrimSpace(reply))
	}
	if response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable {
		err = &busyError{err, min(amnotify.ParseRetryAfter(response.Header, time.Now()), longestPause)}
	}
	return response.StatusCode, err
}

// longestPause bounds the Retry-After that is honoured, since all of a tenant's pages wait for it.
const longestPause = time.Minute

// A busyError is the answer of an Alertmanager that may have said when to try again.
type busyError struct {
	error
	retryAfter time.Duration
}

type postable struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
}

func (c *Client) encode(destination, tenant string, alerts []Alert) []postable {
	present := c.externalLabels(tenant)
	list := make([]postable, len(alerts))
	for i, a := range alerts {
		external := present
		if a.stamped {
			external = a.external
		}
		ls := sentLabels(route{tenant, destination}, a.Labels, external)
		list[i] = postable{
			Labels: ls, Annotations: toMap(a.Annotations), GeneratorURL: c.generatorURL(tenant, a),
			StartsAt: time.UnixMilli(a.StartsAt).UTC(), EndsAt: time.UnixMilli(a.EndsAt).UTC(),
		}
	}
	return list
}

func (c *Client) generatorURL(tenant string, a Alert) string {
	site := link.Site{URL: c.cfg.Link, Tenant: tenant}
	switch {
	case site.URL == "":
		return ""
	case tenant == Operator:
		return site.Base()
	case a.Expr == "" || len(a.Expr) > maxLinkedExpr:
		return site.Alerts()
	}
	return site.Graph(a.Expr, a.StartsAt)
}

func toMap(ls series.Labels) map[string]string {
	m := map[string]string{}
	for name, value := range ls.All() {
		m[string(name)] = string(value)
	}
	return m
}

// withClassicNames replaces what Prometheus 2 did not allow in a label's name with underscores. Of several names that
// become the same, the last keeps it, and the others get a hash of what they were. So no value is lost.
func withClassicNames(alerts []postable) []postable {
	escape := func(labels map[string]string) map[string]string {
		escaped := map[string]string{}
		for _, name := range slices.Backward(slices.Sorted(maps.Keys(labels))) {
			classic := strings.ReplaceAll(model.EscapeName(name, model.UnderscoreEscaping), ":", "_")
			if _, taken := escaped[classic]; taken {
				classic = fmt.Sprintf("%s_%08x", classic, uint32(xxh3.HashString(name)))
			}
			escaped[classic] = labels[name]
		}
		return escaped
	}
	alerts = slices.Clone(alerts)
	for i := range alerts {
		alerts[i].Labels = escape(alerts[i].Labels)
		alerts[i].Annotations = escape(alerts[i].Annotations)
	}
	return alerts
}
