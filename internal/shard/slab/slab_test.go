package slab

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type odd struct{ a, b, c uint32 }

func TestASliceKeepsItsContentsThroughEverySize(t *testing.T) {
	var pool Pool
	var s []odd
	for i := range uint32(300_000) {
		s = Append(&pool, s, odd{i, i, i})
	}
	for i, v := range s {
		if v.c != uint32(i) {
			t.Fatalf("element %d is %v", i, v)
		}
	}
	Free(&pool, s)
	require.Zero(t, pool.Lent())
}

func TestReusedMemoryIsZero(t *testing.T) {
	var pool Pool
	for range 3 {
		s := Grow[byte](&pool, nil, 50_000)
		require.Zero(t, slices.Max(s))
		for i := range s {
			s[i] = 1
		}
		Free(&pool, s)
	}
}

func TestReleaseSparesItsNeighbours(t *testing.T) {
	var pool Pool
	s := Grow[odd](&pool, nil, 20_000)
	s[999].c, s[15_000].a = 1, 2
	release(s, 1000, 15_000)
	require.Equal(t, []uint32{1, 2}, []uint32{s[999].c, s[15_000].a})
}
