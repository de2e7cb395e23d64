//go:build slow

package cluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// endure floods only the first node of three, until the watermark of a tenant that uses only the other two has passed a
// moment well into the flood. It stands still while any node sends no heartbeats.
func (c *watchedCluster) endure(t *testing.T, clients int, send func(ctx context.Context) int) {
	honest := c.tenant(t, "honest", "write", "read")
	decode[any](t, call("PUT", c.url()+"/admin/tenants/honest", `{"lateness_seconds": 1}`, bearer(adminToken)...))
	awaitWatermark := func(past time.Time, limit time.Duration) {
		for began := time.Now(); ; time.Sleep(500 * time.Millisecond) {
			a := call("POST", c.nodes[1].URL+"/api/v2/write", "load,host=a value=1", bearer(honest)...)
			require.Equal(t, http.StatusNoContent, a.status, a.body)
			a = call("GET", c.nodes[2].URL+"/api/v1/watermark", "", bearer(honest)...)
			if decode[struct{ Watermark float64 }](t, a).Watermark > float64(past.Unix()) {
				return
			}
			require.Less(t, time.Since(began), limit, "another tenant's watermark was held: %s", a.body)
		}
	}
	for _, n := range c.nodes[1:] {
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusNoContent, call("POST", n.URL+"/api/v2/write", "load,host=a value=1", bearer(honest)...).status)
		})
	}
	awaitWatermark(time.Now(), waitLimit)

	ctx, cancel := context.WithCancel(t.Context())
	wait := sendWithoutPause(ctx, clients, func(int) int { return send(ctx) })
	defer func() {
		cancel()
		t.Logf("the flood got %v", wait())
	}()
	awaitWatermark(time.Now().Add(20*time.Second), time.Minute)
}

// Each request is a hundred bytes. Its lines have no points, so no rate limit applies.
func TestAFloodOfBadLinesHoldsNoOtherTenant(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 3, 4096)
	token := c.tenant(t, "culprit", "write")
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	require.NoError(t, err)
	body := string(encoder.EncodeAll(bytes.Repeat([]byte("x\n"), (1<<20-4096)/2), nil))
	client := floodClient(t)
	c.endure(t, 400, func(ctx context.Context) int {
		return statusOfRequest(ctx, client, "POST", c.url()+"/api/v2/write", body, bearer(token, "Content-Encoding", "zstd")...)
	})
}

func TestAStrangerWhoLoadsTheUIHoldsNoTenant(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 3, 4096)
	script := regexp.MustCompile(`/assets/index-[^"]*\.js`).FindString(call("GET", c.url()+"/", "").body)
	require.NotEmpty(t, script, "the program must have its UI built in")
	client := floodClient(t)
	c.endure(t, 1000, func(ctx context.Context) int {
		// The pause keeps a flood that is answered promptly from taking the processors of the tests beside this one.
		defer time.Sleep(time.Second / 2)
		return statusOfRequest(ctx, client, "GET", c.url()+script, "", "Accept-Encoding", "gzip")
	})
}

// There is no load balancer. The flood comes from 127.0.0.2, where one tenant keeps a connection open with a token that
// may only read. Another tenant, at 127.0.0.1, loses a host during the flood, and must be paged for it.
func TestAFloodOfHandshakesHoldsNoTenantAtAnotherAddress(t *testing.T) {
	t.Parallel()
	if knownbug.OpenByChance(t, "X6", "no page for 2 minutes") {
		return
	}
	loseAHostDuringAFlood(t, *handshakers)
}

// These clients keep the node signing without a pause too, but it can serve each of them well within a second.
func TestAFewClientsThatRepeatHandshakesHoldNoTenant(t *testing.T) {
	t.Parallel()
	loseAHostDuringAFlood(t, 30)
}

