// Package prefetch has the processor fetch memory that will soon be needed.
//
// A load that misses all caches takes a fraction of a microsecond, and code that follows pointers waits for one after another.
// Fetches that are begun here overlap. They change nothing, so another goroutine may be using the memory.
package prefetch

import (
	"reflect"
	"unsafe"
)

// mostOfSlice is about as much as a processor fetches at a time. It finds the rest of a slice by itself.
const mostOfSlice = 1 << 10

// Object fetches what p points to, unless it is nil.
func Object[T any](p *T) {
	if p != nil {
		Bytes(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Pointee is Object for the value of an interface. It does nothing unless that is a pointer.
func Pointee(p any) {
	if v := reflect.ValueOf(p); v.Kind() == reflect.Pointer && !v.IsNil() {
		Bytes(v.UnsafePointer(), v.Type().Elem().Size())
	}
}

// Slice fetches the beginning of a slice's array, whether or not that is in use.
func Slice[T any](s []T) {
	if cap(s) > 0 {
		first := unsafe.SliceData(s)
		Bytes(unsafe.Pointer(first), min(uintptr(cap(s))*unsafe.Sizeof(*first), mostOfSlice))
	}
}
