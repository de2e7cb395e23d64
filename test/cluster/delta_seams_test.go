package cluster

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A seam says how a recorder passes from one group to another.
type seam int

const (
	oldGroupIsKept seam = iota
	groupsOverlap
	oldGroupIsForgotten
)

// countDeltasAcross moves a recorder of deltas to a group of the given name and interval. There is a delta of 1 in each
// hundredth of a second, so each recorded point must be the time since the one before it.
func countDeltasAcross(t *testing.T, name, interval string, how seam) {
	overlaps := how == groupsOverlap
	m := team{t, start(t, 1).Nodes[0].URL, "default"}
	m.must("PUT", "/admin/tenants/default", `{"lateness_seconds": 1}`)
	// The points reach into the near future, so that none can be late.
	var lines strings.Builder
	for i, from := int64(0), time.Now().Add(-10*time.Second).UnixMilli(); i < 30_000; i++ {
		fmt.Fprintln(&lines, "shop,host=a,__temporality__=delta orders=1", from+10*i)
	}
	m.must("POST", "/api/v2/write?precision=ms", lines.String())
	ownReader := map[seam]string{oldGroupIsForgotten: ", {alert: Own, expr: total < 0}"}[how]
	put := func(name, interval string) {
		m.must("POST", "/prometheus/config/v1/rules/n", fmt.Sprintf(
			`{name: %s, interval: %s, rules: [{record: total, expr: sum without (host) (shop_orders)}%s]}`, name, interval, ownReader))
	}
	var points [][2]any
	awaitPoints := func(more int) {
		want := len(points) + more
		eventually(t, func(t *assert.CollectT) {
			type series struct{ Values [][2]any }
			found := decode[struct{ Data struct{ Result []series } }](t, m.call("GET", "/api/v1/query?query=total[1h]", "")).Data.Result
			require.Len(t, found, 1)
			points = found[0].Values
			require.GreaterOrEqual(t, len(points), want)
		})
	}
	put("g", "2s")
	if how != oldGroupIsForgotten {
		// A reader that lags keeps the old group in the catalog, however far behind a busy machine leaves the new one.
		m.must("POST", "/prometheus/config/v1/rules/n", `{name: reader, interval: 100ms, query_offset: 1h, rules: [{alert: A, expr: total < 0}]}`)
		time.Sleep(200 * time.Millisecond) // Its first window must lie before the edit.
	}
	awaitPoints(2)
	put(name, interval)
	if overlaps {
		awaitPoints(4)
	}
	if name != "g" {
		m.must("DELETE", "/prometheus/config/v1/rules/n/g", "")
	}
	deleted := float64(time.Now().UnixMilli()) / 1000
	if overlaps {
		// Either group may be behind the other. A reader's window waits for both.
		m.must("POST", "/prometheus/config/v1/rules/n", `{name: witness, interval: 1s, rules: [{record: seen, expr: count(total)}]}`)
		eventually(t, func(t *assert.CollectT) {
			require.NotEmpty(t, decode[struct{ Data struct{ Result []any } }](t, m.call("GET", "/api/v1/query?query=seen", "")).Data.Result)
		})
	}
	awaitPoints(4)
	for i, p := range points[1:] {
		at, since := p[0].(float64), p[0].(float64)-points[i][0].(float64)
		if !overlaps && name != "g" && at <= deleted && math.Abs(since-2) > 0.0005 {
			// By chance the new group had a window before the old was deleted, which is the other test's case.
			countDeltasAcross(t, name, interval, how)
			return
		}
		sum, err := strconv.ParseFloat(p[1].(string), 64)
		require.NoError(t, err)
		require.InDelta(t, 100*since, sum, 1.5, "deltas are miscounted: %v", points)
	}
}

func TestEachDeltaIsRecordedOnceAcrossARenamingOrANewInterval(t *testing.T) {
	t.Parallel()
	for _, to := range [][2]string{{"g", "700ms"}, {"g", "3s"}, {"renamed", "2s"}} {
		t.Run(to[0]+to[1], func(t *testing.T) {
			t.Parallel()
			countDeltasAcross(t, to[0], to[1], oldGroupIsKept)
		})
	}
}

func TestEachDeltaIsRecordedOnceWhileTwoGroupsHaveItsRule(t *testing.T) {
	t.Parallel()
	countDeltasAcross(t, "renamed", "700ms", groupsOverlap)
}

func TestEachDeltaIsRecordedOnceAcrossTheRenamingOfAGroupThatReadsIt(t *testing.T) {
	t.Parallel()
	countDeltasAcross(t, "renamed", "4s", oldGroupIsForgotten)
}
