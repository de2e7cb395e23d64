//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// onlyExemplars is a request without points, as Prometheus may send one. Each exemplar counts for a little over 1 KiB.
func onlyExemplars(count int) string {
	s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "traced"}}}
	for i := range count {
		id := prompb.Label{Name: "trace_id", Value: fmt.Sprintf("kept%0900d", i)}
		s.Exemplars = append(s.Exemplars, prompb.Exemplar{Labels: []prompb.Label{id}, Timestamp: time.Now().UnixMilli()})
	}
	return remoteWrite(s)
}

// The sender repeats its request until it is acknowledged, and then never again.
func TestAnExemplarThatIsSentWhileItsPartitionIsDownIsNotLost(t *testing.T) {
	t.Parallel()
	leader, follower, other := startOnePartition(t)
	m, body := team{t, follower.URL, "a"}, onlyExemplars(1)
	m.must("PUT", "/admin/tenants/a", "{}")
	leader.Kill()
	other.Kill()
	first := post(follower.URL, body, "X-Scope-OrgID", "a")
	assert.Equal(t, http.StatusServiceUnavailable, first.status, first.body)
	require.NoError(t, leader.Start())
	require.NoError(t, other.Start())
	if first.status/100 != 2 {
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusNoContent, post(follower.URL, body, "X-Scope-OrgID", "a").status)
		})
	}
	var stored answer
	eventually(t, func(t *assert.CollectT) {
		stored = m.call("GET", "/api/v1/query_exemplars?query=traced", "")
		require.Equal(t, http.StatusOK, stored.status)
		require.NotContains(t, stored.body, "warnings")
	})
	require.Equal(t, 1, strings.Count(stored.body, "kept"), "exemplars that are stored")
}

func TestAllTheExemplarsOfALargeRequestAreKeptIfTheTenantHasRoom(t *testing.T) {
	t.Parallel()
	const count = 2500
	m, body := team{t, start(t, 1).Nodes[0].URL, "a"}, onlyExemplars(count)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, post(m.url, body, "X-Scope-OrgID", "a").status)
	})
	require.Equal(t, count, strings.Count(m.must("GET", "/api/v1/query_exemplars?query=traced", "").body, "kept"))
	require.Contains(t, m.must("GET", "/api/v1/query_exemplars?query=traced&start=1", "").body, `"warnings":["expired: `)
}

// By the node's clock the exemplar is an hour ahead, and so invalid. No point in the request gets it refused.
func TestANodeWithAWrongClockDropsNoExemplar(t *testing.T) {
	t.Parallel()
	c := start(t, 3)
	wrong, m, body := c.Nodes[0], team{t, c.Nodes[1].URL, "a"}, onlyExemplars(1)
	m.must("PUT", "/admin/tenants/a", "{}")
	wrong.Stop()
	require.NoError(t, wrong.StartWithClock(-time.Hour))
	point := remoteWrite(loadOfTargets(0, 1, time.Now().UnixMilli())...)
	eventually(t, func(t *assert.CollectT) {
		require.Contains(t, post(wrong.URL, point, "X-Scope-OrgID", "a").body, "its clock is off")
	})
	refused := post(wrong.URL, body, "X-Scope-OrgID", "a")
	require.Equal(t, http.StatusServiceUnavailable, refused.status, refused.body)
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, http.StatusNoContent, post(m.url, body, "X-Scope-OrgID", "a").status)
		require.Equal(t, 1, strings.Count(m.call("GET", "/api/v1/query_exemplars?query=traced", "").body, "kept"))
	})
}

// No other node can put this one out of service, so it takes a point of a backlog, which is valid by its clock too.
func TestANodeWithAWrongClockDropsNoExemplarBesideAnOldPoint(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	m := team{t, n.URL, "a"}
	m.must("PUT", "/admin/tenants/a", "{}")
	n.Stop()
	const behind = time.Hour
	require.NoError(t, n.StartWithClock(-behind))
	s := prompb.TimeSeries{
		Labels:  []prompb.Label{{Name: "__name__", Value: "traced"}},
		Samples: []prompb.Sample{{Timestamp: time.Now().Add(-2 * behind).UnixMilli()}},
	}
	eventually(t, func(t *assert.CollectT) {
		taken := post(n.URL, remoteWrite(s), "X-Scope-OrgID", "a")
		require.Equal(t, http.StatusNoContent, taken.status, taken.body)
	})
	s.Exemplars = []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: "kept"}}, Timestamp: time.Now().UnixMilli()}}
	refused := post(n.URL, remoteWrite(s), "X-Scope-OrgID", "a")
	require.Equal(t, http.StatusServiceUnavailable, refused.status, refused.body)
	require.Contains(t, refused.body, "clock")
}

// The node's clock is right. Its only sender has exemplars that are an hour ahead. It sends those alone, and then with a late point.
func TestExemplarsThatAreTooNewKeepNoPointOutOfANodeWithARightClock(t *testing.T) {
	t.Parallel()
	m := team{t, start(t, 1).Nodes[0].URL, "a"}
	m.must("PUT", "/admin/tenants/a", "{}")
	s := prompb.TimeSeries{
		Labels:    []prompb.Label{{Name: "__name__", Value: "traced"}},
		Exemplars: []prompb.Exemplar{{Labels: []prompb.Label{{Name: "trace_id", Value: "early"}}, Timestamp: time.Now().Add(time.Hour).UnixMilli()}},
	}
	send := func() answer { return post(m.url, remoteWrite(s), "X-Scope-OrgID", "a") }
	eventually(t, func(t *assert.CollectT) { require.Equal(t, http.StatusNoContent, send().status) })
	// However many such requests come, the node must not come to doubt its clock.
	for sent, began := 0, time.Now(); sent < 12 || time.Since(began) < 31*time.Second; sent++ {
		send()
		time.Sleep(100 * time.Millisecond)
	}
	s.Samples = []prompb.Sample{{Timestamp: time.Now().Add(-time.Minute).UnixMilli()}}
	last := send()
	require.Equal(t, http.StatusNoContent, last.status, last.body)
}
