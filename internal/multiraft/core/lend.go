package core

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/harborlight/tidemark/internal/multiraft/snapshot"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
)

const (
	maxLoans = 4 * maxFetches
	// loanTicks is how long a loan outlasts its borrower's last word.
	loanTicks ticks = 300
)

// loan keeps a checkpoint's files while another node fetches them. Every loan
// has a checkpoint taken for it, so the borrower has little log to catch up on.
type loan struct {
	r        *replica
	to       rpc.NodeID
	fetch    uint64
	manifest *snapshot.Manifest // nil until it is written
	used     ticks
	reading  bool
}

// lend takes a borrower's request. r may be nil.
func (n *Node) lend(to rpc.NodeID, r *replica, s shipment) {
	var l *loan
	if i := slices.IndexFunc(n.loans, func(l *loan) bool { return l.to == to && l.fetch == s.fetch && l.r == r }); i >= 0 {
		l = n.loans[i]
		l.used = n.now
		r.keepLog()
	}
	ask := s.kind == shipAsk || s.kind == shipAskNew
	switch {
	case s.kind == shipRelease || s.kind == shipSuspect:
		if l != nil && s.kind == shipSuspect {
			l.verify()
		} else if l != nil {
			l.end()
		}
	case l == nil && ask && r != nil && r.canLend(s):
		l = &loan{r: r, to: to, fetch: s.fetch, used: n.now}
		l.begin(s.kind == shipAskNew)
	case l == nil:
		n.ship(to, shipment{kind: shipRefuse, group: s.group, fetch: s.fetch})
	case l.manifest == nil:
	case ask:
		l.send(shipment{kind: shipOffer, data: l.manifest.Encode()})
	default:
		l.read(s.file, int64(s.offset))
	}
}

func (r *replica) canLend(ask shipment) bool {
	r.advance()
	if !r.active() || !r.vouched || r.machine.state != machineOpen || len(r.n.loans) >= maxLoans {
		return false
	}
	if ask.kind == shipAskNew {
		return r.lead != nil && r.lead.handover == nil
	}
	return r.machine.applied >= ask.offset
}

// begin takes the loan's checkpoint. A borrower without a log may have had one
// before, so its checkpoint must cover all that it could have acknowledged then:
// an entry that commits now comes after all of that.
func (l *loan) begin(throughLog bool) {
	r := l.r
	r.n.loans = append(r.n.loans, l)
	r.machine.loans++
	r.keepLog()
	take := func(_ any, err error) {
		if err != nil {
			l.refuse()
			return
		}
		r.afterCheckpoint(func(manifest snapshot.Manifest, err error) {
			if err != nil {
				l.refuse()
				return
			}
			r.n.note(SnapshotOffered)
			l.manifest = &manifest
			l.send(shipment{kind: shipOffer, data: manifest.Encode()})
		})
	}
	if throughLog {
		r.lead.append([]proposal{{done: take, since: r.n.now}})
	} else {
		take(nil, nil)
	}
}

func (r *replica) afterCheckpoint(done func(snapshot.Manifest, error)) {
	r.machine.awaitingCheckpoint = append(r.machine.awaitingCheckpoint, done)
	r.touch()
}

func (l *loan) send(s shipment) {
	s.group = l.r.group
	s.fetch = l.fetch
	l.r.n.ship(l.to, s)
}

func (l *loan) read(file uint64, offset int64) {
	n := l.r.n
	files := l.manifest.Files
	if file >= uint64(len(files)) || offset < 0 || offset > files[file].Size {
		l.refuse()
		return
	}
	if l.reading {
		return
	}
	var (
		folder, generation = l.r.folder, l.manifest.Generation
		data               = make([]byte, min(files[file].Size-offset, 2*n.cfg.Limits.MessageBytes))
		err                error
	)
	l.reading = true
	n.do(QueueTransfer, func() { err = folder.ReadAt(generation, files[file].Name, data, offset) }, func() {
		l.reading = false
		if err == nil {
			l.send(shipment{kind: shipChunk, file: file, offset: uint64(offset), data: data})
			return
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
			l.verify()
		}
		l.refuse()
	})
}

// verify finds out whether a bad file was bad here already, and ends the loan.
func (l *loan) verify() {
	r, folder, manifest := l.r, l.r.folder, l.manifest
	if manifest == nil {
		return
	}
	l.manifest = nil
	r.machine.loans++
	var err error
	r.n.do(QueueTransfer, func() { err = folder.Verify(*manifest) }, func() {
		r.machine.loans--
		if m := &r.machine; errors.Is(err, snapshot.ErrDamaged) && m.state == machineOpen && m.generation == manifest.Generation {
			r.damaged(err)
		}
	})
	l.end()
}

func (l *loan) refuse() {
	l.send(shipment{kind: shipRefuse})
	l.end()
}

func (l *loan) end() {
	n := l.r.n
	if i := slices.Index(n.loans, l); i >= 0 {
		n.loans = slices.Delete(n.loans, i, i+1)
		l.r.machine.loans--
	}
}

func (n *Node) tickLoans() {
	for _, l := range slices.Clone(n.loans) {
		if n.now-l.used >= loanTicks {
			l.end()
		}
	}
}

// Export takes a checkpoint and calls done with it. Whatever the outcome, no
// file is deleted until Release is called.
func (n *Node) Export(g Group, done func(cp Snapshot, dir vfs.FS, err error)) {
	r := n.replica(g)
	r.machine.loans++
	r.afterCheckpoint(func(manifest snapshot.Manifest, err error) {
		done(Snapshot{State: manifest.State, Files: manifest.Names()}, r.folder.Dir(manifest.Generation), err)
	})
}

// Release ends an Export.
func (n *Node) Release(g Group) { n.replica(g).machine.loans-- }
