package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/multiraft/wal"
)

// A span of records between two marks is read all at once, so it is kept small.
const (
	spanRecords = 32
	spanBytes   = 256 << 10
)

// entryLog is one group's log, from base+1 to last. Only its tail is in memory.
//
// The rest is found in the write-ahead log, where each of the group's records
// points to the one before. Memory holds just a mark every so many records, from
// which a reader walks back.
type entryLog struct {
	base, last uint64
	terms      []termRun // the first covers base

	tail      []*pb.Entry // ends at last; holds at least all that is uncommitted
	tailBytes int64

	newest               wal.Ref
	marks                []mark
	durable              mark // of committed entries only, so it stays true
	unmarked, bytesSince int

	reread [][]*pb.Entry // runs brought back for followers that are catching up
	missed uint64        // where raft last asked for entries that are not in memory
}

type termRun struct{ from, term uint64 }

// A mark says that the entries before an index are in a record or its forerunners.
type mark struct {
	before uint64
	record wal.Ref
}

// reset empties the log, which goes on after the given entry.
func (l *entryLog) reset(index, term uint64) {
	*l = entryLog{base: index, last: index, terms: []termRun{{index, term}}, durable: mark{before: index + 1}}
}

func (l *entryLog) termAt(index uint64) uint64 {
	i := len(l.terms) - 1
	for l.terms[i].from > index {
		i--
	}
	return l.terms[i].term
}

func (l *entryLog) has(index, term uint64) bool {
	return index >= l.base && index <= l.last && l.termAt(index) == term
}

func (l *entryLog) tailStart() uint64 { return l.last + 1 - uint64(len(l.tail)) }

// from returns the entries from an index in the tail on.
func (l *entryLog) from(index uint64) []*pb.Entry { return slices.Clip(l.tail[index-l.tailStart():]) }

// cut removes the entries after index.
func (l *entryLog) cut(index uint64) {
	keep := len(l.tail) - min(len(l.tail), int(l.last-index))
	l.tailBytes -= sizeOf(l.tail[keep:])
	// Raft and running jobs may still hold parts of the array.
	l.tail = slices.Clip(l.tail[:keep])
	l.last = index
	for l.terms[len(l.terms)-1].from > index {
		l.terms = l.terms[:len(l.terms)-1]
	}
}

// extend notes one more entry, without its data.
func (l *entryLog) extend(term uint64) {
	l.last++
	if l.terms[len(l.terms)-1].term != term {
		l.terms = append(l.terms, termRun{l.last, term})
	}
}

func (l *entryLog) append(entries []*pb.Entry) {
	for _, e := range entries {
		l.extend(e.GetTerm())
	}
	l.tail = append(l.tail, entries...)
	l.tailBytes += sizeOf(entries)
}

// filed notes the record that holds the entries from first on.
func (l *entryLog) filed(first uint64, record wal.Ref, segment wal.Offset) {
	for i := len(l.marks) - 1; i >= 0 && l.marks[i].before > first; i-- {
		l.marks[i].before = first
	}
	if l.newest.Size > 0 && (l.newest.At < segment || l.unmarked >= spanRecords || l.bytesSince >= spanBytes) {
		l.marks = append(l.marks, mark{first, l.newest})
		l.unmarked, l.bytesSince = 0, 0
	}
	l.newest = record
	l.unmarked++
	l.bytesSince += int(record.Size)
}

// lastBefore returns the last entry that lies before the start of a segment.
func (l *entryLog) lastBefore(segment wal.Offset) uint64 {
	if l.newest.At < segment {
		return l.last
	}
	i, _ := slices.BinarySearchFunc(l.marks, segment, func(m mark, at wal.Offset) int { return cmp.Compare(m.record.At, at) })
	if i == 0 {
		return l.base
	}
	return max(l.base, l.marks[i-1].before-1)
}

