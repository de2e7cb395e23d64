package codec

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMapIsAListInOrderOfKey(t *testing.T) {
	data := AppendMap(nil, map[int64]int64{3: 30, 1: 10, 2: 20}, func(b []byte, k, v int64) []byte { return AppendVarints(b, k, v) })
	r := NewReader(data)
	entries := ReadList(r, func(r *Reader) [2]int64 { return [2]int64{r.Varint(), r.Varint()} })
	require.NoError(t, r.Finish())
	require.Equal(t, [][2]int64{{1, 10}, {2, 20}, {3, 30}}, entries)
}

func TestAnEmptyListIsNil(t *testing.T) {
	require.Nil(t, ReadList(NewReader(AppendList(nil, []uint64{}, binary.AppendUvarint)), (*Reader).Uvarint))
}

func TestAFalseCountBuysNoMemory(t *testing.T) {
	const announced = 1 << 20
	r := NewReader(append(AppendCount(nil, announced), make([]byte, announced)...))
	items := ReadList(r, func(r *Reader) byte {
		r.Fail("not an item")
		return 0
	})
	require.ErrorIs(t, r.Err(), ErrMalformed)
	require.Less(t, cap(items), announced/100)
}

func TestTheChecksumIsCRC32C(t *testing.T) {
	require.Equal(t, uint32(0xe3069283), Checksum(Checksum(0, []byte("1234")), []byte("56789")))
}
