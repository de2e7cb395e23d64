package ruler

import (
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
