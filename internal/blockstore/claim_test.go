package blockstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/bucket/buckettest"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

type claimWorld struct {
	*testing.T
	bucket *buckettest.Faulty
	now    time.Duration
}

func (w *claimWorld) Now() time.Time      { return time.Time{}.Add(w.now) }
func (w *claimWorld) Mono() time.Duration { return w.now }

func newClaimWorld(t *testing.T) *claimWorld {
	return &claimWorld{T: t, bucket: &buckettest.Faulty{Bucket: bucket.InFolder(vfstest.NewMemory())}}
}

func (w *claimWorld) start() *Claim { return w.startAt("here") }

func (w *claimWorld) startAt(place string) *Claim {
	s, err := New(Config{FS: vfstest.NewMemory(), Bucket: w.bucket, Clock: w})
	require.NoError(w, err)
	return s.NewClaim(7, place)
}

// renew lets a minute pass, and counts the renewals that allowed deletion.
func (w *claimWorld) renew(claims ...*Claim) (exclusive int) {
	for range time.Minute / ClaimInterval {
		for _, c := range claims {
			if ok, _ := c.Renew(w.Context()); ok {
				exclusive++
			}
		}
		w.now += ClaimInterval
	}
	return exclusive
}

func TestACopyOfANodeStopsDeletionUntilTheMarkerIsRemoved(t *testing.T) {
	w := newClaimWorld(t)
	original := w.start()
	require.Positive(t, w.renew(original))
	require.Zero(t, w.renew(w.start(), original))

	restarted := w.start()
	require.Zero(t, w.renew(restarted), "the other cluster may only be stopped for a while")
	_, err := restarted.Renew(t.Context())
	require.ErrorIs(t, err, ErrShared)
	require.NoError(t, w.bucket.Delete(t.Context(), "0000000000000000/shared"))
	require.Positive(t, w.renew(restarted))
}

func TestACopyOfAStoppedNodeDeletesNothingUntilTheMarkerIsRemoved(t *testing.T) {
	w := newClaimWorld(t)
	require.Positive(t, w.renew(w.start()))
	require.Zero(t, w.renew(w.startAt("there")))
	moved := w.startAt("there")
	require.Zero(t, w.renew(moved))
	require.NoError(t, w.bucket.Delete(t.Context(), "0000000000000000/shared"))
	require.Positive(t, w.renew(moved))
}

func TestRestartsAndFaultsOfTheBucketAreNotTakenForACopy(t *testing.T) {
	w := newClaimWorld(t)
	for _, fault := range []buckettest.Fault{{Down: true}, {DamageReads: true}, {DamageWrites: true}, {LoseAnswers: true}} {
		claim := w.start()
		for range 2 {
			w.bucket.Set(fault)
			w.renew(claim)
			w.bucket.Set(buckettest.Fault{})
			require.Positive(t, w.renew(claim), "%+v", fault)
		}
	}
}

func TestACopyLeavesTheHeadsToTheOriginal(t *testing.T) {
	for _, place := range []string{"elsewhere", "home"} {
		bubble.Test(t, func(t *testing.T) {
			b := bucket.InFolder(vfstest.NewMemory())
			store, err := New(Config{FS: vfstest.NewMemory(), Bucket: b})
			require.NoError(t, err)
			run := func(claims ...*Claim) {
				for range 6 {
					for _, c := range claims {
						_, _ = c.Renew(t.Context())
					}
					time.Sleep(ClaimInterval)
				}
			}
			original, copied := store.NewClaim(1, "home"), store.NewClaim(1, place)
			run(original)
			_, _ = copied.Renew(t.Context())
			require.Error(t, copied.MayWriteHead(Usurping), "before the original can have noticed")
			run(original, copied)
			require.NoError(t, original.MayWriteHead(Usurping))
			require.Error(t, copied.MayWriteHead(Continuing))

			restarted := store.NewClaim(1, place)
			run(restarted)
			require.Equal(t, place == "home", restarted.MayWriteHead(Fencing) == nil, "a restart hides no move")
			require.NoError(t, b.Delete(t.Context(), sharedMarker(0)))
			run(restarted)
			require.NoError(t, restarted.MayWriteHead(Usurping), "the operator has said that there is no other")
		})
	}
}

func TestANodeThatMovesAgainAndAgainGoesOnWithItsOwnHeadsOnly(t *testing.T) {
	w := newClaimWorld(t)
	w.renew(w.start())
	var moved *Claim
	for _, place := range []string{"second container", "third container"} {
		moved = w.startAt(place)
		_, _ = moved.Renew(t.Context())
		require.Error(t, moved.MayWriteHead(Continuing), "before an original can have noticed")
		w.renew(moved)
		require.NoError(t, moved.MayWriteHead(Continuing))
		require.Error(t, moved.MayWriteHead(Fencing))
		require.Error(t, moved.MayWriteHead(Usurping))
	}

	original := w.start()
	w.renew(original, moved)
	require.NoError(t, original.MayWriteHead(Continuing))
	w.renew(moved)
	require.Error(t, moved.MayWriteHead(Continuing), "it was a copy after all")
	w.renew(original)
	require.NoError(t, original.MayWriteHead(Usurping))
}

// Nothing tells a node that has moved from a copy whose original is stopped. So it takes no deletion, until the operator says which it is.
func TestANodeAtANewPlaceTakesNoDeletionUntilTheMarkerIsRemoved(t *testing.T) {
	w := newClaimWorld(t)
	original := w.start()
	require.Positive(t, w.renew(original))
	require.NoError(t, original.CheckUnshared(t.Context()))
	moved := w.startAt("there")
	require.ErrorContains(t, moved.CheckUnshared(t.Context()), "yet to reach its bucket")
	require.Zero(t, w.renew(moved))
	require.ErrorIs(t, moved.CheckUnshared(t.Context()), ErrShared)

	require.NoError(t, moved.store.cfg.Bucket.Delete(t.Context(), sharedMarker(moved.store.cfg.Cluster)))
	require.NoError(t, moved.CheckUnshared(t.Context()))
	require.Positive(t, w.renew(moved))
}
