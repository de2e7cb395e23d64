package diskindex

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/shard/index"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
)

// A Query asks for the series of a tenant that lived at some time and satisfy every matcher.
type Query struct {
	Tenant   uint32
	During   seriestable.Lifetime
	Matchers []regex.Matcher
	// Wants, if set, rules series out before their labels are read, which may take a page of the file for each.
	Wants func(model.SeriesID) bool
}

// A Search holds buffers. The zero Search is ready.
type Search struct {
	cursor          table.Cursor
	lowest, highest seriestable.Key
	key             []byte
	keys, others    []seriestable.Key
	values          []string
	labels          model.Labels
	rows            int
}

// Rows counts the series and the postings that all searches so far have looked at.
func (s *Search) Rows() int { return s.rows }

// Once no more series than this are left, reading them is cheaper than another list.
const fewSeries = 8

// Find calls found, which must not keep the labels, for each series in file that q
// asks for, and stops at its first error.
//
// The metric, if q names one, and the postings only narrow down which series are
// read. Each is then tried against every matcher.
func (s *Search) Find(ctx context.Context, file *table.Table, q Query, found func(Series) error) error {
	s.cursor.Use(file)
	narrowed, err := s.narrow(ctx, q)
	if err != nil {
		return err
	}
	c := &s.cursor
	prefix := append(table.AppendTenant(s.key[:0], q.Tenant), table.SeriesRow)
	if narrowed {
		for _, key := range s.keys {
			s.key = appendKey(prefix, key)
			if c.Seek(s.key) && bytes.Equal(c.Key(), s.key) {
				if err := s.try(ctx, q, key, found); err != nil {
					return err
				}
			}
		}
		return c.Err()
	}
	s.key = appendKey(prefix, s.lowest)
	for c.Seek(s.key); ; c.Next() {
		key, ok := s.under(prefix)
		if !ok || key > s.highest {
			return c.Err()
		}
		if err := s.try(ctx, q, key, found); err != nil {
			return err
		}
	}
}

// All calls found, as Find does, for every series of a tenant. It reads each target's labels only once.
func All(ctx context.Context, file *table.Table, tenant uint32, found func(Series) error) error {
	var s Search
	s.cursor.KeepReferred(2 * maxTargetBytes)
	return s.Find(ctx, file, Query{Tenant: tenant, During: seriestable.Between(math.MinInt64, math.MaxInt64)}, found)
}

// under returns the series of the cursor's row, if the row is under prefix.
func (s *Search) under(prefix []byte) (seriestable.Key, bool) {
	rest, ok := bytes.CutPrefix(s.cursor.Key(), prefix)
	if !s.cursor.Valid() || !ok || len(rest) != 8 {
		return 0, false
	}
	return seriestable.Key(binary.BigEndian.Uint64(rest)), true
}

func (s *Search) try(ctx context.Context, q Query, key seriestable.Key, found func(Series) error) error {
	s.rows++
	r := codec.NewReader(s.cursor.Value())
	row := Series{
		Key:      key,
		ID:       model.ReadID(r),
		Lifetime: seriestable.Lifetime{First: int32(r.Varint()), Last: int32(r.Varint())},
		Labels:   r.Rest(),
	}
	if r.Err() != nil {
		s.cursor.Fail(r.Err())
		return nil
	}
	if !row.Lifetime.Overlaps(q.During) || (q.Wants != nil && !q.Wants(row.ID)) {
		return ctx.Err()
	}
	var err error
	if row.Labels, err = s.labelsOf(key, row.Labels); err != nil {
		return err
	}
	for i := range q.Matchers {
		m := &q.Matchers[i]
		if accepted, err := m.Accepts(ctx, row.Labels.Get(m.Name)); err != nil || !accepted {
			return cmp.Or(err, ctx.Err())
		}
	}
	return found(row)
}

// narrow sets the range of keys, and reports whether it has also listed the candidates in s.keys.
func (s *Search) narrow(ctx context.Context, q Query) (narrowed bool, err error) {
	s.lowest = 0
	s.highest = math.MaxUint64
	var metric, pattern *regex.Matcher
	for i := range q.Matchers {
		m := &q.Matchers[i]
		if m.Type == labels.MatchEqual && m.Name == model.MetricName {
			metric = m
			s.lowest, s.highest = seriestable.KeysOf([]byte(m.Value))
		}
	}
	for i := range q.Matchers {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		m := &q.Matchers[i]
		if m == metric || m.Matches("") || (narrowed && len(s.keys) <= fewSeries) {
			continue
		}
		s.values = index.Literals(s.values[:0], m.Matcher)
		if len(s.values) == 0 {
			pattern = m
			continue
		}
		s.others = s.others[:0]
		for _, value := range s.values {
			s.readPostings(q.Tenant, m.Name, value)
		}
		slices.Sort(s.others)
		s.others = slices.Compact(s.others)
		if narrowed {
			s.keys = slices.DeleteFunc(s.keys, func(k seriestable.Key) bool {
				_, ok := slices.BinarySearch(s.others, k)
				return !ok
			})
		} else {
			s.keys, s.others = s.others, s.keys
			narrowed = true
		}
	}
	if !narrowed && metric == nil && pattern != nil {
		return true, s.tryValues(ctx, q.Tenant, pattern)
	}
	return narrowed, s.cursor.Err()
}

// readPostings appends to s.others the series of the metric that have a label.
func (s *Search) readPostings(tenant uint32, name, value string) {
	prefix := model.AppendLabel(append(table.AppendTenant(s.key[:0], tenant), table.PostingRow), name, value)
	s.key = appendKey(prefix, s.lowest)
	for s.cursor.Seek(s.key); ; s.cursor.Next() {
		key, ok := s.under(prefix)
		if !ok {
			return
		}
		known := len(s.others)
		s.others = s.appendPosted(s.others, key)
		if s.rows += len(s.others) - known; key >= s.highest {
			return
		}
	}
}

// tryValues lists in s.keys the series that have a label that m accepts.
func (s *Search) tryValues(ctx context.Context, tenant uint32, m *regex.Matcher) error {
	s.keys = s.keys[:0]
	s.key = codec.AppendString(append(table.AppendTenant(s.key[:0], tenant), table.PostingRow), m.Name)
	c := &s.cursor
	var last []byte
	var accepted bool
	for ok := c.Seek(s.key); ok && bytes.HasPrefix(c.Key(), s.key) && ctx.Err() == nil; ok = c.Next() {
		s.rows++
		r := codec.NewReader(c.Key()[len(s.key):])
		value := r.Bytes()
		key := r.Take(8)
		if err := r.Finish(); err != nil {
			c.Fail(err)
			break
		}
		if !bytes.Equal(value, last) {
			last = append(last[:0], value...)
			var err error
			accepted, err = m.Accepts(ctx, value)
			if err != nil {
				return err
			}
		}
		if accepted {
			s.keys = s.appendPosted(s.keys, seriestable.Key(binary.BigEndian.Uint64(key)))
		}
	}
	slices.Sort(s.keys)
	return errors.Join(c.Err(), ctx.Err())
}
