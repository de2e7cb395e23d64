package slab

import "unsafe"

// prefetch has the processor fetch some memory, without waiting for it.
//
//go:noescape
func prefetch(at unsafe.Pointer, bytes uintptr)
