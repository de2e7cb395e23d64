package exemplars

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/exemplars/exemplarspb"
)

// A request with many exemplars takes several commits in a row, for which it may lack the time. If each retry began
// again with the first, none would ever get further. So a store remembers the full entries that it has applied, and its
// leader answers for a repeated one without a commit. A deletion makes the store forget them.

// rememberedEntries is twice as many as one request can have at the largest exemplar_bytes.
const rememberedEntries = 64

// hashIfFull reports false for an entry that must be the last of its request.
func hashIfFull(entry *exemplarspb.Entry) (hash uint64, full bool) {
	bytes := 0
	for _, e := range entry.Exemplars {
		bytes += sizeOf(model.Exemplar{Series: e.Series, Labels: e.Labels})
	}
	if bytes < fullEntryBytes {
		return 0, false
	}
	return xxh3.Hash(marshal(&exemplarspb.Entry{Exemplars: entry.Exemplars})), true
}

func (s *Store) noteApplied(entry *exemplarspb.Entry) {
	hash, full := hashIfFull(entry)
	if !full {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if q := s.tenants[string(entry.Tenant)]; q != nil && !slices.Contains(q.fullEntries, hash) {
		q.fullEntries = append(q.fullEntries[max(0, len(q.fullEntries)+1-rememberedEntries):], hash)
	}
}

func (s *Store) hasApplied(tenant string, hash uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	q := s.tenants[tenant]
	return q != nil && slices.Contains(q.fullEntries, hash)
}

// isStored reports whether a partition has applied a full entry already, and no deletion since.
func (s *Service) isStored(ctx context.Context, p model.Partition, r Replica, entry *exemplarspb.Entry) bool {
	hash, full := hashIfFull(entry)
	if !full || !r.Exemplars().hasApplied(string(entry.Tenant), hash) {
		return false
	}
	// This node may have been deposed unawares, and its successor may have deleted them.
	current, err := s.cfg.Local.Current(ctx, p)
	return err == nil && current.Exemplars().hasApplied(string(entry.Tenant), hash)
}
