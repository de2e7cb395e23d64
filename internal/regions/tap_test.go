package regions

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/slab"
	"github.com/harborlight/tidemark/internal/tenant"
)

type steppedClock struct {
	clock.Clock
	mono time.Duration
}

func (c *steppedClock) Mono() time.Duration { return c.mono }

type oneIndex struct{ *index.Index }

func (ix oneIndex) IndexOf(string) (index.View, bool) { return ix.View(), true }

func labelsOf(serial uint64) model.Labels {
	return model.FromStrings("__name__", fmt.Sprint("m", serial))
}

// A replica stores points while its tap runs out of room and time, and its series leave the index. The oracle is the list of
// what was stored since the reader's cursor.
func TestATapGivesEveryPointSinceACursorOrSaysThatItCannot(t *testing.T) {
	var whole, lost int
	for seed := range uint64(50) {
		random, now, room := rand.New(rand.NewPCG(seed, 0)), new(steppedClock), new(atomic.Int64)
		const allRoom = 3 * segmentBytes
		room.Store(allRoom)
		ix, tapped := oneIndex{index.New(new(slab.Pool), new(atomic.Int64), seed)}, newTap(now, room)
		var cursor, serials, oldest uint64
		want := map[string][]model.Point{}
		for at := range int64(400) {
			switch random.IntN(12) {
			case 0:
				now.mono += time.Duration(random.IntN(5000)) * time.Millisecond
				tapped.since(reader{}, cursor)
				tapped.trim(15*time.Second, false)
			case 1:
				oldest += (serials - oldest) / 8
				ix.Remove(1, func(key seriestable.Key) bool { return key.Serial() <= oldest })
			case 2:
				var points page
				next, end, ok := tapped.read(cursor, 1, ix, &scope{Tenants: []string{"a"}}, &points)
				if lost++; ok {
					got, err := decodePage(points.take())
					require.NoError(t, err)
					require.Equal(t, end, next)
					require.Empty(t, got["b"])
					require.Len(t, got["a"], len(want), "seed %d", seed)
					for _, s := range got["a"] {
						require.Equal(t, want[string(s.Labels)], s.Points, "seed %d", seed)
					}
					whole, lost = whole+1, lost-1
				}
				cursor, want = end, map[string][]model.Point{}
			default:
				serials++
				for p := range model.Partition(2) { // The other partition has another series under each number.
					ix.Add(p, []index.Entry{{Ref: index.Ref{Key: seriestable.JoinKey(0, serials)}, Labels: labelsOf(serials * uint64(2-p))}})
				}
				serial, id := oldest+1+random.Uint64N(serials-oldest), []string{"a", "b"}[random.IntN(2)]
				var points []model.Point
				for i := range 1 + random.Int64N(800) {
					points = append(points, model.Point{T: 1000*at + i, V: random.Float64()})
				}
				tapped.Stored(id, []model.Series{{Points: points}, {Points: points}}, []uint64{serial, 0})
				if key := string(labelsOf(serial)); id == "a" {
					want[key] = append(want[key], points...)
				}
			}
			require.GreaterOrEqual(t, room.Load(), int64(0))
		}
		now.mono += 2 * awaitedFor
		require.True(t, tapped.trim(awaitedFor, false), "a tap without a reader closes")
		require.EqualValues(t, allRoom, room.Load())
	}
	require.Greater(t, min(whole, lost), 100)
}

// With points kept for a fixed 15 s, a standby whose catching up took longer began again for ever.
func TestATapKeepsPointsForItsSlowestReaderAndNoLonger(t *testing.T) {
	now, room := new(steppedClock), new(atomic.Int64)
	const allRoom = 100 * segmentBytes
	room.Store(allRoom)
	tapped, slow, fast := newTap(now, room), reader{share: 1}, reader{share: 2}
	_, end, _ := tapped.since(slow, 0)
	for range 300 {
		now.mono += time.Second
		tapped.Stored("a", []model.Series{{Points: make([]model.Point, 500)}}, []uint64{1})
		_, end, _ = tapped.since(fast, end)
		tapped.trim(awaitedFor, false)
	}
	_, _, ok := tapped.since(slow, 0)
	require.True(t, ok)
	tapped.since(slow, end)
	tapped.since(fast, end)
	tapped.trim(awaitedFor, false)
	require.EqualValues(t, allRoom-segmentBytes, room.Load())
}

func TestAPageKeepsTheFirstOfTwoValuesAndEveryTally(t *testing.T) {
	var p page
	p.add("a", labelsOf(1), appendPoints(nil, []model.Point{{T: 5, V: 1}}, []model.Histogram{{T: 7, Data: []byte{1}}}))
	p.add("b", labelsOf(1), appendPoints(nil, []model.Point{{T: 5, V: 9}}, nil))
	p.add("a", labelsOf(1), appendPoints(nil, []model.Point{{T: 5, V: 2}, {T: -3, V: 3}}, []model.Histogram{{T: 7, Data: []byte{2}}}))
	got, err := decodePage(p.take())
	require.NoError(t, err)
	require.Equal(t, map[string][]model.Series{
		"a": {{Labels: labelsOf(1), Points: []model.Point{{T: -3, V: 3}, {T: 5, V: 1}}, Histograms: []model.Histogram{{T: 7, Data: []byte{1}}, {T: 7, Data: []byte{2}}}}},
		"b": {{Labels: labelsOf(1), Points: []model.Point{{T: 5, V: 9}}}},
	}, got)
}

func TestAMessageThatIsCutOrChangedIsRefused(t *testing.T) {
	message, err := pack(copyAnswer{Done: 3}, []byte("page"))
	require.NoError(t, err)
	for i := range message {
		_, err := unpack(message[:i], new(copyAnswer))
		require.Error(t, err)
		message[i]++
		_, err = unpack(message, new(copyAnswer))
		require.Error(t, err)
		message[i]--
	}
}

func FuzzPage(f *testing.F) {
	var seed page
	seed.add("a", labelsOf(1), appendPoints(nil, []model.Point{{T: 5, V: 1}}, []model.Histogram{{T: 7, Data: []byte{1}}}))
	f.Add(seed.bytes)
	f.Fuzz(func(t *testing.T, plain []byte) {
		all, _ := decodePage((&page{bytes: plain}).take())
		for _, series := range all {
			for _, s := range series {
				require.True(t, s.Labels.Valid())
			}
		}
	})
}

func TestProgressHasNoTenantForFurtherThanItIs(t *testing.T) {
	for seed := range uint64(50) {
		random, all := rand.New(rand.NewPCG(seed, 0)), map[string]tenant.Copied{}
		for i := range random.IntN(3 * mostBehind) {
			all[fmt.Sprint(i)] = tenant.Copied{AsOf: random.Int64N(20_000), Through: random.Int64N(20_000)}
		}
		p := progressOf(all)
		require.LessOrEqual(t, len(p.Behind), mostBehind)
		for id, own := range all {
			told, isBehind := p.Behind[id]
			if !isBehind {
				told = p.Copied
			}
			require.True(t, told.AsOf <= own.AsOf && told.Through <= own.Through, "seed %d", seed)
		}
	}
}
