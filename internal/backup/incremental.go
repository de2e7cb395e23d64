package backup

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/vfs"
)

// An EarlierArchive is the same partition's archive in another backup. A block's name stands for one content
// for ever, so a backup need not copy the blocks that are there.
type EarlierArchive struct {
	// Backup is the name of a backup that is beside this one.
	Backup string `json:"backup"`
	Tag    string `json:"tag,omitempty"`
	SHA256 string `json:"sha256"`
	// Blocks are those that are needed from it.
	Blocks []string `json:"blocks"`
}

// loadEarlier returns, by partition, where the blocks of a backup are. With no name it returns none.
// It leaves out the archives of an earlier backup whose name has since been given to another.
func loadEarlier(ctx context.Context, to Store, name string) (map[model.Partition][]EarlierArchive, error) {
	if name == "" {
		return nil, nil
	}
	base, err := loadManifest(ctx, to.sibling(name))
	if err != nil {
		return nil, fmt.Errorf("--since %s must name a backup beside the new one: %w", name, err)
	}
	archivesOf := map[string][]Archive{name: base.Archives}
	byPartition := map[model.Partition][]EarlierArchive{}
	for p, a := range base.Archives {
		for _, e := range append(a.Earlier, EarlierArchive{Backup: name, Tag: a.Tag, SHA256: a.SHA256, Blocks: a.Blocks}) {
			archives, loaded := archivesOf[e.Backup]
			if !loaded {
				// The blocks of a backup that cannot be read are copied again.
				if m, err := loadManifest(ctx, to.sibling(e.Backup)); err == nil {
					archives = m.Archives
				}
				archivesOf[e.Backup] = archives
			}
			if p < len(archives) && archives[p].SHA256 == e.SHA256 {
				byPartition[model.Partition(p)] = append(byPartition[model.Partition(p)], e)
			}
		}
	}
	return byPartition, nil
}

// copyArchive stores a partition, but for the blocks that earlier archives have. It relies on none that has been deleted.
func copyArchive(ctx context.Context, from source, p model.Partition, tag string, earlier []EarlierArchive, to Store) (Archive, error) {
	earlier = slices.DeleteFunc(slices.Clone(earlier), func(e EarlierArchive) bool {
		r, err := to.sibling(e.Backup).open(ctx, archiveName(p, e.Tag))
		return err != nil || r.Close() != nil
	})
	var omit []string
	for _, e := range earlier {
		omit = append(omit, e.Blocks...)
	}
	body, lost, err := from.openArchive(ctx, p, omit...)
	if err != nil {
		return Archive{}, err
	}
	defer body.Close()
	var start bytes.Buffer
	needed, lossRecords, err := neededBlocks(io.TeeReader(body, &start))
	if err != nil {
		return Archive{}, err
	}
	a, err := put(ctx, to, archiveName(p, tag), io.MultiReader(&start, body))
	a.Tag = tag
	a.Lost = slices.Concat(lost, lossRecords)
	for _, e := range earlier {
		e.Blocks = slices.DeleteFunc(slices.Clone(e.Blocks), func(name string) bool { return !slices.Contains(needed, name) })
		if len(e.Blocks) > 0 {
			a.Earlier = append(a.Earlier, e)
		}
	}
	a.Blocks = slices.DeleteFunc(needed, func(name string) bool { return slices.Contains(omit, name) || slices.Contains(lost, name) })
	return a, err
}

// neededBlocks reads the state with which an archive begins, and returns the names of its blocks, and of those among them that record a loss.
func neededBlocks(r io.Reader) (names, lossRecords []string, _ error) {
	archive := tar.NewReader(r)
	if _, err := archive.Next(); err != nil {
		return nil, nil, err
	}
	state, err := io.ReadAll(archive)
	if err != nil {
		return nil, nil, err
	}
	list, err := partition.SnapshotBlocks(state)
	if err != nil {
		return nil, nil, err
	}
	for _, m := range list.Blocks {
		names = append(names, m.Name)
		if m.LossRecord {
			lossRecords = append(lossRecords, m.Name)
		}
	}
	return names, lossRecords, nil
}

// unpackEarlier puts into dir the blocks that are needed from earlier archives.
func unpackEarlier(ctx context.Context, from Store, p model.Partition, earlier []EarlierArchive, dir vfs.FS) error {
	for _, e := range earlier {
		body, err := from.sibling(e.Backup).open(ctx, archiveName(p, e.Tag))
		if err == nil {
			_, err = readChecked(body, &e.SHA256, dir, func(name string) bool { return slices.Contains(e.Blocks, name) })
			_ = body.Close()
		}
		if err != nil {
			return fmt.Errorf("it needs the backup %s beside it: %w", e.Backup, err)
		}
	}
	return nil
}
