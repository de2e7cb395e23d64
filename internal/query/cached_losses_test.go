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

// steadySeries has a point every ten seconds, for an hour from the epoch.
func steadySeries(pairs ...string) model.Series {
	s := model.Series{Labels: model.FromStrings(pairs...)}
	for at := int64(epoch); at < epoch+60*minute; at += 10_000 {
		s.Points = append(s.Points, model.Point{T: at, V: 1})
	}
	return s
}

func TestAPanelIsMarkedForALossThatOnlyItsReusedStepsReach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := &dashboard{Cluster: querytest.New(t, querytest.Config{Nodes: 1, Partitions: 1}), t: t, now: epoch}
		d.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays, s.RestoredLossAt = 36_000, epoch/1000 })
		d.Nodes[0].CacheEverything()
		fleet := []model.Series{steadySeries("__name__", "m")}
		d.pass(25*minute, fleet)
		reused := 0
		for range 45 { // The loss leaves the panel meanwhile.
			d.pass(refreshStep.Milliseconds(), fleet)
			reused += d.refresh(d.Nodes[0], "sum(m)")
		}
		require.Positive(t, reused)
	})
}

func TestAReplicasKeptScanFailsAsAFullReadDoesForSeriesThatAreMadeAlike(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := &dashboard{Cluster: querytest.New(t, querytest.Config{Nodes: 1, Partitions: 1}), t: t, now: epoch}
		d.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays = 36_000 })
		d.Nodes[0].KeepEveryScan()
		d.pass(30*minute, []model.Series{steadySeries("__name__", "m", "pod", "a-1"), steadySeries("__name__", "m", "pod", "a-2")})
		for range 2 {
			_, err := d.ask(d.Nodes[0], `sum by (pod) (label_replace(m, "pod", "$1", "pod", "(.*)-.*"))`, query.Options{})
			require.ErrorContains(t, err, "same labelset")
		}
	})
}

func TestAnAnswerByHostTagsIsMarkedForALossThatOnlyTheAnnouncementsReach(t *testing.T) {
	w := &taggedHosts{Cluster: querytest.New(t, querytest.Config{Nodes: 1, Partitions: 1})}
	w.AddTenant("t", func(s *tenant.Settings) { s.RetentionDays, s.RestoredLossAt = 36_000, epoch/1000 })
	w.SetTagKeys("t", tenant.TagKeys{OfHosts: []string{"env"}})
	w.Write("t", steadySeries("__name__", "load", "host", "a"))
	for expr, complete := range map[string]bool{"sum(load)": true, "sum by (env) (load)": false} {
		at := time.UnixMilli(epoch + 40*minute)
		a, err := w.Nodes[0].Range(t.Context(), "t", expr, at, at, time.Minute, query.Options{})
		require.NoError(t, err)
		require.Equal(t, complete, a.Complete, expr)
	}
}
