package footprint

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages for the next size bytes of the heap, where the kernel gives them
// only on request. It allocates that much without touching it, and lets it go: the advice stays with
// the addresses, and the runtime uses those before any others.
func preferHugePages(size int64) {
	// The runtime clears all of an allocation if any of it has been used before.
	const pieceBytes = 16 << 20
	pieces := make([][]byte, size/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		if unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) != nil {
			break // The kernel has none.
		}
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
