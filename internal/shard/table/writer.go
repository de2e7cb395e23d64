package table

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/bits"

	"github.com/klauspost/compress/s2"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/vfs"
)

const (
	// A directory of more pages than this is itself kept in pages, on disk.
	maxRootEntries = 1024
	// So is one whose keys take more than this.
	maxRootKeyBytes = 256 << 10
	// A page may grow to this many times the length of its last key, which the directory repeats. Keys hold labels, so
	// without it the directory of some tables would be as large as all their rows.
	minKeysPerPage     = 16
	directoryPageBytes = 4 << 10
	// A page that compresses further is stored plain, which bounds what a reader allocates.
	maxRatio = 256
	// Syncing as it goes keeps a large file from holding up the log's syncs behind its own.
	syncBytes = 8 << 20
)

// A Format suits a table's pages to how its rows are read.
type Format struct {
	PageBytes int
	Compress  bool
}

// A Writer makes a table. Its first error sticks, and Finish returns it.
type Writer struct {
	dir      vfs.FS // nil unless the Writer has created the file
	name     string
	file     vfs.File
	format   Format
	dest     Destination
	out      *bufio.Writer
	err      error
	offset   int64
	synced   int64
	baseTime int64
	version  byte
	page     []byte
	packed   []byte
	lastKey  []byte
	pages    directory
	extents  []Extent
	rowBytes []int64 // by extent
}

// Create begins a file, which must end with Finish or Abort.
func Create(dir vfs.FS, name string, format Format) (*Writer, error) {
	file, err := dir.Create(name)
	if err != nil {
		return nil, err
	}
	w := NewWriter(file, format)
	w.dir = dir
	w.name = name
	w.file = file
	return w, nil
}

// A Destination takes the bytes of a table.
type Destination interface {
	io.Writer
	Sync() error
}

// NewWriter begins a table in a file that the caller owns. It is completed by End, and not by Finish.
func NewWriter(dest Destination, format Format) *Writer {
	return &Writer{version: version, format: format, dest: dest, out: bufio.NewWriterSize(dest, 128<<10)}
}

// SetFormat ends the page, and uses another format for the pages that follow.
func (w *Writer) SetFormat(format Format) {
	w.endPage()
	w.format = format
}

// MarkCompact says that the table may have what only cluster version 9 can read.
func (w *Writer) MarkCompact() { w.version = compactVersion }

// IsCompact reports whether it has been marked so.
func (w *Writer) IsCompact() bool { return w.version == compactVersion }

// Offset is the size of the pages that have been ended.
func (w *Writer) Offset() int64 { return w.offset }

// SetBaseTime sets what Table.BaseTime will return.
func (w *Writer) SetBaseTime(t int64) { w.baseTime = t }

// Add appends a row. Keys begin with AppendTenant and never go down.
func (w *Writer) Add(key, value []byte) {
	tenant := binary.BigEndian.Uint32(key)
	if n := len(w.extents); n == 0 || w.extents[n-1].Tenant != tenant {
		w.extents = append(w.extents, Extent{Tenant: tenant, MinT: math.MaxInt64, MaxT: math.MinInt64})
		w.rowBytes = append(w.rowBytes, 0)
	}
	w.rowBytes[len(w.rowBytes)-1] += int64(w.add(key, value, w.format.PageBytes))
}

// Extend adds to the extent of the last row's tenant.
func (w *Writer) Extend(items uint64, minT, maxT int64) {
	e := &w.extents[len(w.extents)-1]
	e.Items += items
	e.MinT = min(e.MinT, minT)
	e.MaxT = max(e.MaxT, maxT)
}

// Err returns the first error so far.
func (w *Writer) Err() error { return w.err }

