package forward

import (
	"hash/maphash"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/partition/batch"
)

const (
	// bytesPerBareSeries is the memory of a series apart from its labels.
	bytesPerBareSeries = 300
	// bytesPerIndexEntry is what the index takes for each distinct label and for each distinct name, apart from its text.
	// It allows for the growth of the index's arrays.
	bytesPerIndexEntry = 100
)

// furtherBytes estimates by how much some new series of a batch will take more memory than budget.BytesPerSeries. That
// was allowed for each when only their number was known. It takes every label to be new to the index, but counts those
// that several of the series share only once.
func furtherBytes(p *batch.Batch, fresh []int) int64 {
	if len(fresh) == 0 {
		return 0
	}
	bytes := len(fresh) * (bytesPerBareSeries - budget.BytesPerSeries)
	seed := maphash.MakeSeed()
	distinct := map[uint64]struct{}{}
	for _, i := range fresh {
		labels := p.Series[i].Labels
		bytes += len(labels)
		for len(labels) > 0 {
			name, _, rest, _ := labels.Next()
			pair := maphash.Bytes(seed, labels[:len(labels)-len(rest)])
			if _, known := distinct[pair]; !known {
				distinct[pair] = struct{}{}
				distinct[maphash.Bytes(seed, name)] = struct{}{}
			}
			labels = rest
		}
	}
	return int64(bytes + len(distinct)*bytesPerIndexEntry)
}
