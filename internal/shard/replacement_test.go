package shard

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func (s sample) describe() string {
	if s.isStale() {
		return "stale"
	}
	return fmt.Sprint(s.v, s.h)
}

// rearrange sometimes does one of the things that move points, and must change none.
func (o *bucketOracle) rearrange() {
	switch o.random.IntN(16) {
	case 0:
		snapshotNow(o.t, o.sh)
	case 1:
		state, _ := snapshotNow(o.t, o.sh)
		o.sh.Close()
		o.sh = openShard(o.t, New(Config{Blocks: o.sh.store.cfg.Blocks}), 0, o.sh.dir, state)
	case 2:
		o.sealAfter(1)
	case 3:
		settleBlocks(o.t, o.sh, start+5*24*3_600_000)
	case 4:
		o.forget()
	}
}

func (o *bucketOracle) described() map[int64]string {
	set, err := o.sh.store.Select(o.t.Context(), everything("t", "__name__", "m"), bounded)
	require.NoError(o.t, err)
	defer set.Close()
	var samples Samples
	require.NoError(o.t, set.Read(o.t.Context(), 0, &samples))
	all := map[int64]string{}
	for i, at := range samples.T {
		all[at] += sample{v: samples.V[i]}.describe()
	}
	for _, h := range samples.Histograms {
		all[h.T] += sample{h: h.Data}.describe()
	}
	return all
}

func TestTheFirstValueIsReadWhereverTheMarkersOfItsTimeLie(t *testing.T) {
	for seed := range uint64(*conflictSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			o, want, replaced := newBucketOracle(t, seed), map[int64]string{}, 0
			for i := range int64(200) {
				at, v := start+i/4+o.random.Int64N(4), math.Float64frombits(value.StaleNaN)
				if o.random.IntN(2) == 0 {
					v = float64(o.random.IntN(2))
				}
				s := point("t", at, v, "__name__", "m")
				if o.random.IntN(3) < int(seed%3) {
					s.Points, s.Histograms = nil, []model.Histogram{{T: at, Data: model.AppendHistogram(nil, &histogram.FloatHistogram{Sum: v})}}
				}
				sent := sampleOf(s).describe()
				if want[at] == "" || want[at] == "stale" {
					want[at] = sent
				}
				found := appendAndReadBack(t, o.sh, o.now, s)
				if o.rearrange(); len(found.Replacements) > 0 {
					replaced++
					s.Histograms = slices.Concat(s.Histograms, found.Replacements[0])
					found = appendAndReadBack(t, o.sh, o.now, s)
					o.rearrange()
				}
				require.Equal(t, sent != "stale" && sent != want[at], len(found.Series) > 0, "whether it is refused")
				require.Equal(t, want, o.described())
			}
			require.Positive(t, replaced)
		})
	}
}
