package ruler

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestTheSeriesOfADeletedRecorderEndsBesideANewSlowOne(t *testing.T) {
	if knownbug.Open(t, "T1021", "the series lingers") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := deleteBesideANewSlowRecorder(t)
		w.runTo(400)
		require.Regexp(t, ` 3\ds=stale`, w.points(`slo{slo="a"}`), "the series lingers")
	})
}

func TestARecorderThatCatchesUpSeesWhatItWouldHaveOnTime(t *testing.T) {
	if knownbug.Open(t, "A13", "it has seen newer values") {
		return
	}
	recorded := func(fails bool) (points string) {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "http://a")
			w.send(`costly 0-200=1`)
			w.load(`{name: g, interval: 10s, rules: [{record: clock, expr: time() % 1000}, {record: ahead, expr: costly * clock offset -20s}]}`, 0)
			w.runTo(80)
			w.fail("bug-in-engine", fails)
			w.runTo(200)
			w.fail("bug-in-engine", false)
			w.runTo(400)
			points = w.points("ahead")
		})
		return points
	}
	require.Equal(t, recorded(false), recorded(true), "it has seen newer values")
}

func TestAnEarlierBreachReachesTheRouteOfItsAlert(t *testing.T) {
	if knownbug.Open(t, "A31", "nothing has the alert's name") {
		return
	}
	require.Contains(t, revealAnEarlierBreach(t, ""), "a: Full{", "nothing has the alert's name")
}

func TestASelectorWithoutANameIsNotHeldByARecorderWhoseSeriesLackItsLabel(t *testing.T) {
	if knownbug.Open(t, "A46", "a page is held") {
		return
	}
	require.Contains(t, pagesBesideADebt(t, "costly * 2"), "Own{", "a page is held")
}

func TestTenantsThatCameFirstLeaveAnotherAnEqualShareOfAlertState(t *testing.T) {
	if knownbug.Open(t, "A35", "its neighbours have taken its share") {
		return
	}
	const limit, tenants = 64 << 20, 8
	var q nodeQuota
	for i := range tenants {
		for range 1000 {
			q.reserve(0, nil, stateRequest{tenant: fmt.Sprint(i), wanted: 1 << 20}, limit)
		}
	}
	require.GreaterOrEqual(t, q.held[fmt.Sprint(tenants-1)], limit/(tenants+1), "its neighbours have taken its share")
}

// The recorder of each moves three times while it owes its windows, and changes its labels with the last two moves.
func TestASeriesEndsAtTheSameTimeIfItsRuleMovesTwiceInADebt(t *testing.T) {
	if knownbug.OpenByChance(t, "T1400", "the points differ") {
		return
	}
	checkFaultsOnlyDelay(t, func(p *play) {
		(&randomHistory{play: p, Rand: rand.New(rand.NewPCG(4, 1)), faults: recorderFaults}).run()
	})
}
