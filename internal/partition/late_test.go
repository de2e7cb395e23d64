package partition

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/shard/pair"
	"github.com/harborlight/tidemark/internal/watermark"
)

var teamsTerms = watermark.Terms{Tenant: "team", Lateness: 10_000, Horizon: 90_000}

// hear has the tenant's sender heard in each second until some time.
func (s *solo) hear(version release.Version, until int64, holds ...watermark.Hold) {
	source := watermark.Source{Terms: teamsTerms, Name: "site"}
	for now := max(s.Watermark().Clock()+1000, 1_000_000); now <= until; now += 1000 {
		tick := watermark.Tick{
			Now: now, Version: version, Heartbeats: []watermark.Heartbeat{{Intake: 9, Epoch: 1, At: now, Holds: holds}},
			Reports: []watermark.Report{{Source: source, Heard: watermark.Heard{At: now}}},
		}
		s.ProposeWatermark(tick.Encode(), func(any, error) {})
	}
}

func (s *solo) writeHalf(t *testing.T, at int64) {
	labels := model.FromStrings("__name__", "n", model.HalfLabel, "a")
	half := model.Series{ID: model.NewHasher(1, "team").ID(labels), Labels: labels, Points: []model.Point{{T: at, V: 1}}}
	require.Empty(t, s.write(t, batch.Append(nil, "team", 8, 0, []model.Series{half})))
}

func (s *solo) late(t *testing.T) pair.Late {
	all := shard.Selection{Tenant: "team", Partitions: []model.Partition{s.ID()}, MaxT: math.MaxInt64, ForRule: true}
	set, err := s.set.store.Select(t.Context(), all, budget.Unlimited{})
	require.NoError(t, err)
	defer set.Close()
	return set.Late(0)
}

func TestAHalfThatCameBehindTheWatermarkIsKnownAfterARestart(t *testing.T) {
	s := empty(t)
	s.hear(release.V9, 1_030_000)
	s.writeHalf(t, 1_020_001)
	require.Empty(t, s.late(t))

	s.hear(release.V9, 1_060_000)
	s.writeHalf(t, 1_035_000)
	write := s.Capture()
	s.hear(release.V9, 1_061_000)
	s.writeHalf(t, 1_050_000)
	require.Equal(t, pair.Late{{From: 1_035_000, Until: 1_051_000}}, s.late(t))

	snapshot, err := write()
	require.NoError(t, err)
	restored, err := open(t, s.dir, snapshot)
	require.NoError(t, err)
	require.Equal(t, pair.Late{{From: 1_035_000, Until: 1_050_000}}, restored.late(t))
}

// Rules have waited for such points, as when both halves are refused.
func TestAHalfIsNotLateWhileTheWatermarkIsHeld(t *testing.T) {
	s := empty(t)
	s.hear(release.V9, 1_030_000)
	refusal := watermark.Hold{Terms: teamsTerms, Kind: watermark.Refused, From: 1_030_000, Seen: 1_030_000, Until: 1_120_000}
	s.hear(release.V9, 1_090_000, refusal)
	s.writeHalf(t, 1_035_000)
	require.Empty(t, s.late(t))
}

func TestNoHalfIsLateUntilTheUpgradeIsFinalized(t *testing.T) {
	s := empty(t)
	s.hear(release.V8, 1_060_000)
	s.writeHalf(t, 1_035_000)
	require.Empty(t, s.late(t))
}
