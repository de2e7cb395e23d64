package pair

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
)

func TestEveryDelayStaysCoveredInBoundedRoom(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 15))
	var late Late
	var delays []Delay
	for range 200 {
		from := r.Int64N(100_000)
		delays = append(delays, Delay{from, from + r.Int64N(300)})
		old, was := late, slices.Clone(late)
		late = ReadLate(codec.NewReader(old.With(delays[len(delays)-1]).Append(nil)))
		require.Equal(t, was, old, "a snapshot may share it")
		require.LessOrEqual(t, len(late), mostDelays)
		for _, d := range delays {
			require.True(t, slices.ContainsFunc(late, func(l Delay) bool { return l.From <= d.From && d.Until <= l.Until }))
		}
	}
}
