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

// listBucket returns the names of the partition's objects in the bucket. A listing may lag, so it does not show that an object
// is absent. The blocks of the served and the logged list that it lacks are looked for by reading them, and so is the list that
// was saved last. A block that cannot be read is left out, but it fails if the bucket does not say which list that is.
func (sh *Shard) listBucket(ctx context.Context) ([]string, error) {
	objects, err := sh.blocks.Objects(ctx)
	if err != nil {
		return nil, err
	}
	latest, err := sh.unlistedList(ctx, objects)
	if err != nil {
		return nil, err
	}
	objects = append(objects, latest...)
	return append(objects, sh.unlistedBlocks(ctx, objects)...), ctx.Err()
}

// unlistedList returns the name of the list that was saved last, if that is in the bucket and not among the listed objects.
func (sh *Shard) unlistedList(ctx context.Context, listed []string) ([]string, error) {
	pointer, err := sh.blocks.ReadRecord(ctx, block.LatestListPointer)
	if err != nil {
		return nil, unlessAbsent(block.LatestListPointer, err) // There is none until a list has been saved.
	}
	names := block.LatestLists([]string{string(pointer)})
	if len(names) == 0 || slices.Contains(listed, names[0]) {
		return nil, nil
	}
	if _, err := sh.blocks.ReadRecord(ctx, names[0]); err != nil {
		return nil, unlessAbsent(names[0], err)
	}
	return names, nil
}

// unlessAbsent returns the error of reading a record, unless it may be the bucket's last word. To wait for a damaged
// record would stop sealing for good, and a bucket may well answer a request for a missing object with a refusal.
func unlessAbsent(name string, err error) error {
	refused := errors.Is(err, fs.ErrPermission) || errors.Is(err, bucket.ErrRefused) && !bucket.IsBusy(err)
	if refused || errors.Is(err, fs.ErrNotExist) || errors.Is(err, bucket.ErrDamaged) {
		return nil
	}
	return fmt.Errorf("reading the partition's object %s, which shows whether the bucket has a later list of blocks: %w", name, err)
}

func (sh *Shard) unlistedBlocks(ctx context.Context, listed []string) (found []string) {
	logged, served := sh.lists()
	var wanted []*block.Meta
	if logged.InBucket {
		wanted = slices.DeleteFunc(slices.Clone(logged.Blocks), func(m *block.Meta) bool { return served.InBucket && served.Names(m.Name) })
	}
	if served.InBucket {
		wanted = append(wanted, served.Blocks...)
	}
	for _, m := range wanted {
		if slices.Contains(listed, m.Name) {
			continue
		}
		has, err := sh.blocks.HasObject(ctx, m.Ref)
		if err != nil {
			break // If reads hang, each would take its whole timeout.
		}
		if has {
			found = append(found, m.Name)
		}
	}
	return found
}
