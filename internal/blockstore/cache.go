package blockstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/harborlight/tidemark/internal/bucket"
)

const (
	// pieceBytes is about what a bucket sends in the time that it takes to begin an answer.
	pieceBytes = 1 << 20
	maxFetches = 64
	// MinCacheBytes is the smallest cache.
	MinCacheBytes = maxFetches * pieceBytes
	// A small block is one short piece. The cache has room for maxShortPieces beyond the whole ones that would fill it,
	// which bounds the memory that it takes to know them.
	maxShortPieces = 32 << 10
	diskBlockBytes = 4 << 10

	// A reader waits until the bucket has sent this node nothing for maxWait. Once the bucket has failed one, the others do not wait at all
	// until it answers promptly or failFastFor has passed, so that queries do not pile up behind it.
	maxWait     = 3 * time.Second
	failFastFor = 10 * time.Second
)

type pieceID struct {
	block *Block
	index int64
	// isSlice says that it is only a part of a piece, and that index counts those. See slices.go.
	isSlice bool
}

func (id pieceID) bounds() (offset, length int64) {
	length = pieceBytes
	if id.isSlice {
		length = sliceBytes
	}
	offset = id.index * length
	return offset, min(length, id.block.Size-offset)
}

// diskBytes is what a cached piece takes of the disk.
func (id pieceID) diskBytes() int64 {
	_, length := id.bounds()
	return (length + diskBlockBytes - 1) / diskBlockBytes * diskBlockBytes
}

// A Miss is the error of a read that needs a piece that is not in the cache. It matches ErrUnavailable.
type Miss struct{ piece pieceID }

func (m *Miss) Error() string { return "block " + m.piece.block.Name + " is not in the cache" }
func (m *Miss) Unwrap() error { return ErrUnavailable }

// readAcross fills p from the pieces that it spans.
func (b *Block) readAcross(p []byte, offset int64, read func(id pieceID, p []byte, offset int64) error) (int, error) {
	for done := 0; done < len(p); {
		at := offset + int64(done)
		if at < 0 || at >= b.Size {
			return done, io.EOF
		}
		id := pieceID{block: b, index: at / pieceBytes}
		start, length := id.bounds()
		n := int(min(int64(len(p)-done), start+length-at))
		if err := read(id, p[done:done+n], at-start); err != nil {
			return done, err
		}
		done += n
	}
	return len(p), nil
}

func (b *Block) readPieces(p []byte, offset int64) (int, error) {
	return b.readAcross(p, offset, b.store.readPiece)
}

func (s *Store) readPiece(id pieceID, p []byte, offset int64) error {
	f, ok := s.pieces.Get(id)
	if !ok {
		return s.loose.read(id, p, offset, s.cfg.Clock.Mono())
	}
	n, err := f.ReadAt(p, offset)
	switch {
	case n == len(p):
		return nil
	case f.discarded.Load():
		return &Miss{id}
	}
	s.pieces.Remove(id)
	return fmt.Errorf("%w: reading the cache: %v", ErrUnavailable, err)
}

// ReadFetching is ReadAt, but has each piece that it misses fetched, and goes on from there. So it needs only one in the cache at a time.
func (b *Block) ReadFetching(p []byte, offset int64, fetch func(*Miss) error) (int, error) {
	for done := 0; ; {
		n, err := b.ReadAt(p[done:], offset+int64(done))
		done += n
		miss, missed := errors.AsType[*Miss](err)
		if !missed {
			return done, err
		}
		if err := fetch(miss); err != nil {
			return done, err
		}
	}
}

// DropPieces empties the cache of this block, so that pieces that have turned out to be damaged are fetched again.
func (b *Block) DropPieces() {
	for i := int64(0); i*pieceBytes < b.Size; i++ {
		b.store.dropPiece(pieceID{block: b, index: i})
	}
}

