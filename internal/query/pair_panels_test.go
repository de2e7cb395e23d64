package query_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestReplicasKeepAPairsPanelHoweverManyPartitionsItsTenantHas(t *testing.T) {
	if knownbug.Open(t, "W2500", "every step is computed again, with 8 partitions") {
		return
	}
	var fleet []model.Series
	for _, s := range steadyFleet() {
		for _, half := range []string{"a", "b"} {
			fleet = append(fleet, model.Series{Labels: model.AppendLabel(s.Labels[:len(s.Labels):len(s.Labels)], model.HalfLabel, half), Points: s.Points})
		}
	}
	for _, partitions := range []int{1, 8} {
		bubble.Test(t, func(t *testing.T) {
			d := newStandingDashboard(t, 1)
			d.AddTenant("t", func(s *tenant.Settings) { s.Partitions, s.RetentionDays = partitions, 36_000 })
			var isKept bool
			for round := range 43 {
				if d.pass(30_000, fleet); round >= 40 {
					isKept = d.view(d.Nodes[0], "sum(count_over_time(up[1m]))", 20*time.Minute, 0)
				}
			}
			require.True(t, isKept, "every step is computed again, with %d partitions", partitions)
		})
	}
}
