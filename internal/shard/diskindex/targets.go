package diskindex

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// Most of a series' labels are its target's. A compact index therefore stores the labels of each target's first series in a row
// of their own, and those of any series as edits of that row.

const (
	// editedLabels begins a series' labels if they are edits. No label begins so, since none has an empty name.
	editedLabels = 0
	// maxTargetBytes bounds a Writer's memory. The series of further targets keep their labels whole.
	maxTargetBytes = 8 << 20
	bytesPerTarget = 96
)

// targets are those of one tenant.
type targets struct {
	// A target is named by the serial number of its first series.
	serials map[uint64]uint64       // by a hash of the labels that tell targets apart
	labels  map[uint64]model.Labels // by serial number
	bytes   int
}

// appendLabels appends a series' labels, as edits if it has a target.
func (ts *targets) appendLabels(dst []byte, s *Series) []byte {
	var hash uint64
	for name, value := range s.Labels.All() {
		if model.IsTargetLabel(name) {
			hash = xxh3.HashSeed(value, hash)
		}
	}
	serial, known := ts.serials[hash]
	if !known {
		serial = s.Key.Serial()
		if hash == 0 || ts.bytes >= maxTargetBytes || ts.labels[serial] != nil {
			return append(dst, s.Labels...)
		}
		ts.serials[hash], ts.labels[serial] = serial, slices.Clone(s.Labels)
		ts.bytes += bytesPerTarget + len(s.Labels)
	}
	return appendEdits(binary.AppendVarint(append(dst, editedLabels), int64(serial-s.Key.Serial())), ts.labels[serial], s.Labels)
}

func (ts *targets) addRows(to *table.Writer, tenant uint32) {
	var key []byte
	for _, serial := range slices.Sorted(maps.Keys(ts.labels)) {
		key = appendTargetKey(key[:0], tenant, serial)
		to.Add(key, ts.labels[serial])
	}
}

func appendTargetKey(dst []byte, tenant uint32, serial uint64) []byte {
	return binary.BigEndian.AppendUint64(append(table.AppendTenant(dst, tenant), table.TargetRow), serial)
}

// appendEdits appends the steps that make labels of base. Each is some labels to add, a number of base's to pass over, and a
// number to keep.
func appendEdits(dst []byte, base, labels model.Labels) []byte {
	for len(labels) > 0 {
		own, passed, kept := labels, 0, 0
		for len(labels) > 0 && sharedLabel(base, labels) == 0 {
			name, _, rest, _ := labels.Next()
			if baseName, _, baseRest, ok := base.Next(); ok && bytes.Compare(baseName, name) <= 0 {
				base, passed = baseRest, passed+1
			} else {
				labels = rest
			}
		}
		own = own[:len(own)-len(labels)]
		for size := sharedLabel(base, labels); size > 0; size = sharedLabel(base, labels) {
			base, labels, kept = base[size:], labels[size:], kept+1
		}
		dst = codec.AppendCount(codec.AppendCount(codec.AppendBytes(dst, own), passed), kept)
	}
	return dst
}

// sharedLabel returns the size of the label with which both begin, or 0.
func sharedLabel(a, b model.Labels) int {
	if _, _, rest, ok := a.Next(); ok && bytes.HasPrefix(b, a[:len(a)-len(rest)]) {
		return len(a) - len(rest)
	}
	return 0
}

// applyEdits undoes appendEdits.
func applyEdits(dst, base model.Labels, edits *codec.Reader) model.Labels {
	pass := func() (passed model.Labels) {
		passed = base
		for n, ok := edits.Uvarint(), true; n > 0 && ok; n-- {
			if _, _, base, ok = base.Next(); !ok {
				edits.Fail("a series has more of its target's labels than there are")
			}
		}
		return passed[:len(passed)-len(base)]
	}
	for edits.Len() > 0 && edits.Err() == nil {
		dst = append(dst, edits.Bytes()...)
		pass()
		dst = append(dst, pass()...)
	}
	return dst
}

// labelsOf returns the labels that the series at the cursor has stored. They are valid until the cursor moves.
func (s *Search) labelsOf(key seriestable.Key, stored []byte) (model.Labels, error) {
	if len(stored) == 0 || stored[0] != editedLabels {
		return stored, nil
	}
	edits := codec.NewReader(stored[1:])
	base, err := s.cursor.Referred(appendTargetKey(make([]byte, 0, 16), s.cursor.Tenant(), key.Serial()+uint64(edits.Varint())))
	if err != nil {
		return nil, err
	}
	if s.labels = applyEdits(s.labels[:0], base, edits); edits.Err() != nil {
		s.cursor.Fail(edits.Err())
	}
	return s.labels, s.cursor.Err()
}
