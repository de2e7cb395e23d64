//go:build linux && !race

package slab

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	offHeap = true
	poison  = false
)

func pageSize() int { return syscall.Getpagesize() }

// reserve panics when address space runs out, as the runtime would.
func reserve(size int) []byte {
	b, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE,
		syscall.MAP_ANON|syscall.MAP_PRIVATE|syscall.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("cannot reserve %d bytes of address space (is ulimit -v or vm.overcommit_memory=2 set?): %v",
			size, err))
	}
	adviseHuge(b, false) // A huge page would make the untouched end of a slice cost memory.
	return b
}

func adviseHuge(b []byte, huge bool) {
	advice := syscall.MADV_NOHUGEPAGE
	if huge {
		advice = syscall.MADV_HUGEPAGE
	}
	_ = syscall.Madvise(b, advice) // Kernels without huge pages refuse it.
}

// collapse makes a frame a huge page now, where the kernel would get to it in minutes or hours. Linux before 6.1 refuses.
func collapse(b []byte) { _ = syscall.Madvise(b, unix.MADV_COLLAPSE) }

// discard leaves b zero.
func discard(b []byte) {
	if syscall.Madvise(b, syscall.MADV_DONTNEED) != nil {
		clear(b)
	}
}
