package index

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

func labelsOf(n int) model.Labels {
	pairs := []string{"id", fmt.Sprint(n), "ten", fmt.Sprint(n % 10), "many", fmt.Sprint(n % 701), "all", "yes", "pod", fmt.Sprintf("app-%d-%d", n%13*1111, n)}
	// Targets have from a few to some hundreds of consecutive series.
	pairs = append(pairs, "target", fmt.Sprint(n*n/40_000%23))
	if n%97 == 0 {
		pairs = append(pairs, "rare", fmt.Sprint(n%2))
	}
	return model.FromStrings(pairs...)
}

func add(ix *Index, p model.Partition, from, to int) {
	var entries []Entry
	for n := from; n < to; n++ {
		entries = append(entries, Entry{Ref{Key: seriestable.Key(n)}, labelsOf(n)})
	}
	ix.Add(p, entries)
}

func keys(v View, docs []Doc) (found []int) {
	for _, ref := range v.Refs(nil, docs) {
		found = append(found, int(ref.Key))
	}
	return found
}

func TestMatchAgreesWithTryingEverySeries(t *testing.T) {
	const each = 3000
	ix := New(&slab.Pool{}, new(atomic.Int64), 1)
	var all []model.Labels
	for p := range 3 {
		add(ix, model.Partition(p), p*each, (p+1)*each)
	}
	for n := range 3 * each {
		all = append(all, labelsOf(n))
	}
	removed := func(key seriestable.Key) bool { return key%5 == 0 }
	ix.Remove(2, removed)
	v := ix.View()
	defer v.Close()

	rng := rand.New(rand.NewPCG(1, 1))
	names := []string{"id", "ten", "many", "all", "rare", "none", "pod", "pod", "target", "target"}
	values := []string{"", "1", "7", "yes", "1|7|8000", "1|", ".*", ".+", "1.*", ".*99", "[0-3]", "app-.*7", "app-1111-1.*", "(?i)APP-2222.*", "app-3333-3.?", "100.*", "1001.*"}
	var s Search
	for range 800 {
		var matchers []*labels.Matcher
		for range rng.IntN(4) {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchType(rng.IntN(4)), names[rng.IntN(len(names))], values[rng.IntN(len(values))]))
		}
		partitions := []model.Partition{2, 0}
		require.NoError(t, s.Match(t.Context(), v, partitions, matchers))
		for i, p := range partitions {
			var want []int
			for n := int(p) * each; n < int(p+1)*each; n++ {
				fails := slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(string(all[n].Get(m.Name))) })
				if !fails && (p != 2 || !removed(seriestable.Key(n))) {
					want = append(want, n)
				}
			}
			require.True(t, slices.Equal(want, keys(v, s.Of(i))), "%v", matchers)
		}
	}
}

// The lists here are long enough for bookmarks, and the names have enough values to be sorted in several parts.
func TestSearchesOfAGrowingIndexAgreeWithTryingEverySeries(t *testing.T) {
	for seed := range uint64(2) {
		rng := rand.New(rand.NewPCG(seed, 2))
		ix := New(&slab.Pool{}, new(atomic.Int64), seed)
		var all []map[string]string
		word := func() string {
			return fmt.Sprint([]string{"a", "ap", "api-", "app-", "web-é"}[rng.IntN(5)], rng.IntN(400))
		}
		draw := []func() *labels.Matcher{
			func() *labels.Matcher {
				return labels.MustNewMatcher(labels.MatchEqual, "metric", fmt.Sprint(rng.IntN(3)))
			},
			func() *labels.Matcher { return labels.MustNewMatcher(labels.MatchRegexp, "metric", "0|2") },
			func() *labels.Matcher {
				return labels.MustNewMatcher(labels.MatchEqual, "zone", fmt.Sprint(rng.IntN(4)))
			},
			func() *labels.Matcher { return labels.MustNewMatcher(labels.MatchEqual, "service", word()) },
			func() *labels.Matcher { return labels.MustNewMatcher(labels.MatchRegexp, "service", word()+".*") },
			func() *labels.Matcher { return labels.MustNewMatcher(labels.MatchRegexp, "host", word()+".*") },
			func() *labels.Matcher { return labels.MustNewMatcher(labels.MatchRegexp, "host", word()+"-.*7") },
			func() *labels.Matcher { return labels.MustNewMatcher(labels.MatchRegexp, "host", word()[:1]+".+") },
		}
		for _, hosts := range []int{200, 200, 9000, 1, 300, 2000} {
			for range hosts {
				service, zone := word(), fmt.Sprint(rng.IntN(4))
				host := fmt.Sprint(service, "-", len(all))
				for range 1 + rng.IntN(4) {
					l := map[string]string{"host": host, "metric": fmt.Sprint(rng.IntN(3)), "service": service, "zone": zone}
					ix.Add(0, []Entry{{Labels: model.FromStrings("host", host, "metric", l["metric"], "service", service, "zone", zone)}})
					all = append(all, l)
				}
			}
			var searching sync.WaitGroup
			v := ix.View()
			for range 20 {
				matchers := []*labels.Matcher{draw[rng.IntN(3)](), draw[rng.IntN(len(draw))](), draw[rng.IntN(len(draw))]()}[rng.IntN(2):]
				from := rng.IntN(2) * rng.IntN(len(all))
				searching.Go(func() {
					var want []Doc
					for d := from; d < len(all); d++ {
						if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(all[d][m.Name]) }) {
							want = append(want, Doc(d))
						}
					}
					var s Search
					assert.NoError(t, s.matchFrom(t.Context(), v, Doc(from), matchers))
					assert.True(t, slices.Equal(want, s.docs), "seed %d: %v from %d", seed, matchers, from)
				})
				if rng.IntN(3) == 0 {
					searching.Wait()
				}
			}
			searching.Wait()
			v.Close()
		}
		require.NotEmpty(t, ix.current.bookmarks)
		require.NotZero(t, ix.current.sorted.bytes.Load())
	}
}

