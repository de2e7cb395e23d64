package seriestable

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunsSpellOutTheRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for count := range 100 {
		var records, spelt []*Record
		var rec Record
		changes := []func(){
			func() { rec.Tenant++ }, func() { rec.Via++ }, func() { rec.At++ }, func() { rec.Habits++ },
			func() { rec.flags ^= forgotten },
		}
		runs := 0
		for i := range count {
			if i == 0 || random.IntN(4) == 0 {
				changes[random.IntN(len(changes))]()
				runs++
			}
			records = append(records, new(rec))
		}
		for first, n := range Runs(slices.All(records)) {
			spelt = append(spelt, slices.Repeat([]*Record{first}, n)...)
			runs--
		}
		require.Equal(t, records, spelt)
		require.Zero(t, runs)
	}
}
