package prefetch

import "unsafe"

// Bytes has the processor fetch some memory, without waiting for it.
//
//go:noescape
func Bytes(at unsafe.Pointer, bytes uintptr)
