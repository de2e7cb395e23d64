package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

// A Shelf keeps the rules that a node has no part in out of its memory. The node saves the whole catalog anyway, so their
// texts are read from that file when someone asks for them. journal/rules-on-the-shelf.md has the other designs.
//
// Invariants:
//   - Text.Bytes and Text.MarshalJSON give the same wherever the text lies. If the disk no longer has that, they do not return.
//   - After a Save, a node has in memory all texts of the tenants that have a group on one of its replicas. So it evaluates
//     rules without this disk, and a cluster in which every node has every partition shelves nothing.
//   - Only the latest file is kept open.
type Shelf struct {
	self rpc.NodeID
	halt func(error)

	mu   sync.Mutex
	file *shelfFile
	// shelved are the texts that lie in the file. Old versions of the catalog may be the only ones to have them.
	shelved []weak.Pointer[textBody]
}

// NewShelf returns an empty shelf. halt is called when a text cannot be read back. It must end the process, since the
// caller would take the group to be empty. The next start then finds the file damaged, or else whole again.
func NewShelf(self rpc.NodeID, halt func(error)) *Shelf { return &Shelf{self: self, halt: halt} }

// SavedJSON is the JSON of a catalog on the disk. It stays readable when a later one replaces it.
type SavedJSON interface {
	io.ReaderAt
	io.Closer
}

// Save has write store a snapshot durably, and open return what that has stored. It then moves texts into and out of memory.
func (sh *Shelf) Save(s Snapshot, write func(func(io.Writer) error) error, open func() (SavedJSON, error)) error {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	file := &shelfFile{halt: sh.halt}
	places := map[textKey]shelfPlace{}
	away, needed := sh.divide(s)
	err := write(func(w io.Writer) error {
		return s.writeJSON(w, func(t *textBody, offset int64, value []byte) {
			places[t.textKey] = shelfPlace{file, offset, codec.Checksum(0, value)}
		})
	})
	if err != nil {
		return err
	}
	for _, t := range needed {
		t.moveTo(shelfPlace{})
	}
	if len(away) == 0 {
		file, places = nil, nil
	} else if file.SavedJSON, err = open(); err != nil {
		return nil // The catalog is saved. Texts stay where they are until the next time.
	}
	// Nobody reads the former file once each of its texts has moved.
	sh.shelved = slices.DeleteFunc(sh.shelved, func(p weak.Pointer[textBody]) bool {
		t := p.Value()
		return t == nil || !t.isShelved() || !t.moveTo(places[t.textKey])
	})
	if sh.file != nil {
		_ = sh.file.Close() // It was only read.
	}
	sh.file = file
	sh.putAway(away, places)
	return nil
}

// Share does for the texts of a replica's state what Save has done for the node's copy, where they are the same.
func (sh *Shelf) Share(r *Replica) {
	s, err := r.Snapshot()
	if err != nil {
		return // This node has no replica.
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	away, _ := sh.divide(s)
	if away = slices.DeleteFunc(away, (*textBody).isShelved); len(away) == 0 {
		return
	}
	places := map[textKey]shelfPlace{}
	for _, p := range sh.shelved {
		if t := p.Value(); t != nil {
			places[t.textKey] = t.place()
		}
	}
	sh.putAway(away, places)
}

func (sh *Shelf) putAway(texts []*textBody, places map[textKey]shelfPlace) {
	for _, t := range texts {
		if !t.isShelved() && t.moveTo(places[t.textKey]) {
			sh.shelved = append(sh.shelved, weak.Make(t))
		}
	}
}

// divide returns the texts that this node can do without, and the others.
func (sh *Shelf) divide(s Snapshot) (away, needed []*textBody) {
	held := map[multiraft.Group]bool{}
	for g, p := range s.Placements {
		held[g] = slices.Contains(p.Holders(), sh.self)
	}
	isHeld := func(g *RuleGroup) bool { return held[multiraft.Group(g.Owner)] }
	// A node that finds the file damaged as it starts gives up its disk, which it cannot if nobody else has its points.
	isOnlyCopy := s.InitialCluster.Cluster.Replicas < 2
	for id, groups := range s.RuleGroups {
		texts := &away
		if isOnlyCopy || slices.ContainsFunc(groups, isHeld) || slices.ContainsFunc(s.Superseded[id], isHeld) {
			texts = &needed
		}
		for _, g := range groups {
			for _, t := range []Text{g.YAML, g.Flow} {
				if !t.IsZero() {
					*texts = append(*texts, t.body)
				}
			}
		}
	}
	// These few are written with the rest of the catalog, and not one by one.
	for _, revisions := range s.Superseded {
		for _, g := range revisions {
			for _, t := range []Text{g.YAML, g.Flow} {
				if !t.IsZero() {
					needed = append(needed, t.body)
				}
			}
		}
	}
	return away, needed
}

func (b *textBody) place() shelfPlace {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.shelved
}

func (b *textBody) isShelved() bool { return b.place().file != nil }

// moveTo puts the text in a place, or into memory if that is the zero place. It reports whether the text is now shelved.
func (b *textBody) moveTo(place shelfPlace) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if place.file == nil {
		b.stored = b.load()
	} else {
		b.stored = nil
	}
	b.shelved = place
	return place.file != nil
}

// A shelfPlace is where the JSON value of a text begins, and its checksum.
type shelfPlace struct {
	file     *shelfFile
	offset   int64
	checksum uint32
}

type shelfFile struct {
	SavedJSON
	halt func(error)
	// last is the piece that was read last. A save reads all texts in the file's own order.
	last atomic.Pointer[shelfPiece]
}

type shelfPiece struct {
	offset int64
	data   []byte
}

const shelfPieceBytes = 64 << 10

func (p shelfPlace) read(size int) []byte {
	piece := p.file.last.Load()
	if piece == nil || p.offset < piece.offset || p.offset+int64(size) > piece.offset+int64(len(piece.data)) {
		data := make([]byte, max(size, shelfPieceBytes))
		n, err := p.file.ReadAt(data, p.offset)
		if n < size {
			p.file.fail(err)
		}
		piece = &shelfPiece{p.offset, data[:n]}
		p.file.last.Store(piece)
	}
	value := piece.data[p.offset-piece.offset:][:size]
	if codec.Checksum(0, value) != p.checksum {
		p.file.fail(errors.New("its checksum is wrong"))
	}
	return bytes.Clone(value)
}

func (f *shelfFile) fail(err error) {
	err = fmt.Errorf("a rule group cannot be read back from the saved catalog: %w", err)
	f.halt(err)
	panic(err)
}
