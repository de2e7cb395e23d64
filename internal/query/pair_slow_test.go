package query_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
)

// The series comes from a rule that runs every 210 s in the second server alone, and has the labels of a target of both.
func TestALaterPointOfAPairsSlowSeriesChangesNoEarlierStep(t *testing.T) {
	if knownbug.Open(t, "W500", "Not equal") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		of := func(metric, half string, from, every int64) model.Series {
			s := model.Series{Labels: model.FromStrings(model.MetricName, metric, "instance", "a", "job", "j", model.HalfLabel, half)}
			for at := epoch + from; at < epoch+hour; at += every {
				s.Points = append(s.Points, model.Point{T: at, V: 1})
			}
			return s
		}
		d := newDashboard(t, 1)
		fleet := []model.Series{of("up", "a", 0, 15_000), of("up", "b", 6000, 15_000), of("slow", "b", 10*minute, 210_000)}
		for range 40 {
			d.pass(30_000, fleet)
			d.refresh(d.Nodes[0], `{instance="a"}`)
		}
		require.NotZero(t, d.refresh(d.Nodes[0], `{instance="a"}`))
	})
}
