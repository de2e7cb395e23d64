package shard

import (
	"github.com/harborlight/tidemark/internal/shard/head"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
)

// A large tenant's series may all be in one shard. If each core took that shard's lock for each series, the lock's cache line
// would pass from core to core all the time, and every write would put all the readers to sleep. So a scan copies the heads of
// a batch of series in one hold of the lock, and needs no lock to read them.
//
// The invariant: a copy is used together with the files and blocks of the same hold of the lock. So a read gives what it would
// have given at that moment. If one of those files has been closed since, the read starts again without the copy.

// ReadAhead is Prefetch for the series from one position up to another, at most PrefetchBatch. Until into is trimmed or reads
// ahead again, reading one of them into it may leave out the points that come after this call.
func (set *Set) ReadAhead(from, to int, into *Samples) {
	if into.ahead == nil {
		into.ahead = new(readAhead)
	}
	into.ahead.reset()
	into.ahead.need = set.need()
	set.prefetchHalves(from, to, into.ahead.need, into.ahead)
}

// A readAhead has copies of some series' heads. A nil one has none.
type readAhead struct {
	all    headCopy // each series' ends count from the start of its own streams
	series []copiedSeries
	shards []copiedShard
	need   head.Need
	last   int // the series that was found last
}

// A copiedSeries ends at these positions of the streams and their ends, and begins where the series before it ends.
type copiedSeries struct {
	key                  seriestable.Key
	shard, streams, ends int32
}

// A copiedShard has all the points that were not in its heads, at the time of a copy.
type copiedShard struct {
	*Shard
	files  []file
	served *history
}

// mostReadAhead bounds the bytes of a readAhead, beside one series' short streams. No query accounts for them.
const mostReadAhead = 128 << 10

func (a *readAhead) reset() {
	if a != nil {
		clear(a.shards)
		a.all.streams, a.all.ends, a.series, a.shards, a.last = a.all.streams[:0], a.all.ends[:0], a.series[:0], a.shards[:0], 0
	}
}

// copy needs the shard's lock. It leaves out the series that have left memory, and stops at one with a long stream.
func (a *readAhead) copy(sh *Shard, slots []uint32, keys []seriestable.Key) {
	served, c := sh.served, &a.all
	a.shards = append(a.shards, copiedShard{sh, ofPeriods(sh.files[chunkFiles], served.Sealed+1, allPeriods), served})
	for i, slot := range slots {
		if !sh.table.HasKey(slot, keys[i]) {
			continue
		}
		start, firstEnd := len(c.streams), len(c.ends)
		for _, g := range sh.heads {
			if g.period <= served.Sealed {
				continue
			}
			var isShort bool
			if c.streams, isShort = g.ShortStreamFor(c.streams, slot, a.need); !isShort || len(c.streams) > mostReadAhead {
				c.streams, c.ends = c.streams[:start], c.ends[:firstEnd]
				return
			}
			c.ends = append(c.ends, streamEnd{len(c.streams) - start, g.period})
		}
		a.series = append(a.series, copiedSeries{keys[i], int32(len(a.shards) - 1), int32(len(c.streams)), int32(len(c.ends))})
	}
}

// find is copyHeads for a series that has been copied. It is quickest if the series are asked for in order.
func (a *readAhead) find(sh *Shard, key seriestable.Key, need head.Need, into *headCopy) (_ []file, _ *history, isCopied bool) {
	if a == nil || !a.need.Covers(need) {
		return nil, nil, false
	}
	for i := a.last; i < len(a.series); i++ {
		s := &a.series[i]
		if s.key != key || a.shards[s.shard].Shard != sh {
			continue
		}
		var before copiedSeries
		if a.last = i; i > 0 {
			before = a.series[i-1]
		}
		into.streams, into.ends = a.all.streams[before.streams:s.streams], a.all.ends[before.ends:s.ends]
		return a.shards[s.shard].files, a.shards[s.shard].served, true
	}
	return nil, nil, false
}
