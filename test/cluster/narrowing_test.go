package cluster

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/writeapi"
)

// A proxy restricts a team to its own series, as it did in front of another database.
func TestEveryRouteHonoursOrRefusesWhatNarrowsIt(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	var write prompb.WriteRequest
	now := time.Now().UnixMilli()
	for _, team := range []string{"mine", "secret"} {
		write.Timeseries = append(write.Timeseries, prompb.TimeSeries{
			Labels:    []prompb.Label{{Name: "__name__", Value: team + "_total"}, {Name: team, Value: "yes"}},
			Samples:   []prompb.Sample{{Timestamp: now}},
			Exemplars: []prompb.Exemplar{{Timestamp: now, Labels: []prompb.Label{{Name: "trace", Value: "1"}}}},
		})
		write.Metadata = append(write.Metadata, prompb.MetricMetadata{MetricFamilyName: team, Help: "Some help."})
	}
	body, err := write.Marshal()
	require.NoError(t, err)
	const all = "query={__name__=~%22.%2B%22}"
	honoured := map[string]string{
		"query": all, "query_range": all + "&step=1&start=NOW&end=NOW", "query_exemplars": all,
		"series": "match[]=mine_total&match[]=secret_total", "labels": "", "label/__name__/values": "",
		"metadata": "", "status/tsdb": "",
	}
	ask := func(path, narrowing string) answer {
		parameters := strings.ReplaceAll(honoured[path], "NOW", time.UnixMilli(now).UTC().Format(time.RFC3339Nano))
		return call("GET", base+"/api/v1/"+path+"?"+parameters+"&"+narrowing, "")
	}
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, 2, post(base, string(snappy.Encode(nil, body))).status/100)
		for path := range honoured {
			require.Contains(t, ask(path, "").body, "secret", path)
		}
	})
	for path := range honoured {
		for _, narrowing := range []string{"extra_label=mine=yes", "extra_filters[]=mine_total",
			"extra_filters=mine_total"} {
			require.Contains(t, ask(path, narrowing).body, "mine", path)
			require.NotContains(t, ask(path, narrowing).body, "secret", path)
		}
		if path != "series" {
			require.NotContains(t, ask(path, "match[]=mine_total").body, "secret", path)
		}
	}
	require.Contains(t, readRemotely(t, base+"/api/v1/read"), "secret")
	require.NotContains(t, readRemotely(t, base+"/api/v1/read?extra_label=mine=yes"), "secret")

	for pattern, scope := range decode[map[string]string](t, call("GET", base+"/admin/routes", "")) {
		method, path, _ := strings.Cut(strings.Replace(pattern, "{name}", "__name__", 1), " ")
		if scope != "read" {
			continue
		}
		require.Contains(t, call(method, base+path, "", "X-Prom-Label-Policy", "default:{}").body, "not supported",
			pattern)
		_, isHonoured := honoured[strings.TrimPrefix(path, "/api/v1/")]
		readsNothing := strings.HasSuffix(path, "_query") || strings.HasSuffix(path, "/buildinfo")
		if !isHonoured && !readsNothing && path != "/api/v1/read" {
			require.Contains(t, call(method, base+path+"?extra_label=a=b", "").body, "cannot be narrowed", pattern)
		}
	}

	deletion := base + "/api/v1/admin/tsdb/delete_series?" + honoured["series"] + "&extra_label=mine=yes"
	require.Equal(t, http.StatusNoContent, call("POST", deletion, "").status)
	require.Contains(t, ask("query", "").body, "secret")
	require.NotContains(t, ask("query", "").body, "mine")
}

// readRemotely returns the message with all of the default tenant's series.
func readRemotely(t *testing.T, url string) string {
	all := []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_RE, Name: "__name__", Value: ".+"}}
	request := prompb.ReadRequest{Queries: []*prompb.Query{{EndTimestampMs: time.Now().UnixMilli(), Matchers: all}}}
	body, err := request.Marshal()
	require.NoError(t, err)
	response, err := http.Post(url, "application/x-protobuf", bytes.NewReader(snappy.Encode(nil, body)))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	body, err = snappy.Decode(nil, body)
	require.NoError(t, err)
	return string(body)
}

// Senders that differ only in an extra_label would otherwise share their series.
func TestEveryWriteRefusesAnExtraLabel(t *testing.T) {
	t.Parallel()
	base := start(t, 1).Nodes[0].URL
	for _, route := range writeapi.Routes(nil) {
		method, path, _ := strings.Cut(route.Pattern, " ")
		got := call(method, base+path+"?extra_label=site=a", "load value=1", "Content-Type", "application/x-protobuf")
		require.Equal(t, http.StatusBadRequest, got.status, path)
		require.Contains(t, got.body, "does not take extra_label", path)
	}
}
