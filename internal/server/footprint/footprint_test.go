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
