package sandbox

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"syscall"
)

const (
	// childFlag is a child's first argument. Its second is the limit on its memory.
	childFlag = "--sandbox"
	// exitUnconfined is the exit code of a child that could not limit itself.
	exitUnconfined = 3
	// niceness makes a child give way to the node's writes, rules and ordinary queries.
	niceness = 5
)

// Main returns at once, unless this process is a child. In a child it never returns: it sets
// the limits, and calls serve for one piece of work after another until that fails.
func Main(serve func(*Conn) error) {
	if len(os.Args) != 3 || os.Args[1] != childFlag {
		return
	}
	go exitWithParent()
	memory, err := strconv.ParseInt(os.Args[2], 10, 64)
	var ballast [][]byte
	if err == nil {
		ballast, err = limitMemory(memory)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "cannot limit memory:", err)
		os.Exit(exitUnconfined)
	}
	collectBefore(memory)
	_ = syscall.Setpriority(syscall.PRIO_PGRP, 0, niceness) // It fails if the node's own priority is lower still.

	conn := newConn(os.Stdin, os.Stdout)
	for err == nil {
		err = serve(conn)
	}
	runtime.KeepAlive(ballast)
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

// exitWithParent waits for the end of a pipe that only the parent holds open.
func exitWithParent() {
	_, _ = os.NewFile(3, "lifeline").Read(make([]byte, 1))
	os.Exit(1)
}

// collectBefore has the garbage collector run when most of so many more bytes are in use, so that garbage is not what reaches the limit.
func collectBefore(memory int64) {
	used := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(used)
	debug.SetMemoryLimit(int64(used[0].Value.Uint64()-used[1].Value.Uint64()) + memory/4*3)
	debug.SetGCPercent(100)
}
