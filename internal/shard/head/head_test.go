package head

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

func TestARegularPointTakesTwoBytes(t *testing.T) {
	h := New(&slab.Pool{})
	defer h.Free()
	for i := range int64(100) {
		point := []model.Point{{T: 1_800_000_000_000 + 15_000*i + i%7, V: float64(1000+25*i) / 100}}
		h.Append(3, point, nil)
		h.Append(3, point, nil)
	}
	require.Less(t, len(h.Stream(nil, 3)), 220)
	require.Empty(t, h.Stream(nil, 4))
}

// Each nine bytes are one point: a byte that says how to read the word after it.
func FuzzStream(f *testing.F) {
	f.Add([]byte("\x00abcdefgh\x01\x00\x00\x00\x00\x00\x00\x00\x80\x02abcdefgh\x03abcdefgh\x0e01234567\x0fhistogra\x06\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		h := New(&slab.Pool{})
		defer h.Free()
		var want, got chunk.Points
		for at := int64(0); len(data) >= 9; data = data[9:] {
			how, word := data[0], binary.LittleEndian.Uint64(data[1:])
			v := math.Float64frombits(word)
			at += int64(int16(word))
			if how&1 != 0 {
				at = int64(word)
			}
			if how&2 != 0 {
				v = float64(int32(word>>16)) / math.Pow10(int(how>>4))
			}
			if how&15 == 15 {
				h.Append(0, nil, []model.Histogram{{T: at, Data: data[:how>>5]}})
				want.AddHistogram(at, data[:how>>5])
			} else {
				h.Append(0, []model.Point{{T: at, V: v}}, nil)
				want.AddFloat(at, v)
			}
		}
		for d := NewDecoder(h.Stream(nil, 0)); d.More(); {
			d.Next(&got)
		}
		want.Normalize()
		got.Normalize()
		require.Equal(t, want.T, got.T)
		require.Equal(t, want.H, got.H)
		for i, v := range want.V {
			require.Equal(t, math.Float64bits(v), math.Float64bits(got.V[i]))
		}
	})
}
