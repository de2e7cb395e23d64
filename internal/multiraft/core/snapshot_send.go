package core

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/harborlight/tidemark/internal/multiraft/core/corepb"
	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
)

const (
	maxSenders = 4 * maxReceivers
	// senderIdleTicks is how long a transfer is kept after the receiver's last message.
	senderIdleTicks ticks = 300
	// maxStrayReads is how many reads may have outlasted their transfers before a replica begins no more. Each keeps a
	// worker, and the WAL is trimmed by the same few. It still makes offers, without which no other voter can stand in.
	maxStrayReads = 2
)

// snapshotSender keeps a snapshot's files while another node downloads them. A new snapshot is taken for
// every transfer, so that the receiver has little log to catch up on afterwards.
type snapshotSender struct {
	r          *replica
	to         rpc.NodeID
	transferID uint64
	manifest   *snapshot.Manifest // nil until it is written
	// pending has the voters and an index that is as good as the snapshot's, while that waits to be written.
	pending *snapshot.Manifest
	used    ticks
	reading bool
	// ahead is what the last read fetched beyond its chunk, and begins at aheadOffset of the file aheadFile.
	ahead       []byte
	aheadFile   uint64
	aheadOffset int64
}

// serveSnapshot handles a message from the receiver of a snapshot. r is nil if this node has no such
// replica.
func (n *Node) serveSnapshot(to rpc.NodeID, r *replica, msg *corepb.Transfer) {
	var s *snapshotSender
	if i := slices.IndexFunc(n.senders, func(s *snapshotSender) bool { return s.to == to && s.transferID == msg.Id && s.r == r }); i >= 0 {
		s = n.senders[i]
		s.used = n.now
		r.keepLog()
	}
	ask := msg.Kind == corepb.Transfer_REQUEST || msg.Kind == corepb.Transfer_REQUEST_INITIAL
	switch {
	case msg.Kind == corepb.Transfer_KEEPALIVE:
	case msg.Kind == corepb.Transfer_RELEASE || msg.Kind == corepb.Transfer_BAD_CHECKSUM:
		if s != nil && msg.Kind == corepb.Transfer_BAD_CHECKSUM {
			s.verify()
		} else if s != nil {
			s.end()
		}
	case s == nil && ask && r != nil && r.canServeSnapshot(msg):
		s = &snapshotSender{r: r, to: to, transferID: msg.Id, used: n.now}
		s.begin(msg.Kind == corepb.Transfer_REQUEST_INITIAL)
	case s == nil:
		n.sendTransfer(to, &corepb.Transfer{Kind: corepb.Transfer_REFUSE, Group: msg.Group, Id: msg.Id})
	case s.pending != nil:
		s.send(&corepb.Transfer{Kind: corepb.Transfer_PENDING, Data: s.pending.Encode()})
	case s.manifest == nil:
	case ask:
		s.send(&corepb.Transfer{Kind: corepb.Transfer_OFFER, Data: s.manifest.Encode()})
	default:
		s.read(msg.File, int64(msg.Offset))
	}
}

func (r *replica) canServeSnapshot(msg *corepb.Transfer) bool {
	r.drainReady()
	if !r.active() || !r.diskVerified || r.machine.state != machineOpen || len(r.n.senders) >= maxSenders {
		return false
	}
	if msg.Kind == corepb.Transfer_REQUEST_INITIAL {
		return r.leading != nil && r.leading.transfer == nil
	}
	return r.machine.applied >= msg.MinIndex
}

// begin takes the snapshot to send. A receiver without a log may have had one before, so its snapshot must
// cover all that it could have acknowledged then. With throughLog, begin therefore first commits an empty
// entry, which comes after all of that.
func (s *snapshotSender) begin(throughLog bool) {
	r := s.r
	r.n.senders = append(r.n.senders, s)
	r.machine.pins++
	r.keepLog()
	snapshotAndOffer := func(_ any, err error) {
		if err != nil {
			s.refuse()
			return
		}
		s.pending = &snapshot.Manifest{Index: r.commit, Members: r.members}
		r.afterSnapshot(func(manifest snapshot.Manifest, err error) {
			s.pending = nil
			if err != nil {
				s.refuse()
				return
			}
			r.n.observe(SnapshotOffered)
			s.manifest = &manifest
			s.send(&corepb.Transfer{Kind: corepb.Transfer_OFFER, Data: manifest.Encode()})
		})
	}
	if throughLog {
		r.leading.append([]proposal{{done: snapshotAndOffer, since: r.n.now}})
	} else {
		snapshotAndOffer(nil, nil)
	}
}

