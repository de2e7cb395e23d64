package shard

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

var scrapeSeeds = flag.Int("scrape-seeds", 3, "how many seeds TestScrapesSurviveAnyHistory runs")

// randomScrapes returns one host's series in any order, with the same jittered times but for mishaps. They may be late.
func (s *simulation) randomScrapes(tenant string) (batch []model.Series) {
	host := s.rng.IntN(s.width)
	end := s.now - int64(s.rng.IntN(8)/7)*s.rng.Int64N(300_000)
	var times []int64
	for i := []int64{1, 1, 1, 1, 2, 30, 30, 30, 600}[s.rng.IntN(8+s.rng.IntN(8)/7)]; i > 0; i-- {
		times = append(times, end-100*i+s.rng.Int64N(90))
	}
	for _, n := range s.rng.Perm(6) {
		one := point(tenant, 0, 0, "__name__", fmt.Sprint("m", n%3), "host", fmt.Sprint("h", host), "mode", fmt.Sprint(n/3),
			"pod", fmt.Sprint("p", s.now/600_000), "zone", fmt.Sprint("z", host%3))
		one.Points = nil
		for _, t := range times {
			switch s.rng.IntN(8 * len(times)) {
			case 0:
			case 1:
				one.Points = append(one.Points, model.Point{T: t, V: math.Float64frombits(value.StaleNaN)})
			default:
				one.Points = append(one.Points, model.Point{T: t, V: []float64{1, float64(t / 7), s.randomValue()}[n%3]})
			}
		}
		for i := 0; n == 5 && len(one.Points) > 0; i, one.Points = i+1, one.Points[1:] {
			one.Histograms = append(one.Histograms, model.Histogram{T: one.Points[0].T, Data: fmt.Append(nil, i)})
		}
		batch = append(batch, one)
	}
	return batch
}

func (w *world) scrape() {
	log, tenant := w.replicas[0], simulatedTenants[w.rng.IntN(3)]
	batch, from := w.randomScrapes(tenant), Origin{Via: 1, At: w.now}
	var all []model.Labels
	for _, s := range batch {
		all = append(all, s.Labels)
	}
	log.reference.append(tenant, from, batch, all)
	log.apply(func(sh *Shard) { sh.Append(tenant, from, batch) })
}

// The series of the other histories seldom agree in their times, so they share nothing in a head or in a block. Here they do,
// among late points, churn, deletions, crashes and sealing. Blocks of both layouts are merged.
func TestScrapesSurviveAnyHistory(t *testing.T) {
	for seed := range uint64(*scrapeSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const steps = 600
			w := newWorld(t, 4*seed)
			for range steps {
				w.step()
				if n := w.rng.IntN(60); n == 0 {
					w.delete()
				} else if n < 20 {
					w.scrape()
				}
			}
			w.heal()
			require.Positive(t, w.reached["published"])
		})
	}
}

func TestASeriesFaresInABatchAsItWouldAlone(t *testing.T) {
	s := &simulation{t: t, rng: rand.New(rand.NewPCG(1, 3)), now: start, width: 15}
	together := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	alone := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	for range 600 {
		s.now += s.rng.Int64N(3) * s.rng.Int64N(8000)
		batch := slices.Concat(s.randomScrapes("a"), s.randomScrapes("a"))[s.rng.IntN(2)*s.rng.IntN(6):]
		if s.rng.IntN(4) == 0 {
			batch = append(batch, batch[s.rng.IntN(len(batch)):]...)
		}
		from := Origin{Via: s.rng.Uint32N(3), At: s.now, Sender: model.SenderTag(s.rng.IntN(3)), Lasting: true}
		var want []int
		for i := range batch {
			if _, overlapping := alone.AppendBySerial("a", from, batch[i:i+1], nil); len(overlapping) > 0 {
				want = append(want, i)
			}
		}
		serials, unknown := together.Identify("a", batch, nil)
		if len(unknown) > 0 || s.rng.IntN(4) == 0 {
			serials = nil
		}
		_, overlapping := together.AppendBySerial("a", from, batch, serials)
		require.True(t, slices.Equal(want, overlapping), "%v overlap, not %v", want, overlapping)
		require.Equal(t, alone.Written("a"), together.Written("a"))
		require.Equal(t, alone.ChangesSince("a", s.now-minute), together.ChangesSince("a", s.now-minute))
		require.Equal(t, alone.Usage(), together.Usage())
		for slot, rec := range alone.table.All() {
			isSame := *rec == together.table.Get(slot) && alone.table.Newest(slot) == together.table.Newest(slot)
			if !isSame || !slices.Equal(alone.table.LivingFrom(rec.Lifetime), together.table.LivingFrom(rec.Lifetime)) {
				t.Fatalf("slot %d has %+v, not %+v", slot, together.table.Get(slot), rec)
			}
		}
	}
}

func TestASnapshotHasEachSeriesAsItWasAtTheCapture(t *testing.T) {
	for name, change := range map[string]func(*Shard){
		"written":        func(sh *Shard) { write(sh, "a", "up", 0, 2000, start+hour) },
		"forgotten":      func(sh *Shard) { sh.Forget(start + hour) },
		"deleted":        func(sh *Shard) { sh.DeleteTenant("a") },
		"roaming erased": (*Shard).ForgetRoaming,
	} {
		sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
		var want []seriestable.Record
		for i := range uint32(1000) {
			sh.Append("a", Origin{Via: 1, At: start}, []model.Series{point("a", start, 1, "__name__", "up", "id", fmt.Sprint(i))})
			want = append(want, sh.table.Get(i))
		}
		writeSnapshot := sh.Capture()
		change(sh)
		state, _, err := writeSnapshot()
		require.NoError(t, err)
		var got []seriestable.Record
		for _, rec := range openShard(t, New(Config{}), 0, sh.dir, state).table.All() {
			got = append(got, *rec)
		}
		require.True(t, slices.Equal(want, got), name)
	}
}

func TestSealedBlocksAreCompact(t *testing.T) {
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	sh := openShard(t, New(Config{Blocks: blocks}), 0, dir, nil)
	write(sh, "a", "up", 0, 10, start)
	sh.Cut(1)
	settleBlocks(t, sh, start)
	snapshotNow(t, sh)
	data, err := vfs.ReadFile(dir, sh.served.Blocks[0].Name)
	require.NoError(t, err)
	trailer := len(data) - 12
	require.EqualValues(t, 2, data[trailer-int(binary.LittleEndian.Uint32(data[trailer:]))], "the version in the footer")
}
