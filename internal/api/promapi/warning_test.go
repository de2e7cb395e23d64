package promapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
)

func TestAWarningBlamesTheMajorityOnlyIfOneIsLacking(t *testing.T) {
	one, two := []model.Partition{1}, []model.Partition{1, 2}
	require.NotContains(t, incomplete(&query.Coverage{Missing: one, Unreadable: one}), "majority")
	require.Regexp(t, "majority.*, or .*damaged", incomplete(&query.Coverage{Missing: two, Unreadable: one}))
}
