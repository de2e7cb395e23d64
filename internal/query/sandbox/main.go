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
	// childFlag and its Pool's kind are a child's first argument. Its second is the limit on its memory.
	childFlag = "--sandbox"
	// exitUnconfined is the exit code of a child that could not limit itself.
	exitUnconfined = 3
	// niceness makes a child give way to the node's writes, rules and ordinary queries.
	niceness = 5
)

// Main returns at once, unless this process is a child. In a child it never returns: it sets
// the limits, and calls serve for one piece of work after another until that fails.
func Main(serve func(*Conn) error) { MainOfKind("", serve) }

// MainOfKind is Main for the children of a Pool that has a Config.Kind.
func MainOfKind(kind string, serve func(*Conn) error) {
	if len(os.Args) != 3 || os.Args[1] != childFlag+kind {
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
	paceCollector(memory)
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

// paceCollector has garbage collected before it fills an eighth of the limit. The child's collector stops the world, so
// that holds however busy the machine is. Go's own soft limit would collect without pause as the heap neared it.
func paceCollector(memory int64) {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	// The percentage applies to the ballast too.
	fullest := int64(heap[0].Value.Uint64()) + memory
	debug.SetGCPercent(int(max(1, 100*(memory/8)/fullest)))
	runtime.GC()
}