// A fetch is one piece on its way from the bucket. It outlasts the readers that wait for it.
type fetch struct {
	began time.Duration
	done  chan struct{}
	err   error
}

// Fetch brings the pieces that some reads have missed into the cache, all at once. It fails
// with ErrUnavailable if the bucket fails, or sends nothing for a few seconds.
func (s *Store) Fetch(ctx context.Context, misses []*Miss) error {
	began := s.cfg.Clock.Mono()
	if int64(began) < s.failFastUntil.Load() && len(misses) > 0 {
		select {
		case s.fetches <- struct{}{}:
			s.startFetch(misses[0].piece) // This finds out when the bucket is back.
		default:
		}
		return fmt.Errorf("%w: the bucket has just failed another read", ErrUnavailable)
	}
	timeout := time.NewTimer(maxWait)
	defer timeout.Stop()
	var pending []*fetch
	for len(misses) > 0 || len(pending) > 0 {
		// A nil channel disables its case.
		var start chan struct{}
		var done chan struct{}
		if len(misses) > 0 {
			start = s.fetches
		}
		if len(pending) > 0 {
			done = pending[0].done
		}
		select {
		case start <- struct{}{}:
			pending = append(pending, s.startFetch(misses[0].piece))
			misses = misses[1:]
		case <-done:
			// A fetch that began earlier may have met an outage that is over. The caller will miss that piece again.
			if err := pending[0].err; err != nil && pending[0].began >= began {
				if errors.Is(err, ErrNotInBucket) {
					return fmt.Errorf("%w: %w", ErrUnavailable, err)
				}
				return fmt.Errorf("%w: %v", ErrUnavailable, err)
			}
			pending = pending[1:]
			timeout.Reset(maxWait)
		case <-timeout.C:
			// The fetches share the link, so none may end until nearly all do.
			if silence := time.Since(s.opened) - time.Duration(s.heardAt.Load()); silence < maxWait {
				timeout.Reset(maxWait - silence)
				continue
			}
			s.failFast(s.cfg.Clock.Mono())
			return fmt.Errorf("%w: the bucket is not answering", ErrUnavailable)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (s *Store) failFast(from time.Duration) {
	s.failFastUntil.Store(max(s.failFastUntil.Load(), int64(from+failFastFor)))
}

// HasJustFailed reports whether the bucket has failed its last reader, within about a minute.
func (s *Store) HasJustFailed() bool {
	until := s.failFastUntil.Load()
	return until != 0 && s.cfg.Clock.Mono() < time.Duration(until)+time.Minute
}

// startFetch takes over an element of s.fetches. If the piece is on its way already, it returns that fetch.
func (s *Store) startFetch(id pieceID) *fetch {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.fetching[id]; f != nil {
		<-s.fetches
		return f
	}
	f := &fetch{began: s.cfg.Clock.Mono(), done: make(chan struct{})}
	s.fetching[id] = f
	go func() {
		f.err = s.fetchPiece(id, f.began)
		s.mu.Lock()
		delete(s.fetching, id)
		s.mu.Unlock()
		<-s.fetches
		close(f.done)
	}()
	return f
}

func (s *Store) fetchPiece(id pieceID, began time.Duration) error {
	if s.pieces.Contains(id) || s.loose.has(id) {
		return nil
	}
	offset, length := id.bounds()
	data, err := id.block.readBucketTelling(s.running, offset, length, func() {
		if s.cfg.Clock.Mono()-began < maxWait {
			s.failFastUntil.Store(0)
		}
	})
	// What is wrong with one object is no fault of the bucket's, and must cost no other reader anything. A replica that is
	// behind may ask for one that has been replaced, and a store refuses one that it has archived.
	switch {
	case err == nil:
		s.keep(id, data)
	case showsLoss(err):
		return fmt.Errorf("%w: %s is missing or cut short: %v", ErrNotInBucket, id.block.Name, err)
	case !bucket.MayHideAbsence(err):
		s.failFast(began)
	}
	return err
}
