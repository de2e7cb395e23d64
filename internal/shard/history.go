package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"weak"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A history is a list of blocks, with access to their bytes. It never changes.
//
// A shard has two lists. The logged one is the latest in the log, and the same on all
// replicas. The served one is what reads use. The shard adopts the logged list only once it
// holds the blocks that it must keep, and has itself seen in the bucket those that are said to be there.
// It drops its own files of a period only once the served list has sealed it. A replica and the bucket are therefore always complete between them,
// whatever happens to the node that built a block.
type history struct {
	*block.List
	blocks []*sealedBlock // one for each of List.Blocks
}

type sealedBlock struct {
	*block.Meta
	bytes *blockstore.Block
	// footer is weak, so that a block takes memory only while queries use it.
	footer atomic.Pointer[weak.Pointer[table.Table]]
}

// acquire returns a history, which must be released. It does no I/O.
func (sh *Shard) acquire(list *block.List) *history {
	h := &history{List: list}
	for _, m := range list.Blocks {
		h.blocks = append(h.blocks, &sealedBlock{Meta: m, bytes: sh.blocks.Acquire(m.Ref)})
	}
	return h
}

func (h *history) release() {
	for _, b := range h.blocks {
		b.bytes.Release()
	}
}

// open reads the block's footer, unless that is still in memory.
func (b *sealedBlock) open() (*table.Table, error) {
	if cached := b.footer.Load(); cached != nil {
		if t := cached.Value(); t != nil {
			return t, nil
		}
	}
	t, err := table.OpenReader(b.Name, b.bytes, b.Size, b.FooterChecksum)
	if err != nil {
		return nil, err
	}
	b.footer.Store(new(weak.Make(t)))
	return t, nil
}

// explain interprets an error from reading one of h's blocks. Damage to a block that is in
// the bucket is no reason to repair the replica: the bad copy is dropped, and fetched again.
func (sh *Shard) explain(h *history, b *sealedBlock, err error) error {
	if !h.InBucket || !errors.Is(err, ErrDamaged) {
		return err
	}
	sh.store.metrics.damage.Inc()
	b.bytes.DropLocal()
	b.bytes.DropPieces()
	return fmt.Errorf("%w: %v", blockstore.ErrUnavailable, err)
}

// Publish takes a list of blocks from the log, and reports whether it is the next version. Like Append, it follows the log.
func (sh *Shard) Publish(list *block.List) bool {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.closed || !list.MayFollow(sh.logged) || !sh.describes(list) {
		return false
	}
	if list.HasHead() && !sh.logged.HasHead() {
		sh.cuts = firstCuts(list.Line.Seed, list.Sealed, sh.period.number-1)
	}
	sh.logged = list
	return true
}

// describes reports whether a list speaks only of periods and tenants that the shard has had. It needs the lock.
func (sh *Shard) describes(list *block.List) bool {
	return list.Sealed < sh.period.number && !slices.ContainsFunc(list.Blocks, func(m *block.Meta) bool {
		return len(m.Tenants) == 0 || int(m.Tenants[len(m.Tenants)-1].Tenant) >= len(sh.tenantsByNumber)
	})
}

// lists returns the logged list and the served one.
func (sh *Shard) lists() (*block.List, *history) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.logged, sh.served
}

func (sh *Shard) mustKeep(list *block.List, m *block.Meta) bool {
	return !list.InBucket || sh.policy.IsRecent(m.MaxT, sh.present.Load())
}

// AdoptionDue reports whether Adopt has anything to do.
func (sh *Shard) AdoptionDue() bool {
	logged, served := sh.lists()
	isLacked := func(b *sealedBlock) bool { return sh.mustKeep(served.List, b.Meta) && !b.bytes.IsLocal() }
	return logged.Version != served.Version || slices.ContainsFunc(served.blocks, isLacked) || sh.blocks.MayDrop(sh.spareCopies(served))
}

