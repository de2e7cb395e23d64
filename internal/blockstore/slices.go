package blockstore

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A query goes through all of its blocks side by side, a page of each at a time. If the cache cannot hold a piece of every one,
// each page would cost a whole piece, which is hundreds of times as much. So a piece that is evicted before it has been used up
// comes in slices from then on. Those are kept in memory, as are the pieces that the disk has no room for.

const (
	sliceBytes = 64 << 10
	// maxLooseBytes and maxLooseSlices bound what is in memory. The slice of a small block is short.
	maxLooseBytes, maxLooseSlices = 32 << 20, 16 << 10
	// A piece comes in slices once it has been fetched wholeFetches times, each within churnTime of the last. One more would
	// be no sign, since a panel that is larger than the cache may just have been refreshed.
	wholeFetches, churnTime = 2, 10 * time.Second
)

// looseSlices is the part of the cache that is in memory. It is safe for concurrent use.
type looseSlices struct {
	mu      sync.Mutex
	data    *simplelru.LRU[pieceID, []byte]
	bytes   int
	fetched *simplelru.LRU[pieceID, fetchRun] // by whole piece
}

type fetchRun struct {
	count int
	last  time.Duration
}

func newLooseSlices() *looseSlices {
	l := &looseSlices{}
	// The sizes are valid.
	l.data, _ = simplelru.NewLRU(maxLooseSlices, func(_ pieceID, data []byte) { l.bytes -= len(data) })
	l.fetched, _ = simplelru.NewLRU[pieceID, fetchRun](maxLooseSlices, nil)
	return l
}

// slicesOf lists the slices of a piece, or of a slice.
func slicesOf(id pieceID) (all []pieceID) {
	offset, length := id.bounds()
	for at := offset; at < offset+length; at += sliceBytes {
		all = append(all, pieceID{id.block, at / sliceBytes, true})
	}
	return all
}

// read fills p from an offset in a piece, or returns the Miss of that piece or of one of its slices.
func (l *looseSlices) read(piece pieceID, p []byte, offset int64, now time.Duration) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for at := piece.index*pieceBytes + offset; len(p) > 0; {
		slice := pieceID{piece.block, at / sliceBytes, true}
		data, ok := l.data.Get(slice)
		if !ok {
			if run, _ := l.fetched.Peek(piece); run.count >= wholeFetches && now-run.last < churnTime {
				return &Miss{slice}
			}
			return &Miss{piece}
		}
		n := copy(p, data[at%sliceBytes:])
		p, at = p[n:], at+int64(n)
	}
	return nil
}

func (l *looseSlices) noteFetch(id pieceID, now time.Duration) {
	offset, _ := id.bounds()
	piece := pieceID{block: id.block, index: offset / pieceBytes}
	l.mu.Lock()
	defer l.mu.Unlock()
	run, _ := l.fetched.Peek(piece)
	if now-run.last >= churnTime {
		run.count = 0
	}
	l.fetched.Add(piece, fetchRun{run.count + 1, now})
}

func (l *looseSlices) has(id pieceID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !slices.ContainsFunc(slicesOf(id), func(slice pieceID) bool { return !l.data.Contains(slice) })
}

func (l *looseSlices) add(id pieceID, data []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, slice := range slicesOf(id) {
		own := slices.Clone(data[i*sliceBytes : min(len(data), (i+1)*sliceBytes)]) // Or else it would keep its neighbours alive.
		l.data.Remove(slice)
		l.data.Add(slice, own)
		l.bytes += len(own)
	}
	for l.bytes > maxLooseBytes {
		l.data.RemoveOldest()
	}
}

func (l *looseSlices) drop(id pieceID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	offset, _ := id.bounds()
	l.fetched.Remove(pieceID{block: id.block, index: offset / pieceBytes})
	for _, slice := range slicesOf(id) {
		l.data.Remove(slice)
	}
}
