// Package cluster tests what an operator does to a cluster of real processes,
// through the command line and HTTP alone.
package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// waitLimit bounds every wait. It is no measure of speed.
const waitLimit = 3 * time.Minute

func start(t *testing.T, nodes int, args ...string) *localcluster.Cluster {
	return clustertest.Start(t, localcluster.Config{Nodes: nodes, Partitions: 16, Args: func(int) []string { return args }})
}

type answer struct {
	status int
	header http.Header
	body   string
}

// call sends a request with alternating header names and values. A failed connection has status 0.
func call(method, url, body string, headers ...string) answer {
	req, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return answer{body: err.Error()}
	}
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := (&http.Client{Timeout: time.Minute}).Do(req)
	if err != nil {
		return answer{body: err.Error()}
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return answer{resp.StatusCode, resp.Header, string(text)}
}

func decode[T any](t require.TestingT, a answer) (v T) {
	require.Equal(t, 2, a.status/100, a.body)
	require.NoError(t, json.NewDecoder(bytes.NewBufferString(a.body)).Decode(&v))
	return v
}

func eventually(t *testing.T, check func(t *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, waitLimit, 100*time.Millisecond)
}

func remoteWrite(series ...prompb.TimeSeries) string {
	body, _ := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	return string(snappy.Encode(nil, body))
}

func upAt(times ...time.Time) string {
	s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "up"}}}
	for _, at := range times {
		s.Samples = append(s.Samples, prompb.Sample{Timestamp: at.UnixMilli(), Value: 1})
	}
	return remoteWrite(s)
}

func post(base, body string, headers ...string) answer {
	headers = append(headers, "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
	return call("POST", base+"/api/v1/write", body, headers...)
}

// A feed writes one point for each of its series at a time, and remembers which times were acknowledged.
type feed struct {
	tenant string
	acked  []int64
}

const feedSeries = 100

func (f *feed) send(base string, times ...int64) answer {
	series := make([]prompb.TimeSeries, feedSeries)
	for i := range series {
		series[i].Labels = []prompb.Label{{Name: "__name__", Value: "cpu.load"}, {Name: "host", Value: strconv.Itoa(i)}}
		for _, at := range times {
			series[i].Samples = append(series[i].Samples, prompb.Sample{Timestamp: at, Value: float64(at % 1000)})
		}
	}
	a := post(base, remoteWrite(series...), "X-Scope-OrgID", f.tenant)
	for _, at := range times {
		if a.status/100 == 2 && !slices.Contains(f.acked, at) {
			f.acked = append(f.acked, at)
		}
	}
	return a
}

// write sends the present moment until it is acknowledged, as an agent would.
func (f *feed) write(t *testing.T, base string) {
	t.Helper()
	at := time.Now().UnixMilli()
	eventually(t, func(t *assert.CollectT) {
		a := f.send(base, at)
		require.Equal(t, 2, a.status/100, a.body)
	})
}

type reading struct {
	Data struct {
		Result []struct{ Values [][2]any }
	}
	Warnings []string
	Tidemark struct {
		Complete bool
		Missing  []int `json:"missing_partitions"`
	}
}

func (f *feed) ask(base, params string) answer {
	query := url.Values{"query": {"cpu.load[1h]"}, "time": {fmt.Sprint(time.Now().Add(15 * time.Minute).Unix())}}
	return call("GET", base+"/api/v1/query?"+query.Encode()+params, "", "X-Scope-OrgID", f.tenant)
}

// read reports whether the answer is complete. If so, it must hold each acknowledged point once, in order.
func (f *feed) read(t *testing.T, base string) bool {
	t.Helper()
	return f.judge(t, f.ask(base, ""))
}

func (f *feed) judge(t *testing.T, a answer) bool {
	t.Helper()
	r := decode[reading](t, a)
	if !r.Tidemark.Complete {
		return false
	}
	require.Len(t, r.Data.Result, feedSeries)
	for _, series := range r.Data.Result {
		var times []int64
		for _, point := range series.Values {
			at := int64(point[0].(float64)*1000 + 0.5)
			require.Equal(t, fmt.Sprint(at%1000), point[1])
			require.True(t, len(times) == 0 || at > times[len(times)-1], "a point is repeated or out of order")
			times = append(times, at)
		}
		require.Subset(t, times, f.acked)
	}
	return true
}

// check waits for a complete answer from each node.
func (f *feed) check(t *testing.T, nodes ...*localcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		for deadline := time.Now().Add(waitLimit); !f.read(t, n.URL); time.Sleep(100 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "%s gives no complete answer", n.Name)
		}
	}
}

type nodeStatus struct {
	ID, URL, State    string
	Replicas, Leaders int
}

type partitionStatus struct {
	Leader   string
	Replicas []string
	MovingTo []string `json:"moving_to"`
}

// settle waits until each partition has a leader and its replicas, all of them on the given nodes, and each of these has some.
func settle(t *testing.T, replicas int, nodes ...*localcluster.Node) {
	t.Helper()
	var want []string
	for _, n := range nodes {
		want = append(want, n.ID())
	}
	eventually(t, func(t *assert.CollectT) {
		var holders []string
		for _, p := range decode[[]partitionStatus](t, call("GET", nodes[0].URL+"/admin/partitions", "")) {
			require.Len(t, p.Replicas, replicas)
			require.Contains(t, p.Replicas, p.Leader)
			require.Empty(t, p.MovingTo)
			holders = append(holders, p.Replicas...)
		}
		require.ElementsMatch(t, want, slices.Compact(slices.Sorted(slices.Values(holders))))
	})
}

// awaitUp waits until each of the nodes is listed as up, as an operator must before the next may go. Unlike settle, it covers the catalog's replicas.
func awaitUp(t *testing.T, nodes ...*localcluster.Node) {
	t.Helper()
	eventually(t, func(t *assert.CollectT) {
		for _, n := range nodes {
			require.Equal(t, "up", stateOf(t, nodes[0], n.ID()))
		}
	})
}

func stateOf(t require.TestingT, asked *localcluster.Node, id string) string {
	for _, n := range decode[[]nodeStatus](t, call("GET", asked.URL+"/admin/nodes", "")) {
		if n.ID == id {
			return n.State
		}
	}
	return ""
}
