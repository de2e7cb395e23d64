package block

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/blockstore"
)

const (
	hour = int64(3_600_000)
	day  = 24 * hour
	week = 7 * 24 * time.Hour
	year = 52 * week
)

var policy = Policy{Duration: time.Hour}

// meta describes a block of an hour, with some bytes for each of tenants 0, 1 and so on.
func meta(from int64, retention time.Duration, bytes ...int64) *Meta {
	m := &Meta{MinT: from, MaxT: from + hour - 1, Retention: retention, Downsampled: true}
	for tenant, size := range bytes {
		if size > 0 {
			m.Tenants = append(m.Tenants, Share{Tenant: uint32(tenant), Bytes: size})
			m.Size += size
		}
	}
	return m
}

func kept(retention time.Duration) Retention { return Retention{retention, math.MinInt64} }

func TestADayIsMergedOnceAndLatePointsDoNotRewriteIt(t *testing.T) {
	retentions := []Retention{kept(week)}
	var hours []*Meta
	for i := range int64(24) {
		hours = append(hours, meta(i*hour, week, 100))
	}
	require.Empty(t, policy.Plan(hours, day+3*hour, retentions), "the replicas would have to fetch a block that is still recent")
	require.Equal(t, [][]*Meta{hours}, policy.Plan(hours, day+5*hour, retentions))

	late := []*Meta{meta(0, week, 2400), meta(hour, week, 1), meta(2*hour, week, 1)}
	require.Empty(t, policy.Plan(late[:2], 2*day, retentions))
	require.Equal(t, [][]*Meta{late[1:]}, policy.Plan(late, 2*day, retentions))
}

func TestADayIsDownsampledEvenIfOneBlockHasMostOfIt(t *testing.T) {
	retentions := []Retention{kept(week)}
	blocks := []*Meta{meta(0, week, 2400), meta(hour, week, 100)}
	blocks[0].Downsampled = false
	require.Empty(t, policy.Plan(blocks, day, retentions))
	require.Equal(t, [][]*Meta{blocks}, policy.Plan(blocks, 2*day, retentions))
	require.Equal(t, [][]*Meta{blocks[:1]}, policy.Plan(blocks[:1], 2*day, retentions))
}

func TestOnlySmallDaysOfLongRetentionsAreMergedFurther(t *testing.T) {
	plan := func(retention time.Duration, size int64) [][]*Meta {
		return policy.Plan([]*Meta{meta(0, retention, size), meta(day, retention, size)}, 17*day, []Retention{kept(retention)})
	}
	require.Len(t, plan(year, 1<<20), 1)
	require.Empty(t, plan(year, 1<<30))
	require.Empty(t, plan(4*week, 1<<20))
}

func TestAMergeHoldsABoundedNumberOfSeries(t *testing.T) {
	var hours []*Meta
	for i := range int64(5) {
		hours = append(hours, meta(i*hour, week, 100))
		hours[i].NewSeries = MaxNewSeries / 2
	}
	require.Equal(t, [][]*Meta{hours[:2], hours[2:4]}, policy.Plan(hours, 2*day, []Retention{kept(week)}))
	small := policy
	small.Memory = 512 << 20
	require.Empty(t, small.Plan(hours, 2*day, []Retention{kept(week)}))
}

func TestALoweredRetentionRewritesOnlyBlocksThatItMuchConcerns(t *testing.T) {
	retentions := []Retention{kept(year), {time.Hour, 100 * day}}
	small, large, own := meta(0, year, 1000, 1), meta(20*day, year, 1000, 500), meta(40*day, year, 0, 10)
	left := Unexpired([]*Meta{small, large, own}, retentions)
	require.Equal(t, []*Meta{small, large}, left)
	require.Equal(t, [][]*Meta{{large}}, policy.Plan(left, 100*day, retentions))
}

func TestAMergeTakesInABlockThatItWouldOvertake(t *testing.T) {
	retentions := []Retention{kept(week), kept(2 * week)}
	first, other, between, last := meta(0, week, 10), meta(0, 2*week, 0, 1000), meta(0, 2*week, 1), meta(0, week, 10)
	require.Equal(t, [][]*Meta{{first, between, last}}, policy.Plan([]*Meta{first, other, between, last}, 2*day, retentions))
}

func TestGarbageSparesWhatALaterListMayName(t *testing.T) {
	name := func(id, version uint64) string { return (&List{ID: id, Version: version}).NewName() }
	listed, replaced, abandoned := name(7, 3), name(7, 2), name(7, 5)
	list := &List{ID: 7, Version: 5, Blocks: []*Meta{{Ref: blockstore.Ref{Name: listed}}}}
	garbage, err := list.Garbage([]string{listed, replaced, abandoned, replaced + ".tmp", name(7, 6), name(8, 1), "notes.txt"})
	require.NoError(t, err)
	require.Equal(t, []string{replaced, abandoned, replaced + ".tmp"}, garbage)

	_, err = list.Garbage([]string{replaced})
	require.ErrorContains(t, err, listed)
}

func FuzzDecodeList(f *testing.F) {
	list := &List{ID: 1, Version: 2, Sealed: 3, Blocks: []*Meta{meta(-hour, week, 5, 0, 6)}}
	list.Blocks[0].Name = list.NewName()
	f.Add(list.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if list, err := DecodeList(data); err == nil {
			again, err := DecodeList(list.Encode())
			require.NoError(t, err)
			require.Equal(t, list, again)
		}
	})
}