// forget drops the entries up to a committed index for good.
func (l *entryLog) forget(index uint64) {
	l.base, l.reread = index, nil
	l.durable.before = max(l.durable.before, index+1)
	l.evict(index)
	l.marks = slices.DeleteFunc(l.marks, func(m mark) bool { return m.before <= index+1 })
	for len(l.terms) > 1 && l.terms[1].from <= index {
		l.terms = l.terms[1:]
	}
}

// evict drops the entries up to index from memory, as far as they can be read back.
func (l *entryLog) evict(index uint64) {
	index = min(index, l.durable.before-1)
	if start := l.tailStart(); index >= start {
		gone := int(index - start + 1)
		l.tailBytes -= sizeOf(l.tail[:gone])
		l.tail = append([]*pb.Entry(nil), l.tail[gone:]...)
	}
}

// route returns marks that lead to the evicted entries from an index on.
func (l *entryLog) route(from uint64) []mark {
	const most = 64
	i, _ := slices.BinarySearchFunc(l.marks, from+1, func(m mark, index uint64) int { return cmp.Compare(m.before, index) })
	var route []mark
	for ; i < len(l.marks) && l.marks[i].before < l.durable.before; i++ {
		route = append(route, l.marks[i])
		if len(route) == most {
			return route
		}
	}
	return append(route, l.durable)
}

// entrySize counts an entry's overhead too, so that small ones are bounded as well.
func entrySize(e *pb.Entry) int64 { return int64(len(e.Data)) + 32 }

func sizeOf(entries []*pb.Entry) (bytes int64) {
	for _, e := range entries {
		bytes += entrySize(e)
	}
	return bytes
}

// limit returns as many of the entries as fit, and at least one.
func limit(entries []*pb.Entry, bytes uint64) []*pb.Entry {
	var total uint64
	for i, e := range entries {
		total += uint64(entrySize(e))
		if i > 0 && total > bytes {
			return entries[:i:i]
		}
	}
	return slices.Clip(entries)
}

// storage shows a replica's log to raft. It never reads the disk.
type storage struct{ r *replica }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	r := s.r
	hard := &pb.HardState{Term: new(r.term), Vote: new(uint64(r.vote)), Commit: new(r.commit)}
	conf := &pb.ConfState{
		Voters: convert[uint64](r.members.Voters), Learners: convert[uint64](r.members.Learners),
		AutoLeave: new(false),
	}
	return hard, conf, nil
}

// Entries returns none if they are not in memory, at which raft sends an empty
// append. The replica then reads them back, and prods raft to ask again.
func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	l := &s.r.log
	if lo <= l.base {
		return nil, raft.ErrCompacted
	}
	if lo >= l.tailStart() {
		return limit(l.from(lo)[:hi-lo], maxSize), nil
	}
	for i, run := range l.reread {
		if skip := lo - run[0].GetIndex(); skip < uint64(len(run)) {
			entries := limit(run[skip:], maxSize)
			if int(skip)+len(entries) == len(run) {
				l.reread = slices.Delete(l.reread, i, i+1)
			}
			return entries, nil
		}
	}
	l.missed = lo
	return nil, nil
}

func (s storage) Term(index uint64) (uint64, error) {
	switch l := &s.r.log; {
	case index < l.base:
		return 0, raft.ErrCompacted
	case index > l.last:
		return 0, raft.ErrUnavailable
	default:
		return l.termAt(index), nil
	}
}

func (s storage) FirstIndex() (uint64, error) { return s.r.log.base + 1, nil }
func (s storage) LastIndex() (uint64, error)  { return s.r.log.last, nil }

// Snapshot gives raft none: a follower that is too far behind is told so, and
// fetches a checkpoint at its own pace.
func (storage) Snapshot() (*pb.Snapshot, error) { return nil, raft.ErrSnapshotTemporarilyUnavailable }

func convert[To, From ~uint64](ids []From) (converted []To) {
	for _, id := range ids {
		converted = append(converted, To(id))
	}
	return converted
}
