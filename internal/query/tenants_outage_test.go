package query_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/query/querytest"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestAReadOfSeveralTenantsWaitsForAnOutageOnlyOnce(t *testing.T) {
	for fault, longest := range map[querytest.Fault]time.Duration{
		querytest.Healthy: 2 * time.Second, querytest.Paused: 3 * time.Second, querytest.PausesOnRead: 6 * time.Second, querytest.FailsToRead: 14 * time.Second,
	} {
		simulate(t, func(w world) {
			var ids, existing []string
			for i := range 20 {
				id := fmt.Sprint("team", i)
				w.AddTenant(id, func(s *tenant.Settings) { s.Partitions = partitions })
				for host := range 30 {
					w.Write(id, model.Series{Labels: model.FromStrings("__name__", "n", "host", fmt.Sprint(host)), Points: []model.Point{{T: epoch, V: 1}}})
				}
				ids, existing = append(ids, id, "no"+id), append(existing, id)
			}
			read := func() *query.List[string] {
				l, err := w.Nodes[0].LabelValues(w.Context(), strings.Join(ids, "|"), "__tenant_id__", query.Search{MinT: math.MinInt64, MaxT: math.MaxInt64}, query.Options{})
				require.NoError(w, err, "fault %d", fault)
				require.ElementsMatch(w, existing, l.Items, "fault %d", fault)
				return l
			}
			require.True(w, read().Complete)

			w.LoseCatalog()
			for _, n := range w.Nodes[1:] {
				n.Set(fault)
			}
			began := time.Now()
			require.False(w, read().Complete, "fault %d", fault)
			require.Less(w, time.Since(began), longest, "fault %d", fault)
		})
	}
}
