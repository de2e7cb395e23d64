package regions

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

// E253, E254: a copy selected all of a tenant's series at once.
func TestSlicesHaveEverySeriesOnceAndFitTheirRoom(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		ids, room := make([]model.SeriesID, random.IntN(3000)), 20+random.Int64N(500)
		for i := range ids {
			ids[i] = model.SeriesID{Hi: random.Uint64(), Lo: random.Uint64()}
		}
		sent, reads := map[model.SeriesID]int{}, 0
		require.NoError(t, inSlices(10, room, func(part slice, bytes int64) error {
			var found []model.SeriesID
			for _, id := range ids {
				if part.has(id) {
					found = append(found, id)
				}
			}
			if reads++; int64(len(found)) > bytes {
				return errSliceTooLarge
			}
			for _, id := range found {
				sent[id]++
			}
			return nil
		}))
		for _, id := range ids {
			require.Equal(t, 1, sent[id], "seed %d", seed)
		}
		require.LessOrEqual(t, reads, 12+4*len(ids)/int(room), "seed %d: each read passes over the whole index", seed)
	}
}
