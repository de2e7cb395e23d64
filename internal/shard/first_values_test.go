package shard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A bucketOracle is a conflictOracle whose older blocks are only in a bucket.
type bucketOracle struct {
	conflictOracle
	objects *buckettest.Faulty
}

func newBucketOracle(t *testing.T, seed uint64) *bucketOracle {
	objects := &buckettest.Faulty{Bucket: bucket.InFolder(vfstest.NewMemory())}
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), objects)
	return &bucketOracle{conflictOracle{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), sh: openShard(t, New(Config{Blocks: blocks}), 0, dir, nil),
		now: start, times: []int64{start}, taken: map[acknowledgement]bool{}, want: map[cell]float64{},
	}, objects}
}

func (o *bucketOracle) sealAfter(hours int64) {
	o.now += hours * 3_600_000
	period, _ := o.sh.CutDue(o.now)
	o.sh.Cut(period)
	o.sh.changing(func() { o.sh.advance(o.now) })
	settleBlocks(o.t, o.sh, start) // By that time no window is due to be merged.
	snapshotNow(o.t, o.sh)
}

func (o *bucketOracle) loseAndGiveUp(b *sealedBlock) {
	require.NoError(o.t, o.objects.Delete(o.t.Context(), "0000000000000000/0000/"+b.Name))
	b.bytes.DropLocal()
	b.bytes.DropPieces()
	require.NoError(o.t, o.sh.GiveUp(o.t.Context(), b.Name, func(_ context.Context, list []byte) error {
		o.sh.Publish(decodeList(o.t, list))
		return nil
	}))
}

func (o *bucketOracle) refuses(s model.Series) bool {
	return len(appendAndReadBack(o.t, o.sh, o.now, s).Series) > 0
}

func TestWithABucketWhatIsAcknowledgedIsReadAndWhatIsRefusedNeverIs(t *testing.T) {
	for seed := range uint64(*conflictSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			o := newBucketOracle(t, seed)
			for range 300 {
				o.step()
				require.Equal(t, o.want, o.stored())
			}
			o.sealAfter(4)
			require.Equal(t, o.want, o.stored())
			for len(o.sh.served.blocks) > 0 {
				o.loseAndGiveUp(o.sh.served.blocks[o.random.IntN(len(o.sh.served.blocks))])
				for c, v := range o.stored() {
					if isGauge := c.metric < "m2"; isGauge {
						require.Equal(t, o.want[c], v, "%v, after a block was given up", c)
					}
				}
			}
		})
	}
}

func sampleOf(s model.Series) sample {
	if len(s.Points) > 0 {
		return sample{v: s.Points[0].V}
	}
	return sample{h: s.Histograms[0].Data}
}

func TestARefusedValueOfAnyKindDoesNotOutliveTheFirst(t *testing.T) {
	gauge := func(v float64) model.Series { return point("t", start, v, "__name__", "m") }
	numbers := tallied("m", start, tally.AppendNumber(nil, 1, tally.Origin{}))
	histograms := tallied("m", start, tally.AppendHistogram(nil, deltaHistogram("m", start, 2).Histograms[0].Data, tally.Origin{}))
	for name, sent := range map[string][2]model.Series{
		"numbers":                 {gauge(1), gauge(666)},
		"histograms":              {deltaHistogram("m", start, 1), deltaHistogram("m", start, 2)},
		"tallies of two kinds":    {numbers, histograms},
		"a tally behind a number": {delta("m", start, 666), numbers},
		"a number behind a tally": {numbers, delta("m", start, 666)},
	} {
		for _, forgotten := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", forgotten ", forgotten), func(t *testing.T) {
				o := newBucketOracle(t, 0)
				require.False(t, o.refuses(sent[0]))
				for range 3 {
					if o.sealAfter(4); forgotten {
						o.sh.Forget(o.now)
					}
				}
				first := o.sh.served.blocks[0]
				require.False(t, first.bytes.IsLocal())
				require.True(t, o.refuses(sent[1]))
				require.False(t, o.refuses(sent[0]), "a retry of the first")
				require.True(t, o.refuses(sent[1]), "a retry of the second")
				o.sealAfter(1)
				sum, err := sampleOf(sent[0]).summed(t.Context())
				require.NoError(t, err)
				acknowledged := sum.v
				if sum.h != nil {
					acknowledged = model.HistogramCount(sum.h)
				}
				o.loseAndGiveUp(first)
				for _, v := range o.stored() {
					require.True(t, v == acknowledged || value.IsStaleNaN(v), "%v is read", v)
				}
			})
		}
	}
}

func TestWhileTheBucketIsDownOnlyPointsOfItsTimeCannotBeCompared(t *testing.T) {
	for name, at := range map[string]func(int64) model.Series{
		"gauges": func(t int64) model.Series { return point("t", t, 1, "__name__", "m") },
		"deltas": func(t int64) model.Series { return delta("m", t, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			o := newBucketOracle(t, 0)
			o.refuses(at(start))
			for range 4 {
				o.sh.Forget(o.now + 1000)
				o.sealAfter(1)
			}
			o.sh.served.blocks[0].bytes.DropPieces()
			o.objects.Set(buckettest.Fault{Down: true})
			for range 2 {
				require.False(t, o.refuses(at(o.now)))
				o.sh.Forget(o.now + 1000)
			}
			old := []model.Series{at(start)}
			_, overlapping := o.sh.AppendBySerial("t", Origin{At: o.now}, old, nil)
			_, err := o.sh.ReadBack(t.Context(), "t", old, overlapping)
			require.ErrorAs(t, err, new(*Unreadable))
		})
	}
}

func TestARefusedValueIsNotReadThoughTheFirstIsLostBeforeTheNextSeal(t *testing.T) {
	o := newBucketOracle(t, 0)
	o.refuses(point("t", start, 1, "__name__", "m"))
	o.sealAfter(4)
	require.True(t, o.refuses(point("t", start, 666, "__name__", "m")))
	o.loseAndGiveUp(o.sh.served.blocks[0])
	require.Empty(t, o.stored(), "the refused value is read")
}

func TestADeltaThatIsRefusedBehindAPlainPointNeverCounts(t *testing.T) {
	o := newBucketOracle(t, 0)
	o.refuses(tallied("m", start, tally.AppendNumber(nil, 1, tally.Origin{})))
	o.sealAfter(1)
	require.True(t, o.refuses(delta("m", start, 5)))
	o.sealAfter(1)
	want := 3.0
	if o.refuses(tallied("m", start, tally.AppendNumber(nil, 2, tally.Origin{}))) {
		want = 1
	}
	settleBlocks(t, o.sh, start+5*24*3_600_000) // This merges the two blocks.
	require.Equal(t, want, o.stored()[cell{"m", start}], "the sum of what was acknowledged")
}
