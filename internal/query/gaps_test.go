package query_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

// askForGaps asks at 600 s for the gaps of the last 90 s, as a rule does.
func askForGaps(t testing.TB, c *querytest.Cluster, text string, onlyOf ...watermark.Trouble) []query.LaggingSeries {
	expr, err := query.Prepare(text)
	require.NoError(t, err)
	o, at := asRule, time.UnixMilli(afterEpoch(600))
	o.Outlook = watermark.AskForOverdue(watermark.Span{From: afterEpoch(510), To: afterEpoch(600)}, 0).OnlyOf(onlyOf)
	a, err := c.Nodes[0].EvaluateRange(t.Context(), "t", expr, at, at, time.Millisecond, o)
	require.NoError(t, err)
	require.True(t, a.Complete)
	return a.Lagging
}

func TestTheNodesListTheSeriesThatHaveMissedAPoint(t *testing.T) {
	c := querytest.New(t, querytest.Config{Nodes: 3, Partitions: 8})
	c.AddTenant("t", func(*tenant.Settings) {})
	c.WriteFrom(shard.Origin{Via: 1}, "t",
		scraped("n", "whole", "", 0, 615), scraped("n", "silent", "", 0, 550), scraped("n", "long dead", "", 0, 400),
		scraped("n", "one half", "a", 0, 550), scraped("n", "one half", "b", 0, 615),
		scraped("n", "both halves", "a", 0, 400), scraped("n", "both halves", "b", 0, 550))
	var hosts []string
	for _, s := range askForGaps(t, c, "count(n)") {
		require.Len(t, s.Gaps, 1)
		require.InDelta(t, afterEpoch(550), s.Gaps[0].Due, 15_000)
		hosts = append(hosts, string(s.Labels.Get("host")))
	}
	require.ElementsMatch(t, []string{"silent", "both halves"}, hosts)
}

func TestTheNodesListTheGapsOfOneSource(t *testing.T) {
	c := querytest.New(t, querytest.Config{Nodes: 3, Partitions: 8})
	c.AddTenant("t", func(*tenant.Settings) {})
	cut, heard := model.SourceID("cut"), model.SourceID("heard")
	c.WriteFrom(shard.Origin{Via: cut}, "t", scraped("n", "cut off", "", 0, 550))
	c.WriteFrom(shard.Origin{Via: heard}, "t", scraped("n", "dead", "", 0, 550))
	silence := watermark.Trouble{Span: watermark.Span{From: afterEpoch(590), To: afterEpoch(620)}, Via: cut, Strangers: true, Own: true}
	found := askForGaps(t, c, "count(n)", silence)
	require.Len(t, found, 1)
	require.Equal(t, "cut off", string(found[0].Labels.Get("host")))
}

// BenchmarkGaps compares a rule's own query with the one for its gaps.
func BenchmarkGaps(b *testing.B) {
	for _, hosts := range []int{1, 1000} {
		c, at := querytest.New(b, querytest.Config{Nodes: 6, Partitions: 64}), time.UnixMilli(afterEpoch(600))
		c.AddTenant("t", func(*tenant.Settings) {})
		for host := range hosts {
			c.WriteFrom(shard.Origin{Via: 1}, "t", scraped("n", fmt.Sprint(host), "", 0, 550+65*int64(min(host, 1))))
		}
		rule, err := query.Prepare("count(present_over_time(n[45s])) < 1000")
		require.NoError(b, err)
		b.Run(fmt.Sprint("rule/", hosts), func(b *testing.B) {
			for b.Loop() {
				_, err := c.Nodes[0].Evaluate(b.Context(), "t", rule, at, asRule)
				require.NoError(b, err)
			}
		})
		b.Run(fmt.Sprint("gaps/", hosts), func(b *testing.B) {
			for b.Loop() {
				require.Len(b, askForGaps(b, c, "count(n)"), 1)
			}
		})
	}
}

// reshardedCluster has 12 hosts whose series have moved at 540 s, and go on until 615 s. The host "stopped" has no point since.
func reshardedCluster(t *testing.T) *querytest.Cluster {
	c := querytest.New(t, querytest.Config{Nodes: 6, Partitions: 32})
	c.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 1 })
	c.Reshard("t", tenant.Span{From: afterEpoch(540), ShardSize: 32})
	for host := range 12 {
		c.WriteFrom(shard.Origin{Via: 1}, "t", scraped("n", fmt.Sprint(host), "", 520-40*int64(host), 615))
	}
	c.WriteFrom(shard.Origin{Via: 1}, "t", scraped("n", "stopped", "", 0, 535))
	return c
}

func TestASeriesHasNoGapForHavingMoved(t *testing.T) {
	parts := map[string][]watermark.Gap{}
	for _, s := range askForGaps(t, reshardedCluster(t), "count(n)") {
		parts[string(s.Labels.Get("host"))] = append(parts[string(s.Labels.Get("host"))], s.Gaps...)
	}
	require.Contains(t, parts, "stopped")
	for host, gaps := range parts {
		require.Equal(t, host == "stopped", len(watermark.JoinParts(gaps)) > 0, host)
	}
}

// Some sender has been silent since a time, and any series may be its own.
func TestThePartThatASeriesHasLeftIsAwaitedOnlyUntilItsNextPointWasDue(t *testing.T) {
	c := reshardedCluster(t)
	expr, err := query.Prepare("n")
	require.NoError(t, err)
	for since, isAwaited := range map[float64]bool{541: true, 590: false} {
		silence := watermark.Trouble{Span: watermark.Span{From: afterEpoch(since), To: afterEpoch(600)}, Via: model.AnySource, Strangers: true}
		o, at := asRule, time.UnixMilli(afterEpoch(600))
		o.Outlook = &watermark.Outlook{Tenant: silence.From - 1, Unseen: silence.From - 1, Limit: afterEpoch(600), Troubles: []watermark.Trouble{silence}}
		a, err := c.Nodes[0].EvaluateRange(t.Context(), "t", expr, at, at, time.Millisecond, o)
		require.NoError(t, err)
		require.Equal(t, isAwaited, slices.ContainsFunc(a.Lagging, func(s query.LaggingSeries) bool { return s.Awaited }), since)
	}
}

func TestAPunctualSeriesIsNotAwaitedForHavingMovedDuringAHold(t *testing.T) {
	const symptom = "a series that has all its points is awaited"
	if knownbug.Open(t, "G322", symptom) {
		return
	}
	expr, err := query.Prepare(`n{host!="stopped"}`)
	require.NoError(t, err)
	hold := watermark.Trouble{Span: watermark.Span{From: afterEpoch(530), To: afterEpoch(600)}, Via: model.AnySource}
	o, at := asRule, time.UnixMilli(afterEpoch(600))
	o.Outlook = &watermark.Outlook{Tenant: hold.From - 1, Unseen: hold.From - 1, Limit: afterEpoch(600), Troubles: []watermark.Trouble{hold}}
	a, err := reshardedCluster(t).Nodes[0].EvaluateRange(t.Context(), "t", expr, at, at, time.Millisecond, o)
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(a.Lagging, func(s query.LaggingSeries) bool { return s.Awaited }), symptom)
}
