package watermark

import (
	"fmt"
	"runtime"
	"testing"
	"time"
)

// tenantsOfAPartition is its share of 30,000 tenants.
const tenantsOfAPartition = 30_000 * 8 / 512

// A stopwatch is a rig's shard that takes the time of its own counts out of that of a tick.
type stopwatch struct {
	*rig
	spent time.Duration
	scans int
}

func (w *stopwatch) CountRunning(selections []Selection) []int {
	defer func(began time.Time) { w.spent -= time.Since(began) }(time.Now())
	w.scans++
	return w.rig.CountRunning(selections)
}

// BenchmarkPartition reports what a minute's ticks cost one replica after each history, and what its state takes.
func BenchmarkPartition(b *testing.B) {
	restarts := func(r *rig) {
		for i := range 100 {
			r.restart(i % len(r.beats))
			r.pass(20 * second)
		}
	}
	zoneLosses := func(r *rig) {
		for range 100 {
			r.lose(0)
			r.lose(1)
			r.pass(20 * second)
			r.restart(0)
			r.restart(1)
			r.pass(20 * second)
		}
	}
	sites := func(r *rig) {
		r.addSites(usual("team-1"), MaxSources-1)
		r.pass(minute)
	}
	for _, c := range []struct {
		name    string
		history []func(*rig)
	}{
		{"nothing", nil},
		{"100 restarts just now", []func(*rig){restarts}},
		{"100 restarts five minutes ago", []func(*rig){restarts, func(r *rig) { r.pass(5 * minute) }}},
		{"100 zone losses just now", []func(*rig){zoneLosses}},
		{"an hour without a load balancer", []func(*rig){func(r *rig) { r.way = WayClosed; r.pass(60 * minute) }}},
		{"a tenant of 1,024 sites", []func(*rig){sites}},
		{"those all cut off", []func(*rig){sites, func(r *rig) { stop(r.hosts[tenantsOfAPartition:], true); r.pass(minute) }}},
	} {
		b.Run(c.name, func(b *testing.B) {
			r := newRig(b)
			for i := range tenantsOfAPartition {
				r.add(usual(fmt.Sprint("team-", i)), "tidemark.harborlight.example", 1)
			}
			r.pass(3 * minute)
			for _, happen := range c.history {
				happen(r)
			}
			for b.Loop() {
				r.state.Outlook(usual("team-1"))
			}
			measureTicks(b, r)
		})
	}
}

func measureTicks(b *testing.B, r *rig) {
	watch := &stopwatch{rig: r}
	r.applyWith = func(entry []byte) {
		began := time.Now()
		r.state.Apply(entry, watch)
		watch.spent += time.Since(began)
	}
	r.pass(minute)
	b.ReportMetric(float64(watch.spent.Microseconds())/60, "µs/tick")
	b.ReportMetric(float64(watch.scans), "scans/min")
	with := liveHeap()
	r.state = nil
	b.ReportMetric(float64(with-liveHeap())/1024, "KiB")
	runtime.KeepAlive(r)
}

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}
