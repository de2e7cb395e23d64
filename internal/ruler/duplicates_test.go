package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestARuleWhoseSeriesAnEarlierRuleRecordsWithAnotherValueSaysSo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`x{host="a"} 0-200=1` + "\n" + `y{host="a"} 0-60=2 60-200=1` + "\n" + `y{host="b"} 0-200=2`)
		// The rule between them has the first one's points stored before the second is evaluated.
		w.load(`{name: g, interval: 10s, rules: [{record: r, expr: x}, {record: between, expr: sum(r)}, {record: r, expr: y}]}`, 0)
		w.runTo(50)
		assert.Regexp(t, `^g: .*\n  r fails: duplicate sample for timestamp: .*host="a".*\n$`, w.status())
		assert.NotContains(t, w.points(`r{host="a"}`), "=2")
		assert.Contains(t, w.points(`r{host="b"}`), "=2")
		w.runTo(100)
		assert.NotContains(t, w.status(), "fails", "equal values are no conflict")
	})
}
