package shard

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestOnlyACompactionWithSomethingToDoConfirmsTheRetention(t *testing.T) {
	clock, asked := &fixedClock{now: start}, 0
	blocks, dir := newBlockStore(t, vfstest.NewMemory(), nil)
	store := New(Config{
		Clock: clock, Blocks: blocks,
		Retention:        func(string) time.Duration { return 24 * time.Hour },
		ConfirmRetention: func(context.Context) bool { asked++; return true },
	})
	sh := openShard(t, store, 0, dir, nil)
	write(sh, "a", "up", 0, 1, clock.now)
	askedAfter := func(passed int64) int {
		asked = 0
		clock.now += passed
		sh.Advance(clock.now)
		compactNow(t, sh, clock.now)
		return asked
	}
	askedAfter(0)
	require.Positive(t, askedAfter(2*hour), "to seal")
	require.Zero(t, askedAfter(0))
	require.Positive(t, askedAfter(3*day), "to expire")
}
