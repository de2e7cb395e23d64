// Package exemplars keeps each tenant's newest exemplars.
//
// They are kept in a [Store], which is part of the state machine of the tenant's first partition. Each node runs a
// [Service], which sends that partition the exemplars of write requests, and looks them up for queries. They travel
// apart from the points, so that writes without any pay nothing for them.
//
// Invariants:
//   - A request is acknowledged only once a majority of replicas has those of its exemplars that the tenant keeps.
//   - A Store depends only on its entries. An exemplar that it has already is not added again.
//   - A tenant's exemplars take at most its exemplar_bytes, and its share of what a node has for all.
//     Those that came first make room.
//
// docs/formats/exemplars.md describes the encoding.
package exemplars

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/partition/exemplars/exemplarspb"
)

// overhead is what an exemplar is taken to cost besides its labels.
const overhead = 160

// A record is an exemplar in a form that can be a map's key.
type record struct {
	series, labels string
	t              int64
	bits           uint64
}

func (r record) size() int64 { return int64(overhead + len(r.series) + len(r.labels)) }

func (r record) toProto() *exemplarspb.Exemplar {
	return &exemplarspb.Exemplar{Series: []byte(r.series), Labels: []byte(r.labels), Time: r.t, Value: r.bits}
}

// A Store is one partition's exemplars. It may be read while it is applied to. The zero value is empty.
type Store struct {
	mu      sync.Mutex
	tenants map[string]*queue
	bytes   int64
}

// A queue is one tenant's exemplars.
type queue struct {
	// records are in the order in which they were added. None is ever changed in place, so a copy of the slice can be
	// read without the lock.
	records []record
	known   map[record]struct{}
	// fullEntries has the hashes of the latest entries after which their request may have gone on with another.
	fullEntries []uint64
	bytes       int64
}

// marshal encodes a message of exemplarspb. That cannot fail, because none has a string or a required field.
func marshal(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}

func decode(data []byte) (*exemplarspb.Entry, error) {
	var entry exemplarspb.Entry
	if err := codec.UnmarshalStrict(data, &entry); err != nil {
		return nil, err
	}
	for _, e := range entry.Exemplars {
		if !model.Labels(e.Series).Valid() || !model.Labels(e.Labels).Valid() {
			return nil, fmt.Errorf("%w: an exemplar's labels are not in the canonical encoding", codec.ErrMalformed)
		}
	}
	return &entry, nil
}

// CheckEntry returns the error that Store.Apply would return for an entry.
func CheckEntry(entry []byte) error {
	_, err := decode(entry)
	return err
}

// Apply carries out a log entry.
func (s *Store) Apply(data []byte) error {
	entry, err := decode(data)
	if err == nil {
		s.apply(entry)
		s.noteApplied(entry)
	}
	return err
}

func (s *Store) apply(entry *exemplarspb.Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tenants == nil {
		s.tenants = map[string]*queue{}
	}
	tenant := string(entry.Tenant)
	q := s.tenants[tenant]
	if q == nil {
		q = &queue{known: map[record]struct{}{}}
		s.tenants[tenant] = q
	}
	s.bytes -= q.bytes
	for _, e := range entry.Exemplars {
		q.add(record{series: string(e.Series), labels: string(e.Labels), t: e.Time, bits: e.Value}, entry.MaxBytes)
	}
	if entry.Deletion != nil {
		q.delete(entry.Deletion)
	}
	s.bytes += q.bytes
	if len(q.records) == 0 {
		delete(s.tenants, tenant)
	}
}

func (q *queue) add(r record, maxBytes int64) {
	if _, known := q.known[r]; !known {
		q.known[r] = struct{}{}
		q.records = append(q.records, r)
		q.bytes += r.size()
	}
	for len(q.records) > 0 && q.bytes > maxBytes {
		q.forget(q.records[0])
		q.records = q.records[1:]
	}
}

func (q *queue) forget(r record) {
	delete(q.known, r)
	q.bytes -= r.size()
}

