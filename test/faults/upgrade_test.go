//go:build faults

package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/lab/verify"
	"github.com/harborlight/tidemark/lab/verify/fault"
)

// testUpgrade has blocks sealed and series deleted throughout, so that each release gets to read the other's files.
func testUpgrade(t *testing.T, binary string) {
	report := run(t, verify.Config{
		Binary: binary, OldBinary: yielding(t, clustertest.BuildCommit(t, clustertest.LastRelease)), Seed: 1, Scenario: "upgrade", Speed: 5,
		BlockDuration: 2 * time.Second, Bucket: true, Delete: true,
	})
	for _, kind := range fault.OfUpgrade() {
		require.Positive(t, report.Faults[string(kind)], "the run never got to %s", kind)
	}
}

func testFullStop(t *testing.T, binary, from string) {
	report := run(t, verify.Config{
		Binary: binary, OldBinary: yielding(t, clustertest.BuildCommit(t, from)), Seed: 1, Scenario: "full-stop", Speed: 5,
		BlockDuration: 2 * time.Second, Bucket: true, Delete: true,
	})
	require.Positive(t, report.Faults[string(fault.FullStop)])
}
