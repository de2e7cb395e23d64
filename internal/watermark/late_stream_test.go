package watermark

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
)

// A sender writes once a minute, and its points always have the same age. The tenant's lateness is 15 s, and its horizon 90 s.
func TestTheWatermarkStaysBehindASenderThatIsAlwaysLate(t *testing.T) {
	for name, c := range map[string]struct {
		version release.Version
		age     int64
		awaited bool
	}{
		"by 40 s":                         {versionTrailingWatermarks, 40 * second, true},
		"by a horizon":                    {versionTrailingWatermarks, 90 * second, true},
		"by more":                         {versionTrailingWatermarks, 100 * second, false},
		"before the upgrade is finalized": {versionLastingWaits, 40 * second, false},
	} {
		s := newScenarioAt(t, c.version)
		for request := range 10 {
			at := s.now - c.age
			if request > 5 {
				assert.Equal(t, c.awaited, s.state.MarkFor(s.terms) < at, "%s: request %d", name, request)
			}
			s.playAll("write 1 1 1")
			s.hold(1, Hold{
				Kind: Backlog, From: at, To: at, Streams: []Stream{{ID: 1, Age: c.age}},
				Until: s.now + 10*second, BacklogSeries: model.SeriesID{Lo: 1}, Longest: s.now + 45*second,
			})
			s.playAll("wait 60")
		}
		s.playAll("wait 32")
		assert.Equal(t, s.now-s.terms.Lateness, s.state.MarkFor(s.terms), "%s: a horizon after its last request", name)
	}
}

// The senders fall behind, and then stay two minutes late. They have far more troubles than a partition keeps apart.
func TestTheWatermarkFollowsManySendersThatStayBehind(t *testing.T) {
	for _, senders := range []int{4, 12, 44, 200} {
		s := newScenario(t)
		for passed := range int64(900) {
			age := min(passed/2, 120) * second
			at := s.now - age
			assert.Less(t, s.state.MarkFor(s.terms), at, "%d senders, after %d s", senders, passed)
			for sender := range senders {
				if int64(sender)%2 == passed%2 {
					sent := at + int64(sender)
					s.hold(1, Hold{
						Kind: Backlog, From: sent, To: sent, Streams: []Stream{{ID: uint32(sender), Age: age}}, Until: s.now + 10*second,
						Identity: Identity{Address: model.SenderTag(sender + 1)}, BacklogSeries: model.SeriesID{Lo: 1}, Longest: s.now + 45*second,
					})
				}
			}
			s.playAll("wait 1")
		}
		assert.Less(t, s.now-s.state.MarkFor(s.terms), 120*second+2*s.terms.Horizon, "%d senders", senders)
	}
}

func TestTheWatermarkStaysBehindALateSenderWhoseAgeWanders(t *testing.T) {
	s := newScenarioAt(t, versionTrailingWatermarks)
	for request, age := range []int64{40, 25, 50, 30, 60, 45, 20, 55} {
		at := s.now - age*second
		if request > 2 {
			assert.Less(t, s.state.MarkFor(s.terms), at, "request %d", request)
		}
		s.playAll("write 1 1 1")
		s.hold(1, Hold{
			Kind: Backlog, From: at, To: at, Streams: []Stream{{ID: 1, Age: age * second}},
			Until: s.now + 10*second, BacklogSeries: model.SeriesID{Lo: 1}, Longest: s.now + 45*second,
		})
		s.playAll("wait 60")
	}
}

// Each second another request fails or is stuck, and is awaited for a horizon. That is more than a partition keeps apart.
func TestTheWatermarkFollowsALongRunOfFailedRequests(t *testing.T) {
	for _, kind := range []Kind{Failed, InFlight} {
		for _, senders := range []int{1, 200} {
			s := newScenario(t)
			began := s.now
			for request := range 600 {
				s.hold(1, Hold{
					Kind: kind, From: s.now, To: s.now, Until: s.now + s.terms.Horizon,
					Identity: Identity{Address: model.SenderTag(request%senders + 1)}, Upload: Upload{Key: uint64(request + 1), Length: 10},
				})
				s.playAll("wait 1")
				oldestAwaited := max(began, s.now-s.terms.Horizon+second)
				assert.Less(t, s.state.MarkFor(s.terms), oldestAwaited, "kind %v, %d senders, after %d s", kind, senders, request)
			}
			assert.Less(t, s.now-s.state.MarkFor(s.terms), 3*s.terms.Horizon, "kind %v, %d senders", kind, senders)
		}
	}
}
