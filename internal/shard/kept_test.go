package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// scanned describes each series of a selection, with the labels that it needs, and counts those that were kept.
func scanned(t *testing.T, s *Store, sel Selection) (series []string, kept int) {
	sel.MayRecur = true
	set, err := s.Select(t.Context(), sel, bounded)
	require.NoError(t, err)
	defer set.Close()
	var samples Samples
	for i := range set.Len() {
		require.NoError(t, set.Read(t.Context(), i, &samples))
		text := fmt.Sprint(set.Partition(i), set.Labels(i, nil), set.IsPair(i), samples.T, samples.V)
		for _, name := range sel.NeededLabels {
			text += " " + string(set.NeededLabels(i, nil).Get(name))
		}
		if series = append(series, text); set.f.kept != nil {
			kept++
		}
	}
	slices.Sort(series)
	return series, kept
}

// listed returns the names of a selection's labels, and the values of one.
func listed(t *testing.T, s *Store, sel Selection) []string {
	sel.MayRecur, sel.NeededLabels = true, nil
	names, err := s.LabelNames(t.Context(), sel, bounded)
	require.NoError(t, err)
	pods, err := s.LabelValues(t.Context(), sel, bounded, "pod")
	require.NoError(t, err)
	return append(names, pods...)
}

// change makes one change of any kind that a kept selection must notice.
func (s *simulation) change() {
	s.now += s.rng.Int64N(20_000) + s.rng.Int64N(40)/39*lingerTime.Milliseconds()
	p := s.rng.IntN(len(s.replicas))
	switch r, n, now := s.replicas[p], s.rng.IntN(100), s.now; {
	case n < 70:
		var batch []model.Series
		for range 1 + s.rng.IntN(2)*s.rng.IntN(30) {
			l := s.randomLabels(p)
			if s.rng.IntN(8) == 0 {
				l = model.AppendLabel(l, model.HalfLabel, fmt.Sprint(s.rng.IntN(2)))
			}
			at := now - s.rng.Int64N(2)*s.rng.Int64N(now-start+1)
			batch = append(batch, model.Series{ID: idOf("red", l), Labels: l, Points: []model.Point{{T: at, V: float64(n)}}})
		}
		r.apply(func(sh *Shard) { sh.Append("red", Origin{At: now}, batch) })
	case n < 77:
		before := now - s.rng.Int64N(400_000)
		r.apply(func(sh *Shard) { sh.Forget(before) })
	case n < 83:
		host := everything("red", "host", fmt.Sprint("h", s.rng.IntN(s.width))).Matchers
		d := &Deletion{ID: uint64(now), Tenant: "red", Selectors: [][]*labels.Matcher{host}, MaxT: now - s.rng.Int64N(2)*100_000}
		require.NoError(s.t, r.Prepare(s.t.Context(), d))
		r.apply(func(sh *Shard) { sh.Delete(d) })
	case n < 97:
		s.capture(r)
		r.pending()
	case n < 99:
		s.reopen(p)
	default:
		r.apply(func(sh *Shard) { sh.DeleteTenant("red") })
	}
}

func TestAKeptSelectionGivesWhatAPlainSearchDoes(t *testing.T) {
	for seed := range uint64(4) {
		s := &simulation{t: t, rng: rand.New(rand.NewPCG(seed, 7)), disk: vfstest.NewMemory(), now: start, width: []int{9, 40}[seed%2]}
		s.replicas = []*replica{{}, {}, {}, {}, {}}
		s.open()
		standing := []Selection{everything("red"), everything("red", "__name__", "m1"), s.randomSelection(), s.randomSelection()}
		keeper, none, kept := s.store.keeper, index.NewKeeper(0, s.store.cfg.Clock.Mono), 0
		for range 400 {
			s.change()
			sel, rule := s.randomSelection(), s.rng.IntN(len(standing))
			sel.Tenant, sel.Matchers, sel.MinT, sel.MaxT = "red", standing[rule].Matchers, s.now-s.rng.Int64N(s.now-start+1), s.now
			sel.NeededLabels = [][]string{nil, {"__name__"}, {"__name__", "zone", "pod"}}[(rule+s.rng.IntN(2))%3]
			s.store.keeper = none
			want, _ := scanned(t, s.store, sel)
			wantListed := listed(t, s.store, sel)
			s.store.keeper = keeper
			require.Equal(t, wantListed, listed(t, s.store, sel), "%+v", sel)
			got, fromKept := scanned(t, s.store, sel)
			require.Equal(t, want, got, "%+v", sel)
			kept += fromKept
		}
		require.Greater(t, kept, 1000)
		s.close()
	}
}

