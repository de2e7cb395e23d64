package ruler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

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
