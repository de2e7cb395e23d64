//go:build slow

package ruler

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/time/rate"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

// Every tenant has an alert that fires all along, so each group wants a pass in each window. A round of those takes 200 s.
// In ten tenants a rule gets its first result, and in ten an alert has been pending since before the hold.
func TestRulesThatAreAboutToFireDoNotWaitForARoundOfSlowPasses(t *testing.T) {
	const tenants, perSecond, few = 3 * crowdOfTenants, 3, 10
	const group = `{name: g, interval: 30s, labels: {team: t%d}, rules: [{alert: Hot, expr: heat > 5}%s]}`
	more := map[int]string{0: `, {alert: New, expr: load > 5}`, 1: `, {alert: Pending, expr: load > 0, for: 3m}`}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-200=1 200-700=9` + "\n" + `heat{host="b"} 0-700=9` + "\n" + `heat{host="c"} 0-250=1 250-700=9`)
		w.runTo(5)
		crowd := newCrowdCatalog(w, tenants, fmt.Sprintf(group, 0, ""))
		for i := range tenants {
			g := crowd.groups[fmt.Sprint("t", i)][0]
			g.YAML, g.Flow = catalog.TextOf(fmt.Appendf(nil, group, i, more[i%(tenants/few)])), catalog.Text{}
		}
		for i, n := range w.nodes {
			n.catalog = crowd
			w.restart(i)
		}
		w.runTo(90)
		w.earlyAllowance.Store(rate.NewLimiter(perSecond, 1))
		w.fail("sender", true)

		pages := w.runTo(290)
		assert.Equal(t, few, strings.Count(pages, "New{"))
		assert.Equal(t, few, strings.Count(pages, "Pending{"))
		pages += w.runTo(290 + 2*tenants/perSecond)
		assert.Equal(t, tenants, strings.Count(pages, `Hot{host="c"`), "the others have their passes within two rounds")
	})
}
