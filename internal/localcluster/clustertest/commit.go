package clustertest

import (
	"archive/zip"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// LastRelease is the commit from which an upgrade rolls: 0.5.0 at cluster version 11.
const LastRelease = "f5a61808aef8f9088533507a283ae42bc171065d"

// Version10 is the newest commit from which an upgrade needs a full stop: 0.4.0.
const Version10 = "9bd76629523ff981be7bb4d5b71b652f09fdbb7c"

// Version9 is the commit of cluster version 9: 0.3.0.
const Version9 = "1a1dfa2e55a4a04cb98130f3889dfb3162f3ec4c"

// Version8 is the commit of cluster version 8.
const Version8 = "8159ec6bf748e55bed92c5d9ee05c60c7087921b"

// BuildCommit builds the program as it was at a commit of this repository.
func BuildCommit(t testing.TB, commit string) (binary string) {
	git := func(args ...string) []byte {
		var complaint bytes.Buffer
		cmd := exec.Command("git", args...)
		cmd.Stderr = &complaint
		out, err := cmd.Output()
		require.NoError(t, err, "%sThis test needs the repository's history; in a shallow clone, run git fetch --unshallow.",
			&complaint)
		return out
	}
	root := string(bytes.TrimSpace(git("rev-parse", "--show-toplevel")))
	packed := git("-C", root, "archive", "--format=zip", commit, "go.mod", "go.sum", "cmd", "internal")
	files, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	require.NoError(t, err)
	source := t.TempDir()
	require.NoError(t, os.CopyFS(source, files))

	binary = filepath.Join(t.TempDir(), "tidemark")
	// Without the temporary folder's path in them, the compiled packages are found in the build cache the next time.
	build := exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-o", binary, "./cmd/tidemark")
	build.Dir = source
	out, err := build.CombinedOutput()
	require.NoError(t, err, "%s", out)
	return binary
}
