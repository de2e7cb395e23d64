package watermark

import (
	"fmt"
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
