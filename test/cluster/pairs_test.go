package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Each half has a counter that rises by one a second. For some hosts the one scrapes a second before the other, with a
// clock that is 3 s slow, and for as many it is the other way round. Between them they scrape at every second.
func TestAPairsCounterIsNotResetByTheRestoreOfAReshardedTenant(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	for _, settings := range []string{`{"partitions": 2}`, `{"partitions": 16}`} {
		eventually(t, func(t *assert.CollectT) {
			require.Equal(t, http.StatusOK, call("PUT", n.URL+"/admin/tenants/default", settings).status)
		})
	}
	eventually(t, func(t *assert.CollectT) {
		require.Len(t, decode[struct {
			IDs []int `json:"partition_ids"`
		}](t, call("GET", n.URL+"/admin/tenants/default", "")).IDs, 16)
	})
	now := time.Now().Unix()
	var lines strings.Builder
	for host := range int64(150) {
		halves := [][2]string{{"a", "b"}, {"b", "a"}}[host%2]
		for at := now - 480 + host%15; at < now+480; at += 15 {
			fmt.Fprintf(&lines, "n,host=%d,__replica__=%s total=%d %d\n", host, halves[0], at, at)
			fmt.Fprintf(&lines, "n,host=%d,__replica__=%s total=%d %d\n", host, halves[1], at+2, at-1)
		}
	}
	eventually(t, func(t *assert.CollectT) {
		a := call("POST", n.URL+"/api/v2/write?precision=s", lines.String())
		require.Equal(t, http.StatusNoContent, a.status, a.body)
	})
	resets := func(base string) float64 {
		return instantValue(t, base, "sum(resets(n_total[20m]))", fmt.Sprint("time=", now+500))
	}
	require.Zero(t, resets(n.URL))
	for _, backup := range []string{"backup ", "backup --tenant default "} {
		place := t.TempDir()
		shell{node: n}.run(t, backup+place, 0)
		fresh := start(t, 1).Nodes[0]
		shell{node: fresh}.run(t, "restore --no-gap "+place, 0)
		require.Zero(t, resets(fresh.URL), backup)
	}
}

func TestARestoreBringsBackThePointsOfBothHalves(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	// Both halves are long overdue. While only the preferred one is, the other's last point stands in for its next.
	end := time.Now().Add(-2 * time.Minute).Unix()
	var lines strings.Builder
	for at := end - 300; at < end; at += 15 {
		fmt.Fprintf(&lines, "n,__replica__=a total=%d %d\nn,__replica__=b total=%[1]d %[3]d\n", at, at, at+4)
	}
	eventually(t, func(t *assert.CollectT) {
		a := call("POST", n.URL+"/api/v2/write?precision=s", lines.String())
		require.Equal(t, http.StatusNoContent, a.status, a.body)
	})
	for _, backup := range []string{"backup ", "backup --tenant default "} {
		place := t.TempDir()
		shell{node: n}.run(t, backup+place, 0)
		fresh := start(t, 1).Nodes[0]
		shell{node: fresh}.run(t, "restore --no-gap "+place, 0)
		require.Equal(t, 40.0, instantValue(t, fresh.URL, `sum(count_over_time(n_total{__replica__=~".+"}[1h])) or vector(0)`), backup)
		require.Equal(t, 20.0, instantValue(t, fresh.URL, `count_over_time(n_total[1h])`), backup)
	}
}
