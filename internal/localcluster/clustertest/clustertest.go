// Package clustertest starts clusters of real processes for tests.
package clustertest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// Binary returns the program under test, with its fault endpoint: the one that
// TEST_TIDEMARK names, or else one that it builds.
func Binary(t testing.TB) string {
	if path := os.Getenv("TEST_TIDEMARK"); path != "" {
		return path
	}
	return Build(t)
}

// Build returns the program with its fault endpoint, and without the race detector, in a file that the
// test may replace. It copies the one that TEST_TIDEMARK_UNRACED names, or else builds one.
func Build(t testing.TB) string {
	path := filepath.Join(t.TempDir(), "tidemark")
	build := exec.Command("go", "build", "-tags", "faults", "-o", path, "github.com/harborlight/tidemark/cmd/tidemark")
	if built := os.Getenv("TEST_TIDEMARK_UNRACED"); built != "" {
		build = exec.Command("cp", built, path)
	}
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building tidemark: %v\n%s", err, out)
	}
	return path
}

// NarrowTenants, in a Config's Env, has tenants start on one partition, as they do outside tests.
const NarrowTenants = "TIDEMARK_TENANT_PARTITIONS=0"

// Start starts a cluster that is killed when the test ends. The test fails if a
// node has crashed or raced, and a failed test shows the end of each node's log.
//
// Its tenants start on eight partitions, so that a test with a few series covers what a large tenant meets.
func Start(t testing.TB, cfg localcluster.Config) *localcluster.Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = Binary(t)
	}
	if cfg.Dir == "" {
		cfg.Dir = t.TempDir()
	}
	cfg.Env = append([]string{"TIDEMARK_TENANT_PARTITIONS=8", "TIDEMARK_PLAIN_SECRETS=true"}, cfg.Env...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c, err := localcluster.Start(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, n := range c.Nodes {
			if log, _ := os.ReadFile(n.Log()); n.Crashed() || strings.Contains(string(log), "WARNING: DATA RACE") {
				t.Errorf("%s crashed or raced", n.Name)
			}
		}
		c.Kill()
		for _, n := range c.Nodes {
			if log, _ := os.ReadFile(n.Log()); t.Failed() {
				t.Logf("the log of %s ends with:\n%s", n.Name, log[max(0, len(log)-6000):])
			}
		}
	})
	return c
}
