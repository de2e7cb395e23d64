package core

import (
	"encoding/binary"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/tidemark/internal/codec"
)

// A message batch is all that one node has to send to another at one time: a header, and then the messages
// of any number of groups. It is encoded by hand because every point passes through it, and protobuf would
// allocate for each message and copy each entry. docs/formats/raft-messages.md has the layout.
const (
	batchVersion     = 2
	batchHeaderBytes = 4 + 7*8
)

// batchHeader carries what concerns the two nodes and no single group. See peerState and rttMeter for its
// uses.
type batchHeader struct {
	health health
	// bootID is a random number that tells this start of the sender from every other.
	bootID uint64
	// The sender's sync sequence number when it started, and now.
	startSyncSeq, syncSeq uint64
	// peerBootID is the receiver's boot ID as the sender last heard it. peerIsStale says that this
	// boot was from a disk that is older than the sender remembers.
	peerBootID  uint64
	peerIsStale bool
	// wantsReply says that the receiver has yet to verify the sender's disk, and should send a batch soon.
	wantsReply bool
	// The sender's uptime, and its echo of the receiver's.
	time, echo time.Duration
	latency    latency
}

func (h batchHeader) append(b []byte) []byte {
	b = codec.AppendBool(codec.AppendBool(append(b, batchVersion, byte(h.health)), h.peerIsStale), h.wantsReply)
	words := [...]uint64{h.bootID, h.startSyncSeq, h.syncSeq, h.peerBootID, uint64(h.time), uint64(h.echo), uint64(h.latency)}
	for _, word := range words {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return b
}

func readBatchHeader(r *codec.Reader) batchHeader {
	r.Version(batchVersion)
	return batchHeader{
		health: health(r.Byte()), peerIsStale: r.Bool(), wantsReply: r.Bool(),
		bootID: r.Uint64(), startSyncSeq: r.Uint64(), syncSeq: r.Uint64(), peerBootID: r.Uint64(),
		time: time.Duration(r.Uint64()), echo: time.Duration(r.Uint64()), latency: latency(r.Uint64()),
	}
}

// A message's kind is the number of its raft message type, or one of these.
const (
	// kindCommitAck tells the leader which commit index the sender has published, and whether it is ready to
	// lead.
	kindCommitAck = 64 + iota
	// kindRemoved answers a pre-vote with the index of a membership that no longer includes the candidate.
	kindRemoved
	// kindCommitted answers a pre-vote with the index and the term of a committed entry.
	kindCommitted
)

// A gauge is a figure about the sender that every batch carries. It travels as the index of a kindCommitAck for a group
// that no node has, so a release that does not know the gauge ignores it.
const (
	syncTimeGroup = reportGroup - 1 // see Node.syncTicks
	memoryGroup   = reportGroup - 2 // see Config.Fullness
	// See capacity.
	roomGroup, withheldGroup, weightGroup = reportGroup - 3, reportGroup - 4, reportGroup - 5

	// gaugeBytes is what the gauges usually take.
	gaugeBytes = 5 * 9
)

func appendMessageHeader(b []byte, g Group, kind byte, index uint64, flag bool) []byte {
	return codec.AppendBool(codec.AppendUvarints(append(b, kind), uint64(g), index), flag)
}

func appendMessage(b []byte, g Group, m *pb.Message) []byte {
	b = appendMessageHeader(b, g, byte(m.GetType()), m.GetIndex(), m.GetReject())
	b = codec.AppendUvarints(b, m.GetTerm(), m.GetLogTerm(), m.GetCommit(), m.GetRejectHint())
	return appendEntries(codec.AppendBytes(b, m.Context), m.Entries)
}

// appendBeat is appendMessage for a heartbeat or its response, without a context.
func appendBeat(b []byte, g Group, kind pb.MessageType, term, commit uint64) []byte {
	return appendMessage(b, g, &pb.Message{Type: &kind, Term: &term, Commit: &commit})
}

// messageHeader is the part that all messages share. The three kinds above have nothing else.
type messageHeader struct {
	kind  byte
	group Group
	index uint64
	flag  bool
	term  uint64 // of kindCommitted
}

// decodedMessage is a raft message together with the values that its fields point to, so that it takes one
// allocation.
type decodedMessage struct {
	pb.Message
	kind                               pb.MessageType
	reject                             bool
	index, term, logTerm, commit, hint uint64
}

// readMessage returns the next message, and its raft form if it has one. Appends, heartbeats
// and their responses, of which raft keeps no part, are decoded into scratch.
func readMessage(r *codec.Reader, from, to *uint64, scratch *decodedMessage) (messageHeader, *pb.Message) {
	n := messageHeader{kind: r.Byte(), group: Group(r.Uvarint()), index: r.Uvarint(), flag: r.Bool()}
	m := scratch
	switch n.kind {
	case kindCommitted:
		n.term = r.Uvarint()
		return n, nil
	case kindCommitAck, kindRemoved:
		return n, nil
	case byte(pb.MsgApp), byte(pb.MsgAppResp), byte(pb.MsgHeartbeat), byte(pb.MsgHeartbeatResp):
	default:
		m = new(decodedMessage)
	}
	m.kind = pb.MessageType(n.kind)
	m.reject = n.flag
	m.index = n.index
	m.term = r.Uvarint()
	m.logTerm = r.Uvarint()
	m.commit = r.Uvarint()
	m.hint = r.Uvarint()
	m.Type = &m.kind
	m.From = from
	m.To = to
	m.Reject = &m.reject
	m.Index = &m.index
	m.Term = &m.term
	m.LogTerm = &m.logTerm
	m.Commit = &m.commit
	m.RejectHint = &m.hint
	m.Context = r.Bytes()
	m.Entries = readEntries(r, n.index+1)
	if !wellFormed(&m.Message) {
		r.Fail("a bad message of kind %d", n.kind)
	}
	return n, &m.Message
}

// wellFormed rejects the messages that would make raft panic, or that it would take for local ones.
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
