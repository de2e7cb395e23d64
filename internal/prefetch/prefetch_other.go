//go:build !amd64

package prefetch

import (
	"runtime"
	"unsafe"
)

// Bytes reads each cache line of some memory. The processor goes on with other work for a while before it must wait.
//
//go:norace
func Bytes(at unsafe.Pointer, bytes uintptr) {
	memory := unsafe.Slice((*byte)(at), bytes)
	if bytes == 0 {
		return
	}
	read := memory[bytes-1]
	for i := 0; i < len(memory); i += 64 {
		read += memory[i]
	}
	runtime.KeepAlive(read)
}
