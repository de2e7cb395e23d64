package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

func TestARuleWriterCannotFillANode(t *testing.T) {
	t.Parallel()
	const limit = 512 << 20
	// The race detector's own memory would be most of what is resident.
	args := func(int) []string { return []string{fmt.Sprintf("--memory=%dMiB", limit>>20)} }
	n := clustertest.Start(t, localcluster.Config{Binary: clustertest.Build(t), Nodes: 1, Partitions: 16, Args: args}).Nodes[0]
	// A group that has waited too long for its turn is sent again, as a client would.
	put := func(tenant, group string) (a answer) {
		for a.status = http.StatusServiceUnavailable; a.status == http.StatusServiceUnavailable; {
			a = call("POST", n.URL+"/prometheus/config/v1/rules/n", group, "X-Scope-OrgID", tenant)
		}
		return a
	}
	requireWithinLimit := func() {
		process, err := procfs.NewProc(n.PID())
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		t.Logf("at most %d MiB were resident", status.VmHWM>>20)
		require.LessOrEqual(t, status.VmHWM, uint64(limit))
	}

	invalid := "name: g\nrules: {" + strings.Repeat("abc,", 240_000) + "}"
	var flood sync.WaitGroup
	for range 32 {
		flood.Go(func() { assert.Equal(t, http.StatusBadRequest, put("culprit", invalid).status) })
	}
	flood.Wait()
	requireWithinLimit()

	// Each of these has 8 kB of text, and takes 10 MB once parsed.
	rules := strings.Repeat(`- {alert: A, expr: 'a{`+strings.Repeat(`b=~"[a-p][a-p]",`, 100)+"}'}\n", 5)
	var last answer
	for i := 0; i < 50 && last.status != http.StatusBadRequest; i++ {
		last = put("culprit", fmt.Sprintf("name: g%d\nrules:\n%s", i, rules))
	}
	require.Contains(t, last.body, "max_rule_bytes")
	require.Equal(t, http.StatusAccepted, put("neighbour", "name: g\nrules:\n"+rules).status)
	for _, path := range []string{"/api/v1/rules", "/prometheus/config/v1/rules"} {
		flood.Go(func() { assert.Equal(t, http.StatusOK, call("GET", n.URL+path, "", "X-Scope-OrgID", "culprit").status) })
	}
	flood.Wait()
	requireWithinLimit()
}

func TestTenantsCannotFillTheNodesThroughTheCatalog(t *testing.T) {
	t.Parallel()
	const limit = 512 << 20
	args := func(int) []string { return []string{fmt.Sprintf("--memory=%dMiB", limit>>20)} }
	// Each node evaluates a quarter of the groups, but saves the text of all.
	c := clustertest.Start(t, localcluster.Config{Binary: clustertest.Build(t), Nodes: 4, Replicas: 1, Partitions: 16, Args: args})
	// A comment takes room in the catalog, unless it compresses well, and next to none once it is parsed.
	put := func(tenant, name string, commentBytes int) (a answer) {
		group := fmt.Sprintf("name: %s\nrules:\n- {alert: A, expr: up == 0} # %s\n", name, noise(commentBytes))
		for a.status = http.StatusServiceUnavailable; a.status == http.StatusServiceUnavailable; {
			a = call("POST", c.Nodes[0].URL+"/prometheus/config/v1/rules/n", group, "X-Scope-OrgID", tenant)
		}
		return a
	}
	for tenant := range 7 {
		var last answer
		for i := 0; i < 32 && !strings.Contains(last.body, "catalog"); i++ {
			last = put(fmt.Sprint("culprit", tenant), fmt.Sprint("g", i), 1_000_000)
		}
		assert.Contains(t, last.body, "catalog")
	}
	require.Equal(t, http.StatusAccepted, put("neighbour", "g", 10_000).status)

	_, err := c.Add(patiently(t))
	require.NoError(t, err)
	settle(t, 1, c.Nodes...)
	for _, n := range c.Nodes {
		resident := statusOf(n.PID()).VmHWM
		t.Logf("at most %d MiB were resident", resident>>20)
		assert.LessOrEqual(t, resident, uint64(limit))
	}
}
