package shard

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

var conflictSeeds = flag.Int("conflicts.seeds", 12, "how many histories TestWhatIsAcknowledgedIsWhatIsRead plays")

// A cell is one millisecond of one series.
type cell struct {
	metric string
	t      int64
}

// An acknowledgement is one value that a sender was told is stored. Only a delta has an origin.
type acknowledgement struct {
	cell
	v      float64
	origin tally.Origin
}

// A conflictOracle knows nothing of storage. It keeps the first value of each gauge's cell, and every distinct delta.
type conflictOracle struct {
	t      *testing.T
	random *rand.Rand
	sh     *Shard
	now    int64
	times  []int64
	taken  map[acknowledgement]bool
	want   map[cell]float64
	// refusals and repeats show that the history reached those cases.
	refusals, repeats int
}

func TestWhatIsAcknowledgedIsWhatIsRead(t *testing.T) {
	for seed := range uint64(*conflictSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
			o := conflictOracle{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), sh: openShard(t, New(Config{Blocks: blocks}), 0, dir, nil),
				now: start, times: []int64{start}, taken: map[acknowledgement]bool{}, want: map[cell]float64{},
			}
			for range 300 {
				o.step()
				require.Equal(t, o.want, o.stored())
			}
			require.Positive(t, o.refusals)
			require.Positive(t, o.repeats)
		})
	}
}

func (o *conflictOracle) step() {
	switch n := o.random.IntN(100); {
	case n < 65:
		o.write()
	case n < 78:
		o.now += []int64{1, 10_000, 200_000, 20_000_000}[o.random.IntN(4)]
		o.times = append(o.times, o.now)
	case n < 86:
		snapshotNow(o.t, o.sh)
	case n < 90:
		state, _ := snapshotNow(o.t, o.sh)
		o.sh.Close()
		o.sh = openShard(o.t, New(Config{Blocks: o.sh.store.cfg.Blocks}), 0, o.sh.dir, state)
	case n < 94:
		period, _ := o.sh.CutDue(o.now)
		o.sh.Cut(period)
		o.write()
		settleBlocks(o.t, o.sh, o.now)
	case n < 98:
		o.forget()
	default:
		o.delete()
	}
}

// forget sometimes forgets so many series that they may not linger, and the next snapshot evicts them.
func (o *conflictOracle) forget() {
	for i := range o.random.IntN(2) * 2 * lingerAnyway {
		s := point("t", 0, 0, "__name__", "crowd", "n", fmt.Sprint(i))
		s.Points = nil
		o.sh.Append("t", Origin{At: o.now}, []model.Series{s})
	}
	o.sh.Forget(o.now + 1000)
}

// someTime is mostly the latest.
func (o *conflictOracle) someTime() int64 {
	if o.random.IntN(2) == 0 {
		return o.now
	}
	return o.times[o.random.IntN(len(o.times))]
}

func (o *conflictOracle) write() {
	var batch []model.Series
	var want Conflicts
	for _, n := range o.random.Perm(4)[:1+o.random.IntN(4)] {
		if n < 2 {
			batch = append(batch, o.gauge(fmt.Sprint("m", n), len(batch), &want))
		} else {
			batch = append(batch, o.delta(fmt.Sprint("m", n), len(batch), &want))
		}
	}
	require.Equal(o.t, want, appendAndReadBack(o.t, o.sh, o.now, batch...))
	o.refusals += want.Points
	o.repeats += len(want.Repeats)
}

func (o *conflictOracle) gauge(metric string, position int, want *Conflicts) model.Series {
	s := point("t", 0, 0, "__name__", metric)
	s.Points = nil
	for range 1 + o.random.IntN(2) {
		p := model.Point{T: o.someTime(), V: float64(o.random.IntN(2))}
		s.Points = append(s.Points, p)
		if first, ok := o.want[cell{metric, p.T}]; !ok {
			o.want[cell{metric, p.T}] = p.V
		} else if first != p.V {
			want.note(position, p.T, true)
		}
	}
	return s
}

func (o *conflictOracle) delta(metric string, position int, want *Conflicts) model.Series {
	a := acknowledgement{cell: cell{metric, o.someTime()}, v: []float64{1, -2.5}[o.random.IntN(2)]}
	a.origin = tally.Origin{Start: o.random.Uint64N(2), Time: uint64(a.t)*1e6 + o.random.Uint64N(2)}
	if o.taken[a] {
		want.Repeats = append(want.Repeats, position)
	} else {
		o.taken[a] = true
		o.want[a.cell] += a.v
	}
	return tallied(metric, a.t, tally.AppendNumber(nil, a.v, a.origin))
}

func (o *conflictOracle) delete() {
	metric := fmt.Sprint("m", o.random.IntN(4))
	minT := []int64{math.MinInt64, o.someTime()}[o.random.IntN(2)]
	d := &Deletion{ID: o.random.Uint64(), Tenant: "t", MinT: minT, MaxT: o.now}
	d.Selectors = append(d.Selectors, everything("t", "__name__", metric).Matchers)
	require.NoError(o.t, o.sh.Prepare(o.t.Context(), d))
	o.sh.Delete(d)
	named := func(c cell) bool { return c.metric == metric && c.t >= d.MinT }
	maps.DeleteFunc(o.want, func(c cell, _ float64) bool { return named(c) })
	maps.DeleteFunc(o.taken, func(a acknowledgement, _ bool) bool { return named(a.cell) })
}

func (o *conflictOracle) stored() map[cell]float64 {
	set, err := o.sh.store.Select(o.t.Context(), everything("t"), bounded)
	require.NoError(o.t, err)
	defer set.Close()
	stored := map[cell]float64{}
	var samples Samples
	for i := range set.Len() {
		require.NoError(o.t, set.Read(o.t.Context(), i, &samples))
		for _, h := range samples.Histograms { // Each is known by its count.
			stored[cell{string(set.Labels(i, nil).Get(model.MetricName)), h.T}] = model.HistogramCount(h.Data)
		}
		for n, t := range samples.T {
			stored[cell{string(set.Labels(i, nil).Get(model.MetricName)), t}] = samples.V[n]
		}
	}
	return stored
}
