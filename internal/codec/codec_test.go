package codec

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func sample() []byte {
	b := AppendString([]byte{1}, "tide")
	b = AppendFloat(AppendBool(b, true), math.Float64frombits(0x7ff0000000000002))
	return binary.AppendVarint(b, math.MinInt64)
}

func readSample(r *Reader) []any {
	r.Version(1)
	return []any{r.Text(), r.Bool(), math.Float64bits(r.Float()), r.Varint()}
}

func TestWhatIsWrittenIsRead(t *testing.T) {
	r := NewReader(sample())
	require.Equal(t, []any{"tide", true, uint64(0x7ff0000000000002), int64(math.MinInt64)}, readSample(r))
	require.NoError(t, r.Finish())
}

func TestShortAndLongInputFail(t *testing.T) {
	whole := sample()
	inputs := [][]byte{append(sample(), 0)}
	for n := range len(whole) {
		inputs = append(inputs, whole[:n])
	}
	for _, input := range inputs {
		r := NewReader(input)
		readSample(r)
		require.ErrorIs(t, r.Finish(), ErrMalformed, "%d bytes", len(input))
	}
}

func TestACountCannotExceedItsInput(t *testing.T) {
	r := NewReader(append(AppendCount(nil, 3), make([]byte, 23)...))
	require.Zero(t, r.Count(8))
	require.ErrorContains(t, r.Err(), "3 items announced in 23 bytes")
}
