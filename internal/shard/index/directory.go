package index

import "github.com/harborlight/tidemark/internal/model"

// A Directory finds one partition's series in an Index by their serial numbers. Its zero value is ready, and it is not
// safe for concurrent use.
type Directory struct {
	ix      *Index
	version uint64
	// docs has those before listed.
	docs   map[uint64]Doc
	listed Doc
}

// Find returns the doc of a series in a view, unless it has left the index.
func (d *Directory) Find(v View, p model.Partition, serial uint64) (Doc, bool) {
	if d.ix != v.ix || d.version != v.number {
		*d = Directory{ix: v.ix, version: v.number, docs: map[uint64]Doc{}}
	}
	if doc, ok := d.docs[serial]; ok {
		return doc, true
	}
	added := v.scan(nil, d.listed, func(owner uint32) bool { return owner == uint32(p)+1 })
	for i, ref := range v.Refs(nil, added) {
		d.docs[ref.Key.Serial()], d.listed = added[i], added[i]+1
	}
	doc, ok := d.docs[serial]
	return doc, ok
}
