package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// OS returns the real file system under root. MkdirAll(".") makes root itself.
func OS(root string) FS { return osFS(root) }

type osFS string

func (o osFS) at(name string) string { return filepath.Join(string(o), filepath.FromSlash(name)) }

func (o osFS) Create(name string) (File, error) {
	// Truncating in place would also empty the file's other names.
	if err := os.Remove(o.at(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return o.open(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

func (o osFS) Open(name string) (File, error) { return o.open(name, os.O_RDONLY) }

func (o osFS) open(name string, flag int) (File, error) {
	f, err := os.OpenFile(o.at(name), flag, 0o640)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (o osFS) Truncate(name string, size int64) error {
	f, err := os.OpenFile(o.at(name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.Truncate(size), f.Sync(), f.Close())
}

func (o osFS) Rewrite(name string, offset int64, data []byte) error {
	f, err := os.OpenFile(o.at(name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, offset)
	return errors.Join(err, f.Sync(), f.Close())
}

func (o osFS) Rename(from, to string) error { return os.Rename(o.at(from), o.at(to)) }
func (o osFS) Link(from, to string) error   { return os.Link(o.at(from), o.at(to)) }
func (o osFS) Remove(name string) error     { return os.Remove(o.at(name)) }
func (o osFS) RemoveAll(dir string) error   { return os.RemoveAll(o.at(dir)) }
func (o osFS) MkdirAll(dir string) error    { return mkdirAll(o.at(dir)) }
func (o osFS) SyncDir(dir string) error     { return syncDir(o.at(dir)) }

func mkdirAll(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := mkdirAll(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(parent)
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (o osFS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(o.at(dir))
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, nil
}

func (o osFS) Free() (int64, error) {
	var st syscall.Statfs_t
	if err := syscall.Statfs(string(o), &st); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: string(o), Err: err}
	}
	return int64(st.Bavail * uint64(st.Bsize)), nil
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
