package query_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestAnAnswerIsMarkedForWhatARecoveryMayHaveLost(t *testing.T) {
	recovered := time.Now().Add(-48 * time.Hour)
	for name, c := range map[string]struct {
		at      time.Time
		adjust  func(*tenant.Settings)
		options query.Options
		marked  bool
	}{
		"at the recovery":                    {at: recovered, marked: true},
		"before it, as a backfill is":        {at: recovered.Add(-24 * time.Hour), marked: true},
		"as far ahead as a point can be":     {at: recovered.Add(14 * time.Minute), marked: true},
		"beyond that and the lookback":       {at: recovered.Add(16 * time.Minute)},
		"for a rule":                         {at: recovered, options: query.Options{Background: true}},
		"once the loss is accepted":          {at: recovered, adjust: func(s *tenant.Settings) { s.LossAcceptedUntil = recovered.Unix() }},
		"if only an earlier one was":         {at: recovered, adjust: func(s *tenant.Settings) { s.LossAcceptedUntil = recovered.Unix() - 1 }, marked: true},
		"once the points would have expired": {at: recovered, adjust: func(s *tenant.Settings) { s.RetentionDays = 1 }},
	} {
		for source, restored := range map[string]bool{"recovered": false, "restored": true} {
			t.Run(source+"/"+name, func(t *testing.T) {
				cluster := querytest.New(t, querytest.Config{Nodes: 3, Partitions: 2})
				cluster.AddTenant("t", func(s *tenant.Settings) {
					s.RetentionDays = 15
					if restored {
						s.RestoredLossAt = recovered.Unix()
					}
					if c.adjust != nil {
						c.adjust(s)
					}
				})
				missing := []model.Partition{0, 1}
				if !restored {
					cluster.Recover(1, recovered.UnixMilli())
					missing = []model.Partition{1}
				}
				up, err := query.Prepare("up")
				require.NoError(t, err)
				a, err := cluster.Nodes[0].Evaluate(t.Context(), "t", up, c.at, c.options)
				require.NoError(t, err)
				require.Equal(t, !c.marked, a.Complete)
				if c.marked {
					require.Equal(t, missing, a.Missing)
				}
			})
		}
	}
}

// A restore into a cluster that has accepted its own losses sets the mark and takes that acceptance back, in one change.
func TestANodeThatMissedARestoredLossMarksItsFirstAnswer(t *testing.T) {
	for name, accepted := range map[string]bool{"no loss was accepted": false, "a later one was": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				recovered := time.Now().Add(-time.Hour)
				cluster := querytest.New(t, querytest.Config{Nodes: 3, Partitions: 1})
				cluster.AddTenant("t", func(s *tenant.Settings) {
					if accepted {
						s.LossAcceptedUntil = time.Now().Unix()
					}
				})
				cluster.Nodes[0].SyncCatalog()
				cluster.AddTenant("t", func(s *tenant.Settings) { s.RestoredLossAt = recovered.Unix() })
				cluster.Nodes[1].SyncCatalog()
				cluster.Nodes[2].SyncCatalog()
				up, err := query.Prepare("up")
				require.NoError(t, err)
				a, err := cluster.Nodes[0].Evaluate(t.Context(), "t", up, recovered, query.Options{})
				require.NoError(t, err)
				require.False(t, a.Complete)
			})
		})
	}
}
