package pipeline

import (
	"math/bits"
	"sync"
)

// spareBuffers has empty buffers of 1<<i bytes at i. Any larger one is left to the collector.
var spareBuffers [21]sync.Pool

// takeBuffer returns an empty buffer with room for so many bytes.
func takeBuffer(bytes int) *[]byte {
	class := bits.Len(uint(bytes))
	if class >= len(spareBuffers) {
		return new(make([]byte, 0, bytes))
	}
	if buffer, ok := spareBuffers[class].Get().(*[]byte); ok {
		return buffer
	}
	return new(make([]byte, 0, 1<<class))
}

func releaseBuffer(buffer *[]byte) {
	if class := bits.Len(uint(cap(*buffer) - 1)); class < len(spareBuffers) {
		spareBuffers[class].Put(buffer)
	}
}

// Buffers hold the encodings of aggregators.
type Buffers []*[]byte

// Release, if it is called, lets other runs reuse them.
func (b *Buffers) Release() {
	for _, buffer := range *b {
		releaseBuffer(buffer)
	}
	*b = nil
}
