package shard

import (
	"context"
	"errors"
	"slices"

	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/shard/block"
)

// Garbage lists the partition's objects in the bucket that neither the served list nor any later one names. It first
// puts back any of the list's blocks that are missing, since a replica is most likely to have them while they are new.
// If one stays missing it fails, and returns what is garbage all the same.
func (sh *Shard) Garbage(ctx context.Context) ([]string, error) {
	ctx, end := sh.beginCompaction(ctx)
	defer end()
	_, served := sh.lists()
	if !served.HasHead() {
		return nil, nil
	}
	loaded, err := sh.loadHead(ctx)
	if err != nil {
		return nil, err
	} else if sh.relationOf(loaded.head, served.List) != headIsCurrent {
		return nil, errors.New("the bucket's head does not have the list that this replica reads from")
	}
	objects, err := sh.blocks.Objects(ctx)
	if err != nil {
		return nil, err
	}
	return served.Garbage(sh.mendAll(ctx, served, append(objects, sh.unlistedBlocks(ctx, objects)...)))
}

// mendAll puts back the served blocks that are not among the bucket's objects, and returns the objects with those.
func (sh *Shard) mendAll(ctx context.Context, served *history, objects []string) []string {
	for _, b := range served.blocks {
		if !slices.Contains(objects, b.Name) && sh.mend(ctx, served, b, objects) {
			objects = append(objects, b.Name)
		}
	}
	return objects
}

// presentBlocks returns names of the bucket's objects, with all that it has of the logged and the served list.
func (sh *Shard) presentBlocks(ctx context.Context) ([]string, error) {
	logged, served := sh.lists()
	return sh.findInBucket(ctx, slices.Concat(logged.Blocks, served.Blocks))
}

// DeleteGarbage deletes one of the objects that Garbage has listed, unless a list names it by now.
func (sh *Shard) DeleteGarbage(ctx context.Context, name string) error {
	if logged, served := sh.lists(); logged.Names(name) || served.Names(name) {
		return nil
	}
	return sh.blocks.DeleteObject(ctx, name)
}

// unlistedBlocks looks by name for the logged and the served blocks that a listing lacks.
func (sh *Shard) unlistedBlocks(ctx context.Context, listed []string) (found []string) {
	logged, served := sh.lists()
	var wanted []*block.Meta
	if logged.InBucket {
		wanted = slices.DeleteFunc(slices.Clone(logged.Blocks), func(m *block.Meta) bool {
			return served.InBucket && served.Names(m.Name)
		})
	}
	if served.InBucket {
		wanted = append(wanted, served.Blocks...)
	}
	for _, m := range wanted {
		if slices.Contains(listed, m.Name) {
			continue
		}
		has, err := sh.blocks.HasObject(ctx, m.Ref)
		if err != nil && !bucket.MayHideAbsence(err) {
			break // If reads hang, each would take its whole timeout.
		}
		if has {
			found = append(found, m.Name)
		}
	}
	return found
}
