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

// lastRelease is the commit from which an upgrade rolls: 0.2.0-dev at cluster version 8.
const lastRelease = "8159ec6bf748e55bed92c5d9ee05c60c7087921b"

// testUpgrade has blocks sealed and series deleted throughout, so that each release gets to read the other's files.
func testUpgrade(t *testing.T, binary string) {
	report := run(t, verify.Config{
		Binary: binary, OldBinary: clustertest.BuildCommit(t, lastRelease), Seed: 1, Scenario: "upgrade", Speed: 5,
		BlockDuration: 2 * time.Second, Bucket: true, Delete: true,
	})
	for _, kind := range fault.OfUpgrade() {
		require.Positive(t, report.Faults[string(kind)], "the run never got to %s", kind)
	}
}
