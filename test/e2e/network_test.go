//go:build e2e

package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

var outage = flag.Duration("outage", 0, "how long the network faults last, at the default retry horizon; 0 means 20s, at a horizon of 20s")

const (
	customerCount = 6
	agentsEach    = 4
	customerRules = `
name: hosts
interval: 5s
rules:
- {alert: Hot, expr: 'max_over_time(cpu_load[8s]) > 0'}
- {alert: Silent, expr: 'absent_over_time(cpu_load[12s])'}`
)

// customers are six tenants whose agents write through HAProxy into three nodes, and the pages that they have had.
type customers struct {
	*localcluster.Cluster
	t           *testing.T
	balancer    string // its address
	stopHAProxy func()
	lasts       time.Duration
	hot, dead   [customerCount]atomic.Bool
	failures    atomic.Int64

	mu     sync.Mutex
	delays map[string][]time.Duration // by "TENANT ALERT", one for each time that it has begun to fire
	seen   map[string]bool
	// excused counts, by "TENANT RULE", the silences that may yet bring one TidemarkSourceSilent each. Any more are pages.
	excused map[string]int
}

// startCustomers returns once every agent has been writing for long enough to be missed. args gives node i further flags.
func startCustomers(t *testing.T, args func(i int, balancerURL, pagerURL string) []string) *customers {
	c := &customers{t: t, balancer: localcluster.FreeAddress(), lasts: *outage, delays: map[string][]time.Duration{}, seen: map[string]bool{}}
	horizon := 90 * time.Second
	if c.lasts == 0 {
		horizon = 20 * time.Second
		c.lasts = horizon
	}
	pager := httptest.NewServer(c)
	t.Cleanup(pager.Close)
	c.Cluster = clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16, Args: func(i int) []string { return args(i, "http://"+c.balancer, pager.URL) }})
	c.request("PUT", c.Nodes[0].URL+"/admin/tenants/_default", "", fmt.Sprintf(`{"retry_horizon_seconds": %g}`, horizon.Seconds()))
	c.stopHAProxy = startHAProxyAt(t, c.Cluster, c.balancer)

	var agents sync.WaitGroup
	t.Cleanup(agents.Wait)
	for tenant := range customerCount {
		for host := range agentsEach {
			agents.Go(func() { c.runAgent(t.Context(), tenant, host, horizon*2/3) })
		}
	}
	time.Sleep(30 * time.Second)
	for tenant := range customerCount {
		c.request("POST", c.Nodes[0].URL+"/prometheus/config/v1/rules/e2e", tenantName(tenant), customerRules)
	}
	time.Sleep(5 * time.Second)
	return c
}

func tenantName(i int) string { return fmt.Sprint("customer-", i) }

func send(ctx context.Context, method, url, tenant, body string) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("X-Scope-OrgID", tenant)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s %s: %s", method, url, response.Status)
	}
	return nil
}

func (c *customers) request(method, url, tenant, body string) {
	require.NoError(c.t, send(c.t.Context(), method, url, tenant, body))
}

// runAgent measures every 5 s, however long sending takes, and keeps what it could not send for its next attempt.
func (c *customers) runAgent(ctx context.Context, tenant, host int, longestBackoff time.Duration) {
	const every = 5 * time.Second
	points := make(chan string, 1000)
	go func() {
		defer close(points)
		for wait := rand.N(every); clock.Sleep(ctx, wait); wait = every {
			load := 0
			if host == 0 && c.hot[tenant].Load() {
				load = 1
			}
			if !c.dead[tenant].Load() {
				points <- fmt.Sprintf("cpu,host=h%d load=%d %d\n", host, load, time.Now().UnixNano())
			}
		}
	}()
	for unsent := range points {
		for backoff := every; ctx.Err() == nil; backoff = min(2*backoff, longestBackoff) {
			for len(points) > 0 {
				unsent += <-points
			}
			if send(ctx, "POST", "http://"+c.balancer+"/api/v2/write", tenantName(tenant), unsent) == nil {
				break
			}
			c.failures.Add(1)
			clock.Sleep(ctx, backoff)
		}
	}
}

func (c *customers) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var alerts []page
	_ = json.NewDecoder(r.Body).Decode(&alerts)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range alerts {
		name := a.Labels["tenant"] + " " + a.Labels["alertname"]
		if spell := fmt.Sprint(a.Labels, a.StartsAt); !c.seen[spell] && !slices.Contains([]string{"TidemarkAlertsDelayed", "Always"}, a.Labels["alertname"]) {
			c.seen[spell] = true
			if rule := a.Labels["tenant"] + " " + a.Labels["tidemark_alert"]; a.Labels["alertname"] == "TidemarkSourceSilent" && c.excused[rule] > 0 {
				c.excused[rule]--
				continue
			}
			c.delays[name] = append(c.delays[name], time.Since(a.StartsAt).Round(time.Second/10))
		}
	}
}

// silence stops the load balancer. Each of the tenants may be told once for each rule that its senders are silent.
func (c *customers) silence(tenants []string, rules ...string) {
	c.mu.Lock()
	c.excused = map[string]int{}
	for _, tenant := range tenants {
		for _, rule := range rules {
			c.excused[tenant+" "+rule] = 1
		}
	}
	c.mu.Unlock()
	c.stopHAProxy()
}

