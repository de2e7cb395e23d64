package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A forgetting is a cluster whose catalog is at version 5, and has tenant a in two of its four partitions. Node 1 alone survives.
type forgetting struct {
	catalog catalog.Snapshot
	report  Report
	// order has the tenant's partitions first. Each has node 1 as its only voter.
	order []multiraft.Group
}

// newForgetting takes what each partition has logged of the tenant, in the tenant's order.
func newForgetting(logged ...Trace) *forgetting {
	f := &forgetting{report: holder(1, 5, catalog.Group, ids{1, 2, 3}, 1, 7)}
	f.report.Traces = map[multiraft.Group]map[string]Trace{}
	voters := map[multiraft.Group][]rpc.NodeID{catalog.Group: {1, 2, 3}}
	for i, p := range tenant.NewLayout("a", 0, 4, tenant.FirstSpan(4)).Partitions() {
		g := multiraft.Group(p)
		f.order, voters[g] = append(f.order, g), ids{1}
		f.place(g, ids{1})
		f.report.Traces[g] = map[string]Trace{}
		if i < len(logged) {
			f.report.Traces[g]["a"] = logged[i]
		}
	}
	f.catalog = catalog.InitialSnapshot(catalog.InitialCluster{Cluster: catalog.Cluster{Partitions: 4}, Voters: voters})
	f.catalog.Version = 5
	f.catalog.Tenants["a"] = catalog.TenantRecord{Spans: []tenant.Span{tenant.FirstSpan(2)}, ShardSize: 2}
	f.catalog.Tokens["old"] = catalog.Token{ID: "old", Tenant: "a"}
	return f
}

func (f *forgetting) place(g multiraft.Group, voters ids) {
	f.report.Placements[g], f.report.Replicas[g] = catalog.Placement{Voters: voters}, holder(1, 5, g, voters, 1, 7).Replicas[g]
}

func (f *forgetting) recover(t *testing.T) (Plan, catalog.Snapshot) {
	plan, err := Decide([]Report{f.report}, ids{2, 3, 4, 5}, nil)
	require.NoError(t, err)
	after, err := f.catalog.WithDeletions(plan.Forgotten(f.catalog))
	require.NoError(t, err)
	require.NoError(t, after.Check())
	return plan, after
}

func TestARevivedCatalogLearnsOfDeletionsFromThePartitions(t *testing.T) {
	deleted := Trace{DeletedAt: 9}
	keepAll := tenant.Overrides{"retention_days": []byte("36500")}
	later := catalog.TenantRecord{Overrides: keepAll, Spans: []tenant.Span{tenant.FirstSpan(2)}, ShardSize: 2, Generation: 9}

	t.Run("a finished one is not sent again, and the old tokens are gone", func(t *testing.T) {
		_, after := newForgetting(deleted, deleted).recover(t)
		require.Equal(t, later, after.Tenants["a"])
		require.Empty(t, after.Deleted)
		require.Empty(t, after.Tokens)
	})
	t.Run("nor is one whose end alone was forgotten", func(t *testing.T) {
		f := newForgetting(deleted, deleted)
		delete(f.catalog.Tenants, "a")
		f.catalog.Version = 9
		f.catalog.Deleted = map[string]catalog.DeletedTenant{"a": {Spans: later.Spans, ShardSize: 2, Version: 9, Pending: true}}
		_, after := f.recover(t)
		require.Equal(t, later, after.Tenants["a"])
		require.Empty(t, after.Deleted)
	})
	t.Run("one that a partition never committed is pending", func(t *testing.T) {
		_, after := newForgetting(deleted).recover(t)
		require.Empty(t, after.Tenants)
		d := after.Deleted["a"]
		require.Equal(t, []any{true, uint64(9), 2}, []any{d.Pending, d.Version, d.ShardSize})
	})
	t.Run("so is one that never reached the partitions of a forgotten widening", func(t *testing.T) {
		widened := Trace{DeletedAt: 9, FirstFence: 4, FencedAtDeletion: 4}
		_, after := newForgetting(widened, widened, deleted).recover(t)
		d := after.Deleted["a"]
		require.Equal(t, []any{true, uint64(9), 4}, []any{d.Pending, d.Version, d.ShardSize})
	})
	t.Run("a later tenant's widening makes none pending", func(t *testing.T) {
		widened := Trace{DeletedAt: 9, FirstFence: 4}
		_, after := newForgetting(widened, widened).recover(t)
		require.Equal(t, later, after.Tenants["a"])
	})
	t.Run("a partition that is reset makes none pending", func(t *testing.T) {
		f := newForgetting(deleted)
		f.report.Placements[f.order[1]] = catalog.Placement{Voters: ids{2, 3, 4}}
		delete(f.report.Replicas, f.order[1])
		plan, err := Decide([]Report{f.report}, ids{2, 3, 4, 5}, f.order[1:2])
		require.NoError(t, err)
		require.Equal(t, catalog.DeletedTenant{Spans: later.Spans, ShardSize: 2, Version: 9}, plan.Forgotten(f.catalog)["a"])
	})
	t.Run("a revived replica that missed it repeats it", func(t *testing.T) {
		f := newForgetting(deleted)
		f.place(f.order[1], ids{1, 2, 3})
		plan, after := f.recover(t)
		require.Equal(t, later, after.Tenants["a"])
		require.Equal(t, []Deletion{{Tenant: "a", Version: 9, ShardSize: 2}}, plan.Missed(f.catalog)[model.Partition(f.order[1])])
		require.Empty(t, plan.Missed(f.catalog)[model.Partition(f.order[2])])
	})
	t.Run("a name that the catalog never had gets its first layout back", func(t *testing.T) {
		f := newForgetting(Trace{9, 3, 3}, Trace{9, 3, 3}, Trace{9, 4, 0})
		delete(f.catalog.Tenants, "a")
		_, after := f.recover(t)
		require.Equal(t, catalog.TenantRecord{Overrides: keepAll, Spans: later.Spans, ShardSize: 3, Generation: 9}, after.Tenants["a"])
	})
	t.Run("one that the catalog knows changes nothing", func(t *testing.T) {
		f := newForgetting(deleted, deleted)
		f.catalog.Version, f.catalog.Tenants["a"] = 12, later
		_, after := f.recover(t)
		require.Equal(t, f.catalog, after)
	})
}
