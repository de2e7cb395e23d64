package shard

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

var errNoRoom = errors.New("no room")

func TestALargeSeriesIsReadOnlyWithPermission(t *testing.T) {
	floats := point("a", start, 1, "__name__", "large")
	for i := range int64(100_000) {
		floats.Points = append(floats.Points, model.Point{T: start + 1 + i, V: float64(i % 7)})
	}
	histograms := point("a", start, 1, "__name__", "large")
	for i := range int64(100) {
		histograms.Histograms = append(histograms.Histograms, model.Histogram{T: start + 1 + i, Data: make([]byte, 20_000)})
	}
	for _, series := range []model.Series{floats, histograms} {
		store := New(Config{Damaged: func(_ model.Partition, err error) { t.Errorf("a refusal was taken for damage: %v", err) }})
		sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
		sh.Append("a", Origin{}, []model.Series{series})
		for _, place := range []string{"in memory", "on disk"} {
			set, err := store.Select(t.Context(), everything("a"), bounded)
			require.NoError(t, err)
			samples := Samples{Room: func(int) error { return errNoRoom }}
			require.ErrorIs(t, set.Read(t.Context(), 0, &samples), errNoRoom, place)

			granted := 0
			samples.Room = func(bytes int) error {
				granted = bytes
				return nil
			}
			require.NoError(t, set.Read(t.Context(), 0, &samples))
			require.Len(t, samples.T, len(series.Points))
			require.Greater(t, granted, 16*len(samples.T)+20_000*len(series.Histograms), place)
			set.Close()
			snapshotNow(t, sh)
		}
	}
}

func TestCountingLabelsAccountsForTheirNames(t *testing.T) {
	const names, nameBytes = 3000, 1000
	store := New(Config{})
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	for i := range names {
		sh.Append("a", Origin{}, []model.Series{point("a", start, 1, fmt.Sprint(strings.Repeat("n", nameBytes), i), "v")})
	}
	held := 0
	_, err := store.Cardinality(t.Context(), "a", []model.Partition{0}, nil, budget.PayerFunc(func(bytes int64) error {
		held += int(bytes)
		if held > names*nameBytes {
			return errNoRoom
		}
		return nil
	}))
	require.ErrorIs(t, err, errNoRoom)
}

// appendDense writes a float for each of some times, in requests of a usual size.
func appendDense(sh *Shard, count int, at func(i int) model.Point) {
	s := point("a", start, 1, "__name__", "dense")
	s.Points = s.Points[:0]
	for i := range count {
		s.Points = append(s.Points, at(i))
		if len(s.Points) == 100_000 || i == count-1 {
			sh.Append("a", Origin{At: start}, []model.Series{s})
			s.Points = s.Points[:0]
		}
	}
}

func readDense(t *testing.T, store *Store) (samples Samples) {
	set, err := store.Select(t.Context(), everything("a"), bounded)
	require.NoError(t, err)
	defer set.Close()
	require.NoError(t, set.Read(t.Context(), 0, &samples))
	return samples
}

// An impatient context ends once it has been asked so many times.
type impatient struct {
	context.Context
	left int
}

func (c *impatient) Err() error {
	if c.left--; c.left < 0 {
		return context.DeadlineExceeded
	}
	return nil
}

// A query gives its core to others, and learns of its timeout, only when it asks its context.
func TestAReadThatMustSortASeriesCanBeStopped(t *testing.T) {
	const points = 200_000
	store := New(Config{})
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	order := rand.Perm(points)
	appendDense(sh, points, func(i int) model.Point { return model.Point{T: start + int64(order[i]), V: 1} })
	set, err := store.Select(t.Context(), everything("a"), bounded)
	require.NoError(t, err)
	defer set.Close()
	var samples Samples
	require.ErrorIs(t, set.Read(&impatient{t.Context(), points / 100}, 0, &samples), context.DeadlineExceeded)
	require.Empty(t, samples.T)
	require.Len(t, readDense(t, store).T, points)
}
