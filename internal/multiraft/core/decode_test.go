package core

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft/wal"
	"github.com/harborlight/tidemark/internal/rpc"
)

func sampleEntries() []*pb.Entry {
	return []*pb.Entry{{Term: new(uint64(2)), Data: []byte("a")}, {Term: new(uint64(3)), Type: pb.EntryConfChange.Enum(), Data: []byte("b")}}
}

func FuzzEnvelope(f *testing.F) {
	sample := header{condition: full, life: 1, startProgress: 2, progress: 3, yourLife: 4, asks: true}.append(nil)
	sample = appendMessage(sample, 7, &pb.Message{Type: pb.MsgApp.Enum(), Term: new(uint64(3)), Entries: sampleEntries()})
	f.Add(codec.AppendUvarints(appendNote(appendNote(sample, 7, kindKnows, 9, true), 7, kindCommitted, 9, false), 3))
	f.Fuzz(func(t *testing.T, envelope []byte) {
		r, id := codec.NewReader(envelope), new(uint64(1))
		h := readHeader(r)
		require.Equal(t, h, readHeader(codec.NewReader(h.append(nil))))
		for r.Len() > 0 {
			if n, m := readMessage(r, id, id, new(decoded)); m != nil && r.Err() == nil {
				_, again := readMessage(codec.NewReader(appendMessage(nil, n.group, m)), id, id, new(decoded))
				require.True(t, proto.Equal(m, again))
			}
		}
	})
}

func FuzzShipment(f *testing.F) {
	f.Add(shipment{kind: shipChunk, group: 7, fetch: 1 << 60, file: 2, offset: 3, data: []byte("abc")}.encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if s, err := decodeShipment(body); err == nil {
			again, err := decodeShipment(s.encode())
			require.NoError(t, err)
			require.Equal(t, s, again)
		}
	})
}

// FuzzReplay feeds recovery records that have passed their checksums, but may say anything.
func FuzzReplay(f *testing.F) {
	state := stateRecord{group: 7, term: 1, commit: 1, last: 1, lastTerm: 1, members: founders([]rpc.NodeID{1})}.append(nil)
	entries := entriesRecord{group: 7, commit: 2, first: 2, prevTerm: 1}.append(nil, sampleEntries())
	f.Add(state, entries, progressRecord{2, 3, 4}.append(nil))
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
