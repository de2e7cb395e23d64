//go:build slow

package cluster

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
)

// The node has room for about 400,000 active series. journal/history-is-not-active.md has a run with ten times that.
func TestARestoreOfMoreSeriesThanFitIntoMemoryRefusesNoLiveSender(t *testing.T) {
	t.Parallel()
	const days, podsPerDay = 6, 100_000
	source, target, place := start(t, 1, "--memory=2GiB").Nodes[0], start(t, 1, "--memory=128MiB").Nodes[0], t.TempDir()
	m := team{t, source.URL, "shop"}
	m.must("PUT", "/admin/tenants/shop", `{"max_new_series_per_second": 0}`)
	now := time.Now()
	for day := 1; day <= days; day++ {
		for first := 0; first < podsPerDay; first += 20_000 {
			var lines strings.Builder
			for pod := first; pod < first+20_000; pod++ {
				fmt.Fprintf(&lines, "m%d,pod=shop-%d-%d value=1 %d\n", pod%100, day, pod/100, now.AddDate(0, 0, -day).Unix())
			}
			m.importLines(lines.String())
		}
	}
	m.must("PUT", "/admin/tenants/shop", `{"max_series": 10000, "over_series_limit": "reject"}`)
	shell{node: source}.run(t, "backup "+place, 0)
	source.Kill()

	ctx, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	senders.Go(func() {
		for pod := 0; clock.Sleep(ctx, 50*time.Millisecond); pod++ {
			a := call("POST", target.URL+"/api/v2/write", fmt.Sprintf("live,pod=%d value=1", pod), "X-Scope-OrgID", "shop")
			// A busy machine may make a write wait too long, which its sender repeats.
			if a.status != http.StatusServiceUnavailable || strings.Contains(a.body, "memory") || strings.Contains(a.body, "max_series") {
				assert.Equal(t, http.StatusNoContent, a.status, a.body)
			}
		}
	})
	shell{node: target}.run(t, "restore --no-gap "+place, 0, "600,000 points")
	require.Equal(t, days*podsPerDay/100, pointsIn(t, target, "shop", "m7_value[9d]"))
}
