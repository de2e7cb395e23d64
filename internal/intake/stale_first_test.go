package intake_test

import (
	"math"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
)

func TestAStaleMarkerGivesWayToAValueThatComesAfterIt(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		now := time.Now()
		c.post("a", hosts("load", 0, 1, now, math.Float64frombits(value.StaleNaN))).is(t, http.StatusNoContent, "")
		c.post("a", hosts("load", 0, 1, now, 5)).is(t, http.StatusNoContent, "")
		c.expect("a", 1, 5)
	})
}

func TestOneOfTheValuesThatRaceForAMarkersPlaceIsAcknowledgedAndRead(t *testing.T) {
	simulateBothWays(t, func(t *testing.T, c *cluster) {
		now := time.Now()
		c.post("a", hosts("load", 0, 1, now, math.Float64frombits(value.StaleNaN))).is(t, http.StatusNoContent, "")
		statuses := make([]int, 4)
		var senders sync.WaitGroup
		for v := range statuses {
			senders.Go(func() { statuses[v] = c.post("a", hosts("load", 0, 1, now, float64(v))).Code })
		}
		senders.Wait()
		require.ElementsMatch(t, []int{204, 400, 400, 400}, statuses)
		won := float64(slices.Index(statuses, 204))
		c.post("a", hosts("load", 0, 1, now, won)).is(t, http.StatusNoContent, "")
		c.post("a", hosts("load", 0, 20, now, math.Float64frombits(value.StaleNaN))).is(t, http.StatusNoContent, "")
		c.post("a", hosts("load", 0, 60, now, won)).is(t, http.StatusNoContent, "")
		c.expect("a", 60, won)
	})
}
