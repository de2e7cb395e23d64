package regions

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/index"
)

const (
	// awaitedFor is how long a tap keeps points for a reader that has not come back. One that is catching up must find all that
	// was stored meanwhile, or it would only begin again.
	awaitedFor   = 10 * time.Minute
	segmentBytes = 32 << 10
)

// A tap keeps the points that one replica has lately stored. It names series by their serial numbers, so that the
// replica's log need not wait for their labels.
type tap struct {
	id       uint64
	clock    clock.Clock
	openedAt time.Duration
	// room is what the node's taps may still take. Beyond that, a tap that grows drops its oldest points.
	room *atomic.Int64

	mu sync.Mutex
	// segments follow each other. Only the last grows, and end is the position after it.
	segments []segment
	end      uint64
	readers  map[reader]lastRead
	isClosed bool
	scratch  []byte

	// directories has a *directory for each tenant.
	directories sync.Map
}

// A segment has whole records, each of which is a tenant's name and some series.
type segment struct {
	from    uint64
	records []byte
	at      time.Duration
}

// A reader is one share of one standby.
type reader struct {
	cluster uint64
	share   int
}

// A lastRead says from where a reader may read next, since it may not have got its last answer.
type lastRead struct {
	from uint64
	at   time.Duration
}

type directory struct {
	sync.Mutex
	index.Directory
}

func newTap(c clock.Clock, room *atomic.Int64) *tap {
	return &tap{id: rand.Uint64() | 1, clock: c, room: room, readers: map[reader]lastRead{}, openedAt: c.Mono()}
}

// Stored implements partition.Tap.
func (t *tap) Stored(tenant string, series []model.Series, serials []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	b := t.scratch[:0]
	for i := range series {
		if s := &series[i]; serials[i] != 0 && len(s.Points)+len(s.Histograms) > 0 {
			b = append(binary.AppendUvarint(b, serials[i]), 0, 0, 0, 0)
			start := len(b)
			b = appendPoints(b, s.Points, s.Histograms)
			binary.LittleEndian.PutUint32(b[start-4:], uint32(len(b)-start))
		}
	}
	if t.scratch = b; len(b) == 0 || t.isClosed {
		return
	}
	last := t.segmentFor(len(tenant) + len(b) + 2*binary.MaxVarintLen32)
	last.records = codec.AppendBytes(codec.AppendString(last.records, tenant), b)
	t.end = last.from + uint64(len(last.records))
}

// segmentFor returns the last one, which has room for so many bytes.
func (t *tap) segmentFor(size int) *segment {
	if n := len(t.segments); n == 0 || cap(t.segments[n-1].records)-len(t.segments[n-1].records) < size {
		size = max(size, segmentBytes)
		for t.room.Add(-int64(size)); t.room.Load() < 0 && len(t.segments) > 0; {
			t.dropOldest()
		}
		t.segments = append(t.segments, segment{from: t.end, records: make([]byte, 0, size), at: t.clock.Mono()})
	}
	return &t.segments[len(t.segments)-1]
}

func (t *tap) dropOldest() {
	t.room.Add(int64(cap(t.segments[0].records)))
	t.segments[0], t.segments = segment{}, t.segments[1:]
}

// trim drops the points that no reader needs, and those beyond some age. It reports whether the tap is closed, as it is once it has no reader.
func (t *tap) trim(age time.Duration, closes bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, needed := t.clock.Mono(), t.end
	maps.DeleteFunc(t.readers, func(_ reader, last lastRead) bool { return now-last.at > awaitedFor })
	for _, last := range t.readers {
		// One that has lost its place gains nothing from the rest.
		if len(t.segments) > 0 && last.from >= t.segments[0].from {
			needed = min(needed, last.from)
		}
	}
	t.isClosed = t.isClosed || closes || (len(t.readers) == 0 && now-t.openedAt > tapTimeout)
	for len(t.segments) > 0 && (t.isClosed || (len(t.segments) > 1 && (t.segments[1].from <= needed || now-t.segments[1].at > age))) {
		t.dropOldest()
	}
	return t.isClosed
}

// since returns the records from a position on, and the position after them. It reports false if some are gone.
func (t *tap) since(by reader, from uint64) (records [][]byte, end uint64, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	ok = from == t.end
	for _, s := range t.segments {
		if skipped := from - min(from, s.from); skipped < uint64(len(s.records)) {
			ok = ok || s.from <= from
			records = append(records, slices.Clip(s.records[skipped:]))
		}
	}
	if !ok {
		from = t.end
	}
	t.readers[by] = lastRead{from, t.clock.Mono()}
	return records, t.end, ok && !t.isClosed
}

// A labeller finds the labels of a replica's series.
type labeller interface {
	IndexOf(tenant string) (index.View, bool)
}

// read adds a scope's points from a position on to a page, until that is full. It reports false if some are gone, or
// their series have left memory. The caller must then go on from end.
func (t *tap) read(from uint64, p model.Partition, sh labeller, of *scope, to *page) (next, end uint64, ok bool) {
	all, end, ok := t.since(reader{of.Standby, of.Share}, from)
	var labels model.Labels
	for _, records := range all {
		for r := codec.NewReader(records); ok && r.Len() > 0; {
			if to.isFull() {
				return from, end, true
			}
			before := r.Len()
			if tenant, series := string(r.Bytes()), r.Bytes(); of.takesPoints(tenant) {
				ok = t.label(tenant, series, p, sh, &labels, to)
			}
			from += uint64(before - r.Len())
		}
	}
	return from, end, ok
}

func (t *tap) label(tenant string, series []byte, p model.Partition, sh labeller, labels *model.Labels, to *page) bool {
	view, ok := sh.IndexOf(tenant)
	if !ok {
		return false
	}
	defer view.Close()
	found, ok := t.directories.Load(tenant)
	if !ok {
		found, _ = t.directories.LoadOrStore(tenant, new(directory))
	}
	d := found.(*directory)
	d.Lock()
	defer d.Unlock()
	for r := codec.NewReader(series); r.Len() > 0; {
		doc, ok := d.Find(view, p, r.Uvarint())
		if !ok {
			return false
		}
		*labels = view.Labels((*labels)[:0], doc)
		to.add(tenant, *labels, r.Take(int(r.Uint32())))
	}
	return true
}