// spareCopies returns the blocks that the replica has on its disk, and could read from the bucket.
func (sh *Shard) spareCopies(h *history) (spare []*blockstore.Block) {
	sh.mu.RLock()
	captured := sh.captured
	sh.mu.RUnlock()
	if len(captured.blocks) > 0 && !captured.InBucket {
		return nil // A snapshot from before the move to the bucket is being written, and needs every file.
	}
	for _, b := range h.blocks {
		if !sh.mustKeep(h.List, b.Meta) && b.bytes.IsLocal() {
			spare = append(spare, b.bytes)
		}
	}
	return spare
}

// Adopt downloads the blocks of the logged list that this replica must keep, and then reads from that list.
func (sh *Shard) Adopt(ctx context.Context) error {
	ctx, end := sh.beginCompaction(ctx)
	defer end()
	return sh.adopt(ctx)
}

// beginCompaction waits for the one goroutine that may change the served list, and returns a context that ends at Close.
func (sh *Shard) beginCompaction(ctx context.Context) (_ context.Context, end func()) {
	sh.compacting.Lock()
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(sh.lifetime, cancel)
	return ctx, func() {
		stop()
		cancel()
		sh.compacting.Unlock()
	}
}

func (sh *Shard) adopt(ctx context.Context) error {
	logged, served := sh.lists()
	if sh.lifetime.Err() != nil {
		return notOpen(sh.partition)
	}
	if !logged.MayReplace(served.List) {
		// A leader that could not get a block has gone back to an older list, and will seal and purge these periods again.
		return nil
	}
	// What has been downloaded is kept for the next attempt.
	next := sh.acquire(logged)
	sh.adopting.release()
	sh.adopting = next
	if err := sh.confirmUploads(ctx, next, served); err != nil {
		return err
	}
	if err := sh.fetchBlocks(ctx, next, served); err != nil {
		return err
	}
	sh.adopting = &history{}
	sh.mu.Lock()
	sh.served = next
	sh.noteExpiry(served.List)
	sh.mu.Unlock()
	served.release()
	// The shard's snapshot may have come from a node with another bucket, so even a block that was served before is looked for.
	return sh.blocks.DropWitnessed(ctx, sh.spareCopies(next))
}

// fetchBlocks downloads the blocks of h that the replica must keep. So it does an old one that is new in h, unless every
// other replica has seen it in its bucket: the files or blocks that it was made of are about to go, and its builder may have lost its copy.
func (sh *Shard) fetchBlocks(ctx context.Context, h, earlier *history) error {
	var old []*blockstore.Block
	for _, b := range h.blocks {
		// A block of which this replica already has nothing, and which may be lost, must not keep it from all later lists.
		lacked := (earlier.InBucket && earlier.Names(b.Name)) || sh.rescued.excuses(h.List, b.Name)
		if sh.mustKeep(h.List, b.Meta) {
			if err := b.bytes.Download(ctx); err != nil && (!lacked || h.Version == earlier.Version) {
				return err
			}
		} else if !lacked && !b.bytes.IsLocal() {
			old = append(old, b.bytes)
		}
	}
	return sh.blocks.FetchUnwitnessed(ctx, old)
}

// confirmUploads looks in this node's bucket for each block that h has there and an earlier list did not. The leader's
// word is not enough: it may have another bucket, or this node may have none yet.
func (sh *Shard) confirmUploads(ctx context.Context, h, earlier *history) error {
	confirmed := map[string]bool{}
	for _, m := range earlier.Blocks {
		confirmed[m.Name] = earlier.InBucket
	}
	unseen := slices.DeleteFunc(slices.Clone(h.blocks), func(b *sealedBlock) bool {
		return confirmed[b.Name] || sh.rescued.excuses(h.List, b.Name)
	})
	if !h.InBucket {
		return nil
	}
	for _, b := range unseen {
		if err := b.bytes.ConfirmUpload(ctx); err != nil {
			return err
		}
	}
	return nil
}
