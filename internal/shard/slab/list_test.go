package slab

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListsThatShareAPoolAgreeWithSlices(t *testing.T) {
	type element [125]uint64
	rng := rand.New(rand.NewPCG(1, 1))
	var pool Pool
	var lists [5]List[element]
	var models [5][]uint64
	for step := range 300 {
		share := []int{spareShare, roomyShare}[step/40%2]
		pool.KeepSpare(share == roomyShare)
		n := rng.IntN(len(lists))
		l, length := &lists[n], rng.Uint32N(1<<rng.IntN(15))
		switch op := rng.IntN(4); {
		case op == 0:
			length -= length % l.PerPage()
			l.Truncate(&pool, length)
			models[n] = models[n][:min(int(length), len(models[n]))]
		case op == 1 && length < l.Len():
			l.Vacate(&pool, length)
			first := length - length%l.PerPage()
			clear(models[n][first:min(first+l.PerPage(), l.Len())])
		default:
			models[n] = append(models[n], make([]uint64, max(0, int(length)+1-len(models[n])))...)
			for i := rng.Uint32N(length + 1); i <= length; i++ {
				models[n][i] = rng.Uint64()
				l.Occupy(&pool, i)[124] = models[n][i]
			}
		}
		var got []uint64
		for uint32(len(got)) < l.Len() {
			page := l.From(uint32(len(got)))
			for i := range page {
				got = append(got, page[i][124])
			}
		}
		require.True(t, slices.Equal(models[n], got))
		require.LessOrEqual(t, pool.pages.spare, pool.pages.used/share+pagesPerFrame)
	}
	for i := range lists {
		lists[i].Free(&pool)
	}
	require.Zero(t, pool.Lent())
	require.Zero(t, pool.pages.spare, "memory was kept from the system")
}