func TestRemovalFreesMemoryAndLosesNothingAddedMeanwhile(t *testing.T) {
	var pool slab.Pool
	var all atomic.Int64
	ix := New(&pool, &all, 1)
	add(New(&slab.Pool{}, &all, 1), 0, 0, 30_000)
	add(ix, 0, 0, 40_000)
	add(ix, 1, 40_000, 45_000)
	old, before := ix.View(), ix.Bytes()

	var adding sync.WaitGroup
	adding.Go(func() {
		for n := 45_000; n < 50_000; n += 10 {
			add(ix, 1, n, n+10)
		}
	})
	ix.Remove(0, func(seriestable.Key) bool { return true })
	adding.Wait()
	require.Less(t, ix.Bytes(), before/3)
	require.Equal(t, 0.25, ix.Share())
	require.Equal(t, labelsOf(123), old.Labels(nil, 123))
	old.Close()

	v := ix.View()
	docs := v.Owned(nil, 1)
	require.Len(t, docs, 10_000)
	for i, n := range keys(v, docs) {
		require.Equal(t, labelsOf(40_000+i), v.Labels(nil, docs[i]), n)
	}
	v.Close()
	ix.Remove(1, func(seriestable.Key) bool { return true })
	require.Zero(t, pool.Lent())
}

func TestMatchStopsWhenItsCallerHasGone(t *testing.T) {
	ix := New(&slab.Pool{}, new(atomic.Int64), 1)
	add(ix, 0, 0, 100)
	v := ix.View()
	defer v.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := new(Search).Match(ctx, v, []model.Partition{0}, []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "id", ".*1")})
	require.ErrorIs(t, err, context.Canceled)
}

// BenchmarkMatch has what one node holds of a tenant with 100,000 hosts.
func BenchmarkMatch(b *testing.B) {
	const hosts, seriesPerHost = 100_000, 24
	kinds := []string{"api", "billing", "checkout", "gateway", "inventory", "mailer", "search", "worker"}
	ix := New(&slab.Pool{}, new(atomic.Int64), 1)
	rng := rand.New(rand.NewPCG(1, 1))
	for host := range hosts {
		n := rng.IntN(hosts / 20)
		service := fmt.Sprintf("%s-%d", kinds[n%len(kinds)], n)
		if host == 1 {
			service = "checkout-850"
		}
		zone := fmt.Sprint(rng.IntN(15))
		entries := make([]Entry, seriesPerHost)
		for i := range entries {
			entries[i].Labels = model.FromStrings("__name__", fmt.Sprint("m", i/3), "code", fmt.Sprint(200+150*(i%3)),
				"host", fmt.Sprintf("%s-%d", service, host), "job", "agent", "service", service, "zone", zone)
		}
		entries[0].Labels = model.FromStrings("__name__", "up", "host", fmt.Sprintf("%s-%d", service, host))
		for i := range entries {
			entries[i].Key = seriestable.NewKey(entries[i].Labels.Get(model.MetricName), uint64(host*seriesPerHost+i))
		}
		ix.Add(model.Partition(host%3), entries)
	}
	v := ix.View()
	defer v.Close()
	for name, selector := range map[string]string{
		"one-host":        `m1{host="checkout-850-1"}`,
		"service":         `m1{service="checkout-850"}`,
		"services":        `m1{service=~"checkout-850|api-8|billing-9|mailer-13|worker-15"}`,
		"hosts-by-prefix": `m1{host=~"checkout-850-.*"}`,
		"one-for-each":    `up{host=~"checkout-850-.*"}`,
		"one-of-a-kind":   `up{host=~"checkout-.*"}`,
		"zone":            `m1{zone="3"}`,
		"zone-and-kind":   `m1{zone="3",service=~"mailer-.*"}`,
		"errors-of-zone":  `m1{zone="3",service=~"mailer-.*",code=~"5.."}`,
	} {
		matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(selector)
		require.NoError(b, err)
		b.Run(name, func(b *testing.B) {
			var s Search
			for range hosts / mostSortedAtOnce {
				require.NoError(b, s.Match(b.Context(), v, []model.Partition{0}, matchers))
			}
			for b.Loop() {
				require.NoError(b, s.Match(b.Context(), v, []model.Partition{0}, matchers))
			}
		})
		b.Run(name+"-among-the-newest", func(b *testing.B) {
			var s Search
			for b.Loop() {
				require.NoError(b, s.matchFrom(b.Context(), v, (hosts-20)*seriesPerHost, matchers))
			}
		})
	}
}

