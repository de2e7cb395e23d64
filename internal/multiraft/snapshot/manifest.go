// Package snapshot keeps one replica's latest snapshot on disk, and takes
// in another replica's.
//
// A replica's folder holds a manifest, and the machine's files in a subfolder
// named for a generation. Replacing the manifest is the one atomic step: files
// are synced before it names them, and deleted only once it no longer does. A
// snapshot from elsewhere is put together in the next generation, so its
// files can't be confused with the machine's own of the same names.
// docs/formats/snapshot.md has the layout.
package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot/snapshotpb"
	"github.com/harborlight/tidemark/internal/rpc"
)

// The magic, the version and the checksum stay outside the protobuf message, and must keep their places in
// every release. They are what tells another release's manifest, which must be left alone, from a damaged
// one, which may be erased.
const (
	magic         = "TCP"
	version       = 2
	headerBytes   = len(magic) + 1
	trailerBytes  = 8
	checksumBytes = 16 // of each file
)

// ErrDamaged says that a manifest or a file is not what was written.
var ErrDamaged = errors.New("the snapshot is damaged")

// Manifest describes a snapshot.
type Manifest struct {
	Index, Term uint64 // of the last entry that it covers
	Members     quorum.Members
	Generation  uint64
	Files       []File
	State       []byte
	// Terms are the latest in the log that the snapshot covers, in order. There may be none.
	Terms []TermStart
}

// A TermStart says that the entries from Index on are of Term, until the next TermStart.
type TermStart = struct{ Term, Index uint64 }

// TermAt returns the term of an entry that the snapshot covers, if Terms goes back that far.
func (m Manifest) TermAt(index uint64) (term uint64, known bool) {
	for _, start := range m.Terms {
		if start.Index <= index {
			term, known = start.Term, true
		}
	}
	return term, known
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
	msg := &snapshotpb.Manifest{
		Index:        m.Index,
		Term:         m.Term,
		Voters:       quorum.ConvertIDs[uint64](m.Members.Voters),
		Learners:     quorum.ConvertIDs[uint64](m.Members.Learners),
		MembersIndex: m.Members.Index,
		Generation:   m.Generation,
		State:        m.State,
	}
	for _, start := range m.Terms {
		msg.Terms, msg.TermStarts = append(msg.Terms, start.Term), append(msg.TermStarts, start.Index)
	}
	for _, f := range m.Files {
		checksum := f.Sum.Bytes()
		msg.Files = append(msg.Files, &snapshotpb.File{Name: f.Name, Size: f.Size, Checksum: checksum[:]})
	}
	b := append(make([]byte, 0, headerBytes+proto.Size(msg)+trailerBytes), magic...)
	// Encoding fails only for a name that is not UTF-8, which validName has ruled out.
	b, _ = proto.MarshalOptions{}.MarshalAppend(append(b, version), msg)
	return binary.LittleEndian.AppendUint64(b, xxh3.Hash(b))
}

// Decode reads what Encode wrote. Its error matches ErrDamaged if the checksum is wrong,
// and codec.ErrVersion if the manifest is intact but another release wrote it.
func Decode(data []byte) (Manifest, error) {
	end := len(data) - trailerBytes
	if end < headerBytes || string(data[:len(magic)]) != magic || binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return Manifest{}, fmt.Errorf("%w: its manifest has a bad checksum", ErrDamaged)
	}
	if got := data[len(magic)]; got != version {
		return Manifest{}, fmt.Errorf("reading a snapshot's manifest: %w", &codec.VersionError{Got: int(got), Want: version})
	}
	m, err := unmarshal(data[headerBytes:end])
	if err != nil {
		return Manifest{}, fmt.Errorf("reading a snapshot's manifest: %w: %w", codec.ErrMalformed, err)
	}
	return m, nil
}

func unmarshal(body []byte) (Manifest, error) {
	// Each file holds a checksum, so a longer list is invalid. Decoding it could take 50 times the size of the body.
	if files := countFiles(body); files > len(body)/checksumBytes {
		return Manifest{}, fmt.Errorf("%d files in %d bytes", files, len(body))
	}
	var msg snapshotpb.Manifest
	if err := proto.Unmarshal(body, &msg); err != nil {
		return Manifest{}, err
	}
	m := Manifest{Index: msg.Index, Term: msg.Term, Generation: msg.Generation, State: msg.State}
	m.Members = quorum.Members{
		Index:    msg.MembersIndex,
		Voters:   quorum.ConvertIDs[rpc.NodeID](msg.Voters),
		Learners: quorum.ConvertIDs[rpc.NodeID](msg.Learners),
	}
	if len(msg.Terms) != len(msg.TermStarts) {
		return Manifest{}, fmt.Errorf("%d terms with %d starts", len(msg.Terms), len(msg.TermStarts))
	}
	for i, term := range msg.Terms {
		m.Terms = append(m.Terms, TermStart{term, msg.TermStarts[i]})
	}
	for _, f := range msg.Files {
		if !validName(f.Name) || f.Size < 0 || len(f.Checksum) != checksumBytes {
			return Manifest{}, fmt.Errorf("file %q of %d bytes, with checksum %x", f.Name, f.Size, f.Checksum)
		}
		sum := xxh3.Uint128{Hi: binary.BigEndian.Uint64(f.Checksum), Lo: binary.BigEndian.Uint64(f.Checksum[8:])}
		m.Files = append(m.Files, File{Name: f.Name, Size: f.Size, Sum: sum})
	}
	return m, nil
}

// countFiles counts the files in an encoded snapshotpb.Manifest without allocating.
func countFiles(body []byte) (files int) {
	const filesField = 7
	for {
		field, _, size := protowire.ConsumeField(body)
		if size < 0 {
			return files
		}
		if field == filesField {
			files++
		}
		body = body[size:]
	}
}

func validName(name string) bool {
	return fs.ValidPath(name) && name != "." && !strings.Contains(name, "/")
}
