package blockstore

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/vfs"
)

// A Block gives access to one block's bytes. It is safe for concurrent use.
type Block struct {
	Ref
	store     *Store
	partition *Partition
	users     int // guarded by the partition's lock
	released  atomic.Bool
	// uploaded says that this node has seen the block in its bucket.
	uploaded atomic.Bool
	// retained says that the local copy is kept only for a silent replica.
	retained atomic.Bool

	mu    sync.Mutex // held while the local copy changes
	local atomic.Pointer[file]
}

// Release ends one use of the block. After the last, its cached bytes are deleted and reads fail with fs.ErrClosed.
func (b *Block) Release() {
	p := b.partition
	p.mu.Lock()
	b.users--
	last := b.users == 0
	if last {
		delete(p.blocks, b.Name)
	}
	p.mu.Unlock()
	if last {
		b.released.Store(true)
		b.DropLocal()
		b.DropPieces()
	}
}

// IsLocal reports whether this node has a whole copy.
func (b *Block) IsLocal() bool { return b.local.Load() != nil }

// ReadAt reads from the local copy or from the cache. It fails with a *Miss if a piece must be fetched first.
func (b *Block) ReadAt(p []byte, offset int64) (int, error) {
	for {
		local := b.local.Load()
		switch {
		case b.released.Load():
			return 0, fs.ErrClosed
		case local == nil:
			return b.readPieces(p, offset)
		}
		n, err := local.ReadAt(p, offset)
		if n == len(p) || b.isStill(local) {
			return n, err
		}
	}
}

// isStill tells a file that is bad from one that was moved or dropped while it was being read.
func (b *Block) isStill(local *file) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.local.Load() == local
}

// UseFile makes the file of the block's name in a snapshot's folder the local copy.
func (b *Block) UseFile(dir vfs.FS) { b.setLocal(&file{store: b.store, dir: dir, name: b.Name}) }

// DropLocal stops using the local copy.
func (b *Block) DropLocal() {
	b.setLocal(nil)
	b.stopRetaining()
}

func (b *Block) setLocal(f *file) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.local.Swap(f); old != nil {
		old.discard()
	}
}

// MoveTo moves the local copy into a snapshot's folder, unless it is there already. The caller syncs the folder.
func (b *Block) MoveTo(dir vfs.FS) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	old := b.local.Load()
	if old == nil {
		return errors.New("block " + b.Name + " has no local copy")
	}
	if !old.owned {
		return nil
	}
	if err := vfs.Move(old.dir, old.name, dir, b.Name); err != nil {
		return err
	}
	b.local.Store(&file{store: b.store, dir: dir, name: b.Name})
	old.discard()
	return nil
}

// A Writer makes the local copy of a block. It must end with Finish or Abort.
type Writer struct {
	partition *Partition
	ref       Ref
	file      *file
	out       vfs.File
	hash      *xxh3.Hasher
}

// Create begins a new block, under a name that has never been used.
func (p *Partition) Create(name string) (*Writer, error) {
	f := p.store.newFile(name)
	out, err := f.dir.Create(f.name)
	if err != nil {
		return nil, err
	}
	return &Writer{partition: p, ref: Ref{Name: name}, file: f, out: out, hash: xxh3.New()}, nil
}

func (w *Writer) Write(p []byte) (int, error) {
	n, err := w.out.Write(p)
	_, _ = w.hash.Write(p[:n])
	w.ref.Size += int64(n)
	return n, err
}

// Sync makes durable what has been written so far.
func (w *Writer) Sync() error { return w.out.Sync() }

// Finish syncs the block and acquires it.
func (w *Writer) Finish() (*Block, error) {
	if err := w.close(); err != nil {
		return nil, err
	}
	b := w.partition.Acquire(w.ref)
	b.setLocal(w.file)
	return b, nil
}

func (w *Writer) close() error {
	w.ref.Hash = w.hash.Sum128()
	err := errors.Join(w.out.Sync(), w.out.Close())
	if err != nil {
		w.file.discard()
	}
	return err
}

// Abort deletes what has been written.
func (w *Writer) Abort() {
	_ = w.out.Close()
	w.file.discard()
}
