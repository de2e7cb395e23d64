package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborlight/tidemark/internal/clock"
)

// outOfMemory matches what Go's runtime, and the race detector, say when the kernel refuses them memory.
var outOfMemory = regexp.MustCompile(`out of memory|cannot allocate memory|failed to (allocate|mmap)|address space collisions`)

// child is the parent's handle on a child process.
type child struct {
	cmd     *exec.Cmd
	conn    *Conn
	started time.Time
	// stderr is read only once the child has died. It has room for the little that a child says.
	stderr *os.File
	// close ends the child, waits for it and frees what it had. It may be called again.
	close     func()
	idleTimer *time.Timer
}

func start(kind string, memory int64, account func(int64)) (*child, error) {
	// The child's descriptors 0 to 3 are its input, its output, its errors and its lifeline, to which nothing is written.
	var ours, theirs []*os.File
	defer func() { closeAll(theirs) }()
	for _, childReads := range []bool{true, false, false, true} {
		r, w, err := os.Pipe()
		if err != nil {
			closeAll(ours)
			return nil, fmt.Errorf("%w: %v", ErrUnavailable, err)
		}
		if childReads {
			r, w = w, r
		}
		ours = append(ours, r)
		theirs = append(theirs, w)
	}
	cmd := &exec.Cmd{
		Path: executable(),
		Args: []string{os.Args[0], childFlag + kind, strconv.FormatInt(memory, 10)},
		// The child sees none of the node's secrets. With cgo, the C library would otherwise reserve 64 MiB for each thread.
		Env:   []string{"GOMAXPROCS=2", "GOTRACEBACK=none", "GODEBUG=gcstoptheworld=2", "MALLOC_ARENA_MAX=1"},
		Stdin: theirs[0], Stdout: theirs[1], Stderr: theirs[2], ExtraFiles: theirs[3:],
		// In a group of its own, the child does not get the Ctrl-C that asks the node to stop cleanly.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	account(memory + overhead)
	release := func() {
		closeAll(ours)
		account(-memory - overhead)
	}
	if err := cmd.Start(); err != nil {
		release()
		return nil, fmt.Errorf("%w: %v", ErrUnavailable, err)
	}
	c := &child{cmd: cmd, conn: newConn(ours[1], ours[0]), started: time.Now(), stderr: ours[2]}
	c.close = sync.OnceFunc(func() {
		c.kill()
		_ = cmd.Wait() // It was killed, or causeOfDeath has waited already.
		release()
	})
	return c, nil
}

func closeAll(files []*os.File) {
	for _, f := range files {
		f.Close()
	}
}

func (c *child) kill() {
	_ = c.cmd.Process.Kill() // It fails only if the child has gone.
}

// alive reports whether an idle child still holds its end of a pipe.
func (c *child) alive() bool {
	raw, err := c.stderr.SyscallConn()
	if err != nil {
		return false
	}
	events := 0
	err = raw.Control(func(fd uintptr) {
		events, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	})
	return err == nil && events <= 0
}

// watchCPUTime calls stop once the child has used so much processor time in its life.
func (c *child) watchCPUTime(ctx context.Context, limit time.Duration, stop context.CancelCauseFunc) {
	const resolution = 10 * time.Millisecond
	for left := limit - c.cpuTime(); left > 0; left = limit - c.cpuTime() {
		// The child has two processors, so it can use its time up in half as long.
		if !clock.Sleep(ctx, max(left/2, resolution)) {
			return
		}
	}
	stop(ErrCPUTime)
}

// causeOfDeath says why the connection to the child broke.
func (c *child) causeOfDeath() error {
	c.kill()
	said, _ := io.ReadAll(io.LimitReader(c.stderr, 4<<10)) // Whatever could be read is enough.
	err := c.cmd.Wait()
	firstLine, _, _ := strings.Cut(strings.TrimSpace(string(said)), "\n")
	exit, failed := errors.AsType[*exec.ExitError](err)
	switch {
	case outOfMemory.Match(said):
		return ErrMemory
	case len(said) == 0 || (failed && exit.ExitCode() == exitUnconfined):
		return fmt.Errorf("%w: %v %s", ErrUnavailable, err, firstLine)
	}
	return fmt.Errorf("%w: %.200s", ErrCrashed, firstLine)
}
