//go:build faults

package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// programVariable gives a run's process the program for its nodes, and so tells that process from its parent.
const programVariable = "TEST_FAULT_RUN_PROGRAM"

func nodeProgram(t *testing.T) string {
	if path := os.Getenv(programVariable); path != "" {
		return path
	}
	return yielding(t, clustertest.Build(t))
}

// yielding returns a script that starts a program below its parent's priority. On a crowded machine the senders then
// go first. A starved node may only cost time, but a starved sender is outside the promises.
func yielding(t *testing.T, program string) string {
	path := filepath.Join(t.TempDir(), "tidemark")
	script := fmt.Sprintf("#!/bin/sh\nexec nice -n 5 %q \"$@\"\n", program)
	require.NoError(t, os.WriteFile(path, []byte(script), 0o755))
	return path
}

// runApart runs a subtest beside the others in a process of its own, so that no run's senders wait for another's
// checker or garbage collection.
func runApart(t *testing.T, program, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		if os.Getenv(programVariable) != "" {
			test(t)
			return
		}
		t.Parallel()
		// With root, the senders gain what nodeProgram takes away, which leaves the nodes at the usual priority.
		args := []string{"-n", "-5", os.Args[0], "-test.v", "-test.run=^" + strings.ReplaceAll(t.Name(), "/", "$/^") + "$"}
		if deadline, ok := t.Deadline(); ok {
			// The child times out first, so that its stacks are the ones shown.
			args = append(args, fmt.Sprint("-test.timeout=", time.Until(deadline)*19/20))
		}
		child := exec.CommandContext(t.Context(), "nice", args...)
		child.Env = append(child.Environ(), programVariable+"="+program)
		out, err := child.CombinedOutput()
		t.Logf("%s", out)
		require.NoError(t, err)
		require.Contains(t, string(out), "--- PASS: "+t.Name()+" ")
	})
}
