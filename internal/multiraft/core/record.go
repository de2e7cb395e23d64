package core

import (
	"encoding/binary"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/multiraft/wal"
	"github.com/harborlight/tidemark/internal/rpc"
)

// The kinds of record in the WAL; see docs/formats/wal.md. Records are encoded by hand because every point
// passes through them: they are appended in place to the group commit's buffer, and read without copying.
const (
	recordEntries byte = 1 + iota
	recordState
	recordSyncSeq
)

// entriesRecord replaces a group's log from an index on. Its entries follow it.
type entriesRecord struct {
	group           Group
	commit          uint64
	previous        wal.Ref
	first, prevTerm uint64
}

func (e entriesRecord) append(b []byte, entries []*pb.Entry) []byte {
	b = codec.AppendUvarints(append(b, recordEntries), uint64(e.group), e.commit,
		uint64(e.previous.At), uint64(e.previous.Size), e.first, e.prevTerm)
	return appendEntries(b, entries)
}

func readEntriesRecord(r *codec.Reader) entriesRecord {
	e := entriesRecord{
		group: Group(r.Uvarint()), commit: r.Uvarint(),
		previous: wal.Ref{At: wal.Offset(r.Uvarint()), Size: uint32(r.Uvarint())},
		first:    r.Uvarint(), prevTerm: r.Uvarint(),
	}
	if e.first == 0 {
		r.Fail("entries from index 0")
	}
	return e
}

// stateRecord is all of a replica but its entries. If the log so far does not
// end at the entry that it names, the log starts afresh there. A replica that
// has been deleted ends at index 0.
type stateRecord struct {
	group          Group
	term           uint64
	vote           rpc.NodeID
	commit         uint64
	last, lastTerm uint64
	members        quorum.Members
}

func (s stateRecord) append(b []byte) []byte {
	b = codec.AppendUvarints(append(b, recordState), uint64(s.group), s.term, uint64(s.vote), s.commit, s.last, s.lastTerm)
	return quorum.AppendMembers(b, s.members)
}

func readStateRecord(r *codec.Reader) stateRecord {
	s := stateRecord{
		group: Group(r.Uvarint()), term: r.Uvarint(), vote: rpc.NodeID(r.Uvarint()),
		commit: r.Uvarint(), last: r.Uvarint(), lastTerm: r.Uvarint(), members: quorum.ReadMembers(r),
	}
	if s.commit > s.last {
		r.Fail("committed to %d, but ends at %d", s.commit, s.last)
	}
	return s
}

// syncSeqRecord stores this node's sync sequence number, or a peer's. See peerState.
type syncSeqRecord struct {
	node            rpc.NodeID
	bootID, syncSeq uint64
}

func (p syncSeqRecord) append(b []byte) []byte {
	return codec.AppendUvarints(append(b, recordSyncSeq), uint64(p.node), p.bootID, p.syncSeq)
}

func readSyncSeqRecord(r *codec.Reader) syncSeqRecord {
	return syncSeqRecord{node: rpc.NodeID(r.Uvarint()), bootID: r.Uvarint(), syncSeq: r.Uvarint()}
}

func appendEntries(b []byte, entries []*pb.Entry) []byte {
	b = codec.AppendCount(b, len(entries))
	for _, e := range entries {
		b = binary.AppendUvarint(b, e.GetTerm())
		b = codec.AppendBool(b, e.GetType() == pb.EntryConfChange)
		b = codec.AppendBytes(codec.Double(b, len(e.Data)), e.Data)
	}
	return b
}

const minEntryBytes = 3

func readEntry(r *codec.Reader) (term uint64, changesMembers bool, data []byte) {
	return r.Uvarint(), r.Bool(), r.Bytes()
}

// readEntries returns entries whose data are parts of the reader's input.
func readEntries(r *codec.Reader, first uint64) []*pb.Entry {
	count := r.Count(minEntryBytes)
	if count == 0 {
		return nil
	}
	entries := make([]*pb.Entry, count)
	slab := make([]struct {
		pb.Entry
		term, index uint64
	}, count)
	for i := range slab {
		e := &slab[i]
		var changesMembers bool
		e.term, changesMembers, e.Data = readEntry(r)
		if changesMembers {
			e.Type = pb.EntryConfChange.Enum()
		}
		e.index = first + uint64(i)
		e.Term = &e.term
		e.Index = &e.index
		entries[i] = &e.Entry
	}
	return entries
}

// readBack reads the entries from an index on from the WAL, span by span, until it has about the given
// size. It is safe on any goroutine.
func readBack(log *wal.Log, marks []walMark, from uint64, bytes int64) ([]*pb.Entry, error) {
	var entries []*pb.Entry
	for _, m := range marks {
		span, err := readSpan(log, m, from+uint64(len(entries)))
		if err != nil {
			return nil, err
		}
		entries = append(entries, span...)
		bytes -= sizeOf(span)
		if bytes <= 0 {
			break
		}
	}
	return entries, nil
}

// readSpan walks back from a mark to an index. Where records overlap, the later wins.
func readSpan(log *wal.Log, m walMark, from uint64) ([]*pb.Entry, error) {
	var reversed []*pb.Entry
	for m.before > from {
		data, err := log.Read(m.record)
		if err != nil {
			return nil, err
		}
		r := codec.NewReader(data)
		r.Version(recordEntries)
		record := readEntriesRecord(r)
		entries := readEntries(r, record.first)
		if record.first+uint64(len(entries)) < m.before || record.previous.At >= m.record.At {
			r.Fail("does not reach entry %d", m.before-1)
		}
		if err := r.Finish(); err != nil {
			return nil, fmt.Errorf("%w: the record at %d: %w", ErrDamaged, m.record.At, err)
		}
		for ; m.before > max(from, record.first); m.before-- {
			reversed = append(reversed, entries[m.before-1-record.first])
		}
		m.record = record.previous
	}
	slices.Reverse(reversed)
	return reversed, nil
}
