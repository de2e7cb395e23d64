package core

import (
	"encoding/binary"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/codec"
)

// An envelope is a header and then the messages of any number of groups; see
// docs/formats/log-messages.md.
const (
	envelopeVersion = 2
	headerBytes     = 4 + 7*8
)

type header struct {
	condition condition
	life      uint64 // tells this start of the sender from every other
	// How far the sender's disk had got when this life began, and has now.
	startProgress, progress uint64
	// The life of the receiver that the sender last heard from, and whether that
	// began on a disk older than the sender remembers.
	yourLife uint64
	youStale bool
	// asks says that the receiver has yet to vouch for the sender, and should answer.
	asks bool
	// The sender's uptime, and the receiver's: see stopwatch.
	time, echo time.Duration
	distance   distance
}

func (h header) append(b []byte) []byte {
	b = codec.AppendBool(codec.AppendBool(append(b, envelopeVersion, byte(h.condition)), h.youStale), h.asks)
	words := [...]uint64{h.life, h.startProgress, h.progress, h.yourLife, uint64(h.time), uint64(h.echo), uint64(h.distance)}
	for _, word := range words {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return b
}

func readHeader(r *codec.Reader) header {
	r.Version(envelopeVersion)
	return header{
		condition: condition(r.Byte()), youStale: r.Bool(), asks: r.Bool(),
		life: r.Uint64(), startProgress: r.Uint64(), progress: r.Uint64(), yourLife: r.Uint64(),
		time: time.Duration(r.Uint64()), echo: time.Duration(r.Uint64()), distance: distance(r.Uint64()),
	}
}

// A message's kind is the number of its raft message type, or one of these.
const (
	// kindKnows tells the leader the commit index that the sender has published,
	// and whether it could take over.
	kindKnows = 64 + iota
	// kindRemoved tells a would-be candidate the index of a membership without it.
	kindRemoved
	// kindCommitted tells a would-be candidate of a committed entry, whose term follows.
	kindCommitted
)

func appendNote(b []byte, g Group, kind byte, index uint64, flag bool) []byte {
	return codec.AppendBool(codec.AppendUvarints(append(b, kind), uint64(g), index), flag)
}

func appendMessage(b []byte, g Group, m *pb.Message) []byte {
	b = appendNote(b, g, byte(m.GetType()), m.GetIndex(), m.GetReject())
	b = codec.AppendUvarints(b, m.GetTerm(), m.GetLogTerm(), m.GetCommit(), m.GetRejectHint())
	return appendEntries(codec.AppendBytes(b, m.Context), m.Entries)
}

// note is the part that all messages share, and the whole of some.
type note struct {
	kind  byte
	group Group
	index uint64
	flag  bool
	term  uint64 // of kindCommitted
}

// decoded is a raft message, in one piece with all that it points to.
type decoded struct {
	pb.Message
	kind                               pb.MessageType
	reject                             bool
	index, term, logTerm, commit, hint uint64
}

// readMessage returns the next message, and its raft form if it has one. Appends
// and their responses, of which raft keeps no part, are decoded into scratch.
func readMessage(r *codec.Reader, from, to *uint64, scratch *decoded) (note, *pb.Message) {
	n := note{kind: r.Byte(), group: Group(r.Uvarint()), index: r.Uvarint(), flag: r.Bool()}
	m := scratch
	switch n.kind {
	case kindCommitted:
		n.term = r.Uvarint()
		return n, nil
	case kindKnows, kindRemoved:
		return n, nil
	case byte(pb.MsgApp), byte(pb.MsgAppResp):
	default:
		m = new(decoded)
	}
	m.kind = pb.MessageType(n.kind)
	m.reject = n.flag
	m.index = n.index
	m.term, m.logTerm, m.commit, m.hint = r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	m.Type = &m.kind
	m.From = from
	m.To = to
	m.Reject = &m.reject
	m.Index = &m.index
	m.Term = &m.term
	m.LogTerm = &m.logTerm
	m.Commit = &m.commit
	m.RejectHint = &m.hint
	m.Context, m.Entries = r.Bytes(), readEntries(r, n.index+1)
	if !wellFormed(&m.Message) {
		r.Fail("a bad message of kind %d", n.kind)
	}
	return n, &m.Message
}

// wellFormed turns away what raft would index out of range, or take for a local message.
func wellFormed(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		return m.GetTerm() > 0 && (len(m.Context) == 0 || len(m.Context) == 8)
	case pb.MsgReadIndex, pb.MsgReadIndexResp:
		return len(m.Entries) == 1
	case pb.MsgApp, pb.MsgAppResp, pb.MsgSnap, pb.MsgTimeoutNow, pb.MsgVote, pb.MsgVoteResp, pb.MsgPreVote, pb.MsgPreVoteResp:
		return m.GetTerm() > 0
	}
	return false
}
