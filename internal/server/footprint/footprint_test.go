package footprint

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestWhatWasLetGoStopsCountingInAnIdleProcess(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const burst = 256 << 20
		used := Within(burst).Measure
		held := make([]byte, burst)
		runtime.GC()
		before := used()
		runtime.KeepAlive(held)
		time.Sleep(2 * recountEvery)
		require.Less(t, used(), before-burst/2)
	})
}

func TestOnlyABusyNodeWithMemoryToSpareLetsMoreGarbageGather(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct {
		limit, live int64
		pressure    float64
		percent     int64
	}{
		{16 * gib, gib, 0.2, 100},
		{16 * gib, gib, 0.45, 200},
		{16 * gib, gib, 1, 400},
		{8 * gib, gib, 1, 200},
		{2 * gib, gib, 1, 100},
		{16 * gib, gib / 32, 0, 1000},
		{16 * gib, gib / 32, 1, 1000},
	} {
		g := Gauge{limit: c.limit, pressure: c.pressure, usual: float64(c.limit)}
		g.used.Store(2 * c.live)
		require.InDelta(t, c.percent, g.garbagePercent(c.live), 1, "%+v", c)
	}
}

// The figures are about those of a node with a 24th of Harborlight, where requests that wait add to what is live (E536).
func TestARushOfAMinuteDoesNotDoubleTheMemory(t *testing.T) {
	const series, live, waiting = 2000 << 20, 1000 << 20, 700 << 20
	g, now := Gauge{limit: 16 << 30}, time.Now()
	resident := func(live int64) int64 {
		g.used.Store(series + live)
		size := g.Used() + live*g.garbagePercent(live)/100
		now = now.Add(time.Second)
		g.noteSize(size, now)
		return size
	}
	calm := resident(live)
	g.pressure = 1
	for range 60 {
		require.Less(t, resident(live+waiting), calm*8/5)
	}
	for range 120 {
		resident(live)
	}
	require.EqualValues(t, 400, g.garbagePercent(live), "a node that stays busy gets all of its garbage")
}
