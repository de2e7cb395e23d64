package backup

import (
	"context"
	"errors"
	"io/fs"
	"path"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// objectsIn lists a partition's folder, and adds the list that was saved last, which a listing may not show yet.
func (r *bucketRestore) objectsIn(ctx context.Context, folder string) ([]string, error) {
	latest, err := bucket.ReadRecord(ctx, r.from, path.Join(folder, block.LatestListPointer))
	if isOutage(err) {
		return nil, err
	}
	objects, err := r.from.List(ctx, folder)
	// Earlier releases wrote no pointer.
	if len(latest) > 0 {
		objects = append(objects, string(latest))
	}
	if err != nil {
		return nil, err
	}
	// A leader that had lost its place may have set the pointer back.
	for _, seen := range block.LatestLists(objects) {
		later, err := r.listsAfter(ctx, folder, seen)
		if err != nil {
			return nil, err
		}
		objects = append(objects, later...)
	}
	return objects, nil
}

// listsAfter returns the list to which the milestones lead from another, if there is one. A milestone that cannot be read may
// be there or not, so if the one guess leads to no list, it tries the other, and says that it cannot be sure.
func (r *bucketRestore) listsAfter(ctx context.Context, folder, list string) ([]string, error) {
	var unread error
	search := func(guess bool) ([]string, error) {
		has := func(name string) (bool, error) {
			_, err := bucket.ReadRecord(ctx, r.from, path.Join(folder, name))
			switch {
			case errors.Is(err, fs.ErrNotExist) || bucket.MayHideAbsence(err) && r.refusesMissing(ctx, folder):
				return false, nil
			case isOutage(err):
				return false, err
			case err == nil || errors.Is(err, bucket.ErrDamaged):
				return true, nil
			}
			unread = err
			return guess, nil
		}
		_, later, err := block.FollowMilestones(list, has)
		if err != nil || later == "" {
			return nil, err
		}
		if found, err := has(later); !found {
			return nil, err
		}
		return []string{later}, nil
	}
	if later, err := search(true); len(later) > 0 || err != nil || unread == nil {
		return later, err
	}
	r.leaveOut("any points that were sealed last in %s, since a milestone that leads to their list cannot be read: %v", folder, unread)
	return search(false)
}

// refusesMissing reports whether the bucket refuses to read a name that no object has.
func (r *bucketRestore) refusesMissing(ctx context.Context, folder string) bool {
	_, err := bucket.ReadRecord(ctx, r.from, path.Join(folder, new(block.List).NewName()))
	return bucket.MayHideAbsence(err)
}
