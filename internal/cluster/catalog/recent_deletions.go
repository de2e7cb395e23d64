package catalog

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// recentDeletionBytes bounds the recent deletions. Beyond it the oldest are forgotten, since a node that is down must not
// keep anyone from deleting.
const recentDeletionBytes = 4 << 20

// A RecentDeletion is one of series or of a tenant that every partition has committed, but that some replica may still lack. It is kept
// so that a recovery from such a replica can repeat it.
type RecentDeletion struct {
	ID uint64 `json:"id"`
	// Series is an encoded shard.Deletion.
	Series []byte `json:"series,omitempty"`
	// Without Series, it is the deletion of the whole Tenant by a Version of the catalog.
	Tenant  string `json:"tenant,omitempty"`
	Version uint64 `json:"version,omitempty"`
	// Committed has, for each partition, a place in its log that was reached with the deletion, before the client was answered.
	Committed map[model.Partition]LogPosition `json:"committed"`
}

// A LogPosition is a place in a partition's log.
type LogPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (d RecentDeletion) bytes() int {
	const perDeletion, perPartition = 64, 48
	return perDeletion + len(d.Series) + len(d.Tenant) + perPartition*len(d.Committed)
}

func (s *state) noteDeletion(d RecentDeletion) {
	s.forgetDeletions([]uint64{d.ID})
	s.RecentDeletions = append(s.RecentDeletions, d)
	bytes := 0
	for i, kept := range slices.Backward(s.RecentDeletions) {
		if bytes += kept.bytes(); bytes > recentDeletionBytes {
			s.RecentDeletions = s.RecentDeletions[i+1:]
			return
		}
	}
}

func (s *state) forgetDeletions(ids []uint64) {
	s.RecentDeletions = slices.DeleteFunc(slices.Clone(s.RecentDeletions), func(d RecentDeletion) bool { return slices.Contains(ids, d.ID) })
}

// RecentDeletions returns them, the oldest first. The caller must not change them.
func (c *Catalog) RecentDeletions() []RecentDeletion {
	return read(c, func(s *state) []RecentDeletion { return s.RecentDeletions })
}
