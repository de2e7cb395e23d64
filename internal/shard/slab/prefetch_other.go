//go:build !amd64

package slab

import (
	"runtime"
	"unsafe"
)

// prefetch reads each cache line of some memory. The processor goes on with other work for a while before it must wait.
func prefetch(at unsafe.Pointer, bytes uintptr) {
	memory := unsafe.Slice((*byte)(at), bytes)
	read := memory[bytes-1]
	for i := 0; i < len(memory); i += 64 {
		read += memory[i]
	}
	runtime.KeepAlive(read)
}
