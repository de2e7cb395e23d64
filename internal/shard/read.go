package shard

import (
	"errors"
	"io/fs"
	"math"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/chunk"
	"github.com/harborlight/tidemark/internal/shard/chunkfile"
	"github.com/harborlight/tidemark/internal/shard/head"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// Samples is one series' points, in order of time. No timestamp is in both T and
// Histograms. The histograms' Data may be kept.
type Samples struct {
	T          []int64
	V          []float64
	Histograms []model.Histogram
	// Room, if set, is told how many bytes a large series has come to take as it is read, and may forbid it.
	Room func(bytes int) error
}

// A reader holds the buffers for one Read. A goroutine that reads series after series
// gets the same one back from the pool, with the pages of the last series still in it.
type reader struct {
	points, recent chunk.Points
	streams        []byte
	ends           []int
	cursors        []table.Cursor
	key            chunkfile.Key
	meter          chunk.Meter
}

// Read replaces the contents of into with the points that series i has in the span.
func (set *Set) Read(i int, into *Samples) error { return set.ReadFrom(i, math.MinInt64, into) }

// ReadFrom is Read for the part of the span that begins at minT.
func (set *Set) ReadFrom(i int, minT int64, into *Samples) error {
	r := set.store.readers.Get().(*reader)
	defer set.store.putReader(r)
	r.meter = chunk.Meter{Room: into.Room}
	f := set.f
	l := set.latest(i)
	p := &r.points
	p.T = into.T[:0]
	p.V = into.V[:0]
	p.H = nil
	p.Meter = &r.meter
	minT = max(minT, f.shards[l.part].minT)
	err := r.readIncarnations(f, l, minT)
	if err != nil {
		p.T = p.T[:0]
		p.V = p.V[:0]
		p.H = nil
	}
	p.Normalize()
	p.Clip(minT, f.sel.MaxT)
	if f.sel.Latest && p.Len() > 1 {
		p.Keep(p.Len()-1, p.Len())
	}
	into.take(p)
	*p = chunk.Points{}
	return err
}

// maxPooledPoints keeps the buffers of the largest series out of the pools, where no query accounts for them.
const maxPooledPoints = 256 << 10

func (s *Store) putReader(r *reader) {
	r.meter = chunk.Meter{}
	if cap(r.recent.T) <= maxPooledPoints && cap(r.streams) <= chunk.LargeRead {
		s.readers.Put(r)
	}
}

// Trim readies s for a pool.
func (s *Samples) Trim() {
	s.Room = nil
	clear(s.Histograms[:cap(s.Histograms)])
	if cap(s.T)+cap(s.Histograms) > maxPooledPoints {
		*s = Samples{}
	}
}

func (s *Samples) take(p *chunk.Points) {
	s.T = p.T
	s.V = p.V
	s.Histograms = s.Histograms[:0]
	if len(p.H) == 0 {
		return
	}
	s.T, s.V = s.T[:0], s.V[:0]
	for i, data := range p.H {
		if data != nil {
			s.Histograms = append(s.Histograms, model.Histogram{T: p.T[i], Data: data})
		} else {
			s.T = append(s.T, p.T[i])
			s.V = append(s.V, p.V[i])
		}
	}
}

// readIncarnations appends the points of an incarnation and those before it, in the order of the log.
func (r *reader) readIncarnations(f *finder, l *incarnation, from int64) error {
	if l.earlier >= 0 {
		if err := r.readIncarnations(f, &f.incarnations[l.earlier], from); err != nil {
			return err
		}
	}
	p := &f.shards[l.part]
	for start := r.points.Len(); ; r.points.Keep(0, start) {
		list, err := r.readHeads(p.Shard, l)
		if err != nil {
			return err
		}
		minT, maxT := from, f.sel.MaxT
		if f.sel.Latest {
			for _, t := range r.recent.T {
				if t <= maxT {
					minT = max(minT, t)
				}
			}
		}
		err = r.readChunkFiles(list, p.tenant, l, minT, maxT)
		if err == nil {
			r.points.Add(&r.recent, 0, r.recent.Len())
			return nil
		} else if _, refused := errors.AsType[chunk.Refusal](err); refused {
			return err
		} else if !errors.Is(err, fs.ErrClosed) {
			return p.reportDamage(err)
		}
	}
}

// readHeads fills r.recent, and returns the chunk files that had all else at that moment.
func (r *reader) readHeads(sh *Shard, l *incarnation) ([]file, error) {
	r.streams = r.streams[:0]
	r.ends = r.ends[:0]
	sh.mu.RLock()
	closed := sh.closed
	list := sh.files[chunkFiles]
	if sh.table.HasKey(l.slot, l.key) {
		for _, g := range sh.heads {
			r.streams = g.Stream(r.streams, l.slot)
			r.ends = append(r.ends, len(r.streams))
		}
	}
	sh.mu.RUnlock()
	if closed {
		return nil, notOpen(sh.partition)
	}
	if err := r.meterHeads(); err != nil {
		return nil, err
	}
	r.recent.Reset()
	start := 0
	for _, end := range r.ends {
		head.Decode(&r.recent, r.streams[start:end])
		start = end
	}
	return list, nil
}

func (r *reader) readChunkFiles(list []file, tenant uint32, l *incarnation, minT, maxT int64) error {
	r.key = chunkfile.KeyOf(tenant, l.key)
	used := 0
	for i := range list {
		f := &list[i]
		if !f.overlaps(tenant, minT, maxT) {
			continue
		}
		used++
		if used > len(r.cursors) {
			r.cursors = append(r.cursors, table.Cursor{})
		}
		if f.serial < l.key.Serial() {
			continue
		}
		if err := chunkfile.Read(&r.points, &r.cursors[used-1], f.Table, r.key[:], minT, maxT); err != nil {
			return err
		}
	}
	return nil
}

// meterHeads accounts for decoding r.streams, unless they are too short to matter. A histogram is copied out of them.
func (r *reader) meterHeads() error {
	const shortStreams = 16 << 10
	if len(r.streams) <= shortStreams {
		return nil
	}
	return r.meter.Add(head.Count(r.streams), 2*len(r.streams))
}
