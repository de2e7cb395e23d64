package partition

import (
	"context"
	"slices"
	"sync"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/partitionpb"
)

// keptSaves is how many marks a partition remembers. The bucket's copy has one of the
// last two, unless the bucket has carried out a request long after it was given up.
const keptSaves = 8

// saves has the marks of the latest saves of a partition's documents in the bucket. A log that has a save's mark has all
// that was saved. Neither an index nor a term can show that, since a log that goes on from an old disk uses those again.
type saves struct {
	mu    sync.Mutex
	marks []uint64 // the oldest first
}

// ProposeSave records a random mark for documents that have been read from this replica, and are to replace those with
// another mark in the bucket. It waits until the entry is applied.
func (r *Replica) ProposeSave(ctx context.Context, mark, replaces uint64) error {
	entry, err := encodeEntry(kindSave, &partitionpb.SaveEntry{Mark: mark, Replaces: replaces})
	if err == nil {
		_, err = r.proposeAndWait(ctx, entry)
	}
	return err
}

// HasSave reports whether a mark is that of one of this log's latest saves.
func (r *Replica) HasSave(mark uint64) bool { return slices.Contains(r.saves.snapshot(), mark) }

func (s *saves) apply(body []byte) error {
	var e partitionpb.SaveEntry
	if err := codec.UnmarshalStrict(body, &e); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// However many saves fail, the mark that is in the bucket is not forgotten.
	if i := slices.Index(s.marks, e.Replaces); i >= 0 {
		s.marks = append(slices.Delete(s.marks, i, i+1), e.Replaces)
	}
	s.marks = append(s.marks, e.Mark)
	s.marks = s.marks[max(0, len(s.marks)-keptSaves):]
	return nil
}

func (s *saves) snapshot() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.marks)
}
