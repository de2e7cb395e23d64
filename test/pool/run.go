package main

import (
	"context"
	"errors"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"
)

type test struct {
	testProgram
	name string
}

func (t test) String() string { return t.suite + " " + t.dir + " " + t.name }

// startsNodes reports whether the test runs real processes against real time.
func (t test) startsNodes() bool { return slices.Contains(foldersWithNodes(), t.dir) }

func foldersWithNodes() []string {
	return []string{"test/cluster", "test/e2e", "test/faults", "lab/bench", "lab/reads"}
}

type result struct {
	cost
	output string
	err    error
}

// pattern selects exactly this test, or subtest.
func (t test) pattern() string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(t.name), "/", "$/^") + "$"
}

// run leaves out the subtests that have a process of their own.
func (t test) run(ctx context.Context, apart []test, timeout time.Duration) result {
	var skip []string
	for _, subtest := range apart {
		skip = append(skip, subtest.pattern())
	}
	cmd := exec.CommandContext(ctx, t.path(), "-test.run="+t.pattern(), "-test.skip="+strings.Join(skip, "|"),
		"-test.timeout="+timeout.String(), "-test.paniconexit0", "-test.v")
	cmd.Dir = t.dir
	cmd.Env = append(cmd.Environ(),
		"TEST_TIDEMARK="+inBin(suites[t.suite].program), "TEST_TIDEMARK_UNRACED="+inBin("tidemark-faults"))
	if !t.startsNodes() {
		// The race detector would idle for a second as each of thousands of processes ends.
		cmd.Env = append(cmd.Env, "GORACE=atexit_sleep_ms=20")
	}
	// A test that crashes can leave children behind, which keep its output open.
	cmd.WaitDelay = time.Minute
	began := time.Now()
	out, err := cmd.CombinedOutput()
	switch {
	case err != nil:
		return result{output: string(out), err: err}
	case !strings.Contains(string(out), "--- PASS: "+t.name+" "):
		return result{output: string(out), err: errors.New("the test did not run to its end")}
	}
	busy := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return result{cost: cost{seconds: time.Since(began).Seconds(), coreSeconds: busy.Seconds()}}
}
