// Package vfs is the narrow view of a file system that Tidemark's storage is
// written against, so that the same code runs on a real disk ([OS]), on one
// that loses unsynced writes at a crash (package vfstest), and on one that can be
// made slow or full ([Faulty]).
//
// Names are slash-separated and relative to the root, which is ".". A file's
// contents are durable after [File.Sync]; its name, after [FS.SyncDir] on the
// folder that holds it. Missing files give errors that match fs.ErrNotExist.
//
// A second sync after a failed one proves nothing. Linux keeps the bytes that it could not write in
// its cache, where they can still be read, and never tries them again. See [FS.Rewrite].
package vfs

import (
	"errors"
	"io"
	"path"
	"syscall"
)

// FS is a folder and all that is under it. It is safe for concurrent use.
type FS interface {
	// Create makes an empty file for writing, in place of any of that name.
	Create(name string) (File, error)
	// Open opens a file for reading.
	Open(name string) (File, error)
	// Truncate durably cuts a file to size bytes.
	Truncate(name string, size int64) error
	// Rewrite durably writes again some bytes that a file has at an offset. Nothing else makes them durable once a sync has failed.
	Rewrite(name string, offset int64, data []byte) error
	// Rename atomically moves a file, in place of any at the new name.
	Rename(from, to string) error
	// Link gives a file a second name.
	Link(from, to string) error
	Remove(name string) error
	// RemoveAll removes a folder with its contents, and succeeds if there is none.
	RemoveAll(dir string) error
	// MkdirAll durably makes a folder and its parents.
	MkdirAll(dir string) error
	// List returns the names of the files and folders directly in dir, sorted.
	List(dir string) ([]string, error)
	SyncDir(dir string) error
	// Free returns the number of bytes that can still be written.
	Free() (int64, error)
}

// File is an open file. Writes append.
type File interface {
	io.Writer
	io.ReaderAt
	io.Closer
	Sync() error
	Size() (int64, error)
}

// IsFull reports whether err says that the disk has no room left.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsOutOfFiles reports whether err says that no more files can be open just now. It says nothing of the disk.
func IsOutOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// ReadFile returns a file's contents.
func ReadFile(fsys FS, name string) ([]byte, error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if n, err := f.ReadAt(data, 0); n < len(data) {
		return nil, err
	}
	return data, nil
}

// Size returns a file's length in bytes.
func Size(fsys FS, name string) (int64, error) {
	f, err := fsys.Open(name)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.Size()
}

// WriteFile creates a file and syncs its contents, but not its name.
func WriteFile(fsys FS, name string, data []byte) error { return writeFile(fsys, name, writing(data)) }

func writing(data []byte) func(File) error {
	return func(f File) error {
		_, err := f.Write(data)
		return err
	}
}

func writeFile(fsys FS, name string, write func(File) error) error {
	f, err := fsys.Create(name)
	if err != nil {
		return err
	}
	err = write(f)
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// WriteAtomic durably replaces a file: after a crash it holds either data or
// what it held before.
func WriteAtomic(fsys FS, name string, data []byte) error { return Replace(fsys, name, writing(data)) }

// Replace is WriteAtomic for what a function writes.
func Replace(fsys FS, name string, write func(File) error) error {
	temp := name + ".tmp"
	if err := writeFile(fsys, temp, write); err != nil {
		_ = fsys.Remove(temp)
		return err
	}
	if err := fsys.Rename(temp, name); err != nil {
		return err
	}
	return fsys.SyncDir(path.Dir(name))
}

// Sub returns the part of fsys that is under dir. It does not make the folder.
func Sub(fsys FS, dir string) FS { return sub{fsys, dir} }

type sub struct {
	fs  FS
	dir string
}

func (s sub) at(name string) string { return path.Join(s.dir, name) }

func (s sub) Create(name string) (File, error)       { return s.fs.Create(s.at(name)) }
func (s sub) Open(name string) (File, error)         { return s.fs.Open(s.at(name)) }
func (s sub) Truncate(name string, size int64) error { return s.fs.Truncate(s.at(name), size) }
func (s sub) Rename(from, to string) error           { return s.fs.Rename(s.at(from), s.at(to)) }
func (s sub) Link(from, to string) error             { return s.fs.Link(s.at(from), s.at(to)) }
func (s sub) Remove(name string) error               { return s.fs.Remove(s.at(name)) }
func (s sub) RemoveAll(dir string) error             { return s.fs.RemoveAll(s.at(dir)) }
func (s sub) MkdirAll(dir string) error              { return s.fs.MkdirAll(s.at(dir)) }
func (s sub) List(dir string) ([]string, error)      { return s.fs.List(s.at(dir)) }
func (s sub) SyncDir(dir string) error               { return s.fs.SyncDir(s.at(dir)) }
func (s sub) Free() (int64, error)                   { return s.fs.Free() }

func (s sub) Rewrite(name string, offset int64, data []byte) error {
	return s.fs.Rewrite(s.at(name), offset, data)
}

// Move renames a file from one folder to another. Both must have been made by Sub from the same FS.
func Move(from FS, oldName string, to FS, newName string) error {
	fromRoot, oldName := resolve(from, oldName)
	toRoot, newName := resolve(to, newName)
	if fromRoot != toRoot {
		return errors.New("cannot move " + oldName + " to another file system")
	}
	return fromRoot.Rename(oldName, newName)
}

func resolve(fsys FS, name string) (root FS, path string) {
	if s, ok := fsys.(sub); ok {
		return resolve(s.fs, s.at(name))
	}
	return fsys, name
}
