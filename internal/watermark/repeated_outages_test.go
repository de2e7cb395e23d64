package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// The majority is lost for 12 s in each minute. A write is refused each time, and is stored soon after.
func TestShortOutagesThatKeepComingHoldForThreeHorizonsAndTheirOwnTime(t *testing.T) {
	if knownbug.Open(t, "G105", stillHeld) {
		return
	}
	r, a, _ := twoSites(t, 5)
	r.state.version = versionExitedZones
	const down = 12 * second
	var worst int64
	for range 30 {
		refusedAt := r.now
		r.now += down
		r.restart(1)
		r.restart(2)
		r.beats[0].Holds = []Hold{{Terms: a, Kind: Refused, From: refusedAt, To: refusedAt, Seen: r.now, Until: r.now + a.Horizon}}
		r.pass(second)
		r.beats[0].Holds = nil
		r.pass(minute - down - second)
		worst = max(worst, r.delay(a))
	}
	require.LessOrEqual(t, worst, MostHorizons*a.Horizon*minute/(minute-down)+minute, stillHeld)
}
