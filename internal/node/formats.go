package node

import (
	"fmt"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/disk"
	"github.com/harborlight/tidemark/internal/node/datadir"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/replog"
)

// checkFormats refuses a data folder that holds anything in another release's format. It only reads, and
// runs before anything else opens the folder, because a normal start truncates, deletes and rewrites files.
func checkFormats(data string) error {
	dir := datadir.Dir{FS: disk.OS(data)}
	if err := dir.CheckFormat(replog.Inspector{Entry: checkEntry, Checkpoint: checkCheckpoint}); err != nil {
		return fmt.Errorf("%s was written by another release of Tidemark, and has been left untouched (%w); "+
			"run the release that wrote it, or start this one with an empty --data and send the data again", data, err)
	}
	return nil
}

func checkEntry(g replog.Group, entry []byte) error {
	if g == catalog.Group {
		return catalog.CheckEntry(entry)
	}
	return partition.CheckEntry(entry)
}

func checkCheckpoint(g replog.Group, dir disk.FS, from replog.Checkpoint) error {
	if g == catalog.Group {
		return catalog.CheckSnapshot(from.State)
	}
	return partition.CheckCheckpoint(dir, from)
}
