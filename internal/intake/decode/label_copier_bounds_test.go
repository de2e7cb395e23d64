//go:build unix

package decode

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/harborlight/tidemark/internal/model"
)

// guardedMemory returns memory that ends where any access is a fault. Go checks no bounds for assembly.
func guardedMemory(t testing.TB, size int) []byte {
	page := os.Getpagesize()
	size = (size + page - 1) / page * page
	memory, err := unix.Mmap(-1, 0, size+page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	require.NoError(t, unix.Mprotect(memory[size:], unix.PROT_NONE))
	return memory[:size:size]
}

// What follows a message is the rest of its body, so a label that has been cut off may seem to go on.
func TestShortLabelsTouchNothingBeyondTheWindow(t *testing.T) {
	const room = maxPlainSeriesBytes + window
	rng, labels := rand.New(rand.NewPCG(9, 10)), 0
	in, out, origin := guardedMemory(t, room), guardedMemory(t, room), guardedMemory(t, room)
	for range 200 {
		for series := (fields{rest: someTargets(t, rng)}); series.next(); {
			for end := range len(series.bytes) + 1 {
				from := len(in) - end - window
				copy(in[from:], series.bytes)
				c := labelCursor{end: end, mostShort: shortLabel, replica: model.PrefixOfName("replica")}
				c.copyShort(out[from:], origin[from:], in[from:])
				labels += c.count
			}
		}
	}
	require.Greater(t, labels, 100_000)
}
