package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// Label files store the IDs and labels of the series that are in memory, and are read only
// by Store.Open. Writing all labels in every snapshot would be simple, but labels are large
// and seldom change. So each file covers a range of serial numbers, and a snapshot writes
// only the series that are new since the last file. The new file also replaces the latest
// files when they are small, or when most of their series have been evicted. It is written
// from the in-memory index, so no old file has to be read.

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

func (c *snapshot) writeLabels() error {
	list := c.next[labelFiles]
	kept := make([]uint64, len(list)+1) // by file, the series that stay in memory; last, the new ones
	for i := range c.series {
		if m := &c.series[i]; !m.evicting {
			kept[fileOf(list, m.Key.Serial())]++
		}
	}
	// The new file takes the place of list[from:]. It reaches back to any file that is over half
	// evicted, and on over each neighbour that is at most twice its own size. After a deletion it
	// reaches back to any file that has a series too many, so that deleted labels leave the disk.
	purging := len(c.purgedTombstones()) > 0
	from := len(list)
	total := kept[len(list)]
	for i, later := len(list)-1, total; i >= 0; i-- {
		later += kept[i]
		sparse := kept[i] < list[i].items/2 || (purging && kept[i] < list[i].items)
		if (kept[i] > 0 && sparse) || (from == i+1 && kept[i] <= 2*total) {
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
	source := labelSource{snapshot: c}
	defer source.close()
	return c.add(labelFiles, func(w *table.Writer) error {
		var key, value []byte
		for i := range c.series {
			if m := &c.series[i]; !m.evicting && fileOf(list, m.Key.Serial()) >= from {
				key = appendLabelKey(key[:0], m.Tenant, m.Key.Serial())
				value = model.AppendID(value[:0], m.ID)
				value = append(value, source.labels(m)...)
				w.Add(key, value)
				w.Extend(1, 0, 0)
			}
		}
		return nil
	})
}

// readLabels returns a series' row. The labels are valid until the cursor moves.
func readLabels(c *table.Cursor, key []byte) (model.SeriesID, model.Labels, error) {
	if !c.Seek(key) || !bytes.Equal(c.Key(), key) {
		if c.Err() == nil {
			c.Fail(errors.New("a series is missing"))
		}
		return model.SeriesID{}, nil, c.Err()
	}
	r := codec.NewReader(c.Value())
	id := model.ReadID(r)
	labels := model.Labels(r.Rest())
	if len(labels) == 0 || !labels.Valid() {
		c.Fail(errors.New("malformed labels"))
	}
	return id, labels, c.Err()
}

// A labelSource looks up the labels of captured series, one tenant after another.
type labelSource struct {
	*snapshot
	viewed bool
	tenant uint32
	view   index.View
	docs   []index.Doc
	refs   []index.Ref
	buf    model.Labels
}

// labels are valid until the next call.
func (s *labelSource) labels(m *capturedSeries) model.Labels {
	s.writingFor = s.tenants[m.Tenant].name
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
		panic("shard: a series of the series table is not in the index")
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
