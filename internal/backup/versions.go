package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/release"
)

// A changingRecord is a record in the bucket that is saved again whenever its subject changes.
//
// A bucket may carry out a request long after it was given up, and so put an old content back under a name. So
// each content also gets a name of its own, a rising number, and readers take the highest. The fixed name
// is all that a cluster before release.VersionedRecords has, and stands in if the numbered one cannot be read.
type changingRecord struct {
	name string
	// versions is the folder of the numbered ones.
	versions string
}

func catalogRecord(cluster string) changingRecord {
	return changingRecord{path.Join(catalogsFolder, cluster), path.Join(cluster, "versions", catalogsFolder)}
}

func documentsRecord(cluster uint64, p model.Partition) changingRecord {
	name := fmt.Sprintf("documents/%04d", p)
	return changingRecord{path.Join(blockstore.ClusterFolder(cluster), name), path.Join(blockstore.ClusterFolder(cluster), "versions", name)}
}

func (r changingRecord) versionName(number uint64) string {
	return fmt.Sprintf("%s/%020d", r.versions, number)
}

// numbers returns those of the versions in the bucket, the highest last.
func (r changingRecord) numbers(ctx context.Context, b bucket.Bucket) (numbers []uint64, _ error) {
	names, err := b.List(ctx, r.versions)
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (r changingRecord) read(ctx context.Context, b bucket.Bucket) ([]byte, error) {
	numbers, err := r.numbers(ctx, b)
	if err != nil {
		return nil, err
	}
	if len(numbers) > 0 {
		data, err := bucket.ReadRecord(ctx, b, r.versionName(numbers[len(numbers)-1]))
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, bucket.ErrDamaged) {
			return data, err
		}
	}
	return bucket.ReadRecord(ctx, b, r.name)
}

// write saves the content as of a position in its subject's log.
func (r changingRecord) write(ctx context.Context, b bucket.Bucket, data []byte, position uint64, current release.Version) error {
	if current < release.VersionedRecords {
		return bucket.WriteRecord(ctx, b, r.name, data)
	}
	earlier, err := r.numbers(ctx, b)
	if err != nil {
		return err
	}
	// The position puts it above any request that is still on its way, whatever the clocks say. A log that has
	// gone back, as in a recovery, adds its position to the highest number, which keeps that order.
	number := position
	if len(earlier) > 0 && earlier[len(earlier)-1] > position {
		number += earlier[len(earlier)-1]
	}
	if err := bucket.WriteRecord(ctx, b, r.versionName(number), data); err != nil {
		return err
	}
	if err := bucket.WriteRecord(ctx, b, r.name, data); err != nil {
		return err
	}
	for _, lower := range slices.DeleteFunc(earlier, func(n uint64) bool { return n == number }) {
		if err := b.Delete(ctx, r.versionName(lower)); err != nil {
			return err
		}
	}
	return nil
}
