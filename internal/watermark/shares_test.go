package watermark

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/model"
)

// countedShard has so many running series for each source that is asked for.
type countedShard struct {
	*rig
	running map[uint32]int
}

func (s countedShard) CountRunning(selections []Selection) (counts []int) {
	for _, selection := range selections {
		counts = append(counts, s.running[selection.Via])
	}
	return counts
}

func TestASourceOfSeveralSumsIsAwaitedForThoseThatAreLeft(t *testing.T) {
	for name, c := range map[string]struct {
		targets     []uint32
		own, shared int
		awaited     bool
	}{
		"shared ones":             {[]uint32{SeveralShares}, 0, 2, true},
		"one or two at a time":    {[]uint32{SeveralShares, OnlyShares}, 0, 2, true},
		"only its own":            {[]uint32{SeveralShares}, 2, 0, true},
		"none":                    {[]uint32{SeveralShares}, 0, 0, false},
		"its hosts have moved on": {[]uint32{SeveralHosts, SeveralShares}, 0, 2, false},
	} {
		r, a := newCurrentRig(t)
		shard := countedShard{r, map[uint32]int{model.SourceID("us"): c.own, model.SeveralSources: c.shared}}
		r.applyWith = func(entry []byte) { assert.Nil(t, r.state.Apply(entry, shard)) }
		r.add(a, "eu", 5)
		for i := range 40 {
			r.next.Reports = []Report{{Source{Terms: a, Name: "us"}, Heard{At: r.now, Target: c.targets[i%len(c.targets)]}}}
			r.pass(5 * second)
		}
		r.pass(5 * minute)
		assert.Equal(t, c.awaited, r.delay(a) > 0, name)
		assert.Equal(t, c.awaited, len(r.outlook(a).Waits) > 0, name)
	}
}
