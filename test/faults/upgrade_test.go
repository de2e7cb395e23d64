//go:build faults

package faults

import (
	"archive/zip"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/verify"
	"github.com/harborlight/tidemark/lab/verify/fault"
)

// lastRelease is the commit of 0.1.0.
const lastRelease = "88d8257e380f87423f6bf7301d19555eb28ca98d"

// testUpgrade has blocks sealed and series deleted throughout, so that each release gets to read the other's files.
func testUpgrade(t *testing.T, binary string) {
	report := run(t, verify.Config{
		Binary: binary, OldBinary: buildCommit(t, lastRelease), Seed: 1, Scenario: "upgrade", Speed: 5,
		BlockDuration: 2 * time.Second, Bucket: true, Delete: true,
	})
	for _, kind := range fault.OfUpgrade() {
		require.Positive(t, report.Faults[string(kind)], "the run never got to %s", kind)
	}
}

// buildCommit builds the program as it was at a commit of this repository.
func buildCommit(t *testing.T, commit string) (binary string) {
	var complaint bytes.Buffer
	export := exec.Command("git", "-C", "../..", "archive", "--format=zip", commit, "go.mod", "go.sum", "cmd", "internal")
	export.Stderr = &complaint
	packed, err := export.Output()
	require.NoError(t, err, "%sThis test needs the repository's history; in a shallow clone, run git fetch --unshallow.", &complaint)
	files, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	require.NoError(t, err)
	source := t.TempDir()
	require.NoError(t, os.CopyFS(source, files))

	binary = filepath.Join(t.TempDir(), "tidemark")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "./cmd/tidemark")
	build.Dir = source
	out, err := build.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return binary
}
