// Package vfstest has a disk for tests and simulations, which can lose power, fill up, fail a sync and corrupt a byte.
//
// It promises no more than [vfs.FS] does: what was synced survives a crash, and anything else may or may not.
package vfstest

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/harborlight/tidemark/internal/vfs"
)

// Memory is a vfs.FS in memory that knows what has been synced, and so what a
// power cut could take away.
type Memory struct {
	mu       sync.Mutex
	live     tree
	durable  tree
	unsynced []nameChange
	capacity int64
	// syncError is what the next sync of a file fails with.
	syncError error
}

// tree maps clean paths to files, and folders to nil.
type tree map[string]*inode

type inode struct {
	data   []byte // only appended to, or replaced
	synced int
	// dropped has the offsets of the bytes whose sync failed. They can be read, but the device has zeros.
	dropped []int
}

// nameChange is one atomic change of a folder.
type nameChange struct {
	dir   string
	apply func(tree)
}

// NewMemory returns an empty disk of one terabyte.
func NewMemory() *Memory {
	return &Memory{live: tree{".": nil}, durable: tree{".": nil}, capacity: 1 << 40}
}

// Crash returns the disk as a power cut now might leave it; m is unchanged.
// With a nil rng all that is unsynced is lost. Otherwise any of the unsynced
// changes of name may survive, and so may some of each file's unsynced tail,
// with holes in it.
func (m *Memory) Crash(rng *rand.Rand) *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := maps.Clone(m.durable)
	for _, change := range m.unsynced {
		if rng != nil && rng.IntN(2) == 0 {
			change.apply(names)
		}
	}
	after := tree{}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if _, ok := names[path.Dir(name)]; ok {
			after[name] = names[name].crash(rng)
		}
	}
	return &Memory{live: after, durable: maps.Clone(after), capacity: m.capacity}
}

func (n *inode) crash(rng *rand.Rand) *inode {
	if n == nil {
		return nil
	}
	data := n.data[:n.synced:n.synced]
	if len(n.dropped) > 0 {
		data = slices.Clone(data)
		for _, at := range n.dropped {
			data[at] = 0
		}
	}
	if tail := n.data[n.synced:]; rng != nil && len(tail) > 0 {
		kept := min(len(tail), rng.IntN(len(tail)*3/2+1))
		data = append(data, tail[:kept]...)
		if kept > 0 && rng.IntN(3) == 0 {
			hole := data[n.synced+rng.IntN(kept):]
			clear(hole[:1+rng.IntN(len(hole))])
		}
	}
	return &inode{data: data, synced: len(data)}
}

// SetFree resizes the disk so that it has room for this many more bytes.
func (m *Memory) SetFree(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = m.used() + bytes
}

// FailNextSync makes the next sync of a file fail as it does on Linux: the bytes
// can still be read, later syncs succeed, and a power cut takes the bytes all the same.
func (m *Memory) FailNextSync(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.syncError = err
}

// Corrupt inverts one byte of a file, as a failing disk might.
func (m *Memory) Corrupt(name string, offset int64) error {
	return m.withFile("corrupt", name, func(n *inode) {
		n.data = slices.Clone(n.data)
		n.data[offset] ^= 0xff
	})
}

func (m *Memory) used() (bytes int64) {
	for _, n := range m.live {
		if n != nil {
			bytes += int64(len(n.data))
		}
	}
	return bytes
}

func (m *Memory) change(name string, apply func(tree)) {
	apply(m.live)
	m.unsynced = append(m.unsynced, nameChange{path.Dir(name), apply})
}

func (m *Memory) withFile(op, name string, f func(*inode)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.live[path.Clean(name)]
	if n == nil {
		return notExist(op, name)
	}
	f(n)
	return nil
}

func (m *Memory) isDir(dir string) bool {
	n, ok := m.live[dir]
	return ok && n == nil
}

func notExist(op, name string) error { return &fs.PathError{Op: op, Path: name, Err: fs.ErrNotExist} }

