package ruler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
)

// The first node holds no replica, and the others go down.
func TestATenantIsToldOfADelayEvenIfAllReplicasOfItsGroupAreDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.fail("first node's replicas", true)
		w.load("{name: g, interval: 5s, rules: [{alert: Never, expr: nothing}]}", 1)
		assert.Empty(t, w.runTo(600))
		w.nodes[1].stop()
		w.nodes[2].stop()
		w.fail("progress", true)
		assert.Empty(t, w.runTo(600+int(tooLong/time.Second)))
		assert.Contains(t, w.runTo(1000), delayedAlert+`{severity="critical"} fires: log: no replica of partition 1 answers`)

		w.fail("progress", false)
		w.restart(1)
		w.restart(2)
		assert.Contains(t, w.runTo(1100), "resolved")
	})
}

// The first node holds no replica, and reaches nothing but a receiver that only takes alerts. The others evaluate on time.
func TestANodeThatIsCutOffRaisesNoAlertForGroupsThatAreOnTime(t *testing.T) {
	if knownbug.Open(t, "W24", "a false page") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.fail("first node's replicas", true)
		w.load("{name: g, interval: 5s, rules: [{alert: Never, expr: nothing}]}", 1)
		w.runTo(30)
		w.fail("progress", true)
		assert.Empty(t, w.runTo(500), "a false page")
	})
}
