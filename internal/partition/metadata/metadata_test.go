package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/metadata/metadatapb"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

func gauges(from, to int, help string) (all []model.Metadata) {
	for i := from; i < to; i++ {
		all = append(all, model.Metadata{Metric: fmt.Append(nil, "m", i), Type: model.TypeGauge, Help: []byte(help)})
	}
	return all
}

func TestAFullStoreForgetsOnlyItsTenantsOldest(t *testing.T) {
	var b, restored Store
	help := strings.Repeat("x", 1000)
	require.NoError(t, b.Apply(encode("small", gauges(0, 1, "Kept."))))
	require.NoError(t, b.Apply(encode("large", gauges(0, 1500, help))))
	require.NoError(t, b.Apply(encode("large", gauges(0, 1, "Changed."))))
	require.NoError(t, restored.Restore(b.Snapshot()))
	for _, b := range []*Store{&b, &restored} {
		require.NoError(t, b.Apply(encode("large", gauges(1500, 3000, help))))
		require.Equal(t, gauges(0, 1, "Kept."), withoutUnits(b.lookup("small", "")))
		require.Equal(t, gauges(0, 1, "Changed."), withoutUnits(b.lookup("large", "m0")))
		require.Empty(t, b.lookup("large", "m1"))
		require.Less(t, len(b.Snapshot()), MaxTenantBytes)
	}
	require.Equal(t, b.Snapshot(), restored.Snapshot())

	require.NoError(t, b.Apply(encodeWithin(2500, "large", gauges(0, 1, help))))
	require.Len(t, b.lookup("large", ""), 2)
	own, _ := b.Bytes("small")
	b.DeleteTenant("large")
	_, all := b.Bytes("small")
	require.Equal(t, own, all)
}

func TestAnEntryWithTooManyDescriptionsIsRefused(t *testing.T) {
	require.NoError(t, CheckEntry(encode("a", make([]model.Metadata, maxDescriptions))))
	require.ErrorContains(t, CheckEntry(encode("a", make([]model.Metadata, maxDescriptions+1))), "descriptions")
}

func withoutUnits(all []model.Metadata) []model.Metadata {
	for i := range all {
		all[i].Unit = nil
	}
	return all
}

// A world is a catalog, a network and one partition, of whose replicas only the last answers.
type world struct {
	store    Store
	handlers map[rpc.Method]rpc.Handler

	mu             sync.Mutex
	down           bool
	calls, entries int
}

var anyTenant = &tenant.Tenant{Layout: tenant.NewLayout("any", 1, 1, tenant.FirstSpan(1))}

func named(id string) *tenant.Tenant { return &tenant.Tenant{ID: id, Layout: anyTenant.Layout} }

func (w *world) Tenant(id string) (*tenant.Tenant, bool) {
	return anyTenant, id != "unknown"
}
func (w *world) Replicas(model.Partition) []rpc.NodeID { return []rpc.NodeID{1, 2} }
func (w *world) Self() rpc.NodeID                      { return 3 }
func (w *world) Sync(context.Context) error            { return nil }
func (w *world) Handle(m rpc.Method, h rpc.Handler)    { w.handlers[m] = h }
func (w *world) Metadata() *Store                      { return &w.store }

func (w *world) Call(ctx context.Context, to rpc.NodeID, _ rpc.Class, m rpc.Method, body []byte) ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.down || to == 1 {
		return nil, errors.New("down")
	}
	w.calls++
	return w.handlers[m](ctx, 0, body)
}

func (w *world) ProposeMetadata(_ context.Context, entry []byte) error {
	w.entries++
	return w.store.Apply(entry)
}

func (w *world) with(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) service() *Service {
	w.handlers = map[rpc.Method]rpc.Handler{}
	return NewService(Config{
		Client: remote.Client{
			Catalog: w, Network: w, DeletedAt: func(model.Partition, string) (uint64, bool) { return 0, true },
		},
		Local: remote.Local[Replica]{
			Get:     func(model.Partition) (Replica, bool) { return w, true },
			CatchUp: func(context.Context, model.Partition) error { return nil },
		},
		Room: func(string) int64 { return MaxTenantBytes },
	})
}

