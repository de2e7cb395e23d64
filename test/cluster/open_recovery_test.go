package cluster

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// requireMarked waits for an answer that is marked for a recovery, and counts its points.
func requireMarked(t *testing.T, n *localcluster.Node, tenant, selector string) (points int) {
	t.Helper()
	var complete bool
	eventually(t, func(t *assert.CollectT) {
		var warnings string
		if points, complete, warnings = countOnce(n, tenant, selector); !complete {
			require.Contains(t, warnings, "loss_accepted_until")
		}
	})
	require.False(t, complete, "a short answer calls itself complete")
	return points
}

func TestALossThatHasYetToHappenCannotBeAccepted(t *testing.T) {
	t.Parallel()
	sh := shell{node: start(t, 1).Nodes[0]}
	for _, id := range []string{"_default", "a"} {
		sh.run(t, fmt.Sprintf("tenant set %s loss_accepted_until=%d", id, time.Now().Add(time.Hour).Unix()), 1, "in the future")
		sh.run(t, fmt.Sprintf("tenant set %s loss_accepted_until=%d", id, time.Now().Unix()), 0)
	}
}

// One pod takes another's place in the first window that is recorded again. The rule's text is the same, or has been changed.
func TestAReplayEndsASeriesInItsFirstWindow(t *testing.T) {
	t.Parallel()
	n := start(t, 1).Nodes[0]
	m, sh := team{t, n.URL, "a"}, shell{node: n, dir: t.TempDir(), env: []string{"TIDEMARK_TENANT=a"}}
	change := time.Now().Add(-20 * time.Minute).Truncate(10 * time.Second)
	var lines strings.Builder
	for at := change.Add(-time.Minute); at.Before(change.Add(10 * time.Minute)); at = at.Add(5 * time.Second) {
		old := map[bool]int{true: 100}[at.Before(change)]
		fmt.Fprintf(&lines, "mem,pod=old used=%d %d\nmem,pod=new used=%d %[2]d\n", old, at.UnixNano(), 100-old)
	}
	eventually(t, func(t *assert.CollectT) {
		require.Equal(t, 2, call("POST", n.URL+"/api/v2/write", lines.String(), "X-Scope-OrgID", "a", "X-Tidemark-Backfill", "true").status/100)
	})
	replay := func(expr string, from time.Time) {
		text := fmt.Sprintf("groups: [{name: g, interval: 10s, rules: [{record: pod_mem, expr: %q}]}]", expr)
		require.NoError(t, os.WriteFile(filepath.Join(sh.dir, "r.yml"), []byte(text), 0o600))
		eventually(t, func(t *assert.CollectT) {
			sh.run(t, fmt.Sprintf("rules replay r.yml --record --from %d --to %d", from.Unix(), change.Unix()+120), 0)
		})
	}
	replay("mem_used > 0", change.Add(-time.Minute))
	for _, expr := range []string{"mem_used > 0", "sum(mem_used)"} {
		m.must("POST", fmt.Sprint("/api/v1/admin/tsdb/delete_series?match[]=pod_mem&start=", change.Unix()), "")
		replay(expr, change)
		require.Contains(t, m.instant(fmt.Sprintf("sum(pod_mem @ %d)", change.Unix()+60)), `"100"]`, expr)
	}
}

// countOnce counts the points of a range selector, and says whether the answer was complete.
func countOnce(n *localcluster.Node, tenant, selector string) (points int, complete bool, body string) {
	a := call("GET", n.URL+"/api/v1/query?"+url.Values{"query": {selector}}.Encode(), "", "X-Scope-OrgID", tenant)
	if a.status != 200 {
		return 0, false, a.body
	}
	r := decode[reading](new(assert.CollectT), a)
	for _, series := range r.Data.Result {
		points += len(series.Values)
	}
	return points, r.Tidemark.Complete, fmt.Sprint(r.Warnings)
}
