package ruler

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// No write is known to be on time here, as when a zone is lost. Only a crowded node reads ahead all the same.
func TestACrowdedNodeGivesEarlyPassesOnlyToRulesWithAResult(t *testing.T) {
	for _, tenants := range []int{2, partitions * crowdOfTenants} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`load{host="a"} 0-150=1 150-300=9` + "\n" + `heat{host="b",late="yes"} 0-70=1 70-110=9 110-300=1`)
			w.runTo(5)
			crowd := newCrowdCatalog(w, tenants, `{name: g, rules: [{alert: A, expr: load > 5}, {alert: B, expr: heat > 5}]}`)
			for i, n := range w.nodes {
				n.catalog = crowd
				w.restart(i)
			}
			w.runTo(50)
			w.fail("sender", true)
			assert.Empty(t, w.runTo(150))
			early := 0.0
			for _, n := range w.nodes {
				early += testutil.ToFloat64(n.scheduler.metrics.earlyEvaluations)
			}
			assert.Equal(t, tenants < crowdOfTenants, early > 0)

			pages := w.runTo(205)
			assert.Contains(t, pages, `host="a"`, "a whole series pages during the hold")
			assert.NotContains(t, pages, `host="b"`)
			w.fail("sender", false)
			assert.Contains(t, w.runTo(230), `host="b"`, "what was read without the late points is not handed to the windows")
		})
	}
}
