package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// storedPoints counts the points of each stored series, by its value, as a selection's reads meet them.
func storedPoints(t *testing.T, s *Store, sel Selection) map[float64]int {
	set, err := s.Select(t.Context(), sel, bounded)
	require.NoError(t, err)
	defer set.Close()
	counts := map[float64]int{}
	var samples Samples
	for i := range set.Len() {
		for halves, half, to := set.Halves(i); half < to; half++ {
			require.NoError(t, halves.Read(t.Context(), half, &samples))
			for _, v := range samples.V {
				counts[v]++
			}
		}
	}
	return counts
}

// Half of the deletions lack their replica label, as those of cluster version 9 do.
func TestADeletionTakesTheSameHalvesBeforeAndAfterItsPurge(t *testing.T) {
	const label, points = "side", 20
	series := []struct{ host, storedAs, side string }{
		{"pair", model.HalfLabel, "a"}, {"pair", model.HalfLabel, "b"}, {"pair", label, ""}, {"plain", label, ""}, {"own", label, "a"},
	}
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 200))
		blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
		present := label
		s := New(Config{Blocks: blocks, ReplicaLabel: func(string) string { return present }})
		sh := openShard(t, s, 0, dir, nil)
		sh.Advance(start + points*60_000)
		m := labels.MustNewMatcher(labels.MatchType(r.IntN(4)), label, []string{"a", "b", "", ".+", ".*", "a|"}[r.IntN(6)])
		want, wantLabelled := map[float64]int{}, map[float64]int{}
		for i, one := range series {
			for minute := range int64(points) {
				sh.Append("t", Origin{}, []model.Series{point("t", start+minute*60_000, float64(i), "__name__", "n", "host", one.host, one.storedAs, one.side)})
			}
			if want[float64(i)] = points; m.Matches(one.side) {
				want[float64(i)] = points / 2
			}
			if one.side != "" {
				wantLabelled[float64(i)] = want[float64(i)]
			}
		}
		if r.IntN(2) == 0 {
			compactNow(t, sh, start+3*3600_000)
		}
		d := &Deletion{ID: 1, Tenant: "t", Selectors: [][]*labels.Matcher{{m}}, MinT: start + points/2*60_000, MaxT: math.MaxInt64}
		if seed%2 == 0 {
			d.ReplicaLabel, present = new(label), "changed since"
		}
		require.NoError(t, sh.Prepare(t.Context(), d))
		d, err := DecodeDeletion(d.Encode())
		require.NoError(t, err)
		sh.Delete(d)
		apart := everything("t")
		apart.ReplicaLabel, apart.Matchers = label, []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, label, "")}
		for _, tombstones := range []int{1, 0} {
			require.Len(t, sh.tombstones(), tombstones)
			what := fmt.Sprintf("seed %d, %s, %d tombstones", seed, m, tombstones)
			require.Equal(t, want, storedPoints(t, s, everything("t")), what)
			require.Equal(t, wantLabelled, storedPoints(t, s, apart), what)
			settleBlocks(t, sh, start+3*3600_000)
			snapshotNow(t, sh)
		}
	}
}

func TestADeletionOfOneHalfSparesThePairsExemplars(t *testing.T) {
	name := labels.MustNewMatcher(labels.MatchEqual, "__name__", "n")
	for matcher, takes := range map[*labels.Matcher]bool{
		name: true, labels.MustNewMatcher(labels.MatchRegexp, "side", ".*"): true, labels.MustNewMatcher(labels.MatchNotEqual, "side", "b"): false,
	} {
		d := Deletion{Selectors: [][]*labels.Matcher{{name, matcher}}, ReplicaLabel: new("side")}
		matched, err := regex.NewSelectors(d.ExemplarSelectors()).Match(t.Context(), model.FromStrings("__name__", "n").Get)
		require.NoError(t, err)
		require.Equal(t, takes, matched, matcher)
	}
}
