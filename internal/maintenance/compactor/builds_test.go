package compactor

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A node of 128 MiB on a machine of 32 cores once sealed five partitions of a restore at once, in 23 MB each (U200).
func TestANodeBuildsNoMoreBlocksAtOnceThanItsMemoryHolds(t *testing.T) {
	assert.EqualValues(t, 1, mostBuilds(32, 128<<20))
	assert.EqualValues(t, 2, mostBuilds(32, 1<<30))
	assert.EqualValues(t, 5, mostBuilds(32, 64<<30))
	assert.EqualValues(t, 1, mostBuilds(4, 64<<30))
}
