package cluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The oracle is one tenant that has been sent the series of both, with the label.
func TestSeveralTenantsAreReadAsIfTheyWereOne(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	as := func(id string) team { return team{t, c.Nodes[0].URL, id} }
	now := time.Now().Truncate(time.Second)
	for i, id := range []string{"a", "b", "stranger"} {
		var own, labelled string
		for step := range 5 {
			for _, series := range []string{"http,Zone=1,host=x", "http,host=" + id, "pair,__replica__=1", "pair,__replica__=2"} {
				point := fmt.Sprintf(" total=%d %d\n", (i+1)*step*step, now.Add(time.Duration(step-4)*time.Second).UnixNano())
				own, labelled = own+series+point, labelled+series+",__tenant_id__="+id+point
			}
		}
		as(id).must("POST", "/api/v2/write", own)
		if id != "stranger" {
			as("both").must("POST", "/api/v2/write", labelled)
		}
	}
	paths := []string{"labels?", "label/host/values?", "label/__tenant_id__/values?", "series?match[]=http_total",
		"label/__tenant_id__/values?match[]=" + url.QueryEscape(`{host="b"}`)}
	for _, expr := range []string{
		"http_total", "sum(rate(http_total[4s]))", "sum by (__tenant_id__) (increase(pair_total[4s]))", "count(pair_total)", `{__tenant_id__="b"}`,
		`http_total{__tenant_id__="a"} / ignoring (__tenant_id__) http_total{__tenant_id__!="a"}`, "max(rate(http_total[4s:1s]))", "vector(1)",
	} {
		paths = append(paths, fmt.Sprintf("query_range?start=%d&end=%d&step=1&query=%s", now.Unix()-3, now.Unix(), url.QueryEscape(expr)))
	}
	type reply struct {
		Data     json.RawMessage
		Tidemark struct {
			Complete  bool
			Watermark float64
		}
	}
	for _, path := range paths {
		path = "/api/v1/" + path + "&partial_response=false"
		want := decode[reply](t, as("both").must("GET", path, "")).Data
		require.NotContains(t, string(want), "[]", path)
		require.JSONEq(t, string(want), string(decode[reply](t, as("b|a|none|a").must("GET", path, "")).Data), path)
	}
	require.Equal(t, http.StatusBadRequest, as("a|b").call("POST", "/api/v2/write", "x v=1").status)
	for _, path := range []string{"rules", "settings", "metadata", "status/tsdb", "query_exemplars?query=x"} {
		require.Equal(t, http.StatusBadRequest, as("a|b").call("GET", "/api/v1/"+path, "").status, path)
	}

	const count = "/api/v1/query?query=count(http_total)"
	as("b").must("PUT", "/api/v1/settings", `{"lateness_seconds": 3600, "blocked_queries": ["secret"]}`)
	require.Contains(t, as("a|b").call("GET", "/api/v1/query?query=secret", "").body, "blocked")
	eventually(t, func(t *assert.CollectT) {
		early, both := decode[reply](t, as("a").call("GET", count, "")), decode[reply](t, as("a|b").call("GET", count, ""))
		require.Positive(t, both.Tidemark.Watermark)
		require.Less(t, both.Tidemark.Watermark, early.Tidemark.Watermark-2)
	})
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	require.False(t, decode[reply](t, as("a|b").must("GET", count, "")).Tidemark.Complete)
}
