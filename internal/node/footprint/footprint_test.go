package footprint

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhatWasLetGoStopsCountingInAnIdleProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burst = 256 << 20
		used := Within(burst)
		held := make([]byte, burst)
		runtime.GC()
		before := used()
		runtime.KeepAlive(held)
		time.Sleep(2 * recountEvery)
		require.Less(t, used(), before-burst/2)
	})
}
