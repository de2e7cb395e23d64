// Package table reads and writes a shard's files: immutable rows, sorted by key,
// in checksummed pages.
//
// Every key begins with a tenant's number, and a table knows each tenant's share
// and span of time without reading a row. Rows may share a key. Pages are read
// with ordinary reads, not mapped: a table takes none of the process's memory
// beyond its directory, and every page is checked each time that it comes in.
// The layout is in docs/formats/table.md.
package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/vfs"
)

// ErrDamaged says that a file is missing, unreadable, or not what was written.
var ErrDamaged = errors.New("damaged file")

// ErrBadPage comes with ErrDamaged if a page could be read, and failed its checksum. Reading it again will not help.
var ErrBadPage = errors.New("wrong checksum")

const (
	magic   = "TMTB"
	version = 1
	// compactVersion is that of a table whose rows may refer to others, and which the last release would misread.
	compactVersion = 2
	trailerBytes   = 4 + 4 + 4 // the footer's length and checksum, then the magic
)

// checksum depends on the offset too, so that good bytes in the wrong place fail it.
func checksum(data []byte, offset int64) uint32 {
	return codec.Checksum(0, data) ^ uint32(offset)
}

// AppendTenant begins a key.
func AppendTenant(dst []byte, tenant uint32) []byte {
	return binary.BigEndian.AppendUint32(dst, tenant)
}

// In chunk files, index files and blocks, the byte after a key's tenant says what kind of row it is.
const (
	ChunkRow byte = iota
	SeriesRow
	PostingRow
	LabelRow
	TenantNameRow
	DownsampledRow
	TimesRow
	TargetRow
)

// An Extent is one tenant's part of a table.
type Extent struct {
	Tenant     uint32
	Bytes      uint32 // its share of the file
	Items      uint64 // points or series
	MinT, MaxT int64
}

// A pageHandle is where a page is in the file.
type pageHandle struct {
	offset int64
	size   uint32
}

// A directory lists pages in order, each with the last key in it.
type directory struct {
	keys    []byte
	entries []directoryEntry
}

type directoryEntry struct {
	offset       int64
	size, keyEnd uint32
}

func (d *directory) add(lastKey []byte, at pageHandle) {
	d.keys = append(d.keys, lastKey...)
	d.entries = append(d.entries, directoryEntry{at.offset, at.size, uint32(len(d.keys))})
}

func (d *directory) at(i int) (lastKey []byte, at pageHandle) {
	var start uint32
	if i > 0 {
		start = d.entries[i-1].keyEnd
	}
	e := d.entries[i]
	return d.keys[start:e.keyEnd], pageHandle{e.offset, e.size}
}

// search returns the first page that can hold key.
func (d *directory) search(key []byte) int {
	return sort.Search(len(d.entries), func(i int) bool {
		last, _ := d.at(i)
		return bytes.Compare(last, key) >= 0
	})
}

// A Table is an open file. It is safe for concurrent use, also with Close, after
// which reads may fail with fs.ErrClosed.
type Table struct {
	name     string
	file     io.ReaderAt
	closer   io.Closer // nil if the caller owns the file
	size     int64
	sum      uint32
	baseTime int64
	extents  []Extent
	root     directory
	twoLevel bool // the root lists pages of the directory, not of rows
}

// Open opens a file that must have the given Sum.
func Open(dir vfs.FS, name string, sum uint32) (*Table, error) {
	file, err := dir.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, (&Table{name: name}).Damaged(err)
	} else if err != nil {
		return nil, err
	}
	var t *Table
	size, err := file.Size()
	if err == nil {
		t, err = OpenReader(name, file, size, sum)
	}
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	t.closer = file
	return t, nil
}

// OpenReader is Open for a file that the caller owns. The table needs no Close.
func OpenReader(name string, file io.ReaderAt, size int64, sum uint32) (*Table, error) {
	t := &Table{name: name, file: file, size: size, sum: sum}
	if err := t.Damaged(t.readFooter()); err != nil {
		return nil, err
	}
	return t, nil
}

// Through returns the same table, read through another reader of its bytes. It needs no Close.
func (t *Table) Through(file io.ReaderAt) *Table {
	same := *t
	same.file = file
	return &same
}

