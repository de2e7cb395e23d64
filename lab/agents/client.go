package agents

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/lab/fleet"
)

// ClientConfig says where points go.
type ClientConfig struct {
	// URLs are the addresses of remote write, one for each node, such as
	// http://127.0.0.1:9400/api/v1/write. See Expand for what they may contain.
	URLs []string
	// Connections bounds those open to all the nodes together, and so the requests under way. The default is as many as
	// the process can bear. The wait for one counts in a Reply's times, but not against its timeout.
	Connections int
	// Front, unless it is empty, is the host that the senders write to. Their requests then say so, and each whose it
	// is, as if a load balancer had passed them on. Without it, a node can tell that it was written to directly.
	Front string
	// Token is sent as a bearer token, if it is not empty.
	Token string
	// TLS, unless nil, says which certificates to trust.
	TLS *tls.Config
	// GRPC has the nodes' addresses for that Format, beside URLs.
	GRPC []string
	// Transport replaces the network. A request then counts as Sent once it reports WroteHeaders.
	Transport http.RoundTripper
}

// A Client is the network between senders and nodes: a pool of connections, and a load
// balancer that takes the nodes in turn. It is safe for concurrent use.
type Client struct {
	cfg      ClientConfig
	balancer *balancer
	outage   atomic.Bool
	encoders sync.Pool
	pool     *pool
	grpc     *grpcTransport
	tokens   sync.Map // by *fleet.Tenant
}

// NewClient returns a Client that takes every node to be up. There must be a URL.
func NewClient(cfg ClientConfig) *Client {
	return &Client{
		cfg: cfg, balancer: newBalancer(len(cfg.URLs), cmp.Or(cfg.Connections, mostConnections())),
		pool: &pool{trust: cfg.TLS, idle: map[string][]*conn{}}, grpc: newGRPCTransport(cfg.TLS),
		encoders: sync.Pool{New: func() any { return NewEncoder() }},
	}
}

// Queued counts the requests that found no connection free. They waited here, as real agents would not have.
func (c *Client) Queued() int64 { return c.balancer.queued.Load() }

// Close closes the idle connections.
func (c *Client) Close() {
	c.pool.close()
	c.grpc.close()
}

// SetToken has a tenant's senders use a token of their own.
func (c *Client) SetToken(t *fleet.Tenant, token string) { c.tokens.Store(t, token) }

// Expand replaces {tenant} in a URL with the tenant's ID, and {n} with its number.
func Expand(url string, t *fleet.Tenant) string {
	if !strings.Contains(url, "{") {
		return url
	}
	return strings.ReplaceAll(strings.ReplaceAll(url, "{tenant}", t.ID), "{n}", strconv.Itoa(t.Number))
}

// Pick returns the next node that is up, or just the next if none is.
func (c *Client) Pick() (node int) { return c.balancer.pick() }

// Wants reports whether a node should be sent a request whose turn has come to it.
func (c *Client) Wants(node int) bool { return node >= len(c.cfg.URLs) || c.balancer.wants(node) }

// Route returns the node for a request that is no write, once that has waited as long as a write would have. The nodes'
// probes come this way, so a queue here is no secret to them.
func (c *Client) Route(ctx context.Context) (node int, up bool) {
	node, err := c.balancer.acquire(ctx, Balanced, func() {})
	if err == nil {
		c.balancer.release(node)
	}
	return node, err == nil && !c.outage.Load()
}

// SetOutage takes the balancer down, or brings it back. Meanwhile it passes on no request and checks no node.
func (c *Client) SetOutage(down bool) { c.outage.Store(down) }

// Watch is the balancer's health check. It asks each node's URL every second until ctx ends, and the balancer avoids the
// nodes that did not answer 200 within a second. It ends the requests under way to one that has failed five times in a row,
// as deploy/haproxy.cfg does, and follows the weights of the nodes that give one.
func (c *Client) Watch(ctx context.Context, readyURLs []string) {
	probe := &http.Client{Timeout: time.Second, Transport: &http.Transport{TLSClientConfig: c.cfg.TLS}}
	defer probe.CloseIdleConnections()
	get := func(url string) (body string, ok bool) {
		resp, err := probe.Get(url)
		if err != nil {
			return "", false
		}
		defer resp.Body.Close()
		text, _ := io.ReadAll(resp.Body) // The status is the answer.
		return string(text), resp.StatusCode == http.StatusOK
	}
	var wg sync.WaitGroup
	for node, url := range readyURLs {
		wg.Go(func() {
			percent, failures := 100, 0
			for Sleep(ctx, time.Second) {
				if c.outage.Load() {
					continue
				}
				_, up := get(url)
				if base, isTidemarks := strings.CutSuffix(url, "/-/ready"); up && isTidemarks {
					text, _ := get(base + "/-/weight")
					_, _ = fmt.Sscanf(text, "%d%%", &percent) // Without an answer, the last one holds.
				}
				c.balancer.setHealth(node, up, float64(percent)/100)
				if failures++; up {
					failures = 0
				} else if failures == dropAfter {
					c.balancer.endSessions(node)
				}
			}
		})
	}
	wg.Wait()
}

