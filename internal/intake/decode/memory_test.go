package decode

import (
	"bytes"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

// heapAfter returns how many bytes f allocates, and how many of them are still live after it.
func heapAfter(f func()) (allocated, live int) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	f()
	runtime.GC()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc), int(after.HeapAlloc) - int(before.HeapAlloc)
}

// A list of the number 5e-324 is thirty times as long once it is spelled.
func TestAttributesAreChargedAsTheyAreSpelled(t *testing.T) {
	const room = 4 << 20
	tiny := protowire.AppendFixed64(protowire.AppendTag(nil, 4, protowire.Fixed64Type), math.Float64bits(5e-324))
	attribute := func(numbers int) []byte {
		return embed(1, embed(1, []byte("k")), embed(2, embed(5, bytes.Repeat(embed(1, tiny), numbers))))
	}
	for name, attributes := range map[string][]byte{"one long": attribute(90_000), "many short": bytes.Repeat(attribute(300), 300)} {
		body := embed(1, embed(1, attributes))
		allocated, _ := heapAfter(func() {
			require.ErrorIs(t, new(Builder).Decode(OTLP, body, Rules{Reserve: roomFor(room, ErrTooLarge)}), ErrTooLarge, name)
		})
		assert.Less(t, allocated, 2*room, name)
	}
}

func TestASeriesWithTooManyLabelsLeavesNoMemoryBehind(t *testing.T) {
	body := slices.Concat(embed(4), embed(4, []byte("m")), embed(5, embed(1, bytes.Repeat([]byte{1, 1}, maxPairs+1))))
	for _, maxLabels := range []int{64, 0} {
		var b Builder
		_, live := heapAfter(func() { require.NoError(t, b.Decode(RemoteWrite2, body, Rules{MaxLabels: maxLabels})) })
		require.ErrorContains(t, b.Invalid(), "it has 65537 labels")
		assert.Less(t, b.Capacity(), 1<<20)
		assert.Less(t, live, b.Capacity()+64<<10)
	}
}

func TestManyLabelsHoldLittleMoreThanTheyAreChargedFor(t *testing.T) {
	const series, nameBytes = 10_000, 4000
	name := bytes.Repeat([]byte("m"), nameBytes)
	var b Builder
	_, live := heapAfter(func() {
		for range series {
			b.Label(metricName, name)
			b.Point(0, 1)
			b.End()
		}
	})
	require.Len(t, b.Series, series)
	assert.Greater(t, b.LabelBytes(), series*nameBytes)
	assert.Less(t, live, b.Size()*5/4)
}
