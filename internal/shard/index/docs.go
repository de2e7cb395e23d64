package index

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/slab"
)

// A docTable has each series' partition, Ref and the numbers of its pairs.
//
// A target's series come together, with consecutive serial numbers and slots, and most of their labels are the target's.
// So docs are kept in rows, which have all that once. A doc has only its metric's hash, and its pairs as edits of the row's.
type docTable struct {
	docs   []doc
	groups []docGroup
	rows   []docRow
	// forward has, for each row in turn, its pairs and then the edits of each of its docs.
	forward []byte
	// rowPairs are those of the last row. It has none while it has one doc, as a series that came alone always will.
	rowPairs []uint32
}

type doc struct {
	metric uint16
	end    uint16 // of its edits, from the start of its row's
}

// endsRow is the end of a doc with so many labels that it is alone in its row, and its edits go on to the next row's pairs.
const endsRow = math.MaxUint16

const docsPerGroup = 64

// A docGroup has a bit for each of its docs that begins a row, and one for each that has been removed.
type docGroup struct {
	starts, removed uint64
	rowsBefore      uint32
}

type docRow struct {
	// serial has the first doc's serial number, and above that the count of the row's pairs.
	serial      uint64
	first, slot uint32
	owner       uint32 // its partition plus one
	edits       uint32 // where they begin in forward, after its pairs of four bytes each
}

const (
	pairsShift   = 56
	mostRowPairs = math.MaxUint8
)

func (row *docRow) serialOf(d Doc) uint64 { return row.serial&(1<<pairsShift-1) + uint64(d-row.first) }
func (row *docRow) start() uint32         { return row.edits - 4*uint32(row.serial>>pairsShift) }
func (row *docRow) slotOf(d Doc) uint32   { return row.slot + d - row.first }

// An edit is a varint. An odd one is a pair's number, doubled. An even one passes over some of the row's pairs, and takes some more.
const (
	skipBits  = 3
	mostSkips = 1<<skipBits - 1
)

func (t *docTable) len() int { return len(t.docs) }

func (t *docTable) rowNumber(d Doc) uint32 {
	g := &t.groups[d/docsPerGroup]
	return g.rowsBefore + uint32(bits.OnesCount64(g.starts<<(docsPerGroup-1-d%docsPerGroup))) - 1
}

func (t *docTable) isRemoved(d Doc) bool {
	return t.groups[d/docsPerGroup].removed>>(d%docsPerGroup)&1 != 0
}
func (t *docTable) remove(d Doc) { t.groups[d/docsPerGroup].removed |= 1 << (d % docsPerGroup) }

// ownerOf returns a doc's partition plus one, or zero once it has been removed.
func (t *docTable) ownerOf(d Doc) uint32 {
	if t.isRemoved(d) {
		return 0
	}
	return t.rows[t.rowNumber(d)].owner
}

func (t *docTable) refOf(d Doc) Ref {
	row := &t.rows[t.rowNumber(d)]
	return Ref{seriestable.JoinKey(t.docs[d].metric, row.serialOf(d)), row.slotOf(d)}
}

// rowsWithin yields the rows that have docs from one up to another, each with those of its docs, removed or not.
func (t *docTable) rowsWithin(from, to Doc) iter.Seq2[*docRow, run] {
	return func(yield func(*docRow, run) bool) {
		if to = min(to, Doc(len(t.docs))); from >= to {
			return
		}
		for n := int(t.rowNumber(from)); from < to; n++ {
			end := to
			if n+1 < len(t.rows) {
				end = min(to, t.rows[n+1].first)
			}
			if !yield(&t.rows[n], run{from, end}) {
				return
			}
			from = end
		}
	}
}

// appendLiving appends those of some docs that have not been removed.
func (t *docTable) appendLiving(dst []Doc, docs run) []Doc {
	for d := docs.start; d < docs.end; d++ {
		if !t.isRemoved(d) {
			dst = append(dst, d)
		}
	}
	return dst
}

// appendOfMetrics appends, to ascending runs, those of some docs whose metrics have one of some hashes.
func (t *docTable) appendOfMetrics(dst []run, docs run, hashes []uint16) []run {
	for i, d := range t.docs[docs.start:docs.end] {
		if !slices.Contains(hashes, d.metric) {
			continue
		}
		if n := docs.start + uint32(i); len(dst) > 0 && dst[len(dst)-1].end == n {
			dst[len(dst)-1].end++
		} else {
			dst = append(dst, run{n, n + 1})
		}
	}
	return dst
}

// editsOf returns a doc's edits, and the pairs of its row.
func (t *docTable) editsOf(d Doc) (edits, pairs []byte) {
	number := t.rowNumber(d)
	row := &t.rows[number]
	start, end := row.edits, row.edits+uint32(t.docs[d].end)
	switch {
	case d > row.first:
		start += uint32(t.docs[d-1].end)
	case t.docs[d].end < endsRow:
	case int(number)+1 < len(t.rows):
		end = t.rows[number+1].start()
	default:
		end = uint32(len(t.forward))
	}
	return t.forward[start:end], t.forward[row.start():row.edits]
}

