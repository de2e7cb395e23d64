package tenant

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A cluster deletes, takes confirmations, and goes back, at random. The oracle is the whole list of its deletions.
func TestALogGivesAStandbyWhatItLacksOnlyIfTheirHistoriesAgree(t *testing.T) {
	type moment struct {
		log DeletionLog
		all []uint64
	}
	forks := 0
	for seed := range uint64(50) {
		random, now, past := rand.New(rand.NewPCG(seed, 0)), moment{}, []moment{{}}
		for range 200 {
			standby := past[max(0, len(past)-1-random.IntN(20))]
			switch random.IntN(10) {
			case 0:
				now = past[random.IntN(len(past))]
			case 1:
				now.log = now.log.Confirm(standby.log.End)
			default:
				id := random.Uint64()
				now = moment{now.log.Append(id, binary.BigEndian.AppendUint64(nil, id)), append(slices.Clip(now.all), id)}
			}
			past = append(past, now)
			lacking, ok := now.log.After(standby.log.End)
			agree := len(standby.all) <= len(now.all) && slices.Equal(standby.all, now.all[:len(standby.all)])
			require.Equal(t, agree && !standby.log.End.Predates(now.log), ok, "seed %d", seed)
			repeated := slices.Clone(standby.all)
			for _, d := range lacking {
				repeated = append(repeated, binary.BigEndian.Uint64(d.Series))
			}
			require.True(t, !ok || slices.Equal(repeated, now.all), "seed %d", seed)
			if !agree && len(standby.all) <= len(now.all) {
				forks++
			}
		}
	}
	require.NotZero(t, forks)
}

func TestALogOfDeletionsIsBounded(t *testing.T) {
	var log DeletionLog
	for id := range uint64(2 * mostKeptDeletions) {
		log = log.Append(id, []byte{1})
	}
	require.Len(t, log.Kept, mostKeptDeletions)
	require.Len(t, log.Append(1, make([]byte, mostKeptBytes-1)).Kept, 2)
	require.Len(t, log.Append(1, make([]byte, 2*mostKeptBytes)).Kept, 1)
}
