package backup

import (
	"archive/tar"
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

// WriteArchive writes a snapshot's state and files as a tar archive.
func WriteArchive(w io.Writer, state []byte, files []multiraft.ExportedFile) error {
	archive := tar.NewWriter(w)
	if err := archive.WriteHeader(&tar.Header{Name: stateName, Mode: 0o644, Size: int64(len(state))}); err != nil {
		return err
	}
	if _, err := archive.Write(state); err != nil {
		return err
	}
	for _, f := range files {
		if err := archive.WriteHeader(&tar.Header{Name: filePrefix + f.Name, Mode: 0o644, Size: f.Size}); err != nil {
			return err
		}
		if err := f.Copy(archive); err != nil {
			return fmt.Errorf("%s: %w", f.Name, err)
		}
	}
	return archive.Close()
}

var errCut = errors.New("the archive breaks off")

// wholeArchive passes on an archive that a node sends, and fails in place of its end unless that is the archive's own.
// A proxy that speaks HTTP/1.0 to the node cannot tell a broken connection from the end of the answer.
func wholeArchive(body io.ReadCloser) io.ReadCloser {
	r, w := io.Pipe()
	go func() { w.CloseWithError(readToEndMarker(io.TeeReader(body, w))) }()
	return checkedArchive{r, body}
}

type checkedArchive struct {
	*io.PipeReader
	body io.Closer
}

func (a checkedArchive) Close() error { return errors.Join(a.PipeReader.Close(), a.body.Close()) }

func readToEndMarker(r io.Reader) error {
	// Package tar also takes the end of its input for the end of the archive, if that comes between two files.
	const markerBytes = 1024
	var read byteCounter
	for archive := tar.NewReader(io.TeeReader(r, &read)); ; {
		read = 0
		_, err := archive.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, archive)
		}
		switch {
		case errors.Is(err, io.EOF) && read >= markerBytes:
			_, err = io.Copy(io.Discard, r) // Only a connection that has been read to its end is used again.
			return err
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return errCut
		case err != nil:
			return err
		}
	}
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
