package decode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

func TestTheHalvesOfAPairAreNamedAndGoToOnePartition(t *testing.T) {
	decoder, err := LineProtocol("ms", "")
	require.NoError(t, err)
	var b Builder
	const lines = "m,a=1,r=one,z=2 v=1 5\nm,a=1,r=two,z=2 v=1 5\nm,a=1,z=2 v=1 5\nm,a=r,__replica__=x v=1 5\n"
	require.NoError(t, b.Decode(decoder, []byte(lines), Rules{MaxT: 10, ReplicaLabel: "r"}))
	var got []model.Labels
	for _, s := range b.Series {
		got = append(got, s.Labels)
	}
	require.Equal(t, []model.Labels{
		model.FromStrings("__name__", "m_v", "a", "1", "z", "2", model.HalfLabel, "one"),
		model.FromStrings("__name__", "m_v", "a", "1", "z", "2", model.HalfLabel, "two"),
		model.FromStrings("__name__", "m_v", "a", "1", "z", "2"),
		model.FromStrings("__name__", "m_v", "a", "r", "__replica__", "x"),
	}, got)

	for seed := range uint64(100) {
		hasher := model.NewHasher(seed, "t")
		layout := tenant.NewLayout("t", seed, 512, tenant.FirstSpan(512))
		single := hasher.ID(got[2])
		for _, half := range got[:2] {
			require.Equal(t, single.Pair(), hasher.ID(half).Pair())
			require.Equal(t, layout.Route(single, 0), layout.Route(hasher.ID(half), 0))
		}
		require.NotEqual(t, hasher.ID(got[0]).Lo, hasher.ID(got[1]).Lo)
		require.NotEqual(t, single.Pair(), hasher.ID(got[3]).Pair())
	}
}

func TestSeriesThatWouldHideEachOtherAreNotTakenForHalvesInSilence(t *testing.T) {
	for lines, hides := range map[string]bool{
		"db,r=0 lag=1 5\ndb,r=1 lag=1 5\ndb,r=2 lag=900 5":   true,
		"db,r=a lag=1 5\ndb,r=b lag=1 5":                     false,
		"db,r=a lag=1 5\ndb,r=b lag=2 6":                     false,
		"db,r=a lag=1 5\ndb,r=a lag=2 5\ndb,r=b,z=1 lag=3 5": false,
	} {
		var b Builder
		require.NoError(t, b.Decode(lineProtocol(t, "ms"), []byte(lines), Rules{MaxT: 10, ReplicaLabel: "r"}))
		require.Equal(t, hides, b.Invalid() != nil, lines)
	}
}
