package shard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// writeMilestones writes those of a list's milestones that this replica has not written for the last list that it saved.
//
// An ID's first milestone says that none of its later lists is without any. So they begin only with a list that the pointer is
// to name.
func (sh *Shard) writeMilestones(ctx context.Context, list *block.List, mayBegin bool) error {
	if !mayBegin {
		switch _, err := sh.blocks.ReadRecord(ctx, list.FirstMilestone()); {
		case errors.Is(err, fs.ErrNotExist) || bucket.MayHideAbsence(err):
			return nil
		case err != nil && !errors.Is(err, bucket.ErrDamaged):
			return err
		}
	}
	names, written := list.Milestones(), sh.milestones.Load()
	for _, name := range names {
		if written != nil && slices.Contains(*written, name) {
			continue
		}
		if err := sh.blocks.WriteRecord(ctx, name, nil); err != nil {
			return err
		}
	}
	sh.milestones.Store(&names)
	return nil
}

// followMilestones returns the last milestone after the logged list, and the list that was saved with it unless that is gone.
// It also reports whether that is sure to be the last. It is not if the ID has no milestones, or the bucket refuses what is missing.
func (sh *Shard) followMilestones(ctx context.Context, logged *block.List, listed []string) (later []string, sure bool, _ error) {
	if sh.ownsID(logged) {
		return nil, false, nil
	}
	refusesMissing := false
	has := func(name string) (bool, error) {
		_, err := sh.blocks.ReadRecord(ctx, name)
		if bucket.MayHideAbsence(err) && !refusesMissing {
			_, missing := sh.blocks.ReadRecord(ctx, logged.NewName())
			refusesMissing = bucket.MayHideAbsence(missing)
		}
		switch {
		case err == nil || errors.Is(err, bucket.ErrDamaged):
			return true, nil
		case errors.Is(err, fs.ErrNotExist) || refusesMissing && bucket.MayHideAbsence(err):
			return false, nil
		}
		return false, err
	}
	inUse := slices.Contains(listed, logged.FirstMilestone())
	if !inUse {
		var err error
		if inUse, err = has(logged.FirstMilestone()); !inUse && err == nil {
			sh.milestoneFailures.Store(0)
			return nil, false, nil
		}
	}
	milestone, list, err := block.FollowMilestones(logged.ObjectName(), has)
	if err != nil {
		sh.milestoneFailures.Add(1)
		return nil, false, fmt.Errorf("%w: %w", errPointerUnreadable, err)
	}
	sh.milestoneFailures.Store(0)
	if milestone == "" {
		return nil, inUse && !refusesMissing, nil
	}
	if found, err := has(list); !found && err == nil {
		return []string{milestone}, !refusesMissing, nil
	}
	return []string{milestone, list}, !refusesMissing, nil
}
