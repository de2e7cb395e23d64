package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// churn has some jobs run and end in each of so many hours, so that their series leave memory. It returns the time afterwards.
func churn(t testing.TB, sh *Shard, rng *rand.Rand, from int64, hours, jobs int) (now int64) {
	for now = from; now < from+int64(hours)*hour; now += hour {
		var batch []model.Series
		for job := range jobs {
			began, team := now+rng.Int64N(hour), rng.IntN(40)
			pod := fmt.Sprintf("team-%d-job-%d-%d", team, now/hour%1000, job)
			for _, metric := range []string{"m0", "m1"} {
				l := []string{"__name__", metric, "host", fmt.Sprint("h", job%7), "pod", pod, "team", fmt.Sprint(team), fmt.Sprint("only_of_", team), "yes"}
				batch = append(batch, point("red", began, float64(job), l...))
			}
		}
		sh.Append("red", Origin{At: now + hour}, batch)
		sh.Forget(now + hour + 1000)
		_, _, err := sh.Capture()()
		require.NoError(t, err)
	}
	return now
}

func TestAKeptSearchOfAFileGivesWhatAPlainOneDoes(t *testing.T) {
	for seed := range uint64(3) {
		rng, s := rand.New(rand.NewPCG(seed, 3)), New(Config{KeptBytes: 64 << 20})
		sh := openShard(t, s, 0, vfstest.NewMemory(), nil)
		keeper, none := s.keeper, index.NewKeeper(0, s.cfg.Clock.Mono)
		metric := labels.MustNewMatcher(labels.MatchEqual, "__name__", "m1")
		selectors := [][]*labels.Matcher{
			{metric, labels.MustNewMatcher(labels.MatchRegexp, "pod", "team-7-.*")}, {metric, labels.MustNewMatcher(labels.MatchRegexp, "pod", "team-8-.*")},
			{metric, labels.MustNewMatcher(labels.MatchEqual, "host", "h3")}, {labels.MustNewMatcher(labels.MatchRegexp, "pod", ".*-11")}, {metric},
		}
		now := int64(start)
		for round := range 120 {
			if round%40 == 0 {
				now = churn(t, sh, rng, now, 2, 400+1500*int(seed/2))
			} else if round%40 == 30 {
				d := &Deletion{ID: uint64(now), Tenant: "red", Selectors: [][]*labels.Matcher{everything("red", "host", "h3").Matchers}, MaxT: now - hour}
				require.NoError(t, sh.Prepare(t.Context(), d))
				sh.Delete(d)
			}
			sel := everything("red")
			sel.Matchers, sel.MinT = selectors[rng.IntN(len(selectors))], start+rng.Int64N(now-start)
			sel.MaxT = sel.MinT + rng.Int64N(hour>>rng.IntN(6))
			s.keeper = none
			want, _ := scanned(t, s, sel)
			wantListed := listed(t, s, sel)
			s.keeper = keeper
			got, _ := scanned(t, s, sel)
			require.Equal(t, want, got, "%+v", sel)
			require.Equal(t, wantListed, listed(t, s, sel), "%+v", sel)
		}
		require.Greater(t, keeper.Bytes(), int64(20_000))
	}
}

// BenchmarkChurn has 100,000 series that have ended in seven hours, which is what one of eight partitions has of a busy build farm.
func BenchmarkChurn(b *testing.B) {
	s := New(Config{KeptBytes: 64 << 20})
	sh := openShard(b, s, 0, vfstest.NewMemory(), nil)
	churn(b, sh, rand.New(rand.NewPCG(1, 1)), start, 7, 7000)
	sel := everything("red", "__name__", "m1")
	sel.MayRecur = true
	b.Run("variable", func(b *testing.B) {
		for b.Loop() {
			teams, err := s.LabelValues(b.Context(), sel, bounded, "team")
			require.NoError(b, err)
			require.Len(b, teams, 40)
		}
	})
	sel.Matchers = append(sel.Matchers, labels.MustNewMatcher(labels.MatchRegexp, "pod", "team-7-.*"))
	b.Run("pattern", func(b *testing.B) {
		for b.Loop() {
			set, err := s.Select(b.Context(), sel, bounded)
			require.NoError(b, err)
			require.Greater(b, set.Len(), 1000)
			set.Close()
		}
	})
}
