package partition

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A site is a partition that hears from one source of several hosts.
type site struct {
	*solo
	version release.Version
	terms   watermark.Terms
	now     int64
}

// pass lets so many seconds go by, in which a source sends so many series of each metric.
func (s *site) pass(t *testing.T, seconds int, source string, metrics map[string]int) {
	for range seconds {
		s.now += 1000
		tick := watermark.Tick{Now: s.now, Version: s.version, Heartbeats: []watermark.Heartbeat{{Intake: 9, Epoch: 1, At: s.now}}}
		var series []model.Series
		for name, count := range metrics {
			for i := range count {
				labels := model.FromStrings("__name__", name, "host", fmt.Sprint(i))
				series = append(series, model.Series{ID: model.NewHasher(1, "team").ID(labels), Labels: labels, Points: []model.Point{{T: s.now}}})
			}
		}
		if series != nil {
			require.Empty(t, s.write(t, batch.Append(batch.Stamp{Source: model.SourceID(source)}.Append(nil), "team", 8, 0, series)))
			heard := watermark.Heard{At: s.now, Target: watermark.SeveralHosts}
			tick.Reports = []watermark.Report{{Source: watermark.Source{Terms: s.terms, Name: source}, Heard: heard}}
		}
		s.ProposeWatermark(tick.Encode(), func(any, error) {})
	}
}

func (s *site) awaited() (sources []string) {
	for _, w := range s.Watermark().Outlook(s.terms).Waits {
		if w.Source != "" {
			sources = append(sources, w.Source)
		}
	}
	return sources
}

func TestDeletedSeriesHaveNotMoved(t *testing.T) {
	// At version 9, a replica must apply its log as one of the last release does.
	for version, awaited := range map[release.Version][]string{release.V10: {"eu"}, release.V9: nil} {
		bubble.Test(t, func(t *testing.T) {
			s := &site{empty(t), version, watermark.Terms{Tenant: "team", Lateness: 15_000, Horizon: 90_000}, 1_800_000_000_000}
			s.pass(t, 130, "eu", map[string]int{"up": 10, "junk": 50})
			s.pass(t, 60, "", nil)
			require.Equal(t, []string{"eu"}, s.awaited())
			s.deleteMetric(t, 1, "junk")
			s.pass(t, 60, "", nil)
			require.Equal(t, awaited, s.awaited(), "at version %d", version)
			s.pass(t, 30, "renamed", map[string]int{"up": 9})
			require.Empty(t, s.awaited(), "most of what is left has moved")
		})
	}
}

// Half b has every series of half a, so nothing that a may yet send could undo an absence.
func TestASilentHalfWhosePartnerIsPunctualHoldsNothing(t *testing.T) {
	if knownbug.Open(t, "T630", "the dead half is awaited") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		s := &site{empty(t), release.V12, watermark.Terms{Tenant: "team", Lateness: 15_000, Horizon: 90_000}, 1_800_000_000_000}
		for second := range 400 {
			s.now += 1000
			tick := watermark.Tick{Now: s.now, Version: s.version, Heartbeats: []watermark.Heartbeat{{Intake: 9, Epoch: 1, At: s.now}}}
			for _, half := range []string{"a", "b"}[min(second/130, 1):] {
				var series []model.Series
				for i := range 10 {
					labels := model.FromStrings("__name__", "up", "instance", fmt.Sprint(i), model.HalfLabel, half)
					series = append(series, model.Series{ID: model.NewHasher(1, "team").ID(labels), Labels: labels, Points: []model.Point{{T: s.now, V: 1}}})
				}
				require.Empty(t, s.write(t, batch.Append(batch.Stamp{Source: model.SourceID(half)}.Append(nil), "team", 8, 0, series)))
				heard := watermark.Heard{At: s.now, Target: watermark.SeveralHosts}
				tick.Reports = append(tick.Reports, watermark.Report{Source: watermark.Source{Terms: s.terms, Name: half}, Heard: heard})
			}
			s.ProposeWatermark(tick.Encode(), func(any, error) {})
		}
		require.NotContains(t, s.awaited(), "b")
		require.NotContains(t, s.awaited(), "a", "the dead half is awaited")
	})
}
