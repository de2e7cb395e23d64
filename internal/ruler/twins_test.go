package ruler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// Two rules give the same alert. Their breaches begin together, and one ends long before the other.
func TestAnAlertFiresUntilTheLastOfItsRulesEndsIt(t *testing.T) {
	const fast, slow = `{alert: Burn, expr: fast > 5}`, `{alert: Burn, expr: slow > 5}`
	for name, groups := range map[string][]string{
		"one group": {fast + "," + slow}, "the other order": {slow + "," + fast}, "two partitions": {fast, slow}, "one partition": {fast, "", slow},
	} {
		for _, cut := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", cut: ", cut), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					w := newWorld(t, "http://a")
					p := w.startPager(`route: {receiver: a, group_by: [alertname], group_wait: 2s, group_interval: 2s}`)
					w.send("fast 0-30=1 30-60=9 60-500=1\nslow 0-30=1 30-300=9 300-500=1")
					for i, rules := range groups {
						w.load(fmt.Sprintf(`{name: g%d, interval: 10s, rules: [%s]}`, i, rules), i%partitions)
					}
					w.runTo(25)
					w.fail("agents", cut)
					outside := w.runTo(100)
					w.fail("agents", false)
					assert.NotContains(t, outside+w.runTo(300), "Burn{} resolved")
					assert.Equal(t, []string{"a: Burn fires"}, p.told())
					assert.Regexp(t, `Burn{} resolved at 30\ds`, w.runTo(450))
					assert.Equal(t, []string{"a: Burn fires", "a: Burn resolved"}, p.told())
				})
			})
		}
	}
}

// Both breaches are over before the pager hears of either, and only the second is longer than group_wait.
func TestATwinsResolutionDoesNotSwallowAPageWithTheSameStart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		p := w.startPager(`route: {receiver: a, group_by: [alertname]}`)
		w.send("fast 0-30=1 30-40=9 40-900=1\nslow 0-30=1 30-100=9 100-900=1")
		w.load(`{name: g, interval: 10s, rules: [{alert: Burn, expr: fast > 5}, {alert: Burn, expr: slow > 5}]}`, 0)
		p.setDown(true)
		w.runTo(150)
		p.setDown(false)
		w.runTo(600)
		assert.Equal(t, []string{"a: Burn fires", "a: Burn resolved"}, p.told())
	})
}
