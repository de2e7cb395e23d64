package snapshot

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/vfs"
)

const manifestName = "manifest"

// replaceableExt ends the names of the files of which there may be a copy elsewhere. Only the machine knows whether it can
// do without one, so it must check them itself when it is opened.
const replaceableExt = ".block"

// Folder is one replica's part of the disk. It holds the manifest of the latest snapshot, and that snapshot's files in
// a subfolder named for its generation. The replica's own snapshots all stay in one generation and share files. Only
// a snapshot that is received from another node begins the next. The methods do I/O and keep no state.
type Folder struct {
	FS   vfs.FS
	Path string
}

func (f Folder) dir(generation uint64) string {
	return path.Join(f.Path, strconv.FormatUint(generation, 10))
}

// Dir returns the folder that holds a generation's files.
func (f Folder) Dir(generation uint64) vfs.FS { return vfs.Sub(f.FS, f.dir(generation)) }

// Read returns the manifest, or an error that matches fs.ErrNotExist.
func (f Folder) Read() (Manifest, error) {
	data, err := vfs.ReadFile(f.FS, path.Join(f.Path, manifestName))
	if err != nil {
		return Manifest{}, err
	}
	return Decode(data)
}

// Prepare readies the folder for a state machine to be opened from m: it checks that
// the files are there, and deletes all others.
func (f Folder) Prepare(m Manifest) error {
	if err := f.FS.MkdirAll(f.dir(m.Generation)); err != nil {
		return err
	}
	// A process may have died between renaming the manifest and syncing that.
	if err := f.FS.SyncDir(f.Path); err != nil {
		return err
	}
	for _, file := range m.Files {
		if path.Ext(file.Name) == replaceableExt {
			continue
		}
		size, err := vfs.Size(f.Dir(m.Generation), file.Name)
		if errors.Is(err, fs.ErrNotExist) || (err == nil && size != file.Size) {
			return fmt.Errorf("%w: %s is missing or of the wrong size", ErrDamaged, file.Name)
		} else if err != nil {
			return err
		}
	}
	names, err := f.FS.List(f.Path)
	for _, name := range names {
		if name != manifestName && path.Join(f.Path, name) != f.dir(m.Generation) {
			err = errors.Join(err, f.FS.RemoveAll(path.Join(f.Path, name)))
		}
	}
	return errors.Join(err, f.Sweep(m))
}

// Describe returns the size and checksum of each named file. A snapshot's files never change, so those in known are
// not read again.
func (f Folder) Describe(generation uint64, names []string, known []File) ([]File, error) {
	var files []File
	for _, name := range names {
		if !validName(name) {
			return nil, fmt.Errorf("a snapshot's files must lie directly in its folder, and %q does not", name)
		}
		if i := slices.IndexFunc(known, func(k File) bool { return k.Name == name }); i >= 0 {
			files = append(files, known[i])
			continue
		}
		file, err := describe(f.Dir(generation), name)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

func describe(dir vfs.FS, name string) (File, error) {
	sum := xxh3.New()
	size, err := copyFile(sum, dir, name)
	return File{Name: name, Size: size, Sum: sum.Sum128()}, err
}

// Copy writes one of a snapshot's files to dst. It then fails with ErrDamaged if that was not what the manifest describes.
func (f File) Copy(dst io.Writer, dir vfs.FS) error {
	sum := xxh3.New()
	size, err := copyFile(io.MultiWriter(sum, dst), dir, f.Name)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && (size != f.Size || sum.Sum128() != f.Sum)) {
		return fmt.Errorf("%w: %s is missing or has a bad checksum", ErrDamaged, f.Name)
	}
	return err
}

func copyFile(dst io.Writer, dir vfs.FS, name string) (int64, error) {
	src, err := dir.Open(name)
	if err != nil {
		return 0, err
	}
	defer src.Close()
	size, err := src.Size()
	if err != nil {
		return 0, err
	}
	return io.CopyBuffer(dst, io.NewSectionReader(src, 0, size), make([]byte, min(size+1, 256<<10)))
}

// Commit makes m the snapshot. Its files must have been synced.
func (f Folder) Commit(m Manifest) error {
	if err := f.FS.SyncDir(f.dir(m.Generation)); err != nil {
		return err
	}
	return vfs.WriteAtomic(f.FS, path.Join(f.Path, manifestName), m.Encode())
}

// Sweep deletes the files of m's generation that m does not name.
func (f Folder) Sweep(m Manifest) error {
	dir := f.Dir(m.Generation)
	keep := m.Names()
	names, err := dir.List(".")
	for _, name := range names {
		if !slices.Contains(keep, name) {
			err = errors.Join(err, dir.RemoveAll(name))
		}
	}
	return err
}

// Verify reads all of m's files, and fails with ErrDamaged if one has changed.
func (f Folder) Verify(m Manifest) error {
	for _, want := range m.Files {
		if err := want.Copy(io.Discard, f.Dir(m.Generation)); err != nil {
			return err
		}
	}
	return nil
}

// ReadAt fills p from one of a generation's files.
func (f Folder) ReadAt(generation uint64, name string, p []byte, offset int64) error {
	file, err := f.Dir(generation).Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if n, err := file.ReadAt(p, offset); n < len(p) {
		return err
	}
	return nil
}

// Erase deletes the folder.
func (f Folder) Erase() error { return f.FS.RemoveAll(f.Path) }
