package shard

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs"
)

// The shard is a partition's only replica, so nothing repairs it. One bit flips in a file of the last hour.
func TestOneDamagedPageDoesNotStopSealing(t *testing.T) {
	for _, kind := range []fileKind{chunkFiles, indexFiles} {
		t.Run(kind.String(), func(t *testing.T) { testSealingAroundDamage(t, withADamagedPage(t, kind, true, "a")) })
	}
}

func testSealingAroundDamage(t *testing.T, sh *Shard) {
	var err error

	for period := range int64(24) {
		now := start + (period+1)*hour
		sh.Append("b", Origin{At: now}, []model.Series{point("b", now, 1, "__name__", "m")})
		sh.Cut(uint64(period + 1))
		for progress := true; progress; {
			progress, err = sh.Compact(t.Context(), now, publishing(t, sh))
		}
		snapshotNow(t, sh)
	}
	require.NotEmpty(t, sh.served.Blocks, "after 24 hours nothing of tenant b is sealed: %v", err)
	require.NoError(t, err)
	got, err := query(t, sh.store, everything("b"))
	require.NoError(t, err)
	require.Len(t, got, 1)

	// The loss is not forgotten, also after a restart, and costs only the reads that need it.
	state, _ := snapshotNow(t, sh)
	sh.Close()
	sh = openShard(t, sh.store, 0, sh.dir, state)
	_, err = query(t, sh.store, everything("a"))
	require.ErrorAs(t, err, new(*Unreadable))
	sh.Append("a", Origin{At: start + 24*hour}, []model.Series{point("a", start+24*hour, 1, "__name__", "m")})
	later := everything("a")
	later.MinT = start + hour
	got, err = query(t, sh.store, later)
	require.NoError(t, err)
	require.Len(t, got, 1)

	record := sh.served.Blocks[slices.IndexFunc(sh.served.Blocks, isLossRecord)]
	require.NoError(t, sh.GiveUp(t.Context(), record.Name, publishing(t, sh)))
	all, err := query(t, sh.store, everything("a"))
	require.NoError(t, err)
	require.Equal(t, got, all)
}

func TestNoLossIsRecordedWhileAnotherReplicaMayHaveThePoints(t *testing.T) {
	sh := withADamagedPage(t, chunkFiles, false, "a")
	sh.Cut(1)
	_, err := sh.Compact(t.Context(), start, publishing(t, sh))
	require.ErrorIs(t, err, ErrDamaged)
	require.Zero(t, sh.served.Sealed)
}

// withADamagedPage returns a shard with one point of each tenant, and a flipped bit in its only file of a kind.
func withADamagedPage(t *testing.T, kind fileKind, onlyReplica bool, tenants ...string) *Shard {
	root := t.TempDir()
	blocks, dir := newBlockStore(t, vfs.OS(root), nil)
	sh := openShard(t, New(Config{Blocks: blocks, MayRecordLoss: func(model.Partition) bool { return onlyReplica }}), 0, dir, nil)
	for _, tenant := range tenants {
		sh.Append(tenant, Origin{At: start}, []model.Series{point(tenant, start, 1, "__name__", "m")})
	}
	if kind == indexFiles {
		sh.Forget(start + 2*hour)
	}
	_, names := snapshotNow(t, sh)
	name := filepath.Join(root, "replica", ofKind(names, kind)[0])
	data, err := os.ReadFile(name)
	require.NoError(t, err)
	data[10] ^= 1
	require.NoError(t, os.WriteFile(name, data, 0o644))
	return sh
}

func publishing(t *testing.T, sh *Shard) Proposer {
	return func(_ context.Context, list []byte) error {
		sh.Publish(decodeList(t, list))
		return nil
	}
}

// The record stays for another tenant, which had series on the same page.
func TestALaterTenantDoesNotInheritADeletedOnesLoss(t *testing.T) {
	sh := withADamagedPage(t, indexFiles, true, "a", "other")
	sh.Cut(1)
	settleBlocks(t, sh, start+hour)
	sh.Append("a", Origin{At: start + 24*hour}, []model.Series{point("a", start+24*hour, 1, "__name__", "m")})
	snapshotNow(t, sh)
	_, err := query(t, sh.store, everything("a"))
	require.ErrorAs(t, err, new(*Unreadable))

	sh.DeleteTenant("a")
	sh.Append("a", Origin{At: start + 25*hour}, []model.Series{point("a", start+25*hour, 1, "__name__", "m")})
	got, err := query(t, sh.store, everything("a"))
	require.NoError(t, err)
	require.Len(t, got, 1)
	_, err = query(t, sh.store, everything("other"))
	require.ErrorAs(t, err, new(*Unreadable))
}
