package main

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// A machine is calm below these shares of its processors' time, of time spent waiting for disks, and of its memory.
const calmProcessors, calmDisks, calmMemory = 0.65, 0.15, 0.75

// leastGranted bounds how much a crowded host may lengthen a run.
const leastGranted = 0.45

const gaugeEvery = 250 * time.Millisecond

// A reading has the kernel's counters, in seconds. Work of a lowered priority is not busy, since it gives way to tests.
type reading struct {
	at                time.Time
	busy, all, diskIO float64
	memory            float64
	wanted, stolen    float64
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
		wanted: busy + cpu.Nice, stolen: cpu.Steal,
	}, nil
}

func (r reading) isCalmSince(earlier reading) bool {
	return r.busy-earlier.busy < calmProcessors*(r.all-earlier.all) &&
		r.diskIO-earlier.diskIO < calmDisks*r.at.Sub(earlier.at).Seconds() && r.memory < calmMemory
}

// grantedSince is the share of the processor time asked for that the host of a virtual machine has given it.
func (r reading) grantedSince(earlier reading) float64 {
	return max(leastGranted, 1-(r.stolen-earlier.stolen)/max(r.wanted-earlier.wanted, 1))
}

// A load says whether the last two seconds were calm, and what share of its cores the machine has had in the last minute.
type load struct {
	isCalm  bool
	granted float64
}

// watchMachine returns a function that reports the load. A machine that cannot be measured has all its cores, and is never calm.
func watchMachine(ctx context.Context) func() load {
	const twoSeconds, minute = int(2 * time.Second / gaugeEvery), int(time.Minute / gaugeEvery)
	var latest atomic.Pointer[load]
	latest.Store(&load{granted: 1})
	go func() {
		defer latest.Store(&load{granted: 1})
		fs, err := procfs.NewDefaultFS()
		var recent []reading
		for err == nil && ctx.Err() == nil {
			var now reading
			if now, err = takeReading(fs); err == nil && len(recent) >= twoSeconds {
				latest.Store(&load{now.isCalmSince(recent[len(recent)-twoSeconds]), now.grantedSince(recent[0])})
			}
			recent = append(recent[max(0, len(recent)-minute):], now)
			time.Sleep(gaugeEvery)
		}
	}()
	return func() load { return *latest.Load() }
}
