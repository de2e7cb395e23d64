package shard

import (
	"iter"
	"math"

	"github.com/harborlight/tidemark/internal/shard/chunkfile"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/shard/table"
)

type fileKind int

const (
	chunkFiles fileKind = iota // points
	indexFiles                 // the index of forgotten series
	labelFiles                 // the labels of the series in memory, read only by Open
	fileKinds
)

func (k fileKind) String() string { return [...]string{"chunks", "index", "labels"}[k] }

func (k fileKind) format() table.Format {
	return [...]table.Format{chunkfile.Format(), diskindex.Format(), {PageBytes: 128 << 10, Compress: true}}[k]
}

// files lists a shard's files of each kind, oldest first. Once a shard has it, it
// never changes. A snapshot closes the files that it replaces without waiting for
// readers, which then start again with the new list.
type files [fileKinds][]file

func (fs *files) all() iter.Seq2[fileKind, file] {
	return func(yield func(fileKind, file) bool) {
		for kind, list := range fs {
			for _, f := range list {
				if !yield(fileKind(kind), f) {
					return
				}
			}
		}
	}
}

type file struct {
	*table.Table
	provenance
	items      uint64
	minT, maxT int64
	// damaged keeps merges from reaching back to this file, after one met damage.
	damaged bool
}

// A provenance says which part of the log a file's contents come from.
type provenance struct {
	period uint64 // of a chunk file's points; for other files, the one in which they were written
	serial uint64 // no series in the file has a higher one
}

func newFile(t *table.Table, v provenance) file {
	f := file{Table: t, provenance: v, minT: math.MaxInt64, maxT: math.MinInt64}
	for _, e := range t.Extents() {
		f.items += e.Items
		f.minT = min(f.minT, e.MinT)
		f.maxT = max(f.maxT, e.MaxT)
	}
	return f
}

func (f *file) overlaps(tenant uint32, minT, maxT int64) bool {
	return f.maxT >= minT && f.minT <= maxT && f.Overlaps(tenant, minT, maxT)
}

func (fs *files) holds(t *table.Table) bool {
	for _, f := range fs.all() {
		if f.Table == t {
			return true
		}
	}
	return false
}

// ofPeriods returns the files of the periods from first to last, which are neighbours.
func ofPeriods(list []file, first, last uint64) []file {
	for len(list) > 0 && list[0].period < first {
		list = list[1:]
	}
	for len(list) > 0 && list[len(list)-1].period > last {
		list = list[:len(list)-1]
	}
	return list
}
