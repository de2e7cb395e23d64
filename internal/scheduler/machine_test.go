package scheduler_test

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/scheduler"
)

func TestThisProcessFeelsPressureAndStopsMeasuringWhenIdle(t *testing.T) {
	p := scheduler.NewProcess()
	require.Positive(t, p.Cores())
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	running.Go(func() { _ = p.Run(ctx) })

	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	spinning, stopSpinning := context.WithCancel(ctx)
	defer stopSpinning()
	running.Go(func() {
		for spinning.Err() == nil {
		}
	})
	require.Eventually(t, func() bool { return p.Pressure() > 0.9 }, time.Minute, 10*time.Millisecond)
	stopSpinning()
	require.Eventually(t, func() bool { return !p.InUse() && p.LastPressure() == 0 }, time.Minute, 10*time.Millisecond)
}
