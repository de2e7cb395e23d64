package bench

import (
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// collectSeldom keeps the benchmark's own collector out of the latencies, for as long as the machine has memory for that. With
// all of Harborlight's largest tenant, five times the live heap is more than a machine has. It returns what undoes it.
func collectSeldom(machineBytes uint64) (undo func()) {
	percent, limit := debug.SetGCPercent(400), debug.SetMemoryLimit(-1)
	if machineBytes > 0 {
		debug.SetMemoryLimit(min(limit, int64(machineBytes/3*2)))
	}
	return func() {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}
}

// machineBytes is the memory of the machine or the container, or 0 if there is no telling.
func machineBytes() uint64 {
	all, _ := memlimit.FromSystem()
	if allowed, err := memlimit.FromCgroup(); err == nil && (all == 0 || allowed < all) {
		return allowed
	}
	return all
}
