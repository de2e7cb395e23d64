//go:build e2e

package e2e

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// A reader is Prometheus's own API client, acting for a tenant.
type reader struct {
	v1.API
	t *testing.T
}

type asTenant string

func (tenant asTenant) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("X-Scope-OrgID", string(tenant))
	return http.DefaultTransport.RoundTrip(r)
}

func newReader(t *testing.T, address, tenant string) reader {
	client, err := api.NewClient(api.Config{Address: address, RoundTripper: asTenant(tenant)})
	require.NoError(t, err)
	return reader{v1.NewAPI(client), t}
}

func (r reader) at(expr string, when time.Time) model.Vector {
	r.t.Helper()
	answer, _, _, err := r.Query(r.t.Context(), expr, when)
	require.NoError(r.t, err, expr)
	return answer.(model.Vector)
}

// value gives the present values of an expression, in order.
func (r reader) value(expr string) string {
	r.t.Helper()
	var values []string
	for _, sample := range r.at(expr, time.Now()) {
		values = append(values, sample.Value.String())
	}
	slices.Sort(values)
	return strings.Join(values, " ")
}

func (r reader) awaits(expr, want string) {
	r.t.Helper()
	await(r.t, expr+" to be "+want, func() bool { return r.value(expr) == want })
}

func (r reader) described(metric string, want v1.Metadata) {
	r.t.Helper()
	var found map[string][]v1.Metadata
	await(r.t, "the metadata of "+metric, func() bool {
		found, _ = r.Metadata(r.t.Context(), metric, "")
		return len(found) > 0
	})
	require.Equal(r.t, map[string][]v1.Metadata{metric: {want}}, found)
}

func readAll(t *testing.T, response *http.Response) string {
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(text)
}

// writeFleet gives the default tenant 300 hosts with two described gauges each, a minute ago.
func writeFleet(t *testing.T, node string) (at time.Time) {
	at = time.Now().Add(-time.Minute).Truncate(time.Second)
	var points []string
	for i := range 300 {
		points = append(points, fmt.Sprintf(`{"timeUnixNano": %d, "asInt": 1, "attributes": [{"key": "host.name", "value": {"stringValue": "host-number-%03d"}}]}`, at.UnixNano(), i))
	}
	response, err := http.Post(node+"/v1/metrics", "application/json", strings.NewReader(fmt.Sprintf(`{"resourceMetrics": [{"scopeMetrics": [{"metrics": [
		{"name": "cpu.load", "description": "The load.", "gauge": {"dataPoints": [%[1]s]}}, {"name": "up", "gauge": {"dataPoints": [%[1]s]}}]}]}]}`,
		strings.Join(points, ","))))
	require.NoError(t, err)
	require.Equal(t, "{}\n", readAll(t, response))
	return at
}

func TestPrometheusClientAtEveryEndpointOfADataSource(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 16})
	at, ctx := writeFleet(t, c.Nodes[0].URL), t.Context()
	putRules(t, c.Nodes[0].URL, `{name: g, interval: 1s, rules: [{alert: Busy, expr: "sum(cpu.load) > 1", labels: {team: a}}, {record: all, expr: count(up)}]}`)
	newReader(t, c.Nodes[1].URL, "").described("up", v1.Metadata{Type: "gauge"})

	for _, address := range []string{c.Nodes[1].URL, c.Nodes[2].URL + "/prometheus"} {
		r := newReader(t, address, "")
		from := at.Add(-time.Hour)
		to := at.Add(time.Second)
		require.Equal(t, "300", r.value(`sum({"cpu.load"})`))
		require.Equal(t, "2", r.value("vector(1+1)"))

		matrix, warnings, _, err := r.QueryRange(ctx, "up", v1.Range{Start: at, End: at.Add(time.Minute), Step: 30 * time.Second}, v1.WithLimit(2))
		require.NoError(t, err)
		require.Len(t, matrix, 2)
		require.Len(t, matrix.(model.Matrix)[0].Values, 3)
		require.Len(t, warnings, 1)

		series, _, _, err := r.Series(ctx, []string{`up{"host.name"=~".*00[12]"}`, `{"cpu.load", "host.name"="host-number-007"}`}, from, to)
		require.NoError(t, err)
		require.Len(t, series, 3)
		names, _, _, err := r.LabelNames(ctx, []string{"up"}, time.Time{}, time.Time{})
		require.NoError(t, err)
		require.Equal(t, model.LabelNames{"__name__", "host.name"}, names)
		values, warnings, _, err := r.LabelValues(ctx, "host.name", []string{"up"}, from, to, v1.WithLimit(2))
		require.NoError(t, err)
		require.Equal(t, model.LabelValues{"host-number-000", "host-number-001"}, values)
		require.Len(t, warnings, 1)

		require.Len(t, must(r.Metadata(ctx, "", "")), 2)
		require.Equal(t, map[string][]v1.Metadata{"cpu.load": {{Type: "gauge", Help: "The load."}}}, must(r.Metadata(ctx, "", "1")))
		require.Empty(t, must(r.QueryExemplars(ctx, "up", from, to)))
		require.NotEmpty(t, must(r.Buildinfo(ctx)).Version)
		require.Len(t, must(r.TSDB(ctx, v1.WithLimit(2))).SeriesCountByMetricName, 2)

		await(t, "the alert", func() bool { return len(must(r.Alerts(ctx)).Alerts) == 1 })
		rules := must(r.Rules(ctx, nil)).Groups[0].Rules
		require.Equal(t, "firing", rules[0].(v1.AlertingRule).State)
		require.Equal(t, "all", rules[1].(v1.RecordingRule).Name)
		require.Len(t, must(r.Rules(ctx, []string{`{team="a"}`})).Groups[0].Rules, 1)

		_, _, _, err = r.Query(ctx, "sum(", at)
		var refusal *v1.Error
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, v1.ErrBadData, refusal.Type)
	}
}

