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
		"by 40 s":                         {release.TrailingWatermarks, 40 * second, true},
		"by a horizon":                    {release.TrailingWatermarks, 90 * second, true},
		"by more":                         {release.TrailingWatermarks, 100 * second, false},
		"before the upgrade is finalized": {release.LastingWaits, 40 * second, false},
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
