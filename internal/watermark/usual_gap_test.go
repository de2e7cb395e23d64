package watermark

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnePauseTeachesAYoungSourceItsGapOnlyIfItHadNoHabitYet(t *testing.T) {
	gapAfter := func(seconds ...int64) int64 {
		c := &source{team: &team{Terms: Terms{Lateness: 15 * second, Horizon: 90 * second}}}
		for _, at := range seconds {
			c.hear(Heard{At: at * second})
		}
		return c.gap / second
	}
	assert.EqualValues(t, 5, gapAfter(5, 10, 15, 20, 25, 30, 35, 70, 75))
	assert.EqualValues(t, 55, gapAfter(5, 10, 65))
	assert.EqualValues(t, 35, gapAfter(5, 30, 65))
}
