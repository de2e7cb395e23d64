package query_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/tenant"
)

// E438
func TestAnElectionOfTheCatalogMarksNoAnswer(t *testing.T) {
	simulateWith(t, 0, func(s *tenant.Settings) { s.Partitions = 2 }, func(w world) {
		for _, id := range []string{"other", "t|other"} {
			w.ElectCatalog(2 * time.Second)
			a, err := w.Nodes[0].Instant(w.Context(), id, "up", time.UnixMilli(epoch), query.Options{})
			require.NoError(w, err)
			require.True(w, a.Complete, id)
		}
	})
}

// G101
func TestNoQueryIsRefusedByALimitThatHasBeenLifted(t *testing.T) {
	limited := func(s *tenant.Settings) { s.Partitions, s.MaxQuerySeries = 2, 1 }
	simulateWith(t, 0, func(s *tenant.Settings) { s.Partitions = 2 }, func(w world) {
		for _, id := range []string{"t", "t|other"} {
			w.AddTenant("other", func(*tenant.Settings) {})
			w.AddTenant("t", limited)
			w.Nodes[0].SyncCatalog()
			_, err := w.Nodes[0].Instant(w.Context(), id, "up", time.UnixMilli(epoch), query.Options{})
			require.ErrorIs(w, err, query.ErrLimit)

			w.AddTenant("t", func(s *tenant.Settings) { s.Partitions = 2 })
			_, err = w.Nodes[0].Instant(w.Context(), id, "up", time.UnixMilli(epoch), query.Options{})
			require.NoError(w, err, id)
		}
	})
}
