package core

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft/core/corepb"
	"github.com/harborlight/tidemark/internal/multiraft/wal"
	"github.com/harborlight/tidemark/internal/rpc"
)

func sampleEntries() []*pb.Entry {
	return []*pb.Entry{{Term: new(uint64(2)), Data: []byte("a")}, {Term: new(uint64(3)), Type: pb.EntryConfChange.Enum(), Data: []byte("b")}}
}

func FuzzMessageBatch(f *testing.F) {
	sample := batchHeader{health: diskFull, bootID: 1, startSyncSeq: 2, syncSeq: 3, peerBootID: 4, wantsReply: true}.append(nil)
	sample = appendMessage(sample, 7, &pb.Message{Type: pb.MsgApp.Enum(), Term: new(uint64(3)), Entries: sampleEntries()})
	f.Add(codec.AppendUvarints(appendMessageHeader(appendMessageHeader(sample, 7, kindCommitAck, 9, true), 7, kindCommitted, 9, false), 3))
	f.Fuzz(func(t *testing.T, batch []byte) {
		r, id := codec.NewReader(batch), new(uint64(1))
		h := readBatchHeader(r)
		require.Equal(t, h, readBatchHeader(codec.NewReader(h.append(nil))))
		for r.Len() > 0 {
			if n, m := readMessage(r, id, id, new(decodedMessage)); m != nil && r.Err() == nil {
				_, again := readMessage(codec.NewReader(appendMessage(nil, n.group, m)), id, id, new(decodedMessage))
				require.True(t, proto.Equal(m, again))
			}
		}
	})
}

func FuzzTransferMessage(f *testing.F) {
	sample, err := proto.Marshal(&corepb.Transfer{Kind: corepb.Transfer_CHUNK, Group: 7, Id: 1 << 60, File: 2, Offset: 3, Data: []byte("abc")})
	require.NoError(f, err)
	f.Add(sample)
	f.Add([]byte{})
	f.Add([]byte{8, 9})
	f.Fuzz(func(t *testing.T, body []byte) {
		if msg, err := decodeTransfer(body); err == nil {
			require.Contains(t, corepb.Transfer_Kind_name, int32(msg.Kind))
			require.NotZero(t, msg.Kind)
		}
	})
}

// FuzzReplay feeds recovery records that have passed their checksums, but may say anything.
func FuzzReplay(f *testing.F) {
	state := stateRecord{group: 7, term: 1, commit: 1, last: 1, lastTerm: 1, members: initialMembers([]rpc.NodeID{1})}.append(nil)
	entries := entriesRecord{group: 7, commit: 2, first: 2, prevTerm: 1}.append(nil, sampleEntries())
	f.Add(state, entries, syncSeqRecord{2, 3, 4}.append(nil))
	f.Add(state, entries, entries)
	f.Fuzz(func(_ *testing.T, a, b, c []byte) {
		n := newNode(Config{Self: 1, Rand: rand.New(rand.NewPCG(1, 1))})
		for i, record := range [][]byte{a, b, c} {
			if n.replay(0, wal.Ref{At: wal.Offset(i + 1), Size: 1}, record) != nil {
				return
			}
		}
	})
}