// pairsOf appends the numbers of a doc's pairs to dst.
func (t *docTable) pairsOf(dst []uint32, d Doc) []uint32 {
	edits, pairs := t.editsOf(d)
	for i := 0; i < len(edits); {
		var edit uint64
		if edit, i = uvarintAt(edits, i); edit&1 != 0 {
			dst = append(dst, uint32(edit>>1))
			continue
		}
		pairs = pairs[edit>>1&mostSkips*4:]
		for range edit >> (1 + skipBits) {
			dst, pairs = append(dst, binary.LittleEndian.Uint32(pairs)), pairs[4:]
		}
	}
	return dst
}

// appendEdits appends those that make pairs out of a row's.
func appendEdits(dst []byte, pairs, row []uint32) []byte {
	for len(pairs) > 0 {
		skip := slices.Index(row[:min(len(row), mostSkips+1)], pairs[0])
		if skip < 0 {
			dst, pairs = binary.AppendUvarint(dst, uint64(pairs[0])<<1|1), pairs[1:]
			continue
		}
		taken := 1
		for skip+taken < len(row) && taken < len(pairs) && row[skip+taken] == pairs[taken] {
			taken++
		}
		dst = binary.AppendUvarint(dst, (uint64(taken)<<skipBits|uint64(skip))<<1)
		pairs, row = pairs[taken:], row[skip+taken:]
	}
	return dst
}

// add appends a doc. It begins a row if it must, or if newTarget says that the last row's pairs are of little more use.
func (t *docTable) add(pool *slab.Pool, owner uint32, ref Ref, pairs []uint32, newTarget bool) {
	d := Doc(len(t.docs))
	if d%docsPerGroup == 0 {
		t.groups = slab.Append(pool, t.groups, docGroup{rowsBefore: uint32(len(t.rows))})
	}
	var buf [128]byte
	if !newTarget && t.follows(owner, ref) {
		if t.rows[len(t.rows)-1].first == d-1 {
			t.sharePairs(pool, t.pairsOf(make([]uint32, 0, 32), d-1))
		}
		if edits, start := appendEdits(buf[:0], pairs, t.rowPairs), int(t.docs[d-1].end); start+len(edits) < endsRow {
			t.addEdits(pool, ref, start, edits)
			return
		}
	}
	t.rows = slab.Append(pool, t.rows, docRow{ref.Key.Serial(), d, ref.Slot, owner, uint32(len(t.forward))})
	t.groups[d/docsPerGroup].starts |= 1 << (d % docsPerGroup)
	t.rowPairs = t.rowPairs[:0]
	t.addEdits(pool, ref, 0, appendEdits(buf[:0], pairs, nil))
}

// addEdits appends a doc whose edits begin so far into its row's.
func (t *docTable) addEdits(pool *slab.Pool, ref Ref, start int, edits []byte) {
	t.forward = slab.Append(pool, t.forward, edits...)
	t.docs = slab.Append(pool, t.docs, doc{ref.Key.Metric(), uint16(min(start+len(edits), endsRow))})
}

// sharePairs gives the last row, which has one doc, that doc's pairs.
func (t *docTable) sharePairs(pool *slab.Pool, pairs []uint32) {
	row := &t.rows[len(t.rows)-1]
	t.rowPairs = append(t.rowPairs[:0], pairs[:min(len(pairs), mostRowPairs)]...)
	data := make([]byte, 0, 160)
	for _, id := range t.rowPairs {
		data = binary.LittleEndian.AppendUint32(data, id)
	}
	start := len(data)
	data = appendEdits(data, pairs, t.rowPairs)
	clear(t.forward[row.edits:])
	t.forward = slab.Append(pool, t.forward[:row.edits], data...)
	row.edits, row.serial = row.edits+uint32(start), row.serial|uint64(len(t.rowPairs))<<pairsShift
	t.docs[row.first].end = uint16(min(len(data)-start, endsRow))
}

// lacks reports whether the last row has pairs, and this is not one.
func (t *docTable) lacks(pair uint32) bool {
	return len(t.rowPairs) > 0 && !slices.Contains(t.rowPairs, pair)
}

// follows reports whether the last row could have a series as its next.
func (t *docTable) follows(owner uint32, ref Ref) bool {
	if len(t.rows) == 0 {
		return false
	}
	row, d := &t.rows[len(t.rows)-1], Doc(len(t.docs))
	return row.owner == owner && row.slotOf(d) == ref.Slot && row.serialOf(d) == ref.Key.Serial()
}

func (t *docTable) bytes() int64 {
	return slab.Bytes(t.docs) + slab.Bytes(t.groups) + slab.Bytes(t.rows) + slab.Bytes(t.forward)
}

func (t *docTable) free(pool *slab.Pool) {
	slab.Free(pool, t.docs)
	slab.Free(pool, t.groups)
	slab.Free(pool, t.rows)
	slab.Free(pool, t.forward)
}
