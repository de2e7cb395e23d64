package sandbox

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const mib = 1 << 20

func TestMain(m *testing.M) {
	Main(obey)
	m.Run()
}

// obey does what a message says, and answers with its process ID.
func obey(c *Conn) error {
	message, err := c.Receive(nil)
	if err != nil {
		return err
	}
	var verb string
	var count, size int
	_, _ = fmt.Sscan(string(message), &verb, &count, &size)
	var held [][]byte
	switch verb {
	case "hold", "churn":
		for range count {
			piece := make([]byte, size)
			for i := 0; i < size; i += 4096 {
				piece[i] = 1
			}
			if verb == "churn" {
				held = nil
			}
			held = append(held, piece)
		}
	case "spin":
		for {
			runtime.Gosched()
		}
	case "panic":
		panic("on purpose")
	}
	runtime.KeepAlive(held)
	return c.Send([]byte(strconv.Itoa(os.Getpid())))
}

type testPool struct {
	*Pool
	accounted atomic.Int64
}

func newTestPool(t testing.TB) *testPool {
	p := &testPool{}
	p.Pool = NewPool(Config{ReusedMemory: 32 * mib, MaxIdle: 1, Account: func(n int64) { p.accounted.Add(n) }})
	t.Cleanup(func() {
		p.Close()
		require.Zero(t, p.accounted.Load())
	})
	return p
}

func (p *testPool) ask(ctx context.Context, limits Limits, command ...any) (pid int, err error) {
	_, err = p.Run(ctx, limits, func(c *Conn) error {
		if err := c.Send(fmt.Appendln(nil, command...)); err != nil {
			return err
		}
		reply, err := c.Receive(nil)
		pid, _ = strconv.Atoi(string(reply))
		return err
	})
	return pid, err
}

func gone(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err != nil || strings.Contains(string(stat), ") Z ")
}

func TestAChildHasItsMemoryAndNoMore(t *testing.T) {
	p := newTestPool(t)
	for _, memory := range []int64{8 * mib, 32 * mib, 100 * mib} {
		limits := Limits{Memory: memory}
		_, err := p.ask(t.Context(), limits, "hold", memory/2/4096, 4096)
		require.NoError(t, err)
		_, err = p.ask(t.Context(), limits, "churn", 4*memory/4096, 4096)
		require.NoError(t, err)

		tooMuch := memory + 8*mib
		if addressesPerByte > 1 {
			tooMuch = 4*memory + 4*arena
		}
		_, err = p.ask(t.Context(), limits, "hold", 1, tooMuch)
		require.ErrorIs(t, err, ErrMemory, "in one piece")
		_, err = p.ask(t.Context(), limits, "hold", tooMuch/mib, mib)
		require.ErrorIs(t, err, ErrMemory, "in many pieces")
	}
}

func TestAChildIsReusedUntilItIsLost(t *testing.T) {
	p, limits := newTestPool(t), Limits{Memory: 32 * mib}
	first, err := p.ask(t.Context(), limits)
	require.NoError(t, err)
	second, err := p.ask(t.Context(), limits)
	require.NoError(t, err)
	require.Equal(t, first, second)
	require.EqualValues(t, 32*mib+overhead, p.accounted.Load())

	require.NoError(t, syscall.Kill(first, syscall.SIGKILL))
	require.Eventually(t, func() bool { return !p.idle[0].alive() }, time.Minute, time.Millisecond)
	_, err = p.ask(t.Context(), limits)
	require.NoError(t, err, "a child that died while idle costs no work")

	_, err = p.ask(t.Context(), limits, "panic")
	require.ErrorIs(t, err, ErrCrashed)
	require.ErrorContains(t, err, "on purpose")
	require.Zero(t, p.accounted.Load())
}

func TestWorkThatNeverEndsIsKilled(t *testing.T) {
	p, limits := newTestPool(t), Limits{Memory: 32 * mib}
	pid, err := p.ask(t.Context(), limits)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = p.ask(ctx, limits, "spin")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.True(t, gone(pid))

	limits.CPUTime = 50 * time.Millisecond
	_, err = p.ask(t.Context(), limits, "spin")
	require.ErrorIs(t, err, ErrCPUTime)
}

func TestAChildThatSomeoneElseKillsIsNotBlamed(t *testing.T) {
	p, limits := newTestPool(t), Limits{Memory: 32 * mib}
	pid, err := p.ask(t.Context(), limits)
	require.NoError(t, err)
	_, err = p.Run(t.Context(), limits, func(c *Conn) error {
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
		_, err := c.Receive(nil)
		return err
	})
	require.ErrorIs(t, err, ErrUnavailable)
}

func BenchmarkRun(b *testing.B) {
	for name, memory := range map[string]int64{"reused": 32 * mib, "fresh": 33 * mib} {
		b.Run(name, func(b *testing.B) {
			p := newTestPool(b)
			for b.Loop() {
				_, err := p.ask(b.Context(), Limits{Memory: memory})
				require.NoError(b, err)
			}
		})
	}
}

// The runtime starts its heap at a random place in an arena.
func TestTheSmallestChildWorksWhereverItsHeapBegins(t *testing.T) {
	p := newTestPool(t)
	for range 20 {
		_, err := p.ask(t.Context(), Limits{Memory: MinMemory}, "churn", 2000, 4096)
		require.NoError(t, err)
	}
}
