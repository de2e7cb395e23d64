package layout

import (
	"cmp"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Any other transport may take HTTP/2, and then sends every retry into a connection that has died.
func TestEveryOutgoingTransportIsMadeInOnePlace(t *testing.T) {
	other := regexp.MustCompile(`http\.(Transport\{|DefaultTransport|DefaultClient($|[^.]|\.Do|\.Get|\.Post)|(Get|Head|Post|PostForm)\()`)
	client := regexp.MustCompile(`http\.Client\{[^}]*`)
	require.NoError(t, filepath.WalkDir(root+"/internal", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() == "outbound" || entry.Name() == "localcluster" { // That one calls only its own processes.
			return cmp.Or(err, fs.SkipDir)
		}
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			text := read(t, path)
			assert.Empty(t, other.FindString(text), "%s must use package outbound", path)
			for _, made := range client.FindAllString(text, -1) {
				assert.Contains(t, made, "Transport:", "%s must use package outbound", path)
			}
		}
		return nil
	}))
}
