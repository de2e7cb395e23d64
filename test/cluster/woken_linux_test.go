//go:build slow

package cluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// Three nodes share one core, and one of them wakes with two million points to catch up on. The promise is one of real
// time, so the test has to measure that. Its mark lets it fail in this way, however busy the machine is.
func TestDashboardsStayFastWhileANodeOnTheSameCoresCatchesUp(t *testing.T) {
	t.Parallel()
	if knownbug.OpenByChance(t, "C53", "a dashboard was slow as the node caught up") {
		return
	}
	c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 64, Env: []string{"GOMAXPROCS=4"}})
	m := team{t, c.Nodes[0].URL, "a"}
	m.must("PUT", "/admin/tenants/a", `{"partitions": 64, "max_points_per_second": 0, "max_new_series_per_second": 0}`)
	now := time.Now().Unix()
	write := func(metric string, hosts, points int) {
		var lines strings.Builder
		for host := range hosts {
			for i := range int64(points) {
				fmt.Fprintf(&lines, "%s,host=%d value=%d %d\n", metric, host, i, now-15*(int64(points)-i))
			}
		}
		m.must("POST", "/api/v2/write?precision=s", lines.String())
	}
	for i := range 4 {
		write(fmt.Sprint("shown,rack=", i), 1000, 240)
	}
	slowest := func() (most time.Duration) {
		// A very slow one ends the search, so that a busy machine cannot make the test time out.
		for i := 0; i < 20 && most < 5*time.Second; i++ {
			began := time.Now()
			call("GET", fmt.Sprintf("%s/api/v1/query_range?query=sum(rate(shown_value[1m]))&start=%d&end=%d&step=15", m.url, now-3600, now), "",
				"X-Scope-OrgID", m.id, "Cache-Control", "no-store")
			most = max(most, time.Since(began))
			time.Sleep(50 * time.Millisecond)
		}
		return most
	}

	c.Nodes[2].Pause()
	for i := range 20 {
		write(fmt.Sprint("missed", i), 10_000, 10)
	}
	confineToOneCore(t, c.Nodes)
	before := slowest()
	c.Nodes[2].Resume()
	after := slowest()
	require.Less(t, after, 200*time.Millisecond, "a dashboard was slow as the node caught up; the slowest took %v before", before)
}

func confineToOneCore(t *testing.T, nodes []*localcluster.Node) {
	var allowed, one unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	for _, n := range nodes {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", n.PID()))
		require.NoError(t, err)
		for _, thread := range threads {
			id, err := strconv.Atoi(thread.Name())
			require.NoError(t, err)
			_ = unix.SchedSetaffinity(id, &one) // The thread may have ended.
		}
	}
}