// breach makes one host of each tenant hot for a moment.
func (c *customers) breach() {
	for _, hot := range []bool{true, false} {
		for tenant := range c.hot {
			c.hot[tenant].Store(hot)
		}
		time.Sleep(8 * time.Second)
	}
}

// expectPages waits until all rules have been evaluated up to the present. Each tenant
// must then have had one page for its breach, and only the given others.
func (c *customers) expectPages(others ...string) {
	want, now := others, float64(time.Now().Unix())
	for tenant := range customerCount {
		want = append(want, tenantName(tenant)+" Hot")
		await(c.t, "the rules to catch up", func() bool {
			request, _ := http.NewRequest("GET", c.Nodes[2].URL+"/api/v1/rules", nil)
			request.Header.Set("X-Scope-OrgID", tenantName(tenant))
			response, err := http.DefaultClient.Do(request)
			require.NoError(c.t, err)
			defer response.Body.Close()
			var answer struct{ Data struct{ Groups []group } }
			_ = json.NewDecoder(response.Body).Decode(&answer)
			return len(answer.Data.Groups) == 1 && answer.Data.Groups[0].Tidemark.EvaluatedThrough > now
		})
	}
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.t.Logf("from a window's end to its page: %v; failed writes: %d", c.delays, c.failures.Load())
	}()
	var got []string
	await(c.t, "the pages", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		got = nil
		for name, delays := range c.delays {
			got = append(got, slices.Repeat([]string{name}, len(delays))...)
		}
		return len(got) >= len(want)
	})
	require.ElementsMatch(c.t, want, got)
}

func (c *customers) awaitStatus(text string) {
	await(c.t, "tidemark status to say "+text, func() bool {
		output, _ := exec.Command(c.Nodes[2].Command[0], "status", "--url", c.Nodes[2].URL).CombinedOutput()
		return strings.Contains(string(output), text)
	})
}

func withPager(_ int, _, pagerURL string) []string { return []string{"--alertmanager", pagerURL} }

// One tenant's agents die at the start, and the others carry on until the load balancer stops.
func TestNoFalsePageWhileTheLoadBalancerIsDown(t *testing.T) {
	t.Parallel()
	for name, args := range map[string]func(int, string, string) []string{
		"with --external-url": func(_ int, balancerURL, pagerURL string) []string {
			return []string{"--alertmanager", pagerURL, "--external-url", balancerURL}
		},
		"without": withPager,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCustomers(t, args)
			c.dead[0].Store(true)
			await(t, "the notice for the dead tenant", func() bool {
				c.mu.Lock()
				defer c.mu.Unlock()
				return len(c.delays) > 0
			})
			c.dead[0].Store(false)
			time.Sleep(10 * time.Second)

			var all []string
			for tenant := range customerCount {
				all = append(all, tenantName(tenant))
			}
			c.silence(all, "Hot", "Silent")
			back := time.After(c.lasts)
			c.breach()
			<-back
			startHAProxyAt(t, c.Cluster, c.balancer)
			c.expectPages(tenantName(0)+" TidemarkSourceSilent", tenantName(0)+" Silent")
		})
	}
}

func TestACutLinkIsRoutedRound(t *testing.T) {
	t.Parallel()
	c := startCustomers(t, withPager)
	a, b := c.Nodes[0], c.Nodes[1]
	c.request("POST", a.URL+"/admin/faults", "", fmt.Sprintf(`{"cut_peers": [%q], "seconds": 3600}`, b.ID()))
	cut := time.Now()
	for _, n := range c.Nodes {
		await(t, "a write and a complete answer at "+n.Name, func() bool {
			status, _ := call("GET", n.URL+"/api/v1/query?partial_response=false&query=cpu_load", "")
			return status == http.StatusOK && send(t.Context(), "POST", n.URL+"/api/v2/write", "default", wideWrite()) == nil
		})
	}
	t.Logf("every node had taken a write %v after the cut", time.Since(cut).Round(time.Second/10))
	c.breach()
	c.awaitStatus(fmt.Sprintf("%s cannot reach node %s, and goes through %s", a.URL, b.URL, c.Nodes[2].URL))
	c.expectPages()
}

// wideWrite has series in all of a tenant's partitions.
func wideWrite() (lines string) {
	for i := range 100 {
		lines += fmt.Sprintf("cpu,host=h%d load=0\n", i)
	}
	return lines
}

// Two nodes of three have an address that takes connections and never answers.
func TestPagesGoThroughTheNodeThatReachesAlertmanager(t *testing.T) {
	t.Parallel()
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer mute.Close()
	c := startCustomers(t, func(i int, _, pagerURL string) []string {
		if i < 2 {
			pagerURL = "http://" + mute.Addr().String()
		}
		return []string{"--alertmanager", pagerURL}
	})
	c.breach()
	c.expectPages()
	// The third node may lead the rules of all six customers, but not those of so many more tenants.
	for i := range 20 {
		c.request("POST", c.Nodes[0].URL+"/prometheus/config/v1/rules/e2e", fmt.Sprint("other-", i),
			"{name: always, interval: 5s, rules: [{alert: Always, expr: vector(1)}]}")
	}
	c.awaitStatus(fmt.Sprintf("cannot reach Alertmanager http://%s, and goes through %s", mute.Addr(), c.Nodes[2].URL))
}
