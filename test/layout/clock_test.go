package layout

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A time that is stored or acted on must come from the node's time, because the machine's clock may be wrong.
// Deadlines and durations may use time.Now, which measures them by the monotonic clock.
func TestOnlyKnownPlacesTakeADateFromTheMachine(t *testing.T) {
	allowed := map[string]string{
		"internal/backup/":                       "runs in a client",
		"internal/cli/":                          "runs in a client",
		"internal/client/":                       "runs in a client",
		"internal/transfer/":                     "runs in a client",
		"internal/cluster/bootstrap/":            "dates a member before the node has a cluster to ask",
		"internal/server/displaced.go":           "is compared with those dates",
		"internal/notify/pager/receiver/ends.go": "is compared with the same clock by the integrations",
	}
	reading := regexp.MustCompile(`time\.Now\(\)(\.Add\(.*\))?\.Unix|env\.clock\.Now\(`)
	require.NoError(t, filepath.WalkDir(root+"/internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		for prefix := range allowed {
			if strings.HasPrefix(path, root+"/"+prefix) {
				return nil
			}
		}
		assert.Empty(t, reading.FindString(read(t, path)), "%s reads the machine's clock; hand it the node's time, a heartbeat.NodeTime", path)
		return nil
	}))
}