func TestAKeptSelectionHasEverySeriesAppendedBeforeItsUse(t *testing.T) {
	const series = 400
	s := New(Config{})
	sh := openShard(t, s, 0, vfstest.NewMemory(), nil)
	var appended atomic.Int64
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			sel := everything("red", "__name__", "m0")
			sel.MayRecur, sel.NeededLabels = true, []string{"__name__", "host"}
			for before := 0; before < series; {
				before = int(appended.Load())
				got, err := query(t, s, sel)
				if !assert.NoError(t, err) || !assert.GreaterOrEqual(t, len(got), before) {
					return
				}
			}
		})
	}
	for i := range series {
		for _, metric := range []string{"m1", "m0"} {
			sh.Append("red", Origin{At: start}, []model.Series{point("red", start, 1, "__name__", metric, "host", fmt.Sprint(i))})
		}
		appended.Add(1)
	}
	readers.Wait()
}

func TestSelectionsAreKeptWithinTheBudgetUntilTheyAreIdle(t *testing.T) {
	const budget = 32 << 10
	s, now := New(Config{}), time.Duration(0)
	s.keeper = index.NewKeeper(budget, func() time.Duration { return now })
	sh := openShard(t, s, 0, vfstest.NewMemory(), nil)
	for i := range 300 {
		tenant := simulatedTenants[i%3]
		sh.Append(tenant, Origin{At: start}, []model.Series{point(tenant, start, math.Pi, "host", fmt.Sprint(i))})
	}
	keptOfTwenty := func(tenant string) (kept int) {
		for round := range 3 * 20 {
			sel := everything(tenant)
			sel.NeededLabels = []string{"__name__", fmt.Sprint("label", round%20)}
			if _, series := scanned(t, s, sel); series > 0 && round >= 2*20 {
				kept++
			}
			require.LessOrEqual(t, s.keeper.Bytes(), int64(budget))
		}
		return kept
	}
	require.Equal(t, 5, keptOfTwenty("red"), "a tenant may have half, and keeps it though its rules come in turn")
	require.Equal(t, 5, keptOfTwenty("green"))
	require.Equal(t, 1, keptOfTwenty("blue"))
	now += time.Hour
	require.Equal(t, 5, keptOfTwenty("blue"))
	require.LessOrEqual(t, s.keeper.Bytes(), int64(budget/2))

	isKeptAfter := func(pause time.Duration, label string) bool {
		sel := everything("blue")
		sel.NeededLabels = []string{"__name__", label}
		scanned(t, s, sel)
		now += pause
		_, series := scanned(t, s, sel)
		return series > 0
	}
	require.False(t, isKeptAfter(time.Second, "soon"), "the others were used a moment ago")
	now += time.Minute
	require.False(t, isKeptAfter(time.Minute, "seldom"))
	require.True(t, isKeptAfter(time.Second, "often"))
}

func TestAReadFromAFirstInstantHasEveryPointThatAnInstantCanSee(t *testing.T) {
	rng, s := rand.New(rand.NewPCG(1, 11)), New(Config{})
	sh, left := openShard(t, s, 0, vfstest.NewMemory(), nil), 0
	for round := range int64(60) {
		now := start + round*10_000
		for host := range 20 {
			at := now - rng.Int64N(2)*rng.Int64N(2)*rng.Int64N(now-start+1)
			sh.Append("red", Origin{At: now}, []model.Series{point("red", at, float64(round), "host", fmt.Sprint(host))})
		}
		if rng.IntN(8) == 0 {
			_, _, err := sh.Capture()()
			require.NoError(t, err)
		}
		sel := everything("red")
		whole, err := s.Select(t.Context(), sel, bounded)
		require.NoError(t, err)
		sel.FirstInstant = now - rng.Int64N(100_000)
		part, err := s.Select(t.Context(), sel, bounded)
		require.NoError(t, err)
		for i := range whole.Len() {
			var want, got Samples
			require.NoError(t, whole.Read(t.Context(), i, &want))
			require.NoError(t, part.Read(t.Context(), i, &got))
			later, _ := slices.BinarySearch(want.T, sel.FirstInstant+1)
			needed := len(want.T) - max(0, later-1)
			require.GreaterOrEqual(t, len(got.T), needed)
			require.Equal(t, want.T[len(want.T)-needed:], got.T[len(got.T)-needed:])
			require.Equal(t, want.V[len(want.V)-needed:], got.V[len(got.V)-needed:])
			left += len(want.T) - len(got.T)
		}
		whole.Close()
		part.Close()
	}
	require.Positive(t, left)
}
