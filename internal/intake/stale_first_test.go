package intake_test

import (
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestAStaleMarkerGivesWayToAValueThatComesAfterIt(t *testing.T) {
	if knownbug.Open(t, "T925", "conflicting_values") {
		return
	}
	simulate(t, func(t *testing.T, c *cluster) {
		now := time.Now()
		c.post("a", hosts("load", 0, 1, now, math.Float64frombits(value.StaleNaN))).is(t, http.StatusNoContent, "")
		c.post("a", hosts("load", 0, 1, now, 5)).is(t, http.StatusNoContent, "")
		c.expect("a", 1, 5)
	})
}
