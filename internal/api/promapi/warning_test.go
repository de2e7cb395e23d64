package promapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/series"
)

func TestAWarningBlamesTheMajorityOnlyIfOneIsLacking(t *testing.T) {
	one, two := []series.Partition{1}, []series.Partition{1, 2}
	require.NotContains(t, incomplete(&query.Coverage{Missing: one, Unreadable: one}), "majority")
	require.Regexp(t, "majority.*, or .*damaged", incomplete(&query.Coverage{Missing: two, Unreadable: one}))
}
