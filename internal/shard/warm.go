package shard

import (
	"runtime"

	"github.com/harborlight/tidemark/internal/series"
)

// A series is written every few seconds, by when it has left every cache. Appending to
// it misses four times in a row: the hash table, its record, its stream, the stream's
// end. Merely reading those for many series at once lets the misses overlap.

// WarmUnknown makes Unknown quicker for a few dozen series. It changes nothing.
func (sh *Shard) WarmUnknown(ids []series.ID) { sh.warm(ids, false) }

// WarmAppend makes Append quicker for a few dozen series. It changes nothing.
func (sh *Shard) WarmAppend(ids []series.ID) { sh.warm(ids, true) }

func (sh *Shard) warm(ids []series.ID, points bool) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if sh.closed {
		return
	}
	var read uint32
	head := sh.heads[len(sh.heads)-1]
	for _, slot := range sh.roster.Likely(make([]uint32, 0, 32), ids) {
		if read += sh.roster.Touch(slot); points {
			read += head.Touch(slot)
		}
	}
	runtime.KeepAlive(read)
}
