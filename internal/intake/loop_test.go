package intake_test

import (
	"bytes"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/scheduler"
)

// A watchedMachine can tell who takes the lock of a scheduler's queue, because a queue reads the pressure whenever it is locked.
type watchedMachine struct {
	scheduler.Idle
	watching, saturated atomic.Bool
	locks, locksByLog   atomic.Int64
	delay               atomic.Int64
}

func (m *watchedMachine) Delay() time.Duration { return time.Duration(m.delay.Load()) }

func (m *watchedMachine) Pressure() float64 {
	if m.watching.Load() {
		m.locks.Add(1)
		if bytes.Contains(debug.Stack(), []byte("(*node).Propose")) {
			m.locksByLog.Add(1)
		}
	}
	if m.saturated.Load() {
		return 1
	}
	return 0
}

// When the log's loop had to queue for such a lock behind a rush of new series, its node lost every group.
func TestTheLogNeverWaitsForTheLockOfAQueue(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.machine.watching.Store(true)
		require.Equal(t, http.StatusNoContent, c.do("t", request(hosts("up", 0, 100, time.Now(), 1))).Code)
		time.Sleep(time.Second)
		require.Positive(t, c.machine.locks.Load())
		require.Zero(t, c.machine.locksByLog.Load())
	})
}