func loseAHostDuringAFlood(t *testing.T, clients int) {
	n := startHTTPS(t, clustertest.Binary(t), "GOMAXPROCS=2", "TIDEMARK_MEMORY=2GiB", "TIDEMARK_ADMIN_TOKEN="+adminToken)
	elsewhere := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	transport := n.client.Transport.(*http.Transport).Clone()
	transport.DialContext = elsewhere.DialContext
	defer transport.CloseIdleConnections()
	tokenOf := func(tenant, settings string) string {
		n.must(t, n.client, adminToken, "PUT", "/admin/tenants/"+tenant, settings)
		return decode[issued](t, n.must(t, n.client, adminToken, "POST", "/admin/tokens", `{"tenant": "`+tenant+`", "scopes": ["write", "read", "rules"]}`)).Token
	}
	honest, confirming := tokenOf("honest", `{"lateness_seconds": 3, "confirm_seconds": 0}`), tokenOf("confirming", `{"lateness_seconds": 3}`)
	culprit := decode[issued](t, n.must(t, n.client, adminToken, "POST", "/admin/tokens", `{"tenant": "culprit", "scopes": ["read"]}`)).Token
	n.must(t, &http.Client{Transport: transport}, culprit, "GET", "/api/v1/status/buildinfo", "")

	scrape := func(hosts ...string) {
		time.Sleep(500 * time.Millisecond)
		var lines strings.Builder
		for _, host := range hosts {
			fmt.Fprintf(&lines, "load,host=%s value=1 %d\n", host, time.Now().UnixMilli())
		}
		for _, token := range []string{honest, confirming} {
			n.must(t, n.client, token, "POST", "/api/v2/write?precision=ms", lines.String())
		}
	}
	for range 10 {
		scrape("a", "b")
	}
	for _, token := range []string{honest, confirming} {
		n.must(t, n.client, token, "POST", "/prometheus/config/v1/rules/n",
			`{name: g, interval: 1s, rules: [{alert: Dead, expr: 'absent_over_time(load_value{host="b"}[5s])'}]}`)
	}
	for range 10 {
		scrape("a", "b")
	}

	ctx, cancel := context.WithCancel(t.Context())
	wait := replayFrom(ctx, elsewhere, clients, n.address, clientHello(t))
	defer wait()
	defer cancel()
	for range 16 {
		scrape("a", "b")
	}

	// A sender at the other address that must connect again gets through.
	fresh := n.client.Transport.(*http.Transport).Clone()
	fresh.DisableKeepAlives = true
	n.must(t, &http.Client{Transport: fresh}, honest, "GET", "/api/v1/watermark", "")
	scrape("a", "b")

	died := time.Now()
	awaitPage := func(token string, confirmation time.Duration) {
		for !strings.Contains(n.must(t, n.client, token, "GET", "/api/v1/alerts", "").body, `"Dead"`) {
			if time.Since(died) > confirmation+2*time.Minute {
				t.Fatalf("no page for 2 minutes, where 9 s are usual, beyond a confirmation of %v: %s",
					confirmation, n.must(t, n.client, token, "GET", "/api/v1/watermark", "").body)
			}
			scrape("a")
		}
		t.Logf("the page came %.1f s after the host died", time.Since(died).Seconds())
	}
	awaitPage(honest, 0)
	awaitPage(confirming, 90*time.Second) // The default adds a retry horizon to the lateness.
}

// must makes a request that has to succeed.
func (n httpsNode) must(t *testing.T, client *http.Client, token, method, path, body string) answer {
	req, err := http.NewRequest(method, "https://"+n.address+path, strings.NewReader(body))
	require.NoError(t, err)
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := client.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	require.Equal(t, 2, resp.StatusCode/100, string(text))
	return answer{resp.StatusCode, resp.Header, string(text)}
}

// replayFrom has so many clients send one TLS hello again and again, and returns a function that waits for them.
func replayFrom(ctx context.Context, dialer *net.Dialer, clients int, address string, hello []byte) (wait func() map[int]int) {
	return sendWithoutPause(ctx, clients, func(int) int {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err != nil {
			return 0
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		_, _ = conn.Write(hello)
		size, _ := conn.Read(make([]byte, 1))
		return size
	})
}

// The hostile tenant has no data, and asks one query for each core.
func TestAFewQueriesThatAreSlowToPlanStopNoOtherTenant(t *testing.T) {
	t.Parallel()
	const cores = 2
	c := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 8, Env: []string{fmt.Sprint("GOMAXPROCS=", cores)}})
	base := c.Nodes[0].URL
	require.Equal(t, http.StatusOK, call("PUT", base+"/admin/tenants/victim", `{"lateness_seconds": 1}`).status)
	write := func(value int, at int64) {
		var lines strings.Builder
		for host := range 20_000 {
			fmt.Fprintf(&lines, "load,host=%d value=%d %d\n", host, value, at)
		}
		eventually(t, func(t *assert.CollectT) {
			a := call("POST", base+"/api/v2/write?precision=ms", lines.String(), "X-Scope-OrgID", "victim")
			require.Equal(t, http.StatusNoContent, a.status, a.body)
		})
	}
	write(0, time.Now().UnixMilli())
	rule := `{name: g, interval: 1s, rules: [{alert: High, expr: sum(load_value) > 0}]}`
	require.Equal(t, http.StatusAccepted, call("POST", base+"/prometheus/config/v1/rules/n", rule, "X-Scope-OrgID", "victim").status)
	dashboard := func() answer {
		return call("GET", base+"/api/v1/query?timeout=10s&query=count(load_value)", "", "X-Scope-OrgID", "victim")
	}
	require.Equal(t, http.StatusOK, dashboard().status)

	// It is within query_length and regex_size. It takes most of an hour if the pattern is parsed again for each minus sign.
	hostile := strings.Repeat("-", 4900) + `(sort(m) + label_replace(m, "a", "b", "c", "(?i)` + strings.Repeat("[B-𞥃]", 180) + `"))`
	for range cores {
		go func() {
			client := http.Client{Timeout: 15 * time.Second}
			if resp, err := client.PostForm(base+"/api/v1/query", url.Values{"query": {hostile}, "timeout": {"15s"}}); err == nil {
				_, _ = io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
			}
		}()
	}
	time.Sleep(20 * time.Second) // Their time is up, and their clients have gone.

	write(1, time.Now().UnixMilli())
	for range 3 {
		a := dashboard()
		assert.Equal(t, http.StatusOK, a.status, a.body)
	}
	assert.Eventually(t, func() bool {
		return strings.Contains(call("GET", base+"/api/v1/alerts", "", "X-Scope-OrgID", "victim").body, "High")
	}, time.Minute, time.Second, "the other tenant's alert has not fired")

	// On a fast machine the other tenant's queries count as small, and get through beside a core that is taken.
	stacks := call("GET", base+"/debug/pprof/goroutine?debug=1", "")
	require.Equal(t, http.StatusOK, stacks.status)
	assert.False(t, strings.Contains(stacks.body, "internal/query/plan."), "a query is still being planned, long after its timeout")
}
