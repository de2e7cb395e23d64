package bench

import (
	"runtime"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// The events take a quarter of the machine, and the report copies them again and again (E539).
func TestTheReportOfALargeRunFitsItsMachine(t *testing.T) {
	const events = 2 << 20
	const bytes = events * uint64(unsafe.Sizeof(event{}))
	runtime.GC()
	var before, now runtime.MemStats
	runtime.ReadMemStats(&before)
	machine := 4*bytes + 2*(before.Sys-before.HeapReleased)
	defer collectSeldom(machine)()
	var writes record
	for i := range int64(events) {
		writes.add(event{at: i, took: time.Duration(i)}, "")
	}
	for range 10 {
		require.Len(t, writes.all(), events)
		runtime.ReadMemStats(&now)
		require.Less(t, now.HeapAlloc, machine)
	}
}
