package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

type emptyListing struct{ bucket.Bucket }

func (emptyListing) List(context.Context, string) ([]string, error) { return nil, nil }

// A failingReads fails the reads for which a function, given the name and the bucket's own error, returns one.
type failingReads struct {
	bucket.Bucket
	failure func(name string, err error) error
}

func (b failingReads) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := b.Bucket.Get(ctx, name, offset, length)
	return body, cmp.Or(b.failure(name, err), err)
}

// lookBehindAStalePointer has a restore look for lists while the listing shows none. It also returns the latest one's name.
func lookBehindAStalePointer(t *testing.T, failure func(name string, err error) error) (found []string, want string, _ error) {
	return lookWith(t, &bucketRestore{}, failure)
}

func lookWith(t *testing.T, r *bucketRestore, failure func(name string, err error) error) (found []string, want string, _ error) {
	b := bucket.InFolder(vfstest.NewMemory())
	stale, latest := &block.List{ID: 7, Version: 2}, &block.List{ID: 7, Version: 11}
	for _, name := range append(latest.Milestones(), stale.ObjectName(), latest.ObjectName()) {
		require.NoError(t, bucket.WriteRecord(t.Context(), b, path.Join("p", name), nil))
	}
	require.NoError(t, bucket.WriteRecord(t.Context(), b, path.Join("p", block.LatestListPointer), []byte(stale.ObjectName())))
	r.from = watchedBucket{emptyListing{failingReads{b, failure}}}
	objects, err := r.objectsIn(t.Context(), "p")
	return block.LatestLists(objects), latest.ObjectName(), err
}

func refusal(status int) error {
	return fmt.Errorf("%w: %w", bucket.ErrRefused, minio.ErrorResponse{StatusCode: status})
}

func TestARestoreFindsTheLatestListThoughThePointerWasSetBackAndTheListingLags(t *testing.T) {
	for _, missing := range []error{fs.ErrNotExist, refusal(http.StatusForbidden)} {
		found, latest, err := lookBehindAStalePointer(t, func(_ string, err error) error {
			if err != nil {
				return missing
			}
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, []string{latest}, found)
	}
}

func TestARestoreDoesNotTakeWhatItCannotReadForAbsent(t *testing.T) {
	badSector := &fs.PathError{Op: "read", Err: syscall.EIO}
	for _, suffix := range []string{"0000000008-reached", "0000000011-saved.list"} {
		for _, failure := range []error{badSector, refusal(http.StatusForbidden), refusal(http.StatusTooManyRequests)} {
			found, latest, err := lookBehindAStalePointer(t, func(name string, _ error) error {
				if strings.HasSuffix(name, suffix) {
					return failure
				}
				return nil
			})
			require.True(t, isOutage(err) || slices.Contains(found, latest), "%s: %v", suffix, failure)
		}
	}
	_, _, err := lookBehindAStalePointer(t, func(name string, _ error) error {
		if path.Base(name) != block.LatestListPointer {
			return refusal(http.StatusTooManyRequests)
		}
		return nil
	})
	require.True(t, isOutage(err), "the bucket is busy, and does not refuse what is missing")
}

// The latest list has version 11, so the disk fails both for milestones that are there and for ones that are not.
func TestARestoreFindsTheLatestListThoughAMissingMilestoneCannotBeLookedUp(t *testing.T) {
	for version := 1; version <= 32; version++ {
		found, latest, err := lookBehindAStalePointer(t, badSectorsAt(version))
		require.NoError(t, err)
		require.Equal(t, []string{latest}, found, "milestone %d", version)
	}
}

// Milestone 8 is there and 16 is not, so neither guess leads to the latest list.
func TestARestoreSaysSoIfUnreadMilestonesMayHideTheLatestList(t *testing.T) {
	r := &bucketRestore{}
	found, latest, err := lookWith(t, r, badSectorsAt(8, 16))
	require.NoError(t, err)
	require.NotContains(t, found, latest)
	require.Len(t, r.done.LeftOut, 1)
	require.Contains(t, r.done.LeftOut[0], "sealed last")
}

func badSectorsAt(milestones ...int) func(name string, _ error) error {
	return func(name string, _ error) error {
		if slices.ContainsFunc(milestones, func(v int) bool { return strings.HasSuffix(name, fmt.Sprintf("%010d-reached", v)) }) {
			return &fs.PathError{Op: "open", Err: syscall.EIO}
		}
		return nil
	}
}
