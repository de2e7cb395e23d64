package ruler

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// V951. A gap makes a count fall and rise again, and these functions show such moves.
func TestNoMoveOfACountPagesForAGapThatIsFilled(t *testing.T) {
	for _, expr := range []string{
		"changes(hosts[1m]) > 0",
		"resets(hosts[1m]) > 0",
		"increase(hosts[1m]) > 0",
		"delta((2 - hosts)[1m:5s]) > 0",
		"deriv(hosts[1m]) < 0",
		"predict_linear(hosts[1m], 60) < 1.5",
		"stddev_over_time(hosts[1m]) > 0.1",
		"changes(count(count_over_time(load[10s]))[1m:5s]) > 0",
	} {
		t.Run(expr, func(t *testing.T) {
			t.Parallel()
			whileAlive, afterDeath := pagesForRecordsOfAGap(t, "5s", expr, func(*world) {})
			assert.Empty(t, whileAlive)
			assert.Regexp(t, `^a: Few{} fires from 7[12]\ds\n`, afterDeath)
		})
	}
}
