// Package wal is a write-ahead log: one endless stream of checksummed records,
// kept in segment files and trimmed from its old end.
//
// Records are written in batches, each with one write and one sync. After a
// crash a batch is there whole or not at all. A batch is written only once the
// one before it is durable, so a bad batch with another behind it is damage,
// and only a bad last batch is a torn write.
//
// A record's place in the stream is fixed when it is added to its batch, before
// any I/O, so the caller may fill one batch while another is being written.
// docs/formats/wal.md has the layout.
package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/harborlight/tidemark/internal/vfs"
)

// Offset is a place in the stream. It grows for as long as the disk lives.
type Offset uint64

// Ref says where a record is.
type Ref struct {
	At   Offset
	Size uint32 // zero in the Ref to nothing
}

var (
	// ErrDamaged says that bytes which were once synced no longer check out.
	ErrDamaged = errors.New("the write-ahead log is damaged")
	// ErrTrimmed says that a record's segment is gone.
	ErrTrimmed = errors.New("the record has been trimmed from the write-ahead log")
	// ErrNoRoom says that Write or Trim found the disk full or no file descriptor free, and may be tried again.
	ErrNoRoom = errors.New("no room for the write-ahead log")
)

// Log is an open write-ahead log. One Write, one Trim and any number of Reads
// may run at a time.
type Log struct {
	fs vfs.FS

	mu       sync.RWMutex
	segments []segment

	// removalUnsynced says that Trim has deleted a segment, and has yet to sync the folder.
	removalUnsynced bool
}

type segment struct {
	start Offset
	file  vfs.File
}

func segmentName(start Offset) string { return fmt.Sprintf("%016x.wal", uint64(start)) }

// Write makes a batch durable. After ErrNoRoom the same batch may be written
// again; after any other error, nothing may.
func (l *Log) Write(b *Batch) error {
	file, err := l.fileFor(b)
	if err == nil {
		var n int
		n, err = file.Write(b.seal()[b.written:])
		b.written += n
	}
	if vfs.IsFull(err) || vfs.IsOutOfFiles(err) {
		return fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	if err != nil {
		return fmt.Errorf("writing the write-ahead log: %w", err)
	}
	err = file.Sync()
	if err == nil && b.opensSegment {
		err = l.fs.SyncDir(".")
	}
	if vfs.IsOutOfFiles(err) { // The folder could not be opened, so no sync has failed.
		return fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	if err != nil {
		return fmt.Errorf("syncing the write-ahead log: %w", err)
	}
	return nil
}

func (l *Log) fileFor(b *Batch) (vfs.File, error) {
	l.mu.RLock()
	last := l.segments[len(l.segments)-1]
	l.mu.RUnlock()
	if !b.opensSegment || last.start == b.start {
		return last.file, nil
	}
	return l.create(b.start)
}

func (l *Log) create(start Offset) (vfs.File, error) {
	file, err := l.fs.Create(segmentName(start))
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, segment{start, file})
	return file, nil
}

// Read returns a record whose batch has been written.
func (l *Log) Read(ref Ref) ([]byte, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range slices.Backward(l.segments) {
		if s.start > ref.At {
			continue
		}
		framed := make([]byte, ref.Size)
		if n, err := s.file.ReadAt(framed, int64(ref.At-s.start)); n < len(framed) {
			return nil, s.readError(err)
		}
		record, rest, ok := cutRecord(framed, ref.At)
		if !ok || len(rest) > 0 {
			return nil, damagedAt(s.start, ref.At)
		}
		return record, nil
	}
	return nil, ErrTrimmed
}

func damagedAt(segment, at Offset) error {
	return fmt.Errorf("%w: bad checksum in %s at byte %d", ErrDamaged, segmentName(segment), at-segment)
}

// Trim deletes the segments that end at or before an offset, oldest first, so
// that a crash leaves no gap. It keeps the last segment.
func (l *Log) Trim(before Offset) error {
	for {
		if err := l.syncRemoval(); err != nil {
			return err
		}
		l.mu.Lock()
		if len(l.segments) < 2 || l.segments[1].start > before {
			l.mu.Unlock()
			return nil
		}
		oldest := l.segments[0]
		l.segments = l.segments[1:]
		l.mu.Unlock()
		l.removalUnsynced = true
		if err := errors.Join(oldest.file.Close(), l.fs.Remove(segmentName(oldest.start))); err != nil {
			return fmt.Errorf("trimming the write-ahead log: %w", err)
		}
	}
}

func (l *Log) syncRemoval() error {
	if !l.removalUnsynced {
		return nil
	}
	err := l.fs.SyncDir(".")
	if vfs.IsOutOfFiles(err) { // The folder could not be opened, so no sync has failed.
		return fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	if err != nil {
		return fmt.Errorf("trimming the write-ahead log: %w", err)
	}
	l.removalUnsynced = false
	return nil
}

// Segments returns where each segment starts, oldest first.
func (l *Log) Segments() []Offset {
	l.mu.RLock()
	defer l.mu.RUnlock()
	starts := make([]Offset, len(l.segments))
	for i, s := range l.segments {
		starts[i] = s.start
	}
	return starts
}

// Close releases the files. All that was written is already durable.
func (l *Log) Close() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	l.segments = nil
	return err
}

// readError counts a sector that cannot be read as damage. That is also how ZFS and Btrfs report a wrong checksum.
func (s segment) readError(err error) error {
	if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return fmt.Errorf("reading %s: %w", segmentName(s.start), err)
}
