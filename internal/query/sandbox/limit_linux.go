package sandbox

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// arena is the unit in which Go's runtime takes address space for its heap.
	arena = 64 << 20
	// bookkeeping is address space for the runtime's own tables. It is too little to hold another arena.
	bookkeeping = 24 << 20
	// spareThreads are started before the limit is set, since with cgo each takes address space for a stack.
	spareThreads = 5
)

// executable is the running program, even if its file has since been replaced by another release.
func executable() string { return "/proc/self/exe" }

// limitMemory lets the heap grow by so many bytes and no more. The caller must keep the ballast.
//
// The limit is on address space. Linux ignores RLIMIT_RSS, and RLIMIT_DATA lets one allocation of any size
// through if its addresses were reserved first, as Go's are. The runtime has reserved over a gigabyte that it
// will never touch, so the limit is set relative to that. And it reserves whole arenas, so what they have
// beyond the limit is filled with ballast, which is never touched either and so takes no memory.
func limitMemory(memory int64) (ballast [][]byte, err error) {
	// If the machine itself runs out, the kernel should kill a child and not the node.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	debug.SetGCPercent(-1)
	startThreads()

	// The runtime's tables grow with the heap, and take their share of the limit.
	tables := memory / 32
	heap := memory - tables
	top := make([]byte, arena)
	left := int64(-uintptr(unsafe.Pointer(&top[0])) % arena)
	more := (max(0, heap-left) + arena - 1) / arena * arena

	statm, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return nil, err
	}
	var pages int64
	if _, err := fmt.Sscan(string(statm), &pages); err != nil {
		return nil, err
	}
	ballast = [][]byte{top, make([]byte, left+more-heap)}
	limit := uint64(pages*int64(os.Getpagesize()) + (more+tables+bookkeeping)*addressesPerByte)
	if err := unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}); err != nil {
		return nil, err
	}
	return ballast, unix.Setrlimit(unix.RLIMIT_AS, &unix.Rlimit{Cur: limit, Max: limit})
}

func startThreads() {
	var locked, done sync.WaitGroup
	locked.Add(spareThreads)
	for range spareThreads {
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	done.Wait()
}

// cpuTime reads the clock that clock_getcpuclockid(3) would name. It is 0 once the child has been waited for.
func (c *child) cpuTime() time.Duration {
	var t unix.Timespec
	if unix.ClockGettime(int32(^c.cmd.Process.Pid<<3|2), &t) != nil {
		return 0
	}
	return time.Duration(t.Nano())
}
