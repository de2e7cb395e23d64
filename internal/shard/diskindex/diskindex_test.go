package diskindex

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func create(t testing.TB, dir vfs.FS, fill func(*table.Writer)) *table.Table {
	w, err := table.Create(dir, "index", Format())
	require.NoError(t, err)
	fill(w)
	file, err := w.Finish()
	require.NoError(t, err)
	return file
}

// generate returns series from one serial number up to another, in order of key. The nth lives in tick n.
func generate(from, to int) (all []Series) {
	for n := from; n < to; n++ {
		metric := fmt.Sprint("m", n%4)
		all = append(all, Series{
			Key: seriestable.NewKey([]byte(metric), uint64(n)), ID: model.SeriesID{Lo: uint64(n)}, Lifetime: seriestable.Lifetime{First: int32(n), Last: int32(n)},
			Labels: model.FromStrings("__name__", metric, "id", fmt.Sprint(n), "seven", fmt.Sprint(n%7), "odd", []string{"", "1"}[n%2]),
		})
	}
	slices.SortFunc(all, func(a, b Series) int { return cmp.Compare(a.Key, b.Key) })
	return all
}

func fileOf(t testing.TB, dir vfs.FS, all []Series) *table.Table {
	return create(t, dir, func(to *table.Writer) {
		w := NewWriter(to)
		for tenant := range uint32(3) {
			for _, s := range all {
				w.Add(tenant, s)
			}
		}
		w.Flush()
	})
}

func TestAMergedFileFindsWhatHasNotExpired(t *testing.T) {
	files := []*table.Table{fileOf(t, vfstest.NewMemory(), generate(0, 500)), fileOf(t, vfstest.NewMemory(), generate(500, 1200))}
	horizons := []int64{math.MinInt64, 600 << 16, math.MaxInt64}
	kept := [][]Series{generate(0, 1200), generate(500, 1200), nil}
	merged := create(t, vfstest.NewMemory(), func(to *table.Writer) {
		require.NoError(t, Merge(t.Context(), to, files, func(tenant uint32) int64 { return horizons[tenant] }))
	})

	requireFinds(t, merged, kept)
}

func TestACompactIndexFindsEverySeriesWithItsLabels(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	all := generate(0, 1500)
	for i := range all {
		b := labels.NewBuilder(all[i].Labels.Prometheus())
		for _, name := range []string{"A", "a", "host", "j", "pod", "y", "z"} {
			b.Set(name, []string{"", "", "1", "1", "5", strings.Repeat("1", 200)}[rng.IntN(6)])
		}
		all[i].Labels = model.FromPrometheus(b.Labels())
	}
	scratch := func(fill func(*table.Writer) error) (*table.Table, func(), error) {
		return create(t, vfstest.NewMemory(), func(w *table.Writer) { require.NoError(t, fill(w)) }), func() {}, nil
	}
	file := create(t, vfstest.NewMemory(), func(to *table.Writer) {
		to.MarkCompact()
		for tenant := range uint32(3) {
			w := NewSpillingWriter(to, scratch)
			for i, s := range all {
				require.NoError(t, w.Add(t.Context(), tenant, s))
				if tenant == 1 && i%400 == 9 {
					w.writer.heldBytes, w.writer.targets.bytes = maxHeldBytes, maxTargetBytes
				}
			}
			require.NoError(t, w.Flush(t.Context()))
			w.AddTargets()
		}
	})
	requireFinds(t, file, [][]Series{all, all, all})
}

// requireFinds puts random queries to a file, given the series of each of its three tenants.
func requireFinds(t *testing.T, file *table.Table, kept [][]Series) {
	rng := rand.New(rand.NewPCG(1, 1))
	names := []string{"__name__", "id", "seven", "odd", "none"}
	values := []string{"", "1", "m1", "m2|m3", "1|5|777", "1|", ".+", "1.*", ".*99"}
	var search Search
	for range 1000 {
		q := Query{Tenant: rng.Uint32N(3), During: seriestable.Lifetime{First: rng.Int32N(600), Last: 500 + rng.Int32N(900)}}
		for range rng.IntN(4) {
			q.Matchers = append(q.Matchers, regex.NewMatcher(labels.MustNewMatcher(labels.MatchType(rng.IntN(4)), names[rng.IntN(len(names))], values[rng.IntN(len(values))])))
		}
		var want, got []string
		for _, s := range kept[q.Tenant] {
			if s.Lifetime.Overlaps(q.During) && !slices.ContainsFunc(q.Matchers, func(m regex.Matcher) bool { return !m.Matches(string(s.Labels.Get(m.Name))) }) {
				want = append(want, string(model.AppendID(slices.Clip(s.Labels), s.ID)))
			}
		}
		require.NoError(t, search.Find(t.Context(), file, q, func(s Series) error {
			got = append(got, string(model.AppendID(slices.Clip(s.Labels), s.ID)))
			return nil
		}))
		require.True(t, slices.Equal(want, got), "%+v", q)
	}
}

func TestOneSeriesIsFoundWithoutReadingTheRest(t *testing.T) {
	dir := &countingFS{FS: vfstest.NewMemory()}
	file := fileOf(t, dir, generate(0, 20_000))
	dir.reads = 0
	q := Query{Tenant: 1, During: seriestable.Between(math.MinInt64, math.MaxInt64), Matchers: []regex.Matcher{regex.NewMatcher(labels.MustNewMatcher(labels.MatchEqual, "id", "12345"))}}
	found := 0
	require.NoError(t, new(Search).Find(t.Context(), file, q, func(Series) error { found++; return nil }))
	require.Equal(t, []int{1, 2}, []int{found, dir.reads})
}

type countingFS struct {
	vfs.FS
	reads int
}

type countingFile struct {
	vfs.File
	reads *int
}

func (c *countingFS) Open(name string) (vfs.File, error) {
	f, err := c.FS.Open(name)
	return countingFile{f, &c.reads}, err
}

func (c countingFile) ReadAt(p []byte, offset int64) (int, error) {
	*c.reads++
	return c.File.ReadAt(p, offset)
}

func FuzzRows(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x00\x01"), []byte("0123456789abcdef\x00\x02\x01a\x01b"), []byte("\x01\x01a\x01b\x00\x00\x00\x00\x00\x00\x00\x01"))
	f.Add([]byte("\x01\x00\x00\x00\x00\x00\x00\x00\x01"), []byte("0123456789abcdef\x00\x02\x00\x00\x00\x00\x01"), []byte("\x02\x01a\x01b\x00\x00\x00\x00\x00\x00\x00\x01"))
	f.Fuzz(func(t *testing.T, key, value, posting []byte) {
		file := create(t, vfstest.NewMemory(), func(w *table.Writer) {
			w.Add(append(table.AppendTenant(nil, 0), key...), value)
			w.Add(append(table.AppendTenant(nil, 0), posting...), value)
			w.Add(appendTargetKey(nil, 0, 1), posting[min(1, len(posting)):])
		})
		for how := range labels.MatchType(4) {
			q := Query{During: seriestable.Lifetime{Last: 5}, Matchers: []regex.Matcher{regex.NewMatcher(labels.MustNewMatcher(how, "a", []string{"b", "", ".+", "c"}[how]))}}
			_ = new(Search).Find(t.Context(), file, q, func(Series) error { return nil })
		}
	})
}
