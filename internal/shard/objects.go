package shard

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/shard/block"
)

// listBucket returns the names of the partition's objects in the bucket. A listing may lag, so it does not show that an object
// is absent. The blocks of the served and the logged list that it lacks are looked for by reading them, and so is the list that
// was saved last. What cannot be read is left out: a bucket may well answer a request for a missing object with a refusal.
func (sh *Shard) listBucket(ctx context.Context) ([]string, error) {
	objects, err := sh.blocks.Objects(ctx)
	if err != nil {
		return nil, err
	}
	objects = append(objects, sh.unlistedList(ctx, objects)...)
	return append(objects, sh.unlistedBlocks(ctx, objects)...), ctx.Err()
}

func (sh *Shard) unlistedList(ctx context.Context, listed []string) []string {
	pointer, _ := sh.blocks.ReadRecord(ctx, block.LatestListPointer) // There is none until a list has been saved.
	return slices.DeleteFunc(block.LatestLists([]string{string(pointer)}), func(name string) bool {
		if slices.Contains(listed, name) {
			return true
		}
		_, err := sh.blocks.ReadRecord(ctx, name)
		return err != nil
	})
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
