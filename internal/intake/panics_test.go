package intake_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// retentionOrPanic is asked at the start of every read of a shard.
func (c *cluster) retentionOrPanic(tenant string) time.Duration {
	if tenant == "odd" && c.readsPanic.Load() {
		panic("index out of range")
	}
	return 0
}

func TestAPanicInReadingBackFailsOnlyItsWrite(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		scrape := hosts("up", 0, 20, time.Now(), 1)
		c.post("odd", scrape).is(t, 204, "")
		c.readsPanic.Store(true)
		for range 20 {
			c.post("odd", scrape).is(t, 503, "has met a bug")
			c.post("neighbour", scrape).is(t, 204, "")
		}
		c.readsPanic.Store(false)
		c.post("odd", scrape).is(t, 204, "")
		time.Sleep(time.Second)
		for _, n := range c.nodes {
			require.Zero(t, n.memory.Proposals.Used())
		}
	})
}
