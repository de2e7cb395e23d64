package datadir

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/vfs"
)

// prereleaseVersion is the envelope's version in the folders of commit b60e70b, which came before the first release.
// No node opens such a folder. Its data is migrated, as docs/upgrading.md describes.
const prereleaseVersion = 1

// isPrerelease reports whether commit b60e70b has written the folder.
func (d Dir) isPrerelease() bool {
	return d.loadAs(catalogFile, new(json.RawMessage), prereleaseVersion) == nil
}

// PrereleaseTokens returns the tokens in such a folder's catalog, which its backups lack.
func PrereleaseTokens(folder string) ([]catalog.Token, error) {
	var saved struct {
		Tokens map[string]catalog.Token `json:"tokens"`
	}
	err := Dir{FS: vfs.OS(folder)}.loadAs(catalogFile, &saved, prereleaseVersion)
	return slices.Collect(maps.Values(saved.Tokens)), err
}