func TestGetAndPostAgreeWithAndWithoutGzip(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 16}).Nodes[0].URL
	at := fmt.Sprint(writeFleet(t, node).Unix())
	newReader(t, node, "").described("up", v1.Metadata{Type: "gauge"})
	form := url.Values{"query": {"sort_desc(up)"}, "time": {at}, "start": {at}, "end": {at}, "step": {"1"},
		"limit": {"290"}}.Encode()
	for path, large := range map[string]bool{
		"query": true, "query_range": true, "series": true, "label/host.name/values": true,
		"labels": false, "metadata": false, "query_exemplars": false, "format_query": false, "status/buildinfo": false,
	} {
		form := form
		if takesMatch := !strings.HasPrefix(path, "query"); takesMatch {
			form += "&match[]=up"
		}
		get := must(http.NewRequest("GET", node+"/api/v1/"+path+"?"+form, nil))
		get.Header.Set("Accept-Encoding", "identity")
		post := must(http.NewRequest("POST", node+"/prometheus/api/v1/"+path, strings.NewReader(form)))
		post.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		post.Header.Set("Accept-Encoding", "gzip")

		var answers [2]struct {
			Status string
			Data   any
		}
		for i, request := range []*http.Request{get, post} {
			response := must(http.DefaultClient.Do(request))
			defer response.Body.Close()
			body, compressed := io.Reader(response.Body), response.Header.Get("Content-Encoding") == "gzip"
			if compressed {
				body = must(gzip.NewReader(body))
			}
			require.True(t, compressed == (request == post) || (!large && !compressed), path)
			require.NoError(t, json.NewDecoder(body).Decode(&answers[i]))
		}
		require.Equal(t, "success", answers[0].Status, path)
		require.Equal(t, answers[0], answers[1], path)
	}
}

func TestSlowAndOversizedClientsAreShownOut(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Config{Nodes: 1, Partitions: 16}).Nodes[0].URL
	open := func(start string) net.Conn {
		conn := must(net.Dial("tcp", strings.TrimPrefix(node, "http://")))
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(waitLimit)))
		go func() { _, _ = io.WriteString(conn, start) }()
		return conn
	}
	status := func(conn net.Conn) int {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		return response.StatusCode
	}
	var inHeaders, inBody []net.Conn
	for range 50 {
		inHeaders = append(inHeaders, open("GET /api/v1/labels HTTP/1.1\r\nHost: a\r\nX-Slow: "))
		inBody = append(inBody, open("POST /api/v2/write HTTP/1.1\r\nHost: a\r\nContent-Length: 30000000\r\n\r\nhalf v=1\n"))
	}
	huge := open("GET /api/v1/labels HTTP/1.1\r\nHost: a\r\nX-Long: " + strings.Repeat("x", 1<<20) + "\r\n\r\n")
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, status(huge))

	var bomb strings.Builder
	compressor := gzip.NewWriter(&bomb)
	must(compressor.Write(make([]byte, 100<<20)))
	require.NoError(t, compressor.Close())
	for _, path := range []string{"/api/v1/write", "/v1/metrics", "/api/v2/write"} {
		require.Equal(t, http.StatusRequestEntityTooLarge, status(open(fmt.Sprintf(
			"POST %s HTTP/1.1\r\nHost: a\r\nContent-Type: application/x-protobuf\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s", path, bomb.Len(), bomb.String()))), path)
	}

	writeFleet(t, node)
	for _, conn := range inHeaders {
		_, err := io.Copy(io.Discard, conn)
		require.NoError(t, err, "the node must close the connection")
	}
	for _, conn := range inBody {
		require.Equal(t, http.StatusServiceUnavailable, status(conn))
	}
	require.Equal(t, "300", newReader(t, node, "").value("count(last_over_time(up[1h])) or half_v"))
}
