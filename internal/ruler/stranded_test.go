package ruler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// The three nodes reach each other, but those that have the replicas are down.
func TestATenantIsToldOfADelayEvenIfAllReplicasOfItsGroupAreDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.load("{name: g, interval: 5s, rules: [{alert: Never, expr: nothing}]}", 1)
		assert.Empty(t, w.runTo(600))
		w.fail("all replicas", true)
		assert.Empty(t, w.runTo(600+int(tooLong/time.Second)))
		assert.Equal(t,
			`a: TidemarkAlertsDelayed{severity="critical"} fires: log: no replica of partition 1 answers`+"\n",
			w.runTo(1000))

		w.fail("all replicas", false)
		assert.Contains(t, w.runTo(1100), "resolved")
	})
}

// The first node holds no replica, and the others go down.
func TestTheOperatorIsToldOfADelayByTheLastNodeThatRuns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.fail("first node's replicas", true)
		w.load("{name: g, interval: 5s, rules: [{alert: Never, expr: nothing}]}", 1)
		assert.Empty(t, w.runTo(600))
		w.nodes[1].stop()
		w.nodes[2].stop()
		w.fail("progress", true)
		assert.Empty(t, w.runTo(600+int(tooLong/time.Second)))
		assert.Regexp(t, `^operator: TidemarkAlertsDelayed.* fires: this node reaches no majority.*\n$`, w.runTo(1000))

		w.fail("progress", false)
		w.restart(1)
		w.restart(2)
		assert.Regexp(t, "operator: .* resolved", w.runTo(1100))
	})
}

// The first node holds no replica, and reaches nothing but receivers that only take alerts. The others evaluate on
// time.
func TestANodeThatIsCutOffRaisesNoAlertForGroupsThatAreOnTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.fail("operator", true)
		w.fail("first node's replicas", true)
		w.load("{name: g, interval: 5s, rules: [{alert: Never, expr: nothing}]}", 1)
		w.runTo(30)
		w.fail("progress", true)
		assert.Empty(t, w.runTo(500), "a false page")
	})
}
