package blockstore

import (
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
)

// A replica that is silent may have the cluster's real bucket, while the others have a copy at the same address. So they
// retain their files of the blocks that it has not seen. Retained files never take more than a third of the space that would
// be free without them, and give way as the disk fills. So a node that is down costs the others no write.

const (
	// askAgainAfter keeps all of a node's partitions from waiting for the same silent replica in turn.
	askAgainAfter = 10 * time.Second
	// LeastFreeBytes is left to the log and its snapshots, which refuse writes some way before the disk is full.
	LeastFreeBytes = 2 << 30
)

// retain counts the block's copy among those that are kept for a silent replica, unless the disk has no room for it.
func (b *Block) retain() bool {
	if !b.retained.Swap(true) {
		b.store.retainedBytes.Add(b.Size)
	}
	if b.store.retainsTooMuch() {
		b.stopRetaining()
		return false
	}
	return true
}

func (b *Block) stopRetaining() {
	if b.retained.Swap(false) {
		b.store.retainedBytes.Add(-b.Size)
	}
}

func (s *Store) retainsTooMuch() bool {
	free, err := s.cfg.FS.Free()
	return err == nil && 2*s.retainedBytes.Load() > free-LeastFreeBytes
}

// MayDrop reports whether DropWitnessed could do anything now with some copies.
func (p *Partition) MayDrop(blocks []*Block) bool {
	s := p.store
	if len(blocks) == 0 || s.HasJustFailed() {
		return false
	}
	isNew := func(b *Block) bool { return !b.retained.Load() }
	wasJustSilent := func(id rpc.NodeID) bool {
		at, ok := s.silent.Load(id)
		return ok && s.cfg.Clock.Mono()-at.(time.Duration) < askAgainAfter
	}
	return slices.ContainsFunc(blocks, isNew) || !slices.ContainsFunc(s.otherReplicas(p.id), wasJustSilent) || s.retainsTooMuch()
}
