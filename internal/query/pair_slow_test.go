package query_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

// slowFleet has a target of two servers, and a series of it that only some of them send, and less often.
func slowFleet(scrapeEvery, every int64, halves ...string) (fleet []model.Series) {
	of := func(metric, half string, from, every int64) model.Series {
		s := model.Series{Labels: model.FromStrings(model.MetricName, metric, "instance", "a", "job", "j", model.HalfLabel, half)}
		for at := epoch + from + 6000*int64(half[0]-'a'); at < epoch+hour; at += every {
			s.Points = append(s.Points, model.Point{T: at, V: float64(at-epoch) + 1})
		}
		return s
	}
	for _, half := range halves {
		fleet = append(fleet, of("slow", half, 10*minute, every))
	}
	return append(fleet, of("up", "a", 0, scrapeEvery), of("up", "b", 0, scrapeEvery))
}

func TestASlowSeriesOfEitherHalfIsShownWithinTwoScrapesAndStaysSo(t *testing.T) {
	t.Parallel()
	for _, halves := range [][]string{{"a"}, {"b"}, {"a", "b"}} {
		for _, c := range [][2]int64{{15_000, 60_000}, {15_000, 210_000}, {60_000, 240_000}, {15_000, 600_000}} {
			bubble.Test(t, func(t *testing.T) {
				d, fleet := newDashboard(t, 1), slowFleet(c[0], c[1], halves...)
				for d.now < epoch+32*minute {
					d.pass(refreshStep.Milliseconds(), fleet)
					d.refresh(d.Nodes[0], "slow")
					a, err := d.Nodes[0].Instant(t.Context(), "t", "slow", time.UnixMilli(d.now), query.Options{})
					require.NoError(t, err)
					if age := (d.now - epoch - 10*minute) % c[1]; age > 6000+2*c[0] && age < 5*minute {
						require.Len(t, a.Value, 1, "%v %v at %d", halves, c, d.now-epoch)
					}
				}
				require.NotZero(t, d.refresh(d.Nodes[0], "slow"))
			})
		}
	}
}

// The first server has lost the target for four minutes, and meanwhile records one point with its labels.
func TestALaterScrapeOfAHalfChangesNoEarlierStep(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, fleet := newDashboard(t, 1), slowFleet(15_000, hour, "a")
		fleet[1].Points = slices.DeleteFunc(fleet[1].Points, func(p model.Point) bool { return p.T > epoch+8*minute && p.T < epoch+12*minute })
		for d.now < epoch+14*minute {
			d.pass(refreshStep.Milliseconds(), fleet)
			d.refresh(d.Nodes[0], `{instance="a"}`)
		}
	})
}
