package shard

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
			set, err := store.Select(t.Context(), everything("a"))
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
	_, err := store.Cardinality(t.Context(), "a", []model.Partition{0}, func(bytes int) error {
		held += bytes
		if held > names*nameBytes {
			return errNoRoom
		}
		return nil
	})
	require.ErrorIs(t, err, errNoRoom)
}
