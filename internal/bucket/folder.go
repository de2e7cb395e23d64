package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"path"
	"strings"

	"github.com/harborlight/tidemark/internal/vfs"
)

// InFolder returns a bucket whose objects are the files of a folder.
func InFolder(root vfs.FS) Bucket { return folder{root: root} }

type folder struct {
	root vfs.FS
	// path is that of root, if it is known to be the operating system's.
	path string
}

func openFolder(path string) (Bucket, error) {
	root := vfs.OS(path)
	if err := root.MkdirAll("."); err != nil {
		return nil, fmt.Errorf("making the bucket's folder: %w", err)
	}
	return folder{root, path}, nil
}

// checkRoot fails if the folder has gone, as an unmounted one does. That is an outage: no object is missing, and the
// folder must not be made again with only the new objects in it.
func (f folder) checkRoot() error {
	if _, err := f.root.List("."); err != nil {
		return fmt.Errorf("the bucket's folder cannot be read; check that it is mounted: %v", err)
	}
	return nil
}

func (f folder) Put(_ context.Context, name string, r io.Reader, size int64) error {
	return f.write(name, ".tmp", r, size, func(string) error { return nil })
}

// write fills a temporary file with a suffix, and renames it if check then agrees.
func (f folder) write(name, suffix string, r io.Reader, size int64, check func(temp string) error) error {
	if err := f.checkRoot(); err != nil {
		return err
	}
	if err := f.root.MkdirAll(path.Dir(name)); err != nil {
		return err
	}
	// Two nodes may put one object at once, and neither may rename the file that the other is still writing.
	temp := fmt.Sprintf("%s.%016x%s", name, rand.Uint64(), suffix)
	file, err := f.root.Create(temp)
	if err != nil {
		return err
	}
	if size == ToTheEnd {
		_, err = io.Copy(file, r)
	} else {
		_, err = io.CopyN(file, r, size)
	}
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = check(temp)
	}
	if err == nil {
		err = f.root.Rename(temp, name)
	}
	if err != nil {
		_ = f.root.Remove(temp)
		return err
	}
	return f.root.SyncDir(path.Dir(name))
}

func (f folder) Get(_ context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	file, err := f.root.Open(name)
	if err != nil {
		return nil, cmp.Or(f.checkRoot(), err)
	}
	if length == ToTheEnd {
		length = math.MaxInt64
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, length), file}, nil
}

func (f folder) Load(_ context.Context, name string) ([]byte, Tag, error) {
	data, err := vfs.ReadFile(f.root, name)
	if err != nil {
		return nil, Absent, cmp.Or(f.checkRoot(), err)
	}
	return data, Tag(fmt.Sprintf("%x", sha256.Sum256(data))), nil
}

func (f folder) Born(_ context.Context, name string) (string, error) {
	if f.path == "" {
		return "", nil
	}
	return vfs.Birth(path.Join(f.path, name)), nil
}

// Swap takes no lock, which a paused node would keep. A writer makes its temporary file, removes all others', compares
// the object, and then renames its file. Of two writers, at least one finds the other's file. If that has been
// renamed by then the comparison fails, and otherwise the other's rename does.
func (f folder) Swap(ctx context.Context, name string, data []byte, old Tag) error {
	const suffix = ".swap.tmp"
	dir := path.Dir(name)
	err := f.write(name, suffix, bytes.NewReader(data), ToTheEnd, func(own string) error {
		files, err := f.root.List(dir)
		for _, file := range files {
			file = path.Join(dir, file)
			if file != own && strings.HasPrefix(file, name+".") && strings.HasSuffix(file, suffix) {
				err = errors.Join(err, ignoreMissing(f.root.Remove(file)))
			}
		}
		_, tag, loadErr := f.Load(ctx, name)
		if err = errors.Join(err, ignoreMissing(loadErr)); err == nil && tag != old {
			return ErrChanged
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return ErrChanged
	}
	return err
}

func (f folder) List(_ context.Context, folder string) ([]string, error) {
	names, err := f.root.List(folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, f.checkRoot()
	}
	return names, err
}

func (f folder) Delete(_ context.Context, name string) error {
	return ignoreMissing(f.root.Remove(name))
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