func (m *Memory) Create(name string) (vfs.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	name = path.Clean(name)
	if !m.isDir(path.Dir(name)) {
		return nil, notExist("create", name)
	}
	n := &inode{}
	m.change(name, func(t tree) { t[name] = n })
	return memoryFile{m, n}, nil
}

func (m *Memory) Open(name string) (f vfs.File, err error) {
	err = m.withFile("open", name, func(n *inode) { f = memoryFile{m, n} })
	return f, err
}

func (m *Memory) Truncate(name string, size int64) error {
	return m.withFile("truncate", name, func(n *inode) {
		n.data = n.data[:size:size]
		n.synced = int(size)
		n.dropped = slices.DeleteFunc(n.dropped, func(at int) bool { return at >= int(size) })
	})
}

func (m *Memory) Rewrite(name string, offset int64, data []byte) error {
	return m.withFile("rewrite", name, func(n *inode) {
		n.data = slices.Clone(n.data)
		copy(n.data[offset:], data)
		n.synced = len(n.data)
		n.dropped = slices.DeleteFunc(n.dropped, func(at int) bool { return int(offset) <= at && at < int(offset)+len(data) })
	})
}

func (m *Memory) Rename(from, to string) error {
	from, to = path.Clean(from), path.Clean(to)
	return m.withFile("rename", from, func(n *inode) {
		m.change(to, func(t tree) { delete(t, from); t[to] = n })
	})
}

func (m *Memory) Link(from, to string) error {
	to = path.Clean(to)
	return m.withFile("link", from, func(n *inode) { m.change(to, func(t tree) { t[to] = n }) })
}

func (m *Memory) Remove(name string) error {
	name = path.Clean(name)
	return m.withFile("remove", name, func(*inode) { m.change(name, func(t tree) { delete(t, name) }) })
}

func (m *Memory) RemoveAll(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	dir = path.Clean(dir)
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(m.live))) {
		if name == dir || dir == "." || strings.HasPrefix(name, dir+"/") {
			// What is pending in a folder must not turn up in a later one of its name.
			m.syncDir(name)
			m.change(dir, func(t tree) { delete(t, name) })
		}
	}
	return nil
}

func (m *Memory) MkdirAll(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.mkdirAll(path.Clean(dir))
	return nil
}

func (m *Memory) mkdirAll(dir string) {
	if parent := path.Dir(dir); !m.isDir(dir) {
		if parent != dir {
			m.mkdirAll(parent)
		}
		m.syncDir(parent)
		m.live[dir] = nil
		m.durable[dir] = nil
	}
}

func (m *Memory) List(dir string) ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	dir = path.Clean(dir)
	if !m.isDir(dir) {
		return nil, notExist("list", dir)
	}
	var names []string
	for name := range m.live {
		if name != "." && path.Dir(name) == dir {
			names = append(names, path.Base(name))
		}
	}
	slices.Sort(names)
	return names, nil
}

func (m *Memory) SyncDir(dir string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	dir = path.Clean(dir)
	if !m.isDir(dir) {
		return notExist("sync", dir)
	}
	m.syncDir(dir)
	return nil
}

func (m *Memory) syncDir(dir string) {
	m.unsynced = slices.DeleteFunc(m.unsynced, func(c nameChange) bool {
		if c.dir == dir {
			c.apply(m.durable)
		}
		return c.dir == dir
	})
}

func (m *Memory) Free() (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(0, m.capacity-m.used()), nil
}

type memoryFile struct {
	disk *Memory
	*inode
}

func (f memoryFile) Write(p []byte) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	n := int(min(int64(len(p)), max(0, f.disk.capacity-f.disk.used())))
	f.data = append(f.data, p[:n]...)
	if n < len(p) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func (f memoryFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	n := copy(p, f.data[min(offset, int64(len(f.data))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f memoryFile) Sync() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	err := f.disk.syncError
	f.disk.syncError = nil
	for at := f.synced; err != nil && at < len(f.data); at++ {
		f.dropped = append(f.dropped, at)
	}
	f.synced = len(f.data)
	return err
}

func (f memoryFile) Size() (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return int64(len(f.data)), nil
}

func (memoryFile) Close() error { return nil }
