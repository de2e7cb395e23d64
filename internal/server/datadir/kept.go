package datadir

import (
	"errors"
	"io/fs"
	"path"
	"strconv"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/vfs"
)

// Keep moves the identity and the logs into a data folder of their own under kept/, which only the operator deletes.
// It gives that folder the catalog s, and returns its path.
//
// The move is one rename, which comes last. So a crash leaves the logs whole in one place or the other, with a catalog
// beside them. This folder still has its catalog afterwards, so the node never takes itself for one without a past.
func (d Dir) Keep(s catalog.Snapshot) (folder string, err error) {
	for i := 1; folder == "" || d.within(folder).HasLogs(); i++ {
		folder = path.Join(keptDir, strconv.Itoa(i))
	}
	if err := d.FS.MkdirAll(folder); err != nil {
		return "", err
	}
	if err := d.within(folder).SaveCatalog(s); err != nil {
		return "", err
	}
	if err := d.FS.Rename(nodeDir, path.Join(folder, nodeDir)); err != nil {
		return "", err
	}
	return folder, errors.Join(d.FS.SyncDir(folder), d.FS.SyncDir("."))
}

// Kept counts the folders that Keep has filled, and the operator has yet to delete.
func (d Dir) Kept() (count int) {
	names, _ := d.FS.List(keptDir) // Most nodes have no such folder.
	for _, name := range names {
		if d.within(path.Join(keptDir, name)).HasLogs() {
			count++
		}
	}
	return count
}

func (d Dir) within(folder string) Dir { return Dir{FS: vfs.Sub(d.FS, folder)} }

// DisplacedFrom returns the peer address at which an earlier release has stopped serving this folder, because that
// address belongs to a cluster which may lack its data. It returns "" if there is none.
func (d Dir) DisplacedFrom() (address string, err error) {
	var saved struct {
		Address string `json:"address"`
	}
	err = d.load(displacedFile, &saved)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return saved.Address, err
}
