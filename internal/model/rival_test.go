package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALeaderGivesARivalsHalfTheIDOfItsLabels(t *testing.T) {
	h := NewHasher(7, "team")
	plain := FromStrings(MetricName, "jobs", "instance", "a")
	for _, l := range []Labels{plain, AppendLabel(plain[:len(plain):len(plain)], HalfLabel, "b")} {
		id := h.ID(l)
		require.False(t, id.IsRival())
		for writer := range uint32(2000) {
			r := id.RivalOf(writer)
			half := id.OfRival(r)
			require.Equal(t, h.ID(l.OfRival(r)), half)
			require.True(t, half.IsRival() && half.IsHalf() && half.Pair() == id.Pair() && half.Rank() > id.Rank())
		}
	}
}
