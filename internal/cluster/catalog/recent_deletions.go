package catalog

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// recentDeletionBytes bounds the recent deletions of series. It decides what applying an entry does, so it must not change.
const recentDeletionBytes = 4 << 20

// A RecentDeletion is one of series or of a tenant that every partition has committed, but that some replica may still lack. It is kept
// so that a recovery from such a replica can repeat it.
type RecentDeletion struct {
	ID uint64 `json:"id"`
	// Series is an encoded shard.Deletion.
	Series []byte `json:"series,omitempty"`
	// Without Series, it is the deletion of the whole Tenant by a Version of the catalog. With Series they are the tenant
	// and its generation, which old entries lack.
	Tenant  string `json:"tenant,omitempty"`
	Version uint64 `json:"version,omitempty"`
	// Committed has, for each partition, a place in its log that was reached with the deletion, before the client was answered.
	Committed map[model.Partition]LogPosition `json:"committed"`
	// Through is as in tenant.Deletions.
	Through int64 `json:"through,omitempty"`
	// OfRestore is only read. Release 0.4.0 set it where a restore made room for its own points.
	OfRestore bool `json:"of_restore,omitempty"`
}

// A LogPosition is a place in a partition's log.
type LogPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (d RecentDeletion) bytes() int { return d.bytesIn(len(d.Committed)) }

func (d RecentDeletion) bytesIn(partitions int) int {
	const perDeletion, perPartition = 64, 48
	return perDeletion + len(d.Series) + len(d.Tenant) + perPartition*partitions
}

// keepDeletion never refuses the deletion of a tenant, which takes the place of all the earlier ones of that name.
func (s *state) keepDeletion(d RecentDeletion) error {
	others := slices.DeleteFunc(slices.Clone(s.RecentDeletions), func(kept RecentDeletion) bool {
		return kept.ID == d.ID || (d.Series == nil && kept.Tenant == d.Tenant && kept.Version < d.Version)
	})
	if d.Series != nil {
		if err := checkDeletionRoom(others, d.Tenant, d.bytes()); err != nil {
			return err
		}
	}
	isRepeated := len(others) < len(s.RecentDeletions)
	if s.RecentDeletions = append(others, d); d.Series == nil || isRepeated {
		return nil
	}
	s.keepForStandbys(d)
	return s.endDeletion(d.Tenant, d.Through)
}

// checkDeletionRoom lets each tenant's deletions of series hold as much of the bound as they leave free, so that one which
// deletes a lot while a node is down stops only itself.
func checkDeletionRoom(others []RecentDeletion, tenant string, growth int) error {
	held, free := growth, recentDeletionBytes-growth
	for _, kept := range others {
		if kept.Series == nil {
			continue
		}
		free -= kept.bytes()
		if kept.Tenant == tenant {
			held += kept.bytes()
		}
	}
	if held > free {
		return invalid("tenant %s has too many deletions that some replica still lacks; wait some seconds, "+
			"or have an administrator start or remove the nodes that are down", tenant)
	}
	return nil
}

// CheckDeletionRoom returns the error with which a deletion of series in so many partitions would be refused now.
func (c *Catalog) CheckDeletionRoom(d RecentDeletion, partitions int) error {
	return checkDeletionRoom(c.RecentDeletions(), d.Tenant, d.bytesIn(partitions))
}

// noteDeletion forgets the oldest deletions beyond the bound. Only old logs have its entries.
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
