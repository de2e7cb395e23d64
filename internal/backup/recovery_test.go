package backup

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

func TestWhichWindowsAreLeftToRestoredRecords(t *testing.T) {
	const began = 100
	savedAt := func(times ...int64) (revisions []*catalog.RuleGroup) {
		for _, at := range times {
			revisions = append(revisions, &catalog.RuleGroup{Revision: uint64(at), UpdatedAt: at})
		}
		return revisions
	}
	for name, c := range map[string]struct {
		here, saved []*catalog.RuleGroup
		until       int64
	}{
		"no edit":                        {savedAt(10), savedAt(10), 0},
		"an edit after the backup":       {savedAt(120), savedAt(10), 0},
		"a group made after the backup":  {savedAt(120), nil, 0},
		"one lost edit, as is seen":      {savedAt(10), savedAt(10, 50), 0},
		"one lost edit or more":          {savedAt(10), savedAt(50), 50},
		"two lost edits":                 {savedAt(10), savedAt(10, 30, 50), 50},
		"and another after the recovery": {savedAt(10, 200), savedAt(50), 50},
		"a lost deletion":                {savedAt(10), nil, began},
	} {
		assert.Equal(t, c.until, textIsGoneUntil(c.here, c.saved, began), name)
	}
}
