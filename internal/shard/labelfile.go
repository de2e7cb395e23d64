package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	series "github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// Label files keep the IDs and labels of the series in memory, for Open. They divide the
// serial numbers among them: each has the series that came after the file before it.
// A checkpoint writes one for the series that are new, and takes in the latest files
// when they are small or mostly archived. It writes from the index, and reads nothing.

func appendLabelKey(dst []byte, tenant uint32, serial uint64) []byte {
	return binary.BigEndian.AppendUint64(table.AppendTenant(dst, tenant), serial)
}

// fileOf returns the position of the label file for a serial number, or len(list) if it has none yet.
func fileOf(list []file, serial uint64) int {
	i := 0
	for i < len(list) && list[i].serial < serial {
		i++
	}
	return i
}

func (c *checkpoint) writeLabels() error {
	list := c.next[labelFiles]
	kept := make([]uint64, len(list)+1) // by file, the series that stay in memory; last, the new ones
	for i := range c.members {
		if m := &c.members[i]; !m.leaving {
			kept[fileOf(list, m.Key.Serial())]++
		}
	}
	// The new file takes the place of list[from:]. It reaches back to any file that is over half
	// archived, and on over each neighbour that is at most twice its own size.
	from := len(list)
	total := kept[len(list)]
	for i, later := len(list)-1, total; i >= 0; i-- {
		later += kept[i]
		if (kept[i] > 0 && kept[i] < list[i].items/2) || (from == i+1 && kept[i] <= 2*total) {
			from, total = i, later
		}
	}
	c.next[labelFiles] = nil
	for i, f := range list[:from] {
		if kept[i] > 0 {
			c.next[labelFiles] = append(c.next[labelFiles], f)
		}
	}
	if total == 0 {
		return nil
	}
	source := labelSource{checkpoint: c}
	defer source.close()
	return c.add(labelFiles, func(w *table.Writer) error {
		var key, value []byte
		for i := range c.members {
			if m := &c.members[i]; !m.leaving && fileOf(list, m.Key.Serial()) >= from {
				key = appendLabelKey(key[:0], m.Tenant, m.Key.Serial())
				value = series.AppendID(value[:0], m.ID)
				value = append(value, source.labels(m)...)
				w.Add(key, value)
				w.Cover(1, 0, 0)
			}
		}
		return nil
	})
}

// readLabels returns a series' row. The labels are valid until the cursor moves.
func readLabels(c *table.Cursor, key []byte) (series.SeriesID, series.Labels, error) {
	if !c.Seek(key) || !bytes.Equal(c.Key(), key) {
		if c.Err() == nil {
			c.Fail(errors.New("a series is missing"))
		}
		return series.SeriesID{}, nil, c.Err()
	}
	r := codec.NewReader(c.Value())
	id := series.ReadID(r)
	labels := series.Labels(r.Rest())
	if len(labels) == 0 || !labels.Valid() {
		c.Fail(errors.New("malformed labels"))
	}
	return id, labels, c.Err()
}

// A labelSource looks up the labels of members, one tenant after another.
type labelSource struct {
	*checkpoint
	viewed bool
	tenant uint32
	view   index.View
	docs   []index.Doc
	refs   []index.Ref
	buf    series.Labels
}

// labels are valid until the next call.
func (s *labelSource) labels(m *member) series.Labels {
	if !s.viewed || s.tenant != m.Tenant {
		s.close()
		s.view = s.tenants[m.Tenant].index.View()
		s.viewed = true
		s.tenant = m.Tenant
		s.docs = s.view.Owned(s.docs[:0], s.sh.partition)
		s.refs = s.view.Refs(s.refs[:0], s.docs)
	}
	i, ok := slices.BinarySearchFunc(s.refs, m.Key.Serial(), func(r index.Ref, serial uint64) int {
		return cmp.Compare(r.Key.Serial(), serial)
	})
	if !ok {
		panic("shard: a series of the roster is not in the index")
	}
	s.buf = s.view.Labels(s.buf[:0], s.docs[i])
	return s.buf
}

func (s *labelSource) close() {
	if s.viewed {
		s.view.Close()
		s.viewed = false
	}
}
