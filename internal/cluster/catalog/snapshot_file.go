package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/vfs"
)

// From cluster version 11 the snapshot of the catalog's log is a file, which is written and sent in pieces. Before that,
// and after a recovery, it is the snapshot's State, which must fit into memory twice and into one message.

// fileStatePrefix begins a State that only describes the file. To a reader of the other form it is an unknown format.
const fileStatePrefix = `{"format":3,`

type fileState struct {
	Format int    `json:"format"`
	Name   string `json:"name"`
	Size   int64  `json:"size"`
	Sum    []byte `json:"sum"`
}

// writeSnapshot returns the log's snapshot of s.
func (s Snapshot) writeSnapshot(dir vfs.FS) (multiraft.Snapshot, error) {
	const unnamed = "next"
	out := &syncingWriter{sum: xxh3.New()}
	err := vfs.Replace(dir, unnamed, func(f vfs.File) error {
		out.file = f
		return s.WriteJSON(out)
	})
	if err != nil {
		return multiraft.Snapshot{}, err
	}
	// The name follows from the bytes, so it may replace that of the last snapshot, and repeated attempts leave one file.
	file := snapshot.File{Size: out.size, Sum: out.sum.Sum128()}
	sum := file.Sum.Bytes()
	file.Name = fmt.Sprintf("%x.json", sum)
	state, err := json.Marshal(fileState{Format: 3, Name: file.Name, Size: file.Size, Sum: sum[:]})
	return multiraft.Snapshot{State: state, Files: []string{file.Name}, Sums: []snapshot.File{file}}, errors.Join(err, dir.Rename(unnamed, file.Name))
}

// A syncingWriter syncs a large file in pieces, so that the logs never wait long for the disk.
type syncingWriter struct {
	file vfs.File
	sum  *xxh3.Hasher
	size int64
}

func (w *syncingWriter) Write(p []byte) (int, error) {
	const pieceBytes = 4 << 20
	n, err := io.MultiWriter(w.file, w.sum).Write(p)
	before := w.size
	if w.size += int64(n); err == nil && before/pieceBytes != w.size/pieceBytes {
		err = w.file.Sync()
	}
	return n, err
}

// readSnapshot reads either form.
func readSnapshot(dir vfs.FS, from multiraft.Snapshot) (*state, error) {
	if !bytes.HasPrefix(from.State, []byte(fileStatePrefix)) {
		return decodeState(from.State)
	}
	var described fileState
	if err := json.Unmarshal(from.State, &described); err != nil {
		return nil, fmt.Errorf("reading the catalog: %w", err)
	}
	data, err := vfs.ReadFile(dir, described.Name)
	if err != nil {
		return nil, err
	}
	if sum := xxh3.Hash128(data).Bytes(); !bytes.Equal(sum[:], described.Sum) {
		return nil, fmt.Errorf("%w: %s has a bad checksum", snapshot.ErrDamaged, described.Name)
	}
	return decodeState(data)
}

// CheckSnapshot returns an error if this build cannot read a snapshot of the catalog's log.
func CheckSnapshot(dir vfs.FS, from multiraft.Snapshot) error {
	_, err := readSnapshot(dir, from)
	return err
}