func (q *queue) delete(d *exemplarspb.Deletion) {
	var kept []record
	for _, r := range q.records {
		if _, named := slices.BinarySearch(d.Series, xxh3.HashString(r.series)); named && d.MinTime <= r.t && r.t <= d.MaxTime {
			q.forget(r)
		} else {
			kept = append(kept, r)
		}
	}
	q.records, q.fullEntries = kept, nil
}

// DeleteTenant forgets a tenant's exemplars. Like Apply, it follows the log.
func (s *Store) DeleteTenant(tenant string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if q := s.tenants[tenant]; q != nil {
		s.bytes -= q.bytes
		delete(s.tenants, tenant)
	}
}

// Bytes estimates the memory of one tenant's exemplars, and that of all tenants'.
func (s *Store) Bytes(tenant string) (own, all int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if q := s.tenants[tenant]; q != nil {
		own = q.bytes
	}
	return own, s.bytes
}

func (s *Store) recordsOf(tenant string) []record {
	s.mu.Lock()
	defer s.mu.Unlock()
	if q := s.tenants[tenant]; q != nil {
		return q.records
	}
	return nil
}

// DeletionEntry returns an entry that deletes the exemplars, in a span of time, of the series that match any selector.
// It is nil if there are none. Matching may take long, so it is done here by the leader, and not as the entry is applied.
func (s *Store) DeletionEntry(ctx context.Context, tenant string, selectors [][]*labels.Matcher, minT, maxT int64) ([]byte, error) {
	d := &exemplarspb.Deletion{MinTime: minT, MaxTime: maxT}
	matchers := regex.NewSelectors(selectors)
	seen := map[string]bool{}
	for _, r := range s.recordsOf(tenant) {
		if r.t < minT || r.t > maxT || seen[r.series] {
			continue
		}
		seen[r.series] = true
		matched, err := matchers.Match(ctx, model.Labels(r.series).Get)
		if err != nil {
			return nil, err
		}
		if matched {
			d.Series = append(d.Series, xxh3.HashString(r.series))
		}
	}
	if len(d.Series) == 0 {
		return nil, nil
	}
	slices.Sort(d.Series)
	return marshal(&exemplarspb.Entry{Tenant: []byte(tenant), Deletion: d}), nil
}

func (s *Store) lookup(request *exemplarspb.LookupRequest) *exemplarspb.Entry {
	wanted := map[string]bool{}
	for _, metric := range request.Metrics {
		wanted[string(metric)] = true
	}
	var found exemplarspb.Entry
	var series model.Labels
	for _, r := range s.recordsOf(string(request.Tenant)) {
		series = append(series[:0], r.series...)
		if request.MinTime <= r.t && r.t <= request.MaxTime && (len(wanted) == 0 || wanted[string(series.Get(model.MetricName))]) {
			found.Exemplars = append(found.Exemplars, r.toProto())
		}
	}
	return &found
}

// Capture takes little time, and returns a function that encodes the store as it is now. Equal stores give equal bytes.
func (s *Store) Capture() (encode func() []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	captured := make(map[string][]record, len(s.tenants))
	for tenant, q := range s.tenants {
		captured[tenant] = q.records
	}
	return func() (data []byte) {
		// Messages that follow each other are one message, so only one tenant's need be in memory at a time.
		for _, tenant := range slices.Sorted(maps.Keys(captured)) {
			entry := &exemplarspb.Entry{Tenant: []byte(tenant), MaxBytes: math.MaxInt64}
			for _, r := range captured[tenant] {
				entry.Exemplars = append(entry.Exemplars, r.toProto())
			}
			data = append(data, marshal(&exemplarspb.Snapshot{Entries: []*exemplarspb.Entry{entry}})...)
		}
		return data
	}
}

// Restore fills an empty store from a snapshot.
func (s *Store) Restore(data []byte) error {
	var snapshot exemplarspb.Snapshot
	if err := codec.UnmarshalStrict(data, &snapshot); err != nil {
		return err
	}
	for _, entry := range snapshot.Entries {
		s.apply(entry)
	}
	return nil
}
