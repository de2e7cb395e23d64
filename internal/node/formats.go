package node

import (
	"fmt"

	"github.com/harborlight/tidemark/internal/disk"
	"github.com/harborlight/tidemark/internal/node/datadir"
)

// checkFormats refuses a data folder that holds anything in another release's format. It only reads, and
// runs before anything else opens the folder, because a normal start truncates, deletes and rewrites files.
func checkFormats(data string) error {
	dir := datadir.Dir{FS: disk.OS(data)}
	if err := dir.CheckFormat(); err != nil {
		return fmt.Errorf("%s was written by another release of Tidemark, and has been left untouched (%w); "+
			"run the release that wrote it, or start this one with an empty --data and send the data again", data, err)
	}
	return nil
}
