package core

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft/wal"
	"github.com/harborlight/tidemark/internal/vfs"
)

// An Inspector says whether the machines could read their entries and snapshots. It must not write.
type Inspector struct {
	Entry    func(g Group, entry []byte) error
	Snapshot func(g Group, dir vfs.FS, from Snapshot) error
}

// Inspect reads a node's snapshots and write-ahead log without changing them, and returns the first
// error that matches codec.ErrVersion. It passes over all other errors, such as damage, because Open
// and the machines meet those again and know what to do about them.
func Inspect(fsys vfs.FS, inspector Inspector) error {
	folders, _ := fsys.List(groupsDir)
	for _, name := range folders {
		if err := inspector.inspectFolder(fsys, name); errors.Is(err, codec.ErrVersion) {
			return fmt.Errorf("the snapshot of group %s: %w", name, err)
		}
	}
	if err := wal.Scan(vfs.Sub(fsys, walDir), inspector.inspectRecord); errors.Is(err, codec.ErrVersion) {
		return fmt.Errorf("the write-ahead log: %w", err)
	}
	return nil
}

func (in Inspector) inspectFolder(fsys vfs.FS, name string) error {
	number, err := strconv.ParseUint(name, 10, 32)
	if err != nil {
		return err
	}
	folder := folderOf(fsys, Group(number))
	manifest, err := folder.Read()
	if err != nil {
		return err
	}
	return in.Snapshot(Group(number), folder.Dir(manifest.Generation), Snapshot{State: manifest.State, Files: manifest.Names()})
}

func (in Inspector) inspectRecord(_ wal.Offset, _ wal.Ref, record []byte) error {
	r := codec.NewReader(record)
	switch kind := r.Byte(); kind {
	case recordState, recordSyncSeq:
		return nil
	case recordEntries:
	default:
		return fmt.Errorf("a record of kind %d was %w", kind, codec.ErrVersion)
	}
	header := readEntriesRecord(r)
	for i := range uint64(r.Count(minEntryBytes)) {
		_, changesMembers, entry := readEntry(r)
		if changesMembers || len(entry) == 0 {
			continue
		}
		if err := in.Entry(header.group, entry); errors.Is(err, codec.ErrVersion) {
			return fmt.Errorf("entry %d of group %d: %w", header.first+i, header.group, err)
		}
	}
	return nil
}
