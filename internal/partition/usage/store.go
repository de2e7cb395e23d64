// Package usage counts what each tenant has used, in totals and by the hour, so that one can bill from it.
//
// Each node's [Meter] counts the requests that it has answered, and twice a minute adds them to the [Store] of the
// tenant's first partition, through that partition's log. So the totals outlast any restart, and the loss of a node.
//
// Invariants:
//   - A total that has been read never goes down, until its tenant is deleted.
//   - The figures of an hour do not change once a report of a later one has been applied, but for being merged into their day.
//   - No request is counted twice, however often its report is sent.
//   - A node that crashes loses only what it had not yet reported.
//
// docs/formats/usage.md describes the bytes.
package usage

import (
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/usage/usagepb"
)

// maxMeters is how many meters' last reports a Store remembers. It forgets the one that has been silent longest.
const maxMeters = 1024

// Counts is what a tenant has used.
type Counts struct {
	// Points is the points and histograms that have been acknowledged.
	Points uint64 `json:"points"`
	// Writes is all write requests, and RefusedWrites those of them that did not get a 2xx.
	Writes        uint64 `json:"writes"`
	RefusedWrites uint64 `json:"refused_writes"`
	Queries       uint64 `json:"queries"`
	// DroppedPoints were taken out by metric_relabel_configs, and RejectedPoints were of new series that got 400.
	DroppedPoints  uint64 `json:"dropped_points"`
	RejectedPoints uint64 `json:"rejected_points"`
	// SkippedStrings is the fields of line protocol that were left out for being strings.
	SkippedStrings uint64 `json:"skipped_strings"`
}

func (c Counts) plus(other Counts) Counts {
	return Counts{
		c.Points + other.Points, c.Writes + other.Writes, c.RefusedWrites + other.RefusedWrites, c.Queries + other.Queries,
		c.DroppedPoints + other.DroppedPoints, c.RejectedPoints + other.RejectedPoints,
		c.SkippedStrings + other.SkippedStrings,
	}
}

func (c Counts) message(tenant string, generation uint64) *usagepb.Counts {
	return &usagepb.Counts{
		Tenant: tenant, Generation: generation,
		Points: c.Points, Writes: c.Writes, RefusedWrites: c.RefusedWrites, Queries: c.Queries,
		DroppedPoints: c.DroppedPoints, RejectedPoints: c.RejectedPoints, SkippedStrings: c.SkippedStrings,
	}
}

func countsOf(m *usagepb.Counts) Counts {
	return Counts{
		Points: m.Points, Writes: m.Writes, RefusedWrites: m.RefusedWrites, Queries: m.Queries,
		DroppedPoints: m.DroppedPoints, RejectedPoints: m.RejectedPoints, SkippedStrings: m.SkippedStrings,
	}
}

// A Store is the totals that one partition keeps. The zero value is empty, and it is safe for concurrent use.
type Store struct {
	mu      sync.Mutex
	totals  map[string]Counts
	applied []*usagepb.ReportID // the most recent last
	// histories have the same by the hour, and more.
	histories histories
}

// CheckEntry returns an error if Apply could not decode an entry.
func CheckEntry(entry []byte) error { return codec.UnmarshalStrict(entry, new(usagepb.Report)) }

// Apply adds a report to the totals. deleted has the catalog's version at each name's latest deletion, and a later
// tenant of that name has that version as its generation.
func (s *Store) Apply(entry []byte, deleted map[string]uint64) error {
	var report usagepb.Report
	if err := codec.UnmarshalStrict(entry, &report); err != nil {
		return err
	}
	id := &usagepb.ReportID{Meter: report.GetId().GetMeter(), Sequence: report.GetId().GetSequence()}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.applied, func(last *usagepb.ReportID) bool { return last.Meter == id.Meter }); i >= 0 {
		if s.applied[i].Sequence >= id.Sequence {
			return nil
		}
		s.applied = slices.Delete(s.applied, i, i+1)
	}
	s.applied = append(s.applied[max(0, len(s.applied)+1-maxMeters):], id)
	s.histories.advance(&report, s.totals)
	for _, c := range report.Counts {
		if c.Generation >= deleted[c.Tenant] {
			s.histories.add(c.Tenant, figuresOf(c))
			s.add(c)
		}
	}
	return nil
}

func (s *Store) add(c *usagepb.Counts) {
	if s.totals == nil {
		s.totals = map[string]Counts{}
	}
	s.totals[c.Tenant] = s.totals[c.Tenant].plus(countsOf(c))
}

// Of returns a tenant's totals.
func (s *Store) Of(id string) Counts {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.totals[id]
}

// DeleteTenant drops a tenant's totals.
func (s *Store) DeleteTenant(id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.totals, id)
	delete(s.histories.of, id)
}

// Snapshot returns what Restore takes.
func (s *Store) Snapshot() []byte { return s.encode(true) }

func (s *Store) encode(withHistories bool) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	totals := &usagepb.Totals{Applied: s.applied}
	for _, id := range slices.Sorted(maps.Keys(s.totals)) {
		totals.Counts = append(totals.Counts, s.totals[id].message(id, 0))
	}
	if withHistories {
		s.histories.save(totals)
	}
	snapshot, _ := proto.Marshal(totals) // Its strings were decoded, so they are valid.
	return snapshot
}

// Restore fills an empty Store from a snapshot.
func (s *Store) Restore(snapshot []byte) error {
	var totals usagepb.Totals
	if err := codec.UnmarshalStrict(snapshot, &totals); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.applied = totals.Applied
	for _, c := range totals.Counts {
		s.add(c)
	}
	return s.histories.restore(&totals)
}
