package regions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/shard"
)

// This file has how a node reads stored points for a standby.

const (
	// copyTimeout is how long one page of stored points may take, which may have to come from the bucket. A reading whose next page
	// nobody has asked for in as long is given up.
	copyTimeout = time.Minute
	// mostReadings bounds those under way on a node. It has room for all of one standby's.
	mostReadings = 48
	// pointsAtOnce cuts up a long series.
	pointsAtOnce = 4 << 10
	// bytesPerSeries is what a selected series takes beside its labels. Most selections fit into smallSelection.
	bytesPerSeries, smallSelection = 160, 512 << 10
)

// A reading sends the stored points that one copyRequest wants, a page at a time.
type reading struct {
	pages  chan readPage
	cancel context.CancelFunc
	// The Source's lock guards these. isAsked says that a request waits for the next page.
	next    uint64
	askedAt time.Duration
	isAsked bool
}

type readPage struct {
	points []byte
	done   int
	isLast bool
	err    error
}

func (s *Source) serveCopy(ctx context.Context, r copyRequest) ([]byte, error) {
	from, err := s.readingFor(&r)
	if err != nil {
		return nil, err
	}
	p := readPage{isLast: true}
	if !r.Abandons {
		select {
		case p = <-from.pages:
		case <-ctx.Done():
			p.err = ctx.Err()
		}
	}
	s.mu.Lock()
	if from.isAsked, from.askedAt = false, s.cfg.Clock.Mono(); p.isLast {
		delete(s.readings, r.Cursor.Tap)
		from.cancel()
	}
	s.mu.Unlock()
	if p.err != nil {
		return nil, fmt.Errorf("partition %d: %w", r.Partition, p.err)
	}
	return pack(copyAnswer{Cursor: cursor{Node: s.cfg.Network.Self(), Tap: r.Cursor.Tap, Next: r.Cursor.Next + 1}, Done: p.done}, p.points)
}

// readingFor finds or begins one, and sets the request's cursor to it. No page is given out twice, so a request that a proxy repeats fails.
func (s *Source) readingFor(r *copyRequest) (*reading, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(r.Wanted) > 0 {
		if len(s.readings) >= mostReadings {
			return nil, errors.New("the node is busy with other copies")
		}
		ctx, cancel := context.WithCancel(context.Background())
		begun := &reading{pages: make(chan readPage), cancel: cancel}
		r.Cursor = cursor{Tap: rand.Uint64()}
		s.readings[r.Cursor.Tap] = begun
		go s.read(ctx, *r, begun.pages)
	}
	found := s.readings[r.Cursor.Tap]
	if found == nil || found.next != r.Cursor.Next {
		return nil, errors.New("the copy was interrupted")
	}
	found.next, found.isAsked = found.next+1, true
	return found, nil
}

// A pageWriter sends each page as it fills, and waits until that has been taken.
type pageWriter struct {
	page
	to   chan<- readPage
	done int
}

func (w *pageWriter) send(ctx context.Context, isLast bool, err error) {
	select {
	case w.to <- readPage{w.take(), w.done, isLast, err}:
	case <-ctx.Done():
	}
}

func (s *Source) read(ctx context.Context, request copyRequest, pages chan<- readPage) {
	w := &pageWriter{to: pages}
	w.room = min(max(cmp.Or(request.Bytes, pageBytes), leastPageBytes), s.cfg.copyBytes())
	w.send(ctx, true, crashguard.Catch(func() error {
		r, ok := s.cfg.Replicas.Get(request.Partition)
		if !ok {
			return multiraft.ErrNoReplica
		} else if err := errors.Join(s.catchUp(ctx, r), s.cfg.Catalog.Sync(ctx)); err != nil {
			return err
		}
		for _, one := range request.Wanted {
			if err := s.readTenant(ctx, r, one, w); err != nil {
				return err
			}
			w.done++
		}
		return nil
	}))
}

