package snapshot

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/vfs"
)

// Download puts another replica's snapshot together, piece by piece, beside
// the one in use. [Folder.Commit] of its Manifest then switches to it.
type Download struct {
	Manifest Manifest
	Reused   int // files that did not have to be fetched

	dir    vfs.FS
	next   int // in Manifest.Files
	have   []bool
	file   vfs.File
	sum    *xxh3.Hasher
	offset int64
}

// Download begins to fetch m into the generation after current. It needs no
// file of the same name and checksum that the current generation has, or that
// an earlier attempt left. It reads such files to check them, except for the trusted
// ones of the current generation.
func (f Folder) Download(m Manifest, current uint64, trusted ...File) (*Download, error) {
	m.Generation = current + 1
	d := &Download{Manifest: m, dir: f.Dir(m.Generation), have: make([]bool, len(m.Files))}
	if err := f.FS.MkdirAll(f.dir(m.Generation)); err != nil {
		return nil, err
	}
	for i, want := range m.Files {
		have, err := d.reuse(f, want, current, slices.Contains(trusted, want))
		if err != nil {
			return nil, err
		}
		if have {
			d.have[i] = true
			d.Reused++
		}
	}
	d.skip()
	return d, nil
}

// reuse reports whether a file is in the new generation without being fetched.
func (d *Download) reuse(f Folder, want File, current uint64, trusted bool) (bool, error) {
	if trusted || !holds(d.dir, want) {
		_ = d.dir.Remove(want.Name)
		err := f.FS.Link(f.dir(current)+"/"+want.Name, f.dir(d.Manifest.Generation)+"/"+want.Name)
		if trusted {
			return err == nil, nil
		}
		if !holds(d.dir, want) {
			return false, nil
		}
	}
	// Cutting a file to its own size syncs it; a failed attempt may not have.
	return true, d.removeUnlessSynced(want, d.dir.Truncate(want.Name, want.Size))
}

// removeUnlessSynced takes the outcome of syncing a file. After a failure the next attempt would
// find the file whole in the cache, and its own sync would succeed without writing anything.
func (d *Download) removeUnlessSynced(f File, err error) error {
	if err != nil {
		return errors.Join(err, d.dir.Remove(f.Name))
	}
	return nil
}

func holds(dir vfs.FS, want File) bool {
	if size, err := vfs.Size(dir, want.Name); err != nil || size != want.Size {
		return false
	}
	got, err := describe(dir, want.Name)
	return err == nil && got == want
}

func (d *Download) skip() {
	for d.next < len(d.have) && d.have[d.next] {
		d.next++
	}
}

// Next says which file, by its place in the manifest, is wanted from where on.
// It returns false once all are there.
func (d *Download) Next() (file int, offset int64, ok bool) {
	return d.next, d.offset, d.next < len(d.have)
}

// Write takes the bytes that Next asked for. It fails with ErrDamaged if they
// complete a file whose checksum is wrong.
func (d *Download) Write(p []byte) (err error) {
	want := d.Manifest.Files[d.next]
	if d.file == nil {
		d.file, err = d.dir.Create(want.Name)
		if err != nil {
			return err
		}
		d.sum = xxh3.New()
	}
	if _, err := d.file.Write(p); err != nil {
		return err
	}
	_, _ = d.sum.Write(p)
	d.offset += int64(len(p))
	if d.offset < want.Size {
		return nil
	}
	if d.sum.Sum128() != want.Sum {
		return fmt.Errorf("%w: %s arrived with a bad checksum", ErrDamaged, want.Name)
	}
	if err := d.removeUnlessSynced(want, errors.Join(d.file.Sync(), d.Close())); err != nil {
		return err
	}
	d.have[d.next] = true
	d.offset = 0
	d.skip()
	return nil
}

// Close abandons the file being written, if any.
func (d *Download) Close() error {
	if d.file == nil {
		return nil
	}
	file := d.file
	d.file = nil
	return file.Close()
}
