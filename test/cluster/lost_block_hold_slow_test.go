//go:build slow

package cluster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/knownbug"
)

// One sender keeps retrying points whose block is lost. Another is on time, and its host falls sick.
func TestOneOldPointHoldsNoAlertOnLivePoints(t *testing.T) {
	t.Parallel()
	if knownbug.OpenByChance(t, "T880", "the live host has not paged") {
		return
	}
	c, _, _, lostAt := loseABlock(t)
	n := c.Nodes[0]
	a := team{t, n.URL, "a"}
	a.must("PUT", "/admin/tenants/a", `{"lateness_seconds": 1}`)
	a.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [{alert: Sick, expr: "sum(health_value) < 1"}]}`)
	go func() {
		for clock.Sleep(t.Context(), time.Second) {
			post(n.URL, pointOfEachHost("old", 3, lostAt), "X-Scope-OrgID", "a")
		}
	}()
	for second := range 40 {
		a.must("POST", "/api/v2/write", fmt.Sprint("health,host=live value=", max(0, 10-second)))
		if strings.Contains(a.call("GET", "/api/v1/alerts", "").body, "firing") {
			return
		}
		time.Sleep(time.Second)
	}
	t.Error("the live host has not paged")
}
