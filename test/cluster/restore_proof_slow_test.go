//go:build slow

package cluster

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// storedUpTo returns the points of the hour before some time.
func (m team) storedUpTo(selector string, end model.Time) model.Matrix {
	a := m.must("GET", "/api/v1/query?query="+url.QueryEscape(fmt.Sprint(selector, "[1h] @ ", end)), "")
	return decode[struct{ Data struct{ Result model.Matrix } }](m.t, a).Data.Result
}

func TestARestoreKeepsRecordsWhoseInputHasBeenDeleted(t *testing.T) {
	t.Parallel()
	const sparing = "in part while it loads"
	for name, isDuring := range map[string]bool{"before it": false, "while it loads": true, sparing: true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, place, _ := recoverWithoutOrders(t)
			m := team{t, n.URL, "a"}
			from, to := m.writeOrders()
			if name == sparing {
				from = from.Add(time.Second)
			}
			deleteInput := sync.OnceFunc(func() {
				m.must("POST", fmt.Sprint("/api/v1/admin/tsdb/delete_series?match[]=orders_total&start=", from.Unix()), "")
			})
			if !isDuring {
				deleteInput()
			}
			node, err := url.Parse(n.URL)
			require.NoError(t, err)
			door := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
				if strings.HasSuffix(r.In.URL.Path, "/write") {
					deleteInput()
				}
				r.SetURL(node)
			}})
			defer door.Close()
			recorded := func() model.Matrix {
				a := m.must("GET", "/api/v1/query?query="+url.QueryEscape(fmt.Sprint(`{__name__=~"orders:.+"}[8s] @ `, to.Unix())), "")
				return decode[struct{ Data struct{ Result model.Matrix } }](t, a).Data.Result
			}
			before := recorded()
			require.NotEmpty(t, before)
			for range 2 {
				shell{node: n}.run(t, "restore --url "+door.URL+" "+place, 3,
					"the mending of the records of orders:max", "the mending of the records of orders:all")
				require.ElementsMatch(t, before, recorded())
			}
		})
	}
}

func TestARestoreNeitherRecordsWhatWasDeletedNorDeletesASendersPointOnAWindow(t *testing.T) {
	t.Parallel()
	n, place, from := recoverWithoutOrders(t)
	m := team{t, n.URL, "a"}
	first := m.awaitWindow(time.Now())
	last := m.awaitWindow(first.Time().Add(2 * time.Second))
	m.must("POST", fmt.Sprintf("/api/v1/admin/tsdb/delete_series?match[]=orders:all&start=%d&end=%v", from.Unix(), last), "")
	body := remoteWrite(prompb.TimeSeries{
		Labels:  []prompb.Label{{Name: "__name__", Value: "orders:max"}, {Name: "by", Value: "sender"}},
		Samples: []prompb.Sample{{Timestamp: int64(first), Value: 1}},
	})
	eventually(t, func(t *assert.CollectT) {
		a := post(n.URL, body, "X-Scope-OrgID", "a", "X-Tidemark-Backfill", "true")
		require.Equal(t, 2, a.status/100, a.body)
	})
	// A restore that is killed between a deletion and its replacement leaves the same hole, so every run must name it.
	for range 2 {
		shell{node: n}.run(t, "restore "+place, 3, "the mending of the records of orders:all", "the mending of the records of orders:max")
	}
	assert.Len(t, m.storedUpTo(`orders:max{by="sender"}`, last), 1)
	all := m.storedUpTo("orders:all", last)[0].Values
	assert.WithinRange(t, all[len(all)-1].Timestamp.Time(), from.Add(9*time.Second), (first - 1).Time(), "only the backup's records come back")

	// An empty cluster has nothing to mend, so it gets just what the backup has.
	empty := start(t, 1).Nodes[0]
	shell{node: empty}.run(t, "restore "+place, 0)
	deleted := func(all []model.SamplePair) []model.SamplePair {
		return slices.DeleteFunc(all, func(p model.SamplePair) bool { return p.Timestamp.Unix() < from.Unix() })
	}
	assert.Equal(t, deleted(team{t, empty.URL, "a"}.storedUpTo("orders:all", last)[0].Values), deleted(all))
}

func TestARestoreRecordsNothingByARuleThatWasEditedInTheLostTime(t *testing.T) {
	t.Parallel()
	c, place := start(t, 3), t.TempDir()
	survivor := c.Nodes[2]
	m, other := team{t, survivor.URL, "a"}, team{t, c.Nodes[0].URL, "a"}
	m.recordOrders()
	m.writeOrders()
	survivor.Stop()
	other.must("POST", "/prometheus/config/v1/rules/n", strings.Replace(ordersGroup(), `"orders:each",`, `"orders:each", labels: {text: later},`, 1))
	_, to := other.writeOrders()
	sum := func(of team) model.Vector {
		a := of.must("GET", fmt.Sprint("/api/v1/query?query=sum_over_time(orders:each[5s])&time=", to.Unix()), "")
		return decode[struct{ Data struct{ Result model.Vector } }](t, a).Data.Result
	}
	want := sum(other)
	require.Len(t, want, 1)
	shell{node: c.Nodes[0]}.run(t, "backup "+place, 0)
	c.Kill()
	recoverAndStart(t, c.Nodes[:2], c.Nodes[2:])
	m.awaitWindow(time.Now())

	shell{node: survivor}.run(t, "restore "+place, 3, "the mending of the records of orders:each", "edited or deleted in the lost time")
	require.Equal(t, want, sum(m))
}

func TestARestoreRecordsNothingFromPointsThatWereDeletedAfterTheBackup(t *testing.T) {
	t.Parallel()
	c, place := start(t, 3), t.TempDir()
	survivor := c.Nodes[2]
	m := team{t, survivor.URL, "a"}
	m.backfillLines(fmt.Sprintf("orders,is=good total=1 %d\norders,is=bad total=1 %[1]d", time.Now().Add(-10*time.Minute).UnixNano()))
	shell{node: survivor}.run(t, "backup "+place, 0)
	c.Nodes[0].Kill() // So the deletion needs the survivor.
	m.must("POST", "/api/v1/admin/tsdb/delete_series?match[]="+url.QueryEscape(`{is="bad"}`), "")
	m.recordOrders()
	c.Kill()
	recoverAndStart(t, c.Nodes[:2], c.Nodes[2:])
	last := m.awaitWindow(time.Now())
	before := m.storedUpTo("orders:all", last)
	require.NotEmpty(t, before)
	shell{node: survivor}.run(t, "restore "+place, 3, "the tenant has deleted points")
	require.Equal(t, before, m.storedUpTo("orders:all", last))
}