func (r *replica) afterSnapshot(done func(snapshot.Manifest, error)) {
	r.machine.snapshotWaiters = append(r.machine.snapshotWaiters, done)
	r.markDirty()
}

func (s *snapshotSender) send(msg *corepb.Transfer) {
	msg.Group = uint32(s.r.group)
	msg.Id = s.transferID
	s.r.n.sendTransfer(s.to, msg)
}

func (s *snapshotSender) read(file uint64, offset int64) {
	n := s.r.n
	files := s.manifest.Files
	if file >= uint64(len(files)) || offset < 0 || offset > files[file].Size {
		s.refuse()
		return
	}
	if s.reading {
		return
	}
	if len(s.ahead) > 0 && s.aheadFile == file && s.aheadOffset == offset {
		s.sendChunk(file, offset, s.ahead)
		return
	}
	if s.r.strayReads >= maxStrayReads {
		return // The receiver asks again, or turns to another voter.
	}
	var (
		folder     = s.r.folder
		generation = s.manifest.Generation
		data       = make([]byte, min(files[file].Size-offset, max(s.chunkBytes(), minCatchUpRead)))
		err        error
	)
	s.reading = true
	n.startJob(QueueTransfer, func() { err = folder.ReadAt(generation, files[file].Name, data, offset) }, func() {
		s.reading = false
		if !slices.Contains(n.senders, s) {
			s.r.strayReads--
		}
		if err == nil {
			s.sendChunk(file, offset, data)
			return
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
			s.verify()
		}
		s.refuse()
	})
}

func (s *snapshotSender) chunkBytes() int64 { return 2 * s.r.n.cfg.Limits.MessageBytes }

// sendChunk sends as much of some data as fits, and keeps the rest for the next request.
func (s *snapshotSender) sendChunk(file uint64, offset int64, data []byte) {
	size := min(int64(len(data)), s.chunkBytes())
	s.send(&corepb.Transfer{Kind: corepb.Transfer_CHUNK, File: file, Offset: uint64(offset), Data: data[:size]})
	s.ahead = append([]byte(nil), data[size:]...) // An empty slice of data would keep all of it alive.
	s.aheadFile = file
	s.aheadOffset = offset + size
}

// verify checks whether a file that arrived damaged is damaged here too, and ends the transfer.
func (s *snapshotSender) verify() {
	r := s.r
	folder := r.folder
	manifest := s.manifest
	// A read may outlast its transfer, whose files a later snapshot is then free to delete.
	if manifest == nil || !slices.Contains(r.n.senders, s) {
		return
	}
	s.manifest = nil
	r.machine.pins++
	var err error
	r.n.startJob(QueueTransfer, func() { err = folder.Verify(*manifest) }, func() {
		r.machine.pins--
		if m := &r.machine; errors.Is(err, snapshot.ErrDamaged) && m.state == machineOpen && m.generation == manifest.Generation {
			r.repair(err)
		}
	})
	s.end()
}

func (s *snapshotSender) refuse() {
	s.send(&corepb.Transfer{Kind: corepb.Transfer_REFUSE})
	s.end()
}

func (s *snapshotSender) end() {
	n := s.r.n
	if i := slices.Index(n.senders, s); i >= 0 {
		n.senders = slices.Delete(n.senders, i, i+1)
		s.r.machine.pins--
		if s.reading {
			s.r.strayReads++
		}
	}
}

func (n *Node) tickSenders() {
	for _, s := range slices.Clone(n.senders) {
		if n.now-s.used >= senderIdleTicks {
			s.end()
		}
	}
}

// Export takes a snapshot and calls done with it. Whatever the outcome, no
// file is deleted until Release is called.
func (n *Node) Export(g Group, done func(m snapshot.Manifest, dir vfs.FS, err error)) {
	r := n.replica(g)
	r.machine.pins++
	r.afterSnapshot(func(manifest snapshot.Manifest, err error) {
		done(manifest, r.folder.Dir(manifest.Generation), err)
	})
}

// Release ends an Export.
func (n *Node) Release(g Group) { n.replica(g).machine.pins-- }
