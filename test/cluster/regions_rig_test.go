package cluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// startRegion starts a cluster that asks for tokens.
func startRegion(t *testing.T, nodes, partitions int, args ...string) *localcluster.Cluster {
	args = append(args, "--admin-token", adminToken, "--cluster-secret", "a-secret-shared-by-the-nodes")
	return clustertest.Start(t, localcluster.Config{Nodes: nodes, Partitions: partitions, Args: func(int) []string { return args }})
}

// A switchboard passes requests on to the running nodes of a cluster, as a load balancer or a link between regions does.
type switchboard struct {
	*httptest.Server
	// to is nil while it is cut.
	to atomic.Pointer[localcluster.Cluster]
}

func startSwitch(t *testing.T, to *localcluster.Cluster) *switchboard {
	g := new(switchboard)
	g.to.Store(to)
	var turn atomic.Int64
	g.Server = httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			if c := g.to.Load(); c != nil {
				if up := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *localcluster.Node) bool { return !n.Running() }); len(up) > 0 {
					target, _ := url.Parse(up[int(turn.Add(1))%len(up)].URL)
					r.SetURL(target)
				}
			}
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	})
	t.Cleanup(g.Close)
	return g
}

// An account is one tenant of one cluster, as an administrator reaches it.
type account struct {
	t       *testing.T
	url, id string
}

func (a account) call(method, path, body string, headers ...string) answer {
	return call(method, a.url+path, body, bearer(adminToken, append(headers, "X-Scope-OrgID", a.id)...)...)
}

// must repeats a request until it is taken or refused for good.
func (a account) must(method, path, body string, headers ...string) (got answer) {
	a.t.Helper()
	eventually(a.t, func(t *assert.CollectT) {
		got = a.call(method, path, body, headers...)
		require.NotContains(t, []int{0, 429, 502, 503}, got.status, got.body)
	})
	require.Equal(a.t, 2, got.status/100, got.body)
	return got
}

func (a account) write(series ...prompb.TimeSeries) {
	a.t.Helper()
	a.must("POST", "/api/v1/write", remoteWrite(series...), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
}

func (a account) export(body string) {
	a.t.Helper()
	a.must("POST", "/v1/metrics", body, "Content-Type", "application/json")
}

type regionAnswer struct {
	Data     struct{ Result []json.RawMessage }
	Warnings []string
	Tidemark struct{ Complete bool }
}

// ask returns the series in order.
func (a account) ask(t require.TestingT, expr string, at time.Time) (series []string, got regionAnswer) {
	query := url.Values{"query": {expr}, "time": {fmt.Sprintf("%.3f", float64(at.UnixMilli())/1000)}}
	got = decode[regionAnswer](t, a.call("GET", "/api/v1/query?"+query.Encode(), ""))
	for _, s := range got.Data.Result {
		series = append(series, string(s))
	}
	slices.Sort(series)
	return series, got
}

// awaitSame waits until both have the same complete answers and warnings. The answers must not be empty.
func (a account) awaitSame(other account, at time.Time, exprs ...string) {
	a.t.Helper()
	for _, expr := range exprs {
		eventually(a.t, func(t *assert.CollectT) {
			want, control := other.ask(t, expr, at)
			got, own := a.ask(t, expr, at)
			require.True(t, own.Tidemark.Complete, own.Warnings)
			require.Equal(t, control.Warnings, own.Warnings, expr)
			require.NotEmpty(t, want, expr)
			require.Equal(t, want, got, expr)
		})
	}
}

type standbyStatus struct {
	From    string
	Tenants []struct {
		Tenant, State string
		AsOf          float64 `json:"as_of"`
	}
}

// awaitCopied waits until the standby says that it has all that was acknowledged before the call.
func (a account) awaitCopied() {
	a.t.Helper()
	now := float64(time.Now().UnixMilli()) / 1000
	eventually(a.t, func(t *assert.CollectT) {
		got := a.call("GET", "/admin/standby", "")
		for _, s := range decode[standbyStatus](t, got).Tenants {
			if s.Tenant == a.id && s.AsOf > now {
				return
			}
		}
		require.Fail(t, "it has not been copied", got.body)
	})
}

func seriesAt(at time.Time, v float64, labels ...string) prompb.TimeSeries {
	s := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: v}}}
	for pair := range slices.Chunk(append([]string{"__name__"}, labels...), 2) {
		s.Labels = append(s.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
	}
	return s
}

// A fleet's hosts each report up and hot five times a second to some addresses, and keep what one has not taken.
type fleet struct {
	mu        sync.Mutex
	dead, hot map[string]bool
}

var fleetHosts = []string{"a", "b", "c", "d"}

func (f *fleet) set(which map[string]bool, host string, is bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	which[host] = is
}

// startFleet takes a token for each address.
func startFleet(t *testing.T, tokens map[string]string) *fleet {
	f := &fleet{dead: map[string]bool{}, hot: map[string]bool{}}
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	var queues []chan []prompb.TimeSeries
	for address, token := range tokens {
		queue := make(chan []prompb.TimeSeries, 1<<16)
		queues = append(queues, queue)
		senders.Go(func() {
			for series := range queue {
				for len(queue) > 0 {
					series = slices.Concat(series, <-queue)
				}
				for t.Context().Err() == nil && post(address, remoteWrite(series...), bearer(token)...).status/100 != 2 {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	senders.Go(func() {
		// A machine that stalls makes points late, and leaves none out.
		for at := time.Now(); t.Context().Err() == nil; at = at.Add(200 * time.Millisecond) {
			time.Sleep(time.Until(at))
			series := f.scrape(at)
			for _, queue := range queues {
				queue <- series
			}
		}
		for _, queue := range queues {
			close(queue)
		}
	})
	return f
}

func (f *fleet) scrape(at time.Time) (series []prompb.TimeSeries) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, host := range fleetHosts {
		if heat := map[bool]float64{true: 1}[f.hot[host]]; !f.dead[host] {
			series = append(series, seriesAt(at, 1, "up", "host", host), seriesAt(at, heat, "hot", "host", host))
		}
	}
	return series
}

// pagesOf leaves out Tidemark's own notices, which depend on how slow the machine is.
func pagesOf(h *webhook) []string {
	return slices.Sorted(slices.Values(slices.DeleteFunc(h.history(), func(line string) bool { return strings.Contains(line, " Tidemark") })))
}
