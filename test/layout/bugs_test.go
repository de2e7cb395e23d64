package layout

import (
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// markedBugs returns the ids of the bugs that tests are marked with.
func markedBugs(t *testing.T) []string {
	mark, ids := regexp.MustCompile(`knownbug\.Open\w*\(t, "(\w+)"`), map[string]bool{}
	for _, folder := range []string{"cmd", "internal", "lab", "test", "tools"} {
		require.NoError(t, filepath.WalkDir(filepath.Join(root, folder), func(path string, _ fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(path, "_test.go") {
				for _, match := range mark.FindAllStringSubmatch(read(t, path), -1) {
					ids[match[1]] = true
				}
			}
			return err
		}))
	}
	return slices.Sorted(maps.Keys(ids))
}

func TestTheKnownIssuesAreTheBugsThatTestsAreMarkedWith(t *testing.T) {
	var listed []string
	for _, b := range openBugs(t) {
		if !b.untested {
			listed = append(listed, b.id())
		}
	}
	assert.ElementsMatch(t, markedBugs(t), listed,
		`list A has the marks in tests, and list B the pages in journal/bugs whose "Known issue" does not end with %q`, untestedNote)
}