func (w *Writer) add(key, value []byte, pageBytes int) (size int) {
	if len(w.page)+len(key)+len(value) > max(pageBytes, minKeysPerPage*len(w.lastKey))-16 {
		w.endPage()
	}
	shared, start := 0, len(w.page)
	if start > 0 {
		shared = commonPrefix(w.lastKey, key)
	}
	w.page = codec.AppendCount(codec.AppendCount(codec.AppendCount(w.page, shared), len(key)-shared), len(value))
	w.page = append(append(w.page, key[shared:]...), value...)
	w.lastKey = append(w.lastKey[:0], key...)
	return len(w.page) - start
}

func commonPrefix(a, b []byte) int {
	n := 0
	for ; n+8 <= min(len(a), len(b)); n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

func (w *Writer) endPage() {
	if len(w.page) == 0 {
		return
	}
	stored := w.page
	compressed := false
	if w.format.Compress {
		w.packed = s2.EncodeBetter(w.packed[:cap(w.packed)], w.page)
		if len(w.packed) < len(w.page) && len(w.packed)*maxRatio >= len(w.page) {
			stored = w.packed
			compressed = true
		}
	}
	stored = codec.AppendBool(stored, compressed)
	stored = binary.LittleEndian.AppendUint32(stored, checksum(stored, w.offset))
	w.pages.add(w.lastKey, pageHandle{w.offset, uint32(len(stored))})
	w.write(stored)
	w.page = w.page[:0]
	if w.offset-w.synced >= syncBytes {
		w.sync()
	}
}

func (w *Writer) write(data []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(data)
	}
	w.offset += int64(len(data))
}

func (w *Writer) sync() {
	if w.err == nil {
		w.err = w.out.Flush()
	}
	if w.err == nil {
		w.err = w.dest.Sync()
	}
	w.synced = w.offset
}

// Finish syncs the file, but not its name, and opens it. A table without rows is
// removed and nil is returned, as it is after an error.
func (w *Writer) Finish() (*Table, error) {
	if len(w.extents) == 0 {
		w.Abort()
		return nil, nil
	}
	sum, _ := w.End() // Its error sticks.
	w.sync()
	var t *Table
	err := errors.Join(w.err, w.file.Close())
	if err == nil {
		t, err = Open(w.dir, w.name, sum)
	}
	if err != nil {
		_ = w.dir.Remove(w.name)
	}
	return t, err
}

// End writes the directory and the footer, and returns the table's Sum. It does not sync.
func (w *Writer) End() (uint32, error) {
	w.endPage()
	twoLevel := len(w.pages.entries) > maxRootEntries || len(w.pages.keys) > maxRootKeyBytes
	if twoLevel {
		leaves := w.pages
		w.pages = directory{}
		var value []byte
		for i := range leaves.entries {
			key, at := leaves.at(i)
			value = appendHandle(value[:0], at)
			w.add(key, value, directoryPageBytes)
		}
		w.endPage()
	}
	footer := w.footer(twoLevel)
	sum := checksum(footer, w.offset)
	footer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), sum)
	w.write(append(footer, magic...))
	if w.err == nil {
		w.err = w.out.Flush()
	}
	return sum, w.err
}

func (w *Writer) footer(twoLevel bool) []byte {
	var total int64
	for _, n := range w.rowBytes {
		total += n
	}
	b := codec.AppendBool(binary.AppendVarint([]byte{w.version}, w.baseTime), twoLevel)
	b = codec.AppendCount(b, len(w.extents))
	for i, e := range w.extents {
		share := min(float64(w.rowBytes[i])/float64(total)*float64(w.offset), math.MaxUint32)
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, uint64(e.Tenant)), uint64(share)), e.Items)
		b = binary.AppendVarint(binary.AppendVarint(b, e.MinT-w.baseTime), e.MaxT-w.baseTime)
	}
	b = codec.AppendCount(b, len(w.pages.entries))
	for i := range w.pages.entries {
		key, at := w.pages.at(i)
		b = appendHandle(codec.AppendBytes(b, key), at)
	}
	return b
}

// Abort removes the file.
func (w *Writer) Abort() {
	_ = w.file.Close()
	_ = w.dir.Remove(w.name)
}