// Damaged turns a failure to read or decode the table into an ErrDamaged that names it.
// Another release's format is not damage, and nor is a block that is out of reach.
func (t *Table) Damaged(err error) error {
	if err == nil || errors.Is(err, fs.ErrClosed) || errors.Is(err, blockstore.ErrUnavailable) {
		return err
	}
	if errors.Is(err, codec.ErrVersion) {
		return fmt.Errorf("%s: %w", t.name, err)
	}
	if errors.Is(err, ErrBadPage) {
		return fmt.Errorf("%w %s: %w", ErrDamaged, t.name, err)
	}
	return fmt.Errorf("%w %s: %v", ErrDamaged, t.name, err)
}

func (t *Table) read(buf []byte, at pageHandle) ([]byte, error) {
	if at.offset < 0 || at.offset > t.size-int64(at.size) {
		return buf, io.ErrUnexpectedEOF
	}
	buf = slices.Grow(buf[:0], int(at.size))[:at.size]
	if n, err := t.file.ReadAt(buf, at.offset); n < len(buf) {
		return buf, err
	}
	return buf, nil
}

func (t *Table) readFooter() error {
	trailer, err := t.read(nil, pageHandle{t.size - trailerBytes, trailerBytes})
	if err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(trailer)
	sum := binary.LittleEndian.Uint32(trailer[4:])
	if string(trailer[8:]) != magic || sum != t.sum {
		return errors.New("it is not the file that the snapshot names")
	}
	at := pageHandle{t.size - trailerBytes - int64(size), size}
	footer, err := t.read(nil, at)
	if err != nil {
		return err
	}
	if checksum(footer, at.offset) != sum {
		return errors.New("its footer fails its checksum")
	}
	return t.decodeFooter(footer)
}

func (t *Table) decodeFooter(footer []byte) error {
	r := codec.NewReader(footer)
	if bytes.HasPrefix(footer, []byte{version}) {
		r.Version(version)
	} else {
		r.Version(compactVersion)
	}
	t.baseTime, t.twoLevel = r.Varint(), r.Bool()
	t.extents = make([]Extent, r.Count(5))
	for i := range t.extents {
		t.extents[i] = Extent{
			Tenant: uint32(r.Uvarint()), Bytes: uint32(r.Uvarint()), Items: r.Uvarint(), MinT: t.baseTime + r.Varint(),
			MaxT: t.baseTime + r.Varint(),
		}
	}
	n := r.Count(3)
	t.root.entries = make([]directoryEntry, 0, n)
	for range n {
		t.root.add(r.Bytes(), readHandle(r))
	}
	t.root.keys = slices.Clone(t.root.keys)
	return r.Finish()
}

func appendHandle(dst []byte, at pageHandle) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(at.offset)), uint64(at.size))
}

func readHandle(r *codec.Reader) pageHandle {
	return pageHandle{int64(r.Uvarint()), uint32(r.Uvarint())}
}

// Name is the file's name.
func (t *Table) Name() string { return t.name }

// Size is the file's length.
func (t *Table) Size() int64 { return t.size }

// Sum tells this file from any other.
func (t *Table) Sum() uint32 { return t.sum }

// BaseTime is the time that the rows' times are relative to.
func (t *Table) BaseTime() int64 { return t.baseTime }

// Extents lists the tenants that have rows, in order. The caller must not change it.
func (t *Table) Extents() []Extent { return t.extents }

// Overlaps reports whether a tenant has rows about any time in [minT, maxT].
func (t *Table) Overlaps(tenant uint32, minT, maxT int64) bool {
	return t.ExtentOf(tenant).Overlaps(minT, maxT)
}

// ExtentOf returns nil if the tenant has no rows. The caller must not change the result.
func (t *Table) ExtentOf(tenant uint32) *Extent {
	i, ok := slices.BinarySearchFunc(t.extents, tenant, func(e Extent, tenant uint32) int {
		return cmp.Compare(e.Tenant, tenant)
	})
	if !ok {
		return nil
	}
	return &t.extents[i]
}

// Overlaps reports whether the extent, which may be nil, has any time in [minT, maxT].
func (e *Extent) Overlaps(minT, maxT int64) bool { return e != nil && e.MinT <= maxT && e.MaxT >= minT }

// Close closes the file.
func (t *Table) Close() { _ = t.closer.Close() }
