package ruler

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
)

const smoothedGroup = `{name: g, interval: 10s, rules: [
	{alert: Slow, expr: 'rate(orders[2m] smoothed) < 0.8'}, {record: pace, expr: 'round(rate(orders[2m] smoothed), 0.01)'}]}`

// The counter rises by 1 a second, and is sent once a minute.
func TestASmoothedRuleWaitsForThePointAfterItsWindow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		for second := int64(-600); second < 600; second += 60 {
			w.store(w.sent, model.FromStrings("__name__", "orders"), w.epoch+second*1000, float64(second+600))
		}
		w.load(smoothedGroup, 0)
		assert.Empty(t, w.runTo(450))
		points := w.points("pace")
		assert.NotContains(t, points, "=0")
		assert.Greater(t, strings.Count(points, "s=1"), 12)
	})
}

func TestASmoothedGroupThatTheLastReleaseDefinedIsNotTakenForLate(t *testing.T) {
	source := &catalog.RuleGroup{YAML: catalog.TextOf([]byte(smoothedGroup))}
	assert.Equal(t, 15*time.Second, behind(source, progress{Next: 1_000_000}, 1_315_000))
}
