// Package notify tells Alertmanager of alerts.
//
// A Client posts them. A Dispatcher works off the outbox of a partition that this
// node leads, and keeps these promises for each destination on its own:
//
//   - It sends only committed state, and only just after the log has confirmed
//     that this node still leads.
//   - A page is sent as firing before it is sent as resolved, and is left firing
//     for long enough that Alertmanager passes it on.
//   - A page keeps its startsAt, so sending it again never pages again.
//   - It tries until the destination's answer is recorded in the log.
//   - It repeats for a while a resolution that an earlier request may yet undo.
package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/common/model"

	series "github.com/harborlight/tidemark/internal/model"
)

const (
	alertsPath  = "/api/v2/alerts"
	postTimeout = 10 * time.Second
	// maxConns bounds the requests to one Alertmanager; others wait their turn within postTimeout.
	maxConns = 32
)

// An Alert is firing until EndsAt.
type Alert struct {
	Labels, Annotations series.Labels
	StartsAt, EndsAt    int64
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
	// TenantURLs returns those that replace them for a tenant, if any.
	TenantURLs func(tenant string) []string
	// Link is where an alert's generatorURL points. It may be empty.
	Link    string
	Metrics prometheus.Registerer
	// Transport is nil but in tests.
	Transport http.RoundTripper
}

// A Client posts alerts to Alertmanagers. It is safe for concurrent use.
type Client struct {
	cfg          Config
	http         *http.Client
	sent, failed prometheus.Counter
}

// NewClient returns a Client. It follows no redirect, since only the addresses
// that an administrator has set may be called.
func NewClient(cfg Config) *Client {
	if cfg.Transport == nil {
		cfg.Transport = &http.Transport{
			Proxy: http.ProxyFromEnvironment, MaxConnsPerHost: maxConns, MaxIdleConnsPerHost: maxConns, IdleConnTimeout: 90 * time.Second,
		}
	}
	metrics := promauto.With(cfg.Metrics)
	return &Client{
		cfg: cfg,
		http: &http.Client{
			Transport:     cfg.Transport,
			Timeout:       postTimeout,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		sent: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_notifications_sent_total", Help: "Alerts that an Alertmanager has taken, repeats included.",
		}),
		failed: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_notification_failures_total", Help: "Requests that an Alertmanager did not take. They are tried again.",
		}),
	}
}

// Destinations returns the URLs of a tenant's Alertmanagers.
func (c *Client) Destinations(tenant string) []string {
	if own := c.cfg.TenantURLs(tenant); len(own) > 0 {
		return own
	}
	return c.cfg.URLs
}

// Post sends a tenant's alerts to one Alertmanager, and returns nil if it took them all.
func (c *Client) Post(ctx context.Context, destination, tenant string, alerts []Alert) error {
	status, err := c.post(ctx, destination, tenant, c.encode(tenant, alerts, false))
	if status == http.StatusBadRequest {
		// Alertmanager before 0.27, and later ones in classic mode, refuse names like service.name.
		_, err = c.post(ctx, destination, tenant, c.encode(tenant, alerts, true))
	}
	if err != nil {
		c.failed.Inc()
		return err
	}
	c.sent.Add(float64(len(alerts)))
	return nil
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
	request.Header.Set("X-Scope-OrgID", tenant)
	// Errors are logged, and the user, path and query of an address may all be credentials.
	shown := target.Scheme + "://" + target.Host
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
		return response.StatusCode, fmt.Errorf("%s answered %s: %s", shown, response.Status, bytes.TrimSpace(reply))
	}
	return response.StatusCode, nil
}

type postable struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
}

func (c *Client) encode(tenant string, alerts []Alert, classicNames bool) []postable {
	list := make([]postable, len(alerts))
	for i, a := range alerts {
		ls := toMap(a.Labels, classicNames)
		// Routes trust the tenant label, so a tenant's own must not take its place.
		if own, ok := ls["tenant"]; ok && own != tenant {
			ls["exported_tenant"] = own
		}
		ls["tenant"] = tenant
		list[i] = postable{
			Labels: ls, Annotations: toMap(a.Annotations, classicNames), GeneratorURL: c.cfg.Link,
			StartsAt: time.UnixMilli(a.StartsAt).UTC(), EndsAt: time.UnixMilli(a.EndsAt).UTC(),
		}
	}
	return list
}

func toMap(ls series.Labels, classicNames bool) map[string]string {
	m := map[string]string{}
	for name, value := range ls.All() {
		key := string(name)
		if classicNames {
			key = strings.ReplaceAll(model.EscapeName(key, model.UnderscoreEscaping), ":", "_")
		}
		m[key] = string(value)
	}
	return m
}
