package rpc

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func encoded(f frame) []byte {
	var b bytes.Buffer
	w := bufio.NewWriter(&b)
	f.writeTo(w)
	_ = w.Flush()
	return b.Bytes()
}

func TestEveryFlippedBitIsFound(t *testing.T) {
	whole := encoded(frame{kind: kindCall, call: 9, method: "m", body: []byte("body")})
	for bit := range 8 * len(whole) {
		damaged := bytes.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := readFrame(bufio.NewReader(bytes.NewReader(damaged)), MaxBody)
		require.ErrorIs(t, err, errChecksum, "bit %d", bit)
	}
}

func TestAnotherProtocolVersionIsNamed(t *testing.T) {
	b := hello{cluster: 1, from: 2, to: 3}.encode()
	b[0] = exclusiveVersion + 1
	_, err := decodeHello(b)
	require.ErrorContains(t, err, "run the same release")
}

func FuzzFrame(f *testing.F) {
	f.Add(encoded(frame{kind: kindHello, body: hello{cluster: 1, from: 2, to: 3, address: "a:1"}.encode()}))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = decodeHello(b)
		if got, err := readFrame(bufio.NewReader(bytes.NewReader(b)), maxHello); err == nil {
			require.True(t, bytes.HasPrefix(b, encoded(got)))
		}
	})
}
