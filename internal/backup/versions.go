package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/model"
)

// A changingRecord is a record in the bucket that is saved again whenever its subject changes.
//
// A bucket may carry out a request long after it was given up, and so put an old content back under a name. So
// each content also gets a name of its own, a rising rank, and readers take the highest. The fixed name
// is all that an old bucket has, and stands in if the ranked one cannot be read.
type changingRecord struct {
	name string
	// versions is the folder of the ranked ones.
	versions string
}

func catalogRecord(cluster string) changingRecord {
	return changingRecord{path.Join(catalogsFolder, cluster), path.Join(cluster, "versions", catalogsFolder)}
}

func documentsRecord(cluster uint64, p model.Partition) changingRecord {
	name := fmt.Sprintf("documents/%04d", p)
	return changingRecord{path.Join(blockstore.ClusterFolder(cluster), name), path.Join(blockstore.ClusterFolder(cluster), "versions", name)}
}

// A rank puts a save above any earlier one whose request is still on its way, whatever the clocks say.
type rank struct {
	// era rises whenever a save finds that the log has gone back. In an old bucket it may be 0, and so is the life.
	era uint64
	// life is that of the log. It orders a save from before a recovery and one from after it, if they have begun the same era.
	life uint64
	// position is in the log.
	position uint64
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.era, other.era), cmp.Compare(r.life, other.life), cmp.Compare(r.position, other.position))
}

func (r rank) String() string {
	if r.era == 0 {
		return fmt.Sprintf("%020d", r.position)
	}
	return fmt.Sprintf("%010d-%010d-%020d", r.era, r.life, r.position)
}

func parseRank(name string) (r rank, ok bool) {
	var numbers []uint64
	for part := range strings.SplitSeq(name, "-") {
		number, _ := strconv.ParseUint(part, 10, 64) // The comparison below finds what is no number.
		numbers = append(numbers, number)
	}
	r.position = numbers[len(numbers)-1]
	if len(numbers) == 3 {
		r.era, r.life = numbers[0], numbers[1]
	}
	return r, r.String() == name
}

func (r changingRecord) versionName(of rank) string { return path.Join(r.versions, of.String()) }

// ranks returns those of the versions in the bucket, the highest last.
func (r changingRecord) ranks(ctx context.Context, b bucket.Bucket) (ranks []rank, _ error) {
	names, err := b.List(ctx, r.versions)
	for _, name := range names {
		if found, ok := parseRank(name); ok {
			ranks = append(ranks, found)
		}
	}
	slices.SortFunc(ranks, rank.compare)
	return ranks, err
}

func (r changingRecord) read(ctx context.Context, b bucket.Bucket) ([]byte, error) {
	ranks, err := r.ranks(ctx, b)
	if err != nil {
		return nil, err
	}
	if len(ranks) > 0 {
		data, err := bucket.ReadRecord(ctx, b, r.versionName(ranks[len(ranks)-1]))
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, bucket.ErrDamaged) {
			return data, err
		}
	}
	return bucket.ReadRecord(ctx, b, r.name)
}

// A preparedSave knows the versions that it is to replace.
type preparedSave struct {
	changingRecord
	bucket  bucket.Bucket
	earlier []rank
}

// prepare must come before the log's position is confirmed. Otherwise a leader that has
// been paused in between would find its successor's save, and conclude that the log had gone back.
func (r changingRecord) prepare(ctx context.Context, b bucket.Bucket) (preparedSave, error) {
	earlier, err := r.ranks(ctx, b)
	return preparedSave{changingRecord: r, bucket: b, earlier: earlier}, err
}

func (s preparedSave) rankAt(life, position uint64) rank {
	var highest rank
	if len(s.earlier) > 0 {
		highest = s.earlier[len(s.earlier)-1]
	}
	if highest.era == 0 || highest.life != life || highest.position > position {
		return rank{highest.era + 1, life, position}
	}
	return rank{highest.era, life, position}
}

// write saves the content as of a position in a life of its subject's log.
func (s preparedSave) write(ctx context.Context, data []byte, life, position uint64) error {
	own := s.rankAt(life, position)
	if err := bucket.WriteRecord(ctx, s.bucket, s.versionName(own), data); err != nil {
		return err
	}
	if err := bucket.WriteRecord(ctx, s.bucket, s.name, data); err != nil {
		return err
	}
	for _, replaced := range slices.DeleteFunc(s.earlier, func(r rank) bool { return r == own }) {
		if err := s.bucket.Delete(ctx, s.versionName(replaced)); err != nil {
			return err
		}
	}
	return nil
}
