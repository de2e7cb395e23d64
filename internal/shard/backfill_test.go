package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// The oracle is a map of what each series is, and of all points. Senders, rules and backfill write, series are forgotten, and
// the shard is reopened from its snapshots.
func TestOnlyWhatOldBackfillAloneHasWrittenIsHistory(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		dir, store := vfstest.NewMemory(), New(Config{})
		sh := openShard(t, store, 0, dir, nil)
		isHistory, want := map[string]bool{}, answer{}
		for step := range int64(150) {
			now, pod := start+step*1000, fmt.Sprint(random.IntN(12))
			write := func(from Origin, age time.Duration, makesHistory bool) {
				s := point("a", now-age.Milliseconds(), float64(step), "__name__", "m", "pod", pod)
				from.At = now
				require.Empty(t, sh.Append("a", from, []model.Series{s}))
				was, known := isHistory[pod]
				isHistory[pod] = makesHistory && (was || !known)
				if want[s.Labels.String()] == nil {
					want[s.Labels.String()] = map[int64]string{}
				}
				want[s.Labels.String()][s.Points[0].T] = floatText(float64(step))
			}
			switch random.IntN(12) {
			case 0:
				write(Origin{Via: 7, Sender: model.HistoryTag}, 2*time.Hour, false) // A sender's address may have that tag.
			case 1:
				write(Origin{}, 3*time.Hour, false) // A rule with a long query_offset.
			case 2:
				write(Origin{Sender: model.BackfillTag}, 4*time.Hour, false) // The upgrade is not finalized.
			case 3:
				write(Origin{Sender: model.HistoryTag}, 10*time.Minute, false)
			case 4:
				sh.ForgetHistory(now + 1000)
				for pod, is := range isHistory {
					if is {
						delete(isHistory, pod)
					}
				}
			case 5:
				sh.Forget(now + 1000)
				clear(isHistory)
			case 6:
				state, _ := snapshotNow(t, sh)
				require.Equal(t, sh.KnownHistory(), store.HistoryInMemory(), "seed %d: forgotten history is still in memory", seed)
				require.Zero(t, sh.Unsaved())
				sh.Close()
				sh = openShard(t, store, 0, dir, state)
			default:
				write(Origin{Sender: model.HistoryTag}, time.Hour, true)
			}
			history := 0
			for pod, is := range isHistory {
				series := []model.Series{point("a", now, 0, "__name__", "m", "pod", pod)}
				_, unknown := sh.Identify("a", series, nil)
				require.Equal(t, is, len(unknown) == 1, "seed %d: a live write of history must pass the limits", seed)
				_, unknown = sh.IdentifyWithHistory("a", series, nil)
				require.Empty(t, unknown)
				if is {
					history++
				}
			}
			require.Equal(t, history, sh.KnownHistory(), "seed %d", seed)
			require.Equal(t, len(isHistory)-history, sh.Active("a"), "seed %d", seed)
		}
		got, err := query(t, store, everything("a"))
		require.NoError(t, err)
		require.Equal(t, want, got, "seed %d", seed)
		sh.Close()
	}
}
