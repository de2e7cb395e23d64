package backup

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/vfs"
)

const (
	stateName  = "state"
	filePrefix = "files/"
)

// WriteArchive writes a snapshot and its files as a tar archive, and with them the blocks that are only in the bucket.
func WriteArchive(w io.Writer, snapshot multiraft.Snapshot, dir vfs.FS, blocks ...RemoteBlock) error {
	archive := tar.NewWriter(w)
	add := func(name string, r io.ReaderAt, size int64) error {
		if err := archive.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: size}); err != nil {
			return err
		}
		_, err := io.Copy(archive, io.NewSectionReader(r, 0, size))
		return err
	}
	if err := add(stateName, bytes.NewReader(snapshot.State), int64(len(snapshot.State))); err != nil {
		return err
	}
	for _, name := range snapshot.Files {
		f, err := dir.Open(name)
		if err != nil {
			return err
		}
		size, err := f.Size()
		if err == nil {
			err = add(filePrefix+name, f, size)
		}
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	for _, b := range blocks {
		err := archive.WriteHeader(&tar.Header{Name: filePrefix + b.Name, Mode: 0o644, Size: b.Size})
		if err == nil {
			err = b.Copy(archive)
		}
		if err != nil {
			return err
		}
	}
	return archive.Close()
}

// A RemoteBlock is a block that a snapshot needs and that is not among its files.
type RemoteBlock struct {
	Name string
	Size int64
	Copy func(io.Writer) error
}

// readChecked is readArchive, and reads to the end to compare the checksum, unless that is nil.
func readChecked(r io.Reader, checksum *string, dir vfs.FS, wanted func(name string) bool) (multiraft.Snapshot, error) {
	sum := sha256.New()
	snapshot, err := readArchive(io.TeeReader(r, sum), dir, wanted)
	if err == nil {
		_, err = io.Copy(sum, r)
	}
	if err == nil && checksum != nil && hex.EncodeToString(sum.Sum(nil)) != *checksum {
		err = errDamaged
	}
	return snapshot, err
}

func anyFile(string) bool { return true }

// readArchive unpacks the wanted files of what WriteArchive wrote into dir.
func readArchive(r io.Reader, dir vfs.FS, wanted func(name string) bool) (snapshot multiraft.Snapshot, err error) {
	for archive := tar.NewReader(r); err == nil; {
		var h *tar.Header
		h, err = archive.Next()
		if errors.Is(err, io.EOF) {
			return snapshot, nil
		} else if err != nil {
			break
		}
		switch name, isFile := strings.CutPrefix(h.Name, filePrefix); {
		case h.Typeflag != tar.TypeReg || len(h.PAXRecords) > 1:
			err = fmt.Errorf("%q is not a plain file", h.Name)
		case h.Name == stateName:
			snapshot.State, err = io.ReadAll(archive)
		case isFile && fs.ValidPath(name) && !strings.Contains(name, "/"):
			if wanted(name) {
				snapshot.Files = append(snapshot.Files, name)
				err = unpack(archive, dir, name)
			}
		default:
			err = fmt.Errorf("%q does not belong in a partition's archive", h.Name)
		}
	}
	return snapshot, err
}

func unpack(r io.Reader, dir vfs.FS, name string) error {
	f, err := dir.Create(name)
	if err != nil {
		return err
	}
	_, err = io.Copy(f, r)
	return errors.Join(err, f.Close())
}
