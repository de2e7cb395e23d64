package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/vfs"
)

// Visitor takes the records of a log being opened, in order, each with the
// start of its segment. It must not keep record.
type Visitor func(segment Offset, ref Ref, record []byte) error

// Recovery is what Open found.
type Recovery struct {
	End  Offset // where the next batch starts; it must open a segment
	Torn int64  // bytes of an unfinished last batch that were cut off
}

// Open reads and checks the whole log in fsys, cuts off a torn tail, and makes
// the rest durable. An empty folder is an empty log.
func Open(fsys vfs.FS, visit Visitor) (*Log, Recovery, error) {
	l := &Log{fs: fsys}
	found, err := l.recover(visit)
	if err != nil {
		return nil, found, errors.Join(err, l.Close())
	}
	return l, found, nil
}

// Scan reads and checks the whole log as Open does, but changes nothing.
func Scan(fsys vfs.FS, visit Visitor) error {
	l := &Log{fs: fsys}
	_, err := l.scan(&scanner{visit: visit})
	return errors.Join(err, l.Close())
}

// scan opens every segment, and visits its records.
func (l *Log) scan(s *scanner) (found Recovery, err error) {
	starts, err := listSegments(l.fs)
	if err != nil {
		return found, err
	}
	for i, start := range starts {
		if i > 0 && (start != found.End || found.Torn > 0) {
			return found, fmt.Errorf("%w: %s has no good data from byte %d on, yet is followed by %s",
				ErrDamaged, segmentName(starts[i-1]), found.End-starts[i-1], segmentName(start))
		}
		file, err := l.fs.Open(segmentName(start))
		if err != nil {
			return found, err
		}
		l.segments = append(l.segments, segment{start, file})
		found.End, found.Torn, err = s.scan(segment{start, file})
		if err != nil {
			return found, err
		}
	}
	return found, nil
}

func (l *Log) recover(visit Visitor) (Recovery, error) {
	s := &scanner{visit: visit}
	found, err := l.scan(s)
	if err != nil {
		return found, err
	}
	// The last process may have ended because this batch could not be synced. It was then read from the cache, and
	// no sync would write it. No earlier batch can be in that state, since nothing is written after a failed sync.
	if last := &s.last; last.header != [batchHeader]byte{} {
		if err := l.fs.Rewrite(segmentName(last.segment), last.at, slices.Concat(last.header[:], last.records)); err != nil {
			return found, fmt.Errorf("writing the last batch of the write-ahead log again: %w", err)
		}
	}
	if len(l.segments) > 0 {
		if err := l.syncLastSegment(found.End); err != nil {
			return found, err
		}
	}
	if len(l.segments) == 0 {
		if _, err := l.create(found.End); err != nil {
			return found, err
		}
	}
	return found, l.fs.SyncDir(".")
}

// syncLastSegment syncs the good part of the last segment, which a process may have
// died before syncing. It forgets an empty one, so that it is made anew.
func (l *Log) syncLastSegment(end Offset) error {
	last := l.segments[len(l.segments)-1]
	if err := l.fs.Truncate(segmentName(last.start), int64(end-last.start)); err != nil || end > last.start {
		return err
	}
	l.segments = l.segments[:len(l.segments)-1]
	return last.file.Close()
}

func listSegments(fsys vfs.FS) ([]Offset, error) {
	names, err := fsys.List(".")
	var starts []Offset
	for _, name := range names {
		start, err := strconv.ParseUint(strings.TrimSuffix(name, ".wal"), 16, 64)
		if err == nil && name == segmentName(Offset(start)) {
			starts = append(starts, Offset(start))
		}
	}
	return starts, err
}

type scanner struct {
	visit Visitor
	buf   []byte
	refs  []Ref
	last  checkedBatch
}

// A checkedBatch is a batch's bytes as they were when they passed their checksums. Reading them again might give others.
type checkedBatch struct {
	segment Offset
	at      int64 // in the segment's file
	header  [batchHeader]byte
	records []byte
}

// scan visits a segment's good batches. It returns where they end, and how
// many bytes that could be a torn batch follow.
func (s *scanner) scan(seg segment) (end Offset, torn int64, err error) {
	size, err := seg.file.Size()
	if err != nil {
		return 0, 0, err
	}
	for at := int64(0); at < size; {
		length, good, err := s.batch(seg, at, size)
		if err != nil {
			return 0, 0, err
		}
		if !good {
			if followed, err := s.anyBatch(seg, at+length, size); err != nil {
				return 0, 0, err
			} else if followed {
				return 0, 0, damagedAt(seg.start, seg.start+Offset(at))
			}
			return seg.start + Offset(at), size - at, nil
		}
		at += length
	}
	return seg.start + Offset(size), 0, nil
}

// batch visits the batch at a file position if all of it is good. Its length
// is 1 if even the header is bad.
func (s *scanner) batch(seg segment, at, size int64) (length int64, good bool, err error) {
	header, err := s.read(seg, at, min(batchHeader, size-at))
	if err != nil {
		return 0, false, err
	}
	start := seg.start + Offset(at)
	length, ok := batchLength(header, start)
	switch {
	case !ok:
		return 1, false, nil
	case header[3] != version:
		return 0, false, fmt.Errorf("%s: %w", segmentName(seg.start), &codec.VersionError{Got: int(header[3]), Want: version})
	case at+batchHeader+length > size:
		return size - at, false, nil
	}
	checked := checkedBatch{segment: seg.start, at: at, header: [batchHeader]byte(header)}
	data, err := s.read(seg, at+batchHeader, length)
	if err != nil {
		return 0, false, err
	}
	start = start + batchHeader
	length = length + batchHeader
	s.refs = s.refs[:0]
	for rest := data; len(rest) > 0; {
		ref := Ref{At: start + Offset(len(data)-len(rest)), Size: uint32(len(rest))}
		_, rest, ok = cutRecord(rest, ref.At)
		if !ok {
			return length, false, nil
		}
		ref.Size -= uint32(len(rest))
		s.refs = append(s.refs, ref)
	}
	for _, ref := range s.refs {
		if err := s.visit(seg.start, ref, data[ref.At-start:][recordHeader:ref.Size]); err != nil {
			return 0, false, err
		}
	}
	// The two buffers change places, which saves copying every batch.
	checked.records, s.buf = data, s.last.records
	s.last = checked
	return length, true, nil
}

// anyBatch reports whether a good batch header lies anywhere from a file position on.
func (s *scanner) anyBatch(seg segment, from, size int64) (bool, error) {
	data, err := s.read(seg, from, size-from)
	if err != nil {
		return false, err
	}
	for i := 0; ; i++ {
		skip := bytes.Index(data[i:], []byte(magic))
		if skip < 0 {
			return false, nil
		}
		i += skip
		if _, ok := batchLength(data[i:], seg.start+Offset(from)+Offset(i)); ok {
			return true, nil
		}
	}
}

func (s *scanner) read(seg segment, at, length int64) ([]byte, error) {
	s.buf = slices.Grow(s.buf[:0], int(length))[:length]
	if n, err := seg.file.ReadAt(s.buf, at); n < len(s.buf) {
		return nil, seg.readError(err)
	}
	return s.buf, nil
}
