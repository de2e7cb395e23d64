package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestARuleWhoseLabelsCannotBeStoredFailsAlone(t *testing.T) {
	for _, kind := range []string{"alert", "record"} {
		for _, held := range []bool{false, true} {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.load(`{name: g, interval: 5s, rules: [{`+kind+`: odd, expr: 'absent(x{""="a"})'}, {alert: Other, expr: vector(1)}]}`, 0)
				w.fail("sender", held)
				pages := w.runTo(60)
				w.fail("sender", false)
				assert.Regexp(t, `^a: Other{} fires from \ds\n$`, pages+w.runTo(120), kind)
				assert.Contains(t, w.status(), "odd fails: the result has a label without a name", kind)
			})
		}
	}
}
