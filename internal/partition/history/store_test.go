package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/history/historypb"
)

func entry(tenant string, generation uint64, at int64) []byte {
	event := &historypb.Event{At: at, Id: uint64(at), Type: Sent, Detail: make([]byte, maxDetailBytes)}
	return codec.AppendProto(nil, &historypb.Batch{Tenants: []*historypb.Events{
		{Tenant: tenant, Generation: generation, Events: []*historypb.Event{event}},
	}})
}

func TestANoisyTenantLosesOnlyItsOwnOldestEventsAndIsToldSo(t *testing.T) {
	var s, restored Store
	require.Empty(t, s.Capture()(), "the last release must be able to read the snapshot")
	require.NoError(t, s.Apply(entry("quiet", 0, 1), nil))
	for at := int64(1); at <= 1000; at++ {
		require.NoError(t, s.Apply(entry("noisy", 0, at), nil))
		require.NoError(t, s.Apply(entry("noisy", 0, at), nil))
	}
	require.NoError(t, restored.Apply(s.Capture()(), nil))
	for _, store := range []*Store{&s, &restored} {
		noisy := store.Of("noisy")
		require.Positive(t, noisy.ForgottenUntil)
		require.Len(t, noisy.Events, int(1000-noisy.ForgottenUntil))
		require.Len(t, store.Of("quiet").Events, 1)
	}
}

func TestADeletedTenantsEventsDoNotReachTheNextOfItsName(t *testing.T) {
	var s Store
	require.NoError(t, s.Apply(entry("a", 0, 1), nil))
	s.DeleteTenant("a")
	deleted := map[string]uint64{"a": 7}
	require.NoError(t, s.Apply(entry("a", 0, 2), deleted))
	require.NoError(t, s.Apply(entry("a", 7, 3), deleted))
	require.Len(t, s.Of("a").Events, 1)
	require.EqualValues(t, 3, s.Of("a").Events[0].At)
}

func FuzzApply(f *testing.F) {
	f.Add(entry("a", 1, 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s Store
		require.Equal(t, CheckEntry(data) == nil, s.Apply(data, nil) == nil)
		require.NoError(t, new(Store).Apply(s.Capture()(), nil))
	})
}
