package datadir

import (
	"fmt"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/vfs"
)

// CheckFormats refuses a data folder whose cluster version this release does not support, or that holds anything in
// an unknown format all the same. It only reads, and runs before anything else opens the folder, because a normal
// start truncates, deletes and rewrites files.
func CheckFormats(data string) error {
	dir := Dir{FS: vfs.OS(data)}
	if dir.isPrerelease() {
		return fmt.Errorf("%s was written by Tidemark b60e70b, and has been left untouched. To migrate it: "+
			"(1) serve it with that program, and run that program's `tidemark backup PLACE`; "+
			"(2) stop that cluster, and start this release with an empty --data; "+
			"(3) run this release's `tidemark token import %[1]s`; "+
			"(4) run the old program's `tidemark restore PLACE` on the new cluster. See docs/upgrading.md", data)
	}
	if err := dir.CheckFormat(multiraft.Inspector{Entry: checkEntry, Snapshot: checkSnapshot}); err != nil {
		return fmt.Errorf("%s was written by another release of Tidemark, and has been left untouched (%w); "+
			"run the release that wrote it", data, err)
	}
	return nil
}

func checkEntry(g multiraft.Group, entry []byte) error {
	if g == catalog.Group {
		return catalog.CheckEntry(entry)
	}
	return partition.CheckEntry(entry)
}

func checkSnapshot(g multiraft.Group, dir vfs.FS, from multiraft.Snapshot) error {
	if g == catalog.Group {
		return catalog.CheckSnapshot(dir, from)
	}
	return partition.CheckSnapshot(dir, from)
}
