package main

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// A machine is calm below these shares of its processors' time, of time spent waiting for disks, and of its memory.
const calmProcessors, calmDisks, calmMemory = 0.65, 0.15, 0.75

const gaugeEvery = 250 * time.Millisecond

// A reading has the kernel's counters, in seconds. Work of a lowered priority is not busy, since it gives way to tests.
type reading struct {
	at                time.Time
	busy, all, diskIO float64
	memory            float64
}

func takeReading(fs procfs.FS) (reading, error) {
	stat, err := fs.Stat()
	if err != nil {
		return reading{}, err
	}
	disks, err := fs.PSIStatsForResource("io")
	if err != nil {
		return reading{}, err
	}
	memory, err := fs.Meminfo()
	if err != nil {
		return reading{}, err
	}
	cpu := stat.CPUTotal
	busy := cpu.User + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	return reading{
		at: time.Now(), busy: busy, all: busy + cpu.Nice + cpu.Idle + cpu.Iowait, diskIO: float64(disks.Some.Total) / 1e6,
		memory: 1 - float64(*memory.MemAvailable)/float64(*memory.MemTotal),
	}, nil
}

func (r reading) isCalmSince(earlier reading) bool {
	return r.busy-earlier.busy < calmProcessors*(r.all-earlier.all) &&
		r.diskIO-earlier.diskIO < calmDisks*r.at.Sub(earlier.at).Seconds() && r.memory < calmMemory
}

// watchMachine returns a function that reports whether the last two seconds were calm. A machine that cannot be measured never is.
func watchMachine(ctx context.Context) (isCalm func() bool) {
	var calm atomic.Bool
	go func() {
		defer calm.Store(false)
		fs, err := procfs.NewDefaultFS()
		var recent []reading
		for err == nil && ctx.Err() == nil {
			var now reading
			if now, err = takeReading(fs); len(recent) == int(2*time.Second/gaugeEvery) {
				calm.Store(err == nil && now.isCalmSince(recent[0]))
				recent = recent[1:]
			}
			recent = append(recent, now)
			time.Sleep(gaugeEvery)
		}
	}()
	return calm.Load
}
