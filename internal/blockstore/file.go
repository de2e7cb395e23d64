package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/harborlight/tidemark/internal/vfs"
)

// A file is a whole block or a piece of one. It is opened when it is read, and closed
// again when too many others have been read since.
type file struct {
	store *Store
	dir   vfs.FS
	name  string
	// owned is true in the store's own folder. A file in a snapshot is deleted by the snapshot's owner.
	owned     bool
	discarded atomic.Bool
}

// newFile names a file in the store's own folder.
func (s *Store) newFile(block string) *file {
	return &file{store: s, dir: s.cfg.FS, name: fmt.Sprintf("%s.%d", block, s.files.Add(1)), owned: true}
}

// write makes the file, or leaves none.
func (f *file) write(data []byte) error {
	out, err := f.dir.Create(f.name)
	if err != nil {
		return err
	}
	_, err = out.Write(data)
	if err = errors.Join(err, out.Close()); err != nil {
		f.discard()
	}
	return err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	for !f.discarded.Load() {
		open, err := f.open()
		if err != nil {
			return 0, err
		}
		if n, err := open.ReadAt(p, offset); !errors.Is(err, fs.ErrClosed) {
			return n, err
		}
	}
	return 0, fs.ErrClosed
}

func (f *file) open() (vfs.File, error) {
	cache := f.store.open
	if open, ok := cache.Get(f); ok {
		return open, nil
	}
	open, err := f.dir.Open(f.name)
	if vfs.IsOutOfFiles(err) {
		return nil, fmt.Errorf("%w: %v", ErrUnavailable, err)
	} else if err != nil {
		return nil, err
	}
	if other, found, _ := cache.PeekOrAdd(f, open); found {
		_ = open.Close()
		return other, nil
	}
	if f.discarded.Load() {
		cache.Remove(f)
	}
	return open, nil
}

// discard closes the file for good, and deletes it if it is the store's own.
func (f *file) discard() {
	f.discarded.Store(true)
	f.store.open.Remove(f)
	if f.owned {
		_ = f.dir.Remove(f.name) // The next start empties the folder.
	}
}