// Queries and seals go on after a panic. With the lock still held, no new series of the tenant could be applied again.
func TestAReaderThatPanicsReleasesTheIndex(t *testing.T) {
	ix := New(nil, new(atomic.Int64), 0)
	v := ix.View()
	defer v.Close()
	for name, read := range map[string]func(){
		"refs":    func() { v.Refs(nil, []Doc{1}) },
		"listing": func() { _ = v.NewListing(nil, nil, nil).test(t.Context(), []Doc{1}) },
		"list":    func() { (&Search{view: v}).readList(nil, 1) },
		"owners":  func() { (&Search{view: v, docs: []Doc{1}}).keepOwned() },
		"prefix":  func() { v.keepPossible([]uint32{1}, "") },
	} {
		require.Panics(t, read, name)
		require.True(t, ix.mu.TryLock(), "the index is still locked after a panic in %s", name)
		ix.mu.Unlock()
	}
}

// The hashes are few, so that many metrics share one.
func TestSearchesByMetricAgreeWithTryingEverySeries(t *testing.T) {
	const metrics, hashes, services = 40, 16, 100
	rng, ix := rand.New(rand.NewPCG(1, 3)), New(&slab.Pool{}, new(atomic.Int64), 1)
	var all []model.Labels
	for host := range 2000 {
		service, count := fmt.Sprint(rng.IntN(services)), rng.IntN(60)
		if host == 100 {
			service, count = "large", 9000 // Its run takes several holds of the lock.
		}
		for metric := 0; count > 0; count-- {
			metric = (metric + rng.IntN(3)) % metrics
			l := model.FromStrings("__name__", fmt.Sprint("m", metric), "code", fmt.Sprint(count%3), "service", service)
			ix.Add(0, []Entry{{Ref{Key: seriestable.JoinKey(uint16(metric%hashes), uint64(len(all)))}, l}})
			all = append(all, l)
		}
	}
	v := ix.View()
	defer v.Close()
	var s Search
	for range 100 {
		list := func(prefix string, n, most int) (values []string) {
			for range 1 + rng.IntN(1+rng.IntN(most)) {
				values = append(values, fmt.Sprint(prefix, rng.IntN(n+1)))
			}
			return values
		}
		names := []string{strings.Join(list("m", metrics, 12), "|"), "m1.*", "m1?[2-5]"}[max(0, rng.IntN(6)-3)]
		matchers := []*labels.Matcher{
			labels.MustNewMatcher([]labels.MatchType{labels.MatchRegexp, labels.MatchNotRegexp}[rng.IntN(8)/7], "__name__", names),
			labels.MustNewMatcher(labels.MatchRegexp, "service", strings.Join(list("", services, 3), "|")+"|large"[:rng.IntN(2)*6]),
			labels.MustNewMatcher(labels.MatchType(rng.IntN(2)), "code", "1"),
		}[:2+rng.IntN(2)]
		from := rng.IntN(2) * rng.IntN(len(all))
		var want []Doc
		for d := from; d < len(all); d++ {
			if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(string(all[d].Get(m.Name))) }) {
				want = append(want, Doc(d))
			}
		}
		require.NoError(t, s.matchFrom(t.Context(), v, Doc(from), matchers))
		require.True(t, slices.Equal(want, s.docs), "%v from %d", matchers, from)
	}
}
