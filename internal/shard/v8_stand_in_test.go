package shard

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// No build begins a list without a head any more, but a partition from version 8 has one until its first head is written.
// A story at version 8 gets such a list from here, and keeps it because the head is refused.

var errNoHeadYet = errors.New("version 8 has no head")

type headlessLeadership struct {
	Leadership
	store *Store
}

func (l headlessLeadership) MayWriteHead(ctx context.Context, write blockstore.HeadWrite) error {
	if l.store.isAtV8() {
		return errNoHeadYet
	}
	return l.Leadership.MayWriteHead(ctx, write)
}

func (s *Store) isAtV8() bool { return s.cfg.ClusterVersion() == release.V8 }

func standInForV8(s *Store) {
	if _, done := s.cfg.Leadership.(headlessLeadership); done || !s.isAtV8() {
		return
	}
	s.cfg.Leadership = headlessLeadership{s.cfg.Leadership, s}
	s.newBlock = func(out *blockstore.Writer, retention time.Duration, serial uint64, downsampled, _ bool) *block.Writer {
		return block.NewWriter(out, retention, serial, downsampled, !s.isAtV8())
	}
}

// compactAtVersion is Compact for a story that may be at version 8.
func (sh *Shard) compactAtVersion(ctx context.Context, now int64, propose Proposer) (bool, error) {
	if !sh.store.isAtV8() || !sh.store.cfg.Blocks.HasBucket() {
		return sh.Compact(ctx, now, propose)
	}
	if logged, _ := sh.lists(); logged.Version == 0 && sh.SealDue() {
		if err := sh.beginHeadlessList(ctx, now, propose); err != nil {
			return false, err
		}
	}
	progress, err := sh.Compact(ctx, now, propose)
	if logged, _ := sh.lists(); errors.Is(err, errNoHeadYet) && !logged.InBucket {
		err = sh.beginHeadlessList(ctx, now, propose)
		return err == nil, err
	}
	return progress, withoutRefusedHead(err)
}

func (sh *Shard) beginHeadlessList(ctx context.Context, now int64, propose Proposer) error {
	ctx, end := sh.beginCompaction(ctx)
	defer end()
	c, _ := sh.newCompaction(ctx, now, propose)
	c.next.InBucket = true
	return c.publishV8(c.served)
}

// withoutRefusedHead keeps the other failures of a step.
func withoutRefusedHead(err error) error {
	joined, ok := err.(interface{ Unwrap() []error })
	if !ok || !errors.Is(err, errNoHeadYet) {
		return err
	}
	return errors.Join(slices.DeleteFunc(slices.Clone(joined.Unwrap()), func(err error) bool { return errors.Is(err, errNoHeadYet) })...)
}
