package crashguard

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
)

var (
	rule      = Work{Kind: "rule", Tenant: "acme", Name: "größe \"a\"\n/b"}
	group     = Work{Kind: "rule group", Tenant: "acme", Name: "g"}
	bystander = Work{Kind: "rule", Tenant: "other", Name: "c"}
	seal      = Work{Kind: "seal", Tenant: "acme", Name: "partition 1", CanWait: true}
)

// TestMain is also the process that the tests let die.
func TestMain(m *testing.M) {
	if how, dir, ok := strings.Cut(os.Getenv("CRASHGUARD_DIE"), ":"); ok {
		die(how, dir)
	}
	os.Exit(m.Run())
}

// die has all four kinds of work under way, and dies in the rule or waits to be killed.
func die(how, dir string) {
	g := New(Config{Clock: clock.System(), Logger: slog.New(slog.DiscardHandler), OverMemory: func() bool { return how == "over memory" }})
	if err := g.Open(dir); err != nil {
		panic(err)
	}
	ctx := context.Background()
	go g.Watch(ctx, dir)
	for _, w := range []Work{bystander, seal} {
		begun := make(chan struct{})
		go g.Run(ctx, w, func(context.Context) error { close(begun); select {} })
		<-begun
	}
	_ = g.Run(ctx, group, func(ctx context.Context) error {
		return g.Run(ctx, rule, func(context.Context) error {
			switch how {
			case "stack overflow":
				debug.SetMaxStack(1 << 20)
				fmt.Println(recurse(1))
			case "panic in a helper":
				go panic("a bug")
			case "out of memory":
				fmt.Printf("%p\n", make([]byte, 1<<48)) // No machine has so many addresses.
			default:
				time.Sleep(3 * watchEvery)
				fmt.Println("working")
			}
			for { // It keeps running, so that it is the goroutine that a signal finds.
				_ = time.Now()
			}
		})
	})
	os.Exit(0)
}

func recurse(depth int) int {
	if depth == 0 {
		return 0
	}
	return recurse(depth+1) + 1
}

// letDie runs a process on a folder until it dies by itself, or else by a signal once ready is true.
func letDie(t *testing.T, dir, how string, signal syscall.Signal, ready func() bool) {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), "CRASHGUARD_DIE="+how+":"+dir)
	out, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	defer cmd.Process.Kill()
	if bufio.NewScanner(out).Scan() {
		require.Eventually(t, ready, time.Minute, time.Millisecond)
		require.NoError(t, cmd.Process.Signal(signal))
	}
	require.Error(t, cmd.Wait())
}

// A laterClock is ahead of the system's.
type laterClock struct {
	clock.Clock
	by time.Duration
}

func (c *laterClock) Now() time.Time      { return c.Clock.Now().Add(c.by) }
func (c *laterClock) Mono() time.Duration { return c.Clock.Mono() + c.by }

func open(t *testing.T, dir string) (*Guard, *laterClock) {
	c := &laterClock{Clock: clock.System()}
	g := New(Config{Clock: c, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, g.Open(dir))
	t.Cleanup(func() { _ = debug.SetCrashOutput(nil, debug.CrashOptions{}) })
	return g, c
}

// setAside returns the work that the Guard does not run. What it runs fails, so that it forgets nothing.
func setAside(g *Guard) (all []Work) {
	for _, w := range []Work{rule, group, bystander, seal} {
		if g.Run(context.Background(), w, func(context.Context) error { return os.ErrClosed }) != os.ErrClosed {
			all = append(all, w)
		}
	}
	return all
}

func TestAPanicFailsOnlyItsWorkAndNamesTheTenant(t *testing.T) {
	var log strings.Builder
	g := New(Config{Clock: clock.System(), Logger: slog.New(slog.NewTextHandler(&log, nil))})
	for range 3 {
		require.ErrorContains(t, g.Run(t.Context(), rule, func(context.Context) error { panic("a bug") }), "please report it: a bug")
	}
	require.Equal(t, 1, strings.Count(log.String(), "tenant=acme"))
	require.EqualValues(t, 3, testutil.ToFloat64(g.failures.WithLabelValues("rule", "acme")))
	require.Empty(t, setAside(g))
}

func TestWorkThatEndedTheProcessIsSetAsideAtTheNextStart(t *testing.T) {
	for _, how := range []string{"stack overflow", "panic in a helper"} {
		t.Run(how, func(t *testing.T) {
			dir := t.TempDir()
			letDie(t, dir, how, 0, nil)
			for range 2 { // A second start neither forgets the crash nor counts it again.
				g, c := open(t, dir)
				require.Equal(t, []Work{rule}, setAside(g))
				c.by = firstPause
				require.Empty(t, setAside(g))
			}
		})
	}
}

// A goroutine that work has started may outlive it and serve others, and memory may run out for whoever asks next.
func TestACrashThatMayBeAnothersIsDoubtfulUntilItRepeats(t *testing.T) {
	for how, doubtful := range map[string]bool{"stack overflow": false, "panic in a helper": true, "out of memory": true} {
		t.Run(how, func(t *testing.T) {
			for earlier, want := range []bool{doubtful, false} {
				dir := t.TempDir()
				require.NoError(t, save(dir, New(Config{}).encodeWith(death{Work: rule, Times: earlier, Until: time.Now()})))
				letDie(t, dir, how, 0, nil)
				for range 2 {
					g, _ := open(t, dir)
					var crash *Error
					require.ErrorAs(t, g.Run(t.Context(), rule, func(context.Context) error { return nil }), &crash)
					require.Equal(t, want, crash.Doubtful, "after %d earlier crashes", earlier)
				}
			}
		})
	}
}

func TestThePauseGrowsUntilTheWorkSucceeds(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, save(dir, New(Config{}).encodeWith(death{Work: rule, Times: 1, Until: time.Now()})))
	letDie(t, dir, "stack overflow", 0, nil)
	g, c := open(t, dir)
	c.by = firstPause
	require.Equal(t, []Work{rule}, setAside(g))
	c.by = 4 * firstPause
	require.NoError(t, g.Run(t.Context(), rule, func(context.Context) error { return nil }))
	require.Empty(t, g.encode(false))
}

func (g *Guard) encodeWith(d death) []byte {
	g.deaths[d.Work.key()] = d
	return g.encode(false)
}

func TestAKillSetsNothingAside(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGQUIT, syscall.SIGABRT} {
		t.Run(signal.String(), func(t *testing.T) {
			dir := t.TempDir()
			letDie(t, dir, "killed", signal, func() bool { return true })
			g, _ := open(t, dir)
			require.Empty(t, setAside(g))
		})
	}
}

func TestAKillWhileOverMemorySetsAsideOnlyWorkThatCanWait(t *testing.T) {
	dir := t.TempDir()
	letDie(t, dir, "over memory", syscall.SIGKILL, func() bool {
		_, err := os.Stat(filepath.Join(dir, deathsFile))
		return err == nil
	})
	g, _ := open(t, dir)
	require.Equal(t, []Work{seal}, setAside(g))
}