// A Request is one remote write call.
type Request struct {
	Tenant   *fleet.Tenant
	Body     []byte      // from an Encoder
	Header   http.Header // says what the Body is instead, if it is not remote write 1.0
	Path     string      // unless empty, replaces that of the node's URL
	Agent    string      // the User-Agent
	Backfill bool
	Timeout  time.Duration

	open *openAttempt // if set, is told how far the request has got
}

// A Reply is what came of a Request.
type Reply struct {
	Node         int
	Began, Ended time.Time
	Sent         time.Time // when its first bytes were handed to the kernel; zero if none were
	Status       int       // 0 if no answer came
	Message      string    // the start of a refusal's body, or why no answer came
	RetryAfter   time.Duration
	Queued       time.Duration // how long it waited for a connection, as a real agent would not have

	open *openAttempt // the Request's
}

// Acknowledged reports whether the node took the points.
func (r Reply) Acknowledged() bool { return r.Status/100 == 2 }

// Post makes one attempt at one node, which may be Balanced.
func (c *Client) Post(ctx context.Context, node int, r Request) Reply {
	reply := Reply{Began: time.Now(), open: r.open}
	queued := false
	node, err := c.balancer.acquire(ctx, node, func() {
		queued = true
		r.open.noteQueued()
	})
	if reply.Node = node; queued {
		reply.Queued = time.Since(reply.Began)
	}
	if err != nil {
		reply.Ended, reply.Message = time.Now(), err.Error()
		return reply
	}
	defer c.balancer.release(node)
	r.open.noteNode(node)
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	defer context.AfterFunc(c.balancer.sessions(node), cancel)()
	if err := c.post(ctx, r, &reply); err != nil {
		reply.Ended = time.Now()
		reply.Message = err.Error()
	}
	return reply
}

// read takes a node's answer. It fails if the body broke off.
func (r *Reply) read(resp *http.Response) error {
	defer resp.Body.Close()
	r.Ended = time.Now()
	r.Status = resp.StatusCode
	if seconds, err := strconv.Atoi(resp.Header.Get("Retry-After")); err == nil {
		r.RetryAfter = time.Duration(seconds) * time.Second
	}
	if resp.ContentLength == 0 {
		return nil
	}
	body, err := io.ReadAll(resp.Body)
	r.Message = string(bytes.TrimSpace(body[:min(len(body), 4096)]))
	return err
}

func (c *Client) post(ctx context.Context, r Request, reply *Reply) error {
	if c.outage.Load() {
		return errors.New("the load balancer is down")
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, Expand(c.cfg.URLs[reply.Node], r.Tenant), bytes.NewReader(r.Body))
	if err != nil {
		return err
	}
	req.Header = http.Header{
		"Content-Type":                      {"application/x-protobuf"},
		"Content-Encoding":                  {"snappy"},
		"X-Prometheus-Remote-Write-Version": {"0.1.0"},
		"X-Scope-Orgid":                     {r.Tenant.ID},
		"User-Agent":                        {r.Agent},
	}
	if c.cfg.Front != "" {
		sender := crc32.ChecksumIEEE([]byte(r.Agent))
		req.Header.Set("X-Forwarded-Host", c.cfg.Front)
		req.Header.Set("X-Forwarded-For", netip.AddrFrom4([4]byte{10, byte(sender >> 16), byte(sender >> 8), byte(sender)}).String())
	}
	maps.Copy(req.Header, r.Header)
	req.URL.Path = cmp.Or(r.Path, req.URL.Path)
	if r.Backfill {
		req.Header.Set("X-Tidemark-Backfill", "true")
	}
	if token, own := c.tokens.Load(r.Tenant); own {
		req.Header.Set("Authorization", "Bearer "+token.(string))
	} else if c.cfg.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.cfg.Token)
	}
	transport := c.cfg.Transport
	if r.Path == protocols[GRPC].path {
		transport, req.URL.Host = c.grpc, c.cfg.GRPC[reply.Node]
		req.Header.Del("Content-Encoding")
	}
	if transport == nil {
		return c.pool.exchange(req, reply)
	}
	var sent atomic.Pointer[time.Time]
	trace := &httptrace.ClientTrace{WroteHeaders: func() {
		now := time.Now()
		sent.Store(&now)
		r.open.noteSent(now)
	}}
	resp, err := transport.RoundTrip(req.WithContext(httptrace.WithClientTrace(ctx, trace)))
	if at := sent.Load(); at != nil {
		reply.Sent = *at
	}
	if err == nil {
		_ = reply.read(resp) // The status is the answer.
	}
	return err
}

func (c *Client) encode(scrapes []fleet.Scrape) []byte { return c.Encode(scrapes, nil) }

// Encode returns the body of a request with the scrapes' points of some slots, or of all if slots is nil.
func (c *Client) Encode(scrapes []fleet.Scrape, slots []fleet.Slot) []byte {
	e := c.encoders.Get().(*Encoder)
	defer c.encoders.Put(e)
	e.only = slots
	e.AddScrapes(scrapes)
	return e.Finish()
}

func (c *Client) encodePoints(points []point) []byte {
	e := c.encoders.Get().(*Encoder)
	defer c.encoders.Put(e)
	e.addPoints(points)
	return e.Finish()
}

// Sleep waits for d, and reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return false
	case <-timer.C:
		return ctx.Err() == nil
	}
}
