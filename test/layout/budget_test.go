package layout

import (
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Selecting series does not compile without a budget.Payer. This keeps the one that allows everything from becoming the easy way out.
func TestOnlyBoundedWorkDoesWithoutABudget(t *testing.T) {
	var found []string
	require.NoError(t, filepath.WalkDir(root+"/internal", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") && strings.Contains(read(t, path), "budget.Unlimited") {
			found = append(found, path[strings.Index(path, "internal/"):])
		}
		return err
	}))
	assert.ElementsMatch(t, []string{"internal/backup/replica.go", "internal/shard/find.go"}, found)
}
