package arena

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/shard/slab"
)

func TestInterleavedBuffersKeepTheirOwnBytes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	rng := rand.New(source)
	var pool slab.Pool
	var arena Arena
	defer arena.Free(&pool)
	var buffers [40]Buffer
	var want [len(buffers)][]byte
	for range 3000 {
		i := rng.IntN(len(buffers))
		data := make([]byte, rng.IntN(2+i*i/8))
		_, _ = source.Read(data)
		arena.Append(&pool, &buffers[i], data)
		want[i] = append(want[i], data...)
		require.Equal(t, want[i], arena.Read(nil, buffers[i]))
	}
}
