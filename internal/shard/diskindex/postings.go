package diskindex

import (
	"encoding/binary"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A posting's key ends with a series' key. In a compact index its value has some more: those that come before it.
const postingsPerRow = 256

// appendEarlierKeys appends all of some rising keys but the last, from the highest down. Each is twice its distance from the
// one above it. If its metric is another, it is twice the distance of the metrics plus one, and that of the serial numbers.
func appendEarlierKeys(dst []byte, keys []seriestable.Key) []byte {
	for i := len(keys) - 1; i > 0; i-- {
		above, key := keys[i], keys[i-1]
		if above.Metric() == key.Metric() {
			dst = binary.AppendUvarint(dst, uint64(above-key)<<1)
		} else {
			dst = binary.AppendUvarint(dst, uint64(above.Metric()-key.Metric())<<1|1)
			dst = binary.AppendVarint(dst, int64(above.Serial()-key.Serial()))
		}
	}
	return dst
}

// appendPosted appends the keys of the posting at the cursor that are within the search's range, given the one in its row's key.
func (s *Search) appendPosted(dst []seriestable.Key, key seriestable.Key) []seriestable.Key {
	start := len(dst)
	for r := codec.NewReader(s.cursor.Value()); key >= s.lowest; {
		if key <= s.highest {
			dst = append(dst, key)
		}
		if r.Len() == 0 {
			break
		}
		if step := r.Uvarint(); step&1 == 0 {
			key -= seriestable.Key(step >> 1)
		} else {
			key = seriestable.JoinKey(key.Metric()-uint16(step>>1), key.Serial()-uint64(r.Varint()))
		}
		if r.Err() != nil {
			s.cursor.Fail(r.Err())
			break
		}
	}
	slices.Reverse(dst[start:])
	return dst
}
