package backup

import (
	"context"
	"fmt"
	"iter"
	"math"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A cluster runs before it is restored into, and what it stores meanwhile can be wrong: see misnamed.go and records.go.
// This file has the means to mend that.

// eachPartitionHere reads some tenants' series in the cluster that is restored into. It goes by archives, as a backup
// does, since a query shows neither the halves of a pair nor tallies as they are stored. Calls of visit may overlap.
func (r *restore) eachPartitionHere(ctx context.Context, ids []string, visit func(id string, each eachSeries) error) error {
	var m Manifest
	if err := m.takeCatalog(ctx, r.to); err != nil {
		return err
	}
	users := map[model.Partition][]string{}
	for _, id := range ids {
		if record, exists := m.Catalog.Tenants[id]; exists {
			cluster := m.Catalog.InitialCluster.Cluster
			for _, p := range tenant.NewLayout(id, cluster.Seed, cluster.Partitions, tenant.FirstSpan(record.ShardSize)).Partitions() {
				users[p] = append(users[p], id)
			}
		}
	}
	return m.copyPartitions(ctx, r.to, func(int) {}, func(ctx context.Context, from source, p model.Partition) (none Archive, _ error) {
		if len(users[p]) == 0 {
			return none, nil
		}
		replica, err := from.openReplica(ctx, p)
		if err != nil {
			return none, err
		}
		defer replica.Close()
		for _, id := range users[p] {
			t := &tenant.Tenant{ID: id, Settings: r.inForce[id]}
			if len(replica.lostOf(t)) > 0 {
				return none, client.Permanent{Err: fmt.Errorf("a block of tenant %s is lost", id)}
			}
			if err := visit(id, replica.seriesOf(ctx, t)); err != nil {
				return none, client.Permanent{Err: err} // Another attempt would show some series twice.
			}
		}
		return none, nil
	})
}

// deleteHere deletes the points from minT to maxT of the series whose stored labels match any of some selectors.
func (r *restore) deleteHere(ctx context.Context, id string, selectors []string, minT, maxT int64) error {
	const selectorsPerRequest = 200
	if maxT < minT {
		return nil
	}
	format := func(t int64) []string { return []string{time.UnixMilli(t).UTC().Format(time.RFC3339Nano)} }
	for some := range slices.Chunk(selectors, selectorsPerRequest) {
		form := url.Values{"match[]": some, "start": format(minT), "end": format(maxT)}
		err := sendVerbatim(ctx, r.to.As(id), http.MethodPost, "/api/v1/admin/tsdb/delete_series", []byte(form.Encode()),
			"Content-Type", "application/x-www-form-urlencoded")
		if err != nil {
			return err
		}
	}
	return nil
}

// within returns the samples from minT to maxT. It shares their memory.
func within(s *shard.Samples, minT, maxT int64) *shard.Samples {
	floats := func(t int64) int { return sort.Search(len(s.T), func(i int) bool { return s.T[i] >= t }) }
	histograms := func(t int64) int {
		return sort.Search(len(s.Histograms), func(i int) bool { return s.Histograms[i].T >= t })
	}
	from, to := floats(minT), floats(maxT+1)
	return &shard.Samples{T: s.T[from:to], V: s.V[from:to], Histograms: s.Histograms[histograms(minT):histograms(maxT+1)]}
}

// values yields the time of each point that is no stale marker, and a hash of its value. The floats come first.
func values(s *shard.Samples) iter.Seq2[int64, uint64] {
	return func(yield func(int64, uint64) bool) {
		for i, t := range s.T {
			if !value.IsStaleNaN(s.V[i]) && !yield(t, math.Float64bits(s.V[i])) {
				return
			}
		}
		for _, h := range s.Histograms {
			if !yield(h.T, xxh3.Hash(h.Data)) {
				return
			}
		}
	}
}