func TestOnlyNewDescriptionsAreSentAndLostOnesAreSentAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := &world{}
		c := w.service()
		go func() { _ = c.Run(t.Context()) }()
		note := func(all []model.Metadata, calls, entries int) {
			t.Helper()
			c.Note(named("a"), all)
			time.Sleep(time.Minute)
			w.with(func() { require.Equal(t, []int{calls, entries}, []int{w.calls, w.entries}) })
		}
		note(gauges(0, 3, "First."), 1, 1)
		note(gauges(0, 3, "First."), 1, 1)
		time.Sleep(forgetEvery)
		note(gauges(0, 3, "First."), 2, 1)

		w.with(func() { w.down = true })
		note(gauges(2, 4, "Second."), 2, 1)
		require.Equal(t, Answer{Missing: []model.Partition{0}}, c.Lookup(t.Context(), "a", ""))
		w.with(func() { w.down = false })
		note(gauges(2, 4, "Second."), 3, 2)

		require.Equal(t, slices.Concat(gauges(0, 2, "First."), gauges(2, 4, "Second.")), withoutUnits(c.Lookup(t.Context(), "a", "").Descriptions))
		require.Equal(t, Answer{Complete: true}, c.Lookup(t.Context(), "b", ""))
		require.Equal(t, Answer{Complete: true}, c.Lookup(t.Context(), "unknown", ""))
	})
}

func TestAFloodLeavesRoomForOthers(t *testing.T) {
	c := new(world).service()
	c.Note(named("flood"), gauges(0, 20_000, strings.Repeat("x", 1000)))
	c.Note(named("quiet"), gauges(0, 1, "Kept."))
	c.flush(t.Context())
	require.Len(t, c.Lookup(t.Context(), "quiet", "").Descriptions, 1)
	require.InDelta(t, 1000, len(c.Lookup(t.Context(), "flood", "").Descriptions), 100)
}

func TestWhatIsKnownAllocatesNothing(t *testing.T) {
	c, all := new(world).service(), gauges(0, 100, "Known.")
	a := named("a")
	require.Zero(t, testing.AllocsPerRun(10, func() { c.Note(a, all) }))
}

func BenchmarkNoteKnown(b *testing.B) {
	c, all := new(world).service(), gauges(0, 500, "Seconds that the processors have spent in each mode since the machine started.")
	for b.Loop() {
		c.Note(named("a"), all)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(all)), "ns/description")
}

func FuzzStore(f *testing.F) {
	var seed Store
	require.NoError(f, seed.Apply(encode("a", gauges(0, 2, "Help."))))
	f.Add(seed.Snapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		var b, again Store
		if b.Restore(snapshot) == nil {
			require.NoError(t, again.Restore(b.Snapshot()))
			require.Equal(t, b.Snapshot(), again.Snapshot())
		}
	})
}

func FuzzCalls(f *testing.F) {
	f.Add(marshal(&metadatapb.StoreRequest{Entry: encode("a", gauges(0, 2, "Help."))}))
	f.Add(marshal(&metadatapb.LookupRequest{Tenant: []byte("a"), Metric: []byte("m0")}))
	f.Fuzz(func(t *testing.T, body []byte) {
		w := new(world)
		w.service()
		_, _ = w.handlers[methodStore](t.Context(), 0, body)
		if entry, err := w.handlers[methodLookup](t.Context(), 0, body); err == nil {
			_, err = decode(entry)
			require.NoError(t, err)
		}
	})
}

func TestAnAgentsListIsKnownThoughTheFleetHasMoreDescriptionsThanAreRemembered(t *testing.T) {
	c, all := new(world).service(), gauges(0, 100, "Known.")
	require.Equal(t, len(all), c.Note(named("a"), all))
	c.flush(t.Context())
	for n := range uint64(maxRemembered) {
		c.seen[n] = struct{}{}
	}
	require.Equal(t, len(all), c.Note(named("b"), all))
	require.Zero(t, c.Note(named("a"), all))
}

func TestAListThatDidNotFitIsNotTakenForKnown(t *testing.T) {
	c, all := new(world).service(), gauges(0, 1500, strings.Repeat("x", 1000))
	first := c.Note(named("a"), all)
	c.flush(t.Context())
	require.Less(t, first, len(all))
	require.Equal(t, len(all)-first, c.Note(named("a"), all))
}
