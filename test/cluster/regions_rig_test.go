package cluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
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

func seriesAt(at time.Time, v float64, labels ...string) prompb.TimeSeries {
	s := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: v}}}
	for pair := range slices.Chunk(append([]string{"__name__"}, labels...), 2) {
		s.Labels = append(s.Labels, prompb.Label{Name: pair[0], Value: pair[1]})
	}
	return s
}

type standbyStatus struct {
	From    string
	Tenants []struct {
		Tenant, State string
		AsOf          float64 `json:"as_of"`
	}
}
