package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A read of blocks in the bucket goes in attempts. Each notes the pieces that the cache lacks, which are then fetched all at
// once, and the next begins again. That ends only if the cache can hold all that the read needs. So a read that misses a piece
// for the second time makes a last attempt, which is slower: it waits for each piece as it comes to it.

// A Yielder is a context that holds a share of the processors. A read calls Yield before it
// waits for the bucket, and Err afterwards, which may take the share back.
type Yielder interface {
	context.Context
	Yield()
}

// misses gathers what a read needs from the bucket, so that it waits once for all blocks and not once for each.
type misses struct {
	pieces []*blockstore.Miss
	// damaged are the blocks whose copies here this read has dropped. Each gets one more try, since the bucket may have a good one.
	damaged []*sealedBlock
	retry   bool
	// fetched has the pieces of earlier attempts, and waits says that this is the last.
	fetched map[blockstore.Miss]bool
	waits   bool
}

// note takes the error of reading a block, and returns it unless another attempt may do better.
func (m *misses) note(sh *Shard, h *history, b *sealedBlock, err error) error {
	miss, missed := errors.AsType[*blockstore.Miss](err)
	damaged := h.InBucket && errors.Is(err, ErrDamaged)
	err = sh.explain(h, b, err)
	switch {
	case missed:
		m.pieces = append(m.pieces, miss)
	case damaged && !slices.Contains(m.damaged, b):
		m.damaged = append(m.damaged, b)
	default:
		return err
	}
	m.retry = true
	return nil
}

// settle ends one attempt at a read, and reports whether another must follow: because
// a file was replaced meanwhile, or because pieces of blocks have now been fetched.
func (sh *Shard) settle(ctx context.Context, missed *misses, err error) (again bool, _ error) {
	attempt := *missed
	*missed = misses{}
	if err != nil && attempt.waits {
		err = cmp.Or(ctx.Err(), err)
	}
	if err == nil && attempt.retry {
		if attempt.waits = attempt.waits || attempt.repeats(); !attempt.waits {
			yield(ctx)
			err = sh.store.cfg.Blocks.Fetch(ctx, attempt.pieces)
		}
		if err == nil {
			err = ctx.Err()
		}
		if err == nil {
			*missed = misses{damaged: attempt.damaged, fetched: attempt.fetched, waits: attempt.waits}
			return true, nil
		}
	}
	switch {
	case errors.Is(err, fs.ErrClosed):
		return true, nil
	case errors.Is(err, blockstore.ErrUnavailable):
		sh.store.metrics.unavailable.Inc()
		return false, &Unreadable{Partition: sh.partition, err: err}
	}
	return false, sh.reportDamage(err)
}

// open returns a block's table for the present attempt. opened is the result of sealedBlock.open.
func (m *misses) open(ctx context.Context, sh *Shard, b *sealedBlock, opened func() (*table.Table, error)) (*table.Table, error) {
	t, err := opened()
	if !m.waits {
		return t, err
	}
	waiting := waitingReader{ctx, sh.store.cfg.Blocks, b.bytes}
	if err != nil {
		return table.OpenReader(b.Name, waiting, b.Size, b.FooterChecksum)
	}
	return t.Through(waiting), nil
}

type waitingReader struct {
	ctx   context.Context
	store *blockstore.Store
	block *blockstore.Block
}

func (r waitingReader) ReadAt(p []byte, offset int64) (int, error) {
	yielded := false
	n, err := r.block.ReadFetching(p, offset, func(miss *blockstore.Miss) error {
		yield(r.ctx)
		yielded = true
		return r.store.Fetch(r.ctx, []*blockstore.Miss{miss})
	})
	// This may wait for a core, so it comes after the bytes are safe from eviction.
	if yielded && r.ctx.Err() != nil {
		return 0, fmt.Errorf("%w: the read has ended", blockstore.ErrUnavailable) // A table takes any other error for damage.
	}
	return n, err
}

func yield(ctx context.Context) {
	if y, ok := ctx.(Yielder); ok {
		y.Yield()
	}
}

// repeats notes the pieces that have been missed, and reports whether any of them had been fetched before.
func (m *misses) repeats() bool {
	if slices.ContainsFunc(m.pieces, func(miss *blockstore.Miss) bool { return m.fetched[*miss] }) {
		return true
	}
	if m.fetched == nil {
		m.fetched = map[blockstore.Miss]bool{}
	}
	for _, miss := range m.pieces {
		m.fetched[*miss] = true
	}
	return false
}
