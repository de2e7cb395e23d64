//go:build slow

package cluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const rulesOfN = "/prometheus/config/v1/rules/n"

// startHold runs a group on three nodes, and returns 16 s in. The sender is refused from 6 s on, and its load is high from 8 s until the given second.
// The refusal is a 503, which holds the tenant for as long as the sender tries again. A 400 is final, and would not.
func startHold(t *testing.T, group string, highUntil int64, args ...string) *scrapeRig {
	r := startScrapeRig(t, 3, `{"lateness_seconds": 3, "retry_horizon_seconds": 8, "over_series_limit": "retry"}`, args...)
	r.put(group)
	r.set(`{"max_series": 2}`)
	r.sender(0, func(at int64) []prompb.TimeSeries {
		load := 1.0
		if at >= 8000 && at < highUntil*1000 {
			load = 9
		}
		series := []prompb.TimeSeries{r.point(at, load, "load")}
		for i := 0; i < 50 && at >= 6000; i++ {
			series = append(series, r.point(at, 1, "more", "i", fmt.Sprint(i)))
		}
		return series
	})
	r.until(16)
	return r
}

// pagesOfRules leaves out the notice that Tidemark itself sends about the refused sender.
func pagesOfRules(r *scrapeRig) string {
	isNotice := func(page string) bool { return strings.HasPrefix(page, "TidemarkSeriesLimit ") }
	return strings.Join(slices.DeleteFunc(strings.Split(r.pages(), "\n"), isNotice), "\n")
}

// requireHeld demands that the watermark is still before the breach of startHold, and that no rule has paged.
func requireHeld(t *testing.T, r *scrapeRig) {
	var status markStatus
	eventually(t, func(t *assert.CollectT) {
		status = markOf(t, r.node, "default")
	})
	require.Less(t, int64(status.Watermark*1000)-r.began, int64(8000), "the tenant is not held")
	require.Empty(t, pagesOfRules(r), "the tenant is not held")
}

func TestARuleThatMovesTwiceInAHoldIsNotResolvedWhileItFires(t *testing.T) {
	t.Parallel()
	const group = `{name: %s, interval: 1s, rules: [{alert: High, expr: load > 5}]}`
	r := startHold(t, fmt.Sprintf(group, "first"), 75)
	for i, move := range [][2]string{{"first", "second"}, {"second", "third"}} {
		r.put(fmt.Sprintf(group, move[1]))
		team{t, r.node.URL, "default"}.must("DELETE", rulesOfN+"/"+move[0], "")
		r.until(int64(20 + 4*i))
	}
	requireHeld(t, r)
	r.set(`{"max_series": 1000}`)
	r.until(75)
	eventually(t, func(t *assert.CollectT) { require.Regexp(t, `High resolved at 7[56] s`, pagesOfRules(r)) })
	require.Equal(t, 1, strings.Count(pagesOfRules(r), "resolved"), pagesOfRules(r))
}

// The group is edited until the tenant's share of the catalog is full of its revisions, and then once more by the command.
func TestEditsThatFillTheCatalogInAHoldLoseNoPageAndTheCommandWaitsForRoom(t *testing.T) {
	t.Parallel()
	group := func(threshold int) string {
		filler := strings.Repeat(`, {alert: Never, expr: load < 0, annotations: {a: `+strings.Repeat("x", 16_000)+`}}`, 10)
		return fmt.Sprintf(`{name: g, interval: 1s, rules: [{alert: High, expr: load > %d}%s]}`, threshold, filler)
	}
	r := startHold(t, group(5), 12, "--memory", "256MiB")
	for threshold := 10; ; threshold++ {
		a := call("POST", r.node.URL+rulesOfN, group(threshold))
		if a.status == http.StatusServiceUnavailable && strings.Contains(a.body, "earlier definitions") {
			break
		}
		require.Less(t, threshold, 1000, a.body)
	}
	r.until(28) // A hold that rested only on the repeats of a stored point would have ended by now.
	requireHeld(t, r)

	sh := shell{node: r.node, dir: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(sh.dir, "n.yml"), []byte("groups: ["+group(2000)+"]"), 0o600))
	release := time.AfterFunc(5*time.Second, func() { call("PUT", r.node.URL+"/admin/tenants/default", `{"max_series": 1000}`) })
	defer release.Stop()
	sh.run(t, "rules apply n.yml", 0, "updated")
	eventually(t, func(t *assert.CollectT) {
		require.Regexp(t, `^High fires from [89] s\nHigh resolved at 1[23] s$`, pagesOfRules(r))
	})
}
