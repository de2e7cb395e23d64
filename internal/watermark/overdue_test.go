package watermark

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWhichGapsAreOverdue(t *testing.T) {
	// series takes seconds. A negative time is that of a stale marker.
	series := func(seconds ...int64) Evidence {
		e := Evidence{IsStale: func(i int) bool { return seconds[i] < 0 }}
		for _, s := range seconds {
			e.Times = append(e.Times, 1000*max(s, -s))
		}
		return e
	}
	healthy := series(90, 105, 120, 135, 150, 165, 180, 195).Times
	for name, c := range map[string]struct {
		halves []Evidence
		due    []int64
	}{
		"whole":                    {[]Evidence{{Times: healthy, IsStale: func(int) bool { return false }}}, nil},
		"silent":                   {[]Evidence{series(90, 105, 120, 135)}, []int64{150}},
		"silent for long":          {[]Evidence{series(30, 45, 60, 75)}, nil},
		"a hole behind new points": {[]Evidence{series(90, 105, 120, 165, 180, 195)}, []int64{135}},
		"after an older hole":      {[]Evidence{series(1, 16, 31, 120, 135, 150)}, []int64{165}},
		"ended":                    {[]Evidence{series(90, 105, 120, -135)}, nil},
		"ended and back":           {[]Evidence{series(90, 105, -120, 180, 195)}, nil},
		"slow, and not yet due":    {[]Evidence{series(30, 90, 150)}, nil},
		"irregular, as usual":      {[]Evidence{series(10, 12, 60, 65, 85, 120, 130, 160)}, []int64{-160}},
		"irregular, and silent":    {[]Evidence{series(10, 12, 60, 65, 85, 120, 130)}, []int64{-130, 177}},
		"one point":                {[]Evidence{series(150)}, []int64{150, -150}},
		"one half silent":          {[]Evidence{series(90, 105, 120), series(140, 155, 170, 185, 200)}, nil},
		"both halves silent":       {[]Evidence{series(10, 25, 40), series(110, 125, 140)}, []int64{155}},
		"one ended, one silent":    {[]Evidence{series(90, 105, -120), series(110, 125, 140)}, []int64{155}},
	} {
		var due []int64
		for _, g := range AskForOverdue(Span{From: 100_000, To: 200_000}, 0).GapsOf(c.halves...) {
			if due = append(due, g.Due/1000); g.Unsure {
				due[len(due)-1] = -g.After / 1000
			}
		}
		assert.Equal(t, fmt.Sprint(c.due), fmt.Sprint(due), name)
	}
}

// The tenant is resharded at 140 s, and the parts of a series are on two nodes.
func TestThePartsOfAReshardedSeriesHaveTheGapsOfTheWhole(t *testing.T) {
	for name, c := range map[string]struct{ after, due []int64 }{
		"it goes on":                   {[]int64{150, 165, 180, 195}, nil},
		"it stops at the resharding":   {nil, []int64{150}},
		"it stops after one point":     {[]int64{150}, []int64{165, 165}},
		"it stops after two":           {[]int64{150, 165}, []int64{180}},
		"its first points are missing": {[]int64{180, 195}, []int64{150}},
	} {
		var parts []Gap
		for _, seconds := range [][]int64{{90, 105, 120, 135}, c.after} {
			e := Evidence{IsStale: func(int) bool { return false }}
			for _, s := range seconds {
				e.Times = append(e.Times, 1000*s)
			}
			parts = append(parts, AskForOverdue(Span{From: 100_000, To: 200_000}, 0).GapsOf(e)...)
			parts = append(parts, e.SeamsOf([]int64{140_000})...)
		}
		var due []int64
		for _, g := range JoinParts(parts) {
			due = append(due, g.Due/1000)
		}
		assert.Equal(t, c.due, due, name)
	}
}

// Each half is scraped every 15 s until both are cut off. They pass one resharding or two, and each part is read by itself.
func TestAReshardedPairMissesItsNextPointWhenTheWholeWould(t *testing.T) {
	ask := AskForOverdue(Span{From: 100_000, To: 300_000}, 0)
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 321))
		reshardings := []int64{140_001, 140_001 + 16_000 + rng.Int64N(30_000)}[:1+rng.IntN(2)]
		apart, cut := 1000*rng.Int64N(15), reshardings[len(reshardings)-1]+15_000+rng.Int64N(30_000)
		halvesOf := func(from, to int64) (halves []Evidence) {
			for _, first := range []int64{60_000, 60_000 + apart} {
				e := Evidence{IsStale: func(int) bool { return false }}
				for at := first; at < min(to, cut); at += 15_000 {
					if at >= from {
						e.Times = append(e.Times, at)
					}
				}
				halves = append(halves, e)
			}
			return halves
		}
		var parts []Gap
		bounds := slices.Concat([]int64{0}, reshardings, []int64{never})
		for i := range len(bounds) - 1 {
			halves := halvesOf(bounds[i], bounds[i+1])
			parts = slices.Concat(parts, ask.GapsOf(halves...), halves[0].SeamsOf(reshardings), halves[1].SeamsOf(reshardings))
		}
		want, joined := ask.GapsOf(halvesOf(0, never)...), JoinParts(parts)
		assert.NotEmpty(t, joined)
		for _, g := range joined {
			assert.Equal(t, want[0].Due, g.Due, "seed %d", seed)
		}
	}
}
