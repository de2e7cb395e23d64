package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/watermark"
)

// Each period has a head of its own, so one for every second of an overload fills a node's memory (W1300).
func TestPeriodsEndNoSoonerWhileAnIntakeHoldsTheClock(t *testing.T) {
	cuts := func(held bool) (count int) {
		bubble.Test(t, func(t *testing.T) {
			s := &site{empty(t), release.V11, watermark.Terms{Tenant: "team", Lateness: 15_000, Horizon: 90_000}, 1_800_000_000_000}
			s.pass(t, 5, "", nil)
			if held {
				behind := watermark.Hold{Kind: watermark.AllBehind, From: s.now, Until: s.now + 3*3600_000}
				s.now += 1000
				beat := watermark.Heartbeat{Intake: 9, Epoch: 1, At: s.now, Holds: []watermark.Hold{behind}}
				s.ProposeWatermark((&watermark.Tick{Now: s.now, Version: s.version, Heartbeats: []watermark.Heartbeat{beat}}).Encode(), func(any, error) {})
			}
			for range 2 * 3600 {
				s.pass(t, 1, "eu", map[string]int{"up": 1})
				if period, due := s.CutDue(); due {
					s.ProposeCut(period)
					count++
				}
			}
			require.Equal(t, held, s.Watermark().Clock() < s.Watermark().Heard())
		})
		return count
	}
	usual := cuts(false)
	require.Positive(t, usual)
	require.Equal(t, usual, cuts(true))
}