func (s *Source) readTenant(ctx context.Context, r *partition.Replica, w wanted, to *pageWriter) error {
	t, ok := s.cfg.Catalog.Tenant(w.Tenant)
	if !ok || t.Generation != w.Generation {
		return fmt.Errorf("tenant %s has been deleted", w.Tenant)
	}
	sel := shard.Selection{
		Tenant: t.ID, Partitions: []model.Partition{r.ID()}, MinT: math.MinInt64, MaxT: math.MaxInt64,
		KeepTallies: true, ReplicaLabel: t.Settings.HAReplicaLabel,
	}
	selectors := [][]*labels.Matcher{nil}
	if w.Deletion != nil {
		d, err := shard.DecodeDeletion(w.Deletion)
		if err != nil {
			return err
		}
		selectors, sel.MinT, sel.MaxT = d.Selectors, d.MinT, d.MaxT
	} else if 0 < w.Since && w.Since <= r.Watermark().Heard() { // Otherwise the date has been set back.
		sel.MinT = r.Shard().OldestWrittenSince(t.ID, w.Since)
	}
	for _, sel.Matchers = range selectors {
		err := inSlices(smallSelection, max(s.cfg.Memory.Queries.Most()/4, smallSelection), func(part slice, bytes int64) error {
			return s.readSlice(ctx, sel, part, bytes, to)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// A slice has the series whose IDs hash to a range, whose end is not included.
type slice struct{ from, to uint64 }

const slicePlaces = 1 << 32

func (s slice) has(id model.SeriesID) bool {
	place := id.Pair().Hash() % slicePlaces
	return s.from <= place && place < s.to
}

var errSliceTooLarge = errors.New("the series do not fit into the memory that a copy may use")

// inSlices calls read for slices that together have every series once. It first tries all of them in a few bytes. Whenever read
// finds a slice too large for the most, which it must do before it has sent any of it, the slices get narrower.
func inSlices(few, most int64, read func(part slice, bytes int64) error) error {
	if err := read(slice{0, slicePlaces}, few); !errors.Is(err, errSliceTooLarge) {
		return err
	}
	for from, width := uint64(0), uint64(slicePlaces); from < slicePlaces; {
		switch err := read(slice{from, from + width}, most); {
		case err == nil:
			from += width
		case errors.Is(err, errSliceTooLarge) && width > 1:
			width /= 2
		default:
			return err
		}
	}
	return nil
}

// readSlice sends a slice of a selection's series, if they fit into so many bytes.
func (s *Source) readSlice(ctx context.Context, sel shard.Selection, part slice, bytes int64, to *pageWriter) error {
	const pagesAtOnce = 3 // One is being filled, and the last is there as it is compressed and as it is sent.
	waiting, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	forPages := pagesAtOnce * int64(to.room)
	taken, give, err := takeMemory(waiting, s.cfg.Memory.Queries, budget.Holder{Tenant: sel.Tenant, Backfill: true}, bytes+forPages)
	if err != nil {
		return err
	}
	defer give()
	bytes = max(taken-forPages, smallSelection) // A node that is nearly full gives less.
	sel.MaxSeries = int(bytes / 2 / bytesPerSeries)
	left := bytes/2 + shard.BytesPerSelected*int64(sel.MaxSeries) // Half is for labels.
	set, err := s.cfg.Store.SelectStored(ctx, sel, budget.PayerFunc(func(n int64) error {
		if left -= n; left < 0 {
			return errSliceTooLarge
		}
		return nil
	}), part.has)
	if errors.Is(err, shard.ErrTooManySeries) {
		return errSliceTooLarge
	} else if err != nil {
		return err
	}
	defer set.Close()
	left = math.MaxInt64 // It is too late to narrow the slice.
	return to.addSet(ctx, sel.Tenant, set)
}

func (w *pageWriter) addSet(ctx context.Context, id string, set *shard.Set) error {
	var (
		samples shard.Samples
		points  []model.Point
		ls      model.Labels
		encoded []byte
	)
	add := func(points []model.Point, histograms []model.Histogram) {
		encoded = appendPoints(encoded[:0], points, histograms)
		if w.add(id, ls, encoded); w.isFull() {
			w.send(ctx, false, nil)
		}
	}
	for from, i := range backup.StoredSeries(set) {
		if err := errors.Join(from.Read(ctx, i, &samples), ctx.Err()); err != nil {
			return err
		}
		ls = from.StoredLabels(i, ls)
		for at := 0; at < len(samples.T); at += pointsAtOnce {
			points = points[:0]
			for i, t := range samples.T[at:min(at+pointsAtOnce, len(samples.T))] {
				points = append(points, model.Point{T: t, V: samples.V[at+i]})
			}
			add(points, nil)
		}
		for some := range slices.Chunk(samples.Histograms, pointsAtOnce/16) {
			add(nil, some)
		}
	}
	return nil
}
