// Package snapshot keeps one replica's latest checkpoint on disk, and takes
// in another replica's.
//
// A replica's folder holds a manifest, and the machine's files in a subfolder
// named for a generation. Replacing the manifest is the one atomic step: files
// are synced before it names them, and deleted only once it no longer does. A
// checkpoint from elsewhere is put together in the next generation, so its
// files can't be confused with the machine's own of the same names.
// docs/formats/checkpoint.md has the layout.
package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
)

const (
	magic   = "TCP"
	version = 1
)

// ErrDamaged says that a manifest or a file is not what was written.
var ErrDamaged = errors.New("the checkpoint is damaged")

// Manifest describes a checkpoint.
type Manifest struct {
	Index, Term uint64 // of the last entry that it covers
	Members     quorum.Members
	Generation  uint64
	Files       []File
	State       []byte
}

// File is one of a machine's immutable files.
type File struct {
	Name string
	Size int64
	Sum  xxh3.Uint128
}

// Names lists the files.
func (m Manifest) Names() []string {
	var names []string
	for _, f := range m.Files {
		names = append(names, f.Name)
	}
	return names
}

// Bytes returns the size of state and files together.
func (m Manifest) Bytes() int64 {
	total := int64(len(m.State))
	for _, f := range m.Files {
		total += f.Size
	}
	return total
}

// Encode returns the manifest as it is stored and sent.
func (m Manifest) Encode() []byte {
	b := append(make([]byte, 0, 256+64*len(m.Files)+len(m.State)), magic...)
	b = binary.AppendUvarint(append(b, version), m.Index)
	b = binary.AppendUvarint(b, m.Term)
	b = quorum.AppendMembers(b, m.Members)
	b = binary.AppendUvarint(b, m.Generation)
	b = codec.AppendCount(b, len(m.Files))
	for _, f := range m.Files {
		b = binary.AppendUvarint(codec.AppendString(b, f.Name), uint64(f.Size))
		b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, f.Sum.Lo), f.Sum.Hi)
	}
	b = codec.AppendBytes(b, m.State)
	return binary.LittleEndian.AppendUint64(b, xxh3.Hash(b))
}

// Decode reads what Encode wrote. The State is a part of data.
func Decode(data []byte) (Manifest, error) {
	end := len(data) - 8
	if end < len(magic) || string(data[:len(magic)]) != magic || binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return Manifest{}, fmt.Errorf("%w: its manifest has a bad checksum", ErrDamaged)
	}
	r := codec.NewReader(data[len(magic):end])
	r.Version(version)
	m := Manifest{Index: r.Uvarint(), Term: r.Uvarint(), Members: quorum.ReadMembers(r), Generation: r.Uvarint()}
	for range r.Count(18) {
		f := File{Name: r.Text(), Size: int64(r.Uvarint()), Sum: xxh3.Uint128{Lo: r.Uint64(), Hi: r.Uint64()}}
		if !validName(f.Name) || f.Size < 0 {
			r.Fail("file %q of %d bytes", f.Name, f.Size)
		}
		m.Files = append(m.Files, f)
	}
	if state := r.Bytes(); len(state) > 0 {
		m.State = state
	}
	if err := r.Finish(); err != nil {
		return Manifest{}, fmt.Errorf("reading a checkpoint's manifest: %w", err)
	}
	return m, nil
}

func validName(name string) bool {
	return fs.ValidPath(name) && name != "." && !strings.Contains(name, "/")
}
