package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestASourcesReturnDoesNotRenewTheWaitForUnseenSeries(t *testing.T) {
	if knownbug.Open(t, "F1081", "still awaits unseen series") {
		return
	}
	r, a := newRig(t), usual("a")
	eu := r.add(a, "eu", 5)
	r.add(a, "us", 5)
	r.pass(3 * minute)
	stop(eu, true)
	r.pass(26 * second)
	window := r.now
	r.pass(94 * second)
	stop(eu, false)
	r.pass(56 * second)
	require.GreaterOrEqual(t, r.outlook(a).Unseen, window, "after 150 s, the window still awaits unseen series")
}
