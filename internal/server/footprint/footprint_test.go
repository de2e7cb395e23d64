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
		g := Gauge{limit: c.limit, pressure: c.pressure}
		g.used.Store(2 * c.live)
		require.InDelta(t, c.percent, g.garbagePercent(c.live), 1, "%+v", c)
	}
}
