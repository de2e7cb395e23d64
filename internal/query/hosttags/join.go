package hosttags

import (
	"bytes"
	"context"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A Join is what a node does with the series that the index has found for one selector. It is immutable.
type Join struct {
	Hosts Table
	// Matchers must accept a series once it has its host's tags.
	Matchers []*labels.Matcher
	// Repeated are the keys whose values may be lists, of which a matcher tries each item.
	Repeated []string
}

// Split divides a selector into matchers for the index, which find at least its series, and a Join that picks those.
// The keys of hosts must be the table's. The Join is nil if it would change nothing.
func Split(selector []*labels.Matcher, hosts Table, keys tenant.TagKeys) (forIndex []*labels.Matcher, _ *Join) {
	j := &Join{Hosts: hosts}
	for _, m := range selector {
		if !keys.Has(m.Name) {
			forIndex = append(forIndex, m)
			continue
		}
		j.Matchers = append(j.Matchers, m)
		if keys.IsRepeated(m.Name) {
			j.Repeated = append(j.Repeated, m.Name)
		}
		if wider := widen(m, keys); wider != nil {
			forIndex = append(forIndex, wider)
		}
	}
	if len(hosts)+len(j.Matchers) == 0 {
		return selector, nil
	}
	return forIndex, j
}

// widen returns a matcher that accepts each stored value with which a series could pass another, or nil to accept all.
func widen(m *labels.Matcher, keys tenant.TagKeys) *labels.Matcher {
	pattern := "(?:" + m.Value + ")"
	switch {
	case m.Type == labels.MatchNotEqual && m.Value != "":
		return m
	case isNegative(m) || !utf8.ValidString(m.Value) || strings.Contains(m.Value, `\Q`): // That may quote all the rest.
		return nil
	case m.Type == labels.MatchEqual:
		pattern = regexp.QuoteMeta(m.Value)
	}
	if keys.IsOfHosts(m.Name) {
		pattern += "|"
	}
	if keys.IsRepeated(m.Name) {
		pattern += "|.*,.*"
	}
	return &labels.Matcher{Type: labels.MatchRegexp, Name: m.Name, Value: pattern}
}

func isNegative(m *labels.Matcher) bool {
	return m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp
}

// With returns a Join that also needs some more matchers to accept a series.
func (j Join) With(more []*labels.Matcher) *Join {
	j.Matchers = slices.Concat(j.Matchers, more)
	return &j
}

// A Version is a series with one set of its host's tags.
type Version struct {
	Labels model.Labels
	// Inherited lists the keys that it has from its host, with commas.
	Inherited []byte
	// Spans has the start and the end of each time in which it has those tags. The end is not included.
	Spans [][2]int64
}

// IsWhole reports whether the version has all of its series' points.
func (v *Version) IsWhole() bool { return v.Spans[0] == [2]int64{math.MinInt64, math.MaxInt64} }

// A Joiner applies a Join to one series after another. It is not safe for concurrent use.
type Joiner struct {
	join     *Join
	matchers []regex.Matcher
	versions []Version
	scratch  model.Labels
}

// NewJoiner needs the Join's matchers to be compiled.
func NewJoiner(j *Join) *Joiner {
	return &Joiner{join: j, matchers: regex.AppendMatchers(nil, j.Matchers)}
}

// Versions returns those of a series that the matchers accept. They last until the next call.
func (j *Joiner) Versions(ctx context.Context, stored model.Labels, mayInherit bool) ([]Version, error) {
	periods := j.join.Hosts[string(stored.Get(model.HostLabel))]
	if periods == nil || !mayInherit {
		periods = []Period{{From: math.MinInt64}}
	}
	j.versions = j.versions[:0]
	for i, p := range periods {
		span := [2]int64{p.From, math.MaxInt64}
		if i+1 < len(periods) {
			span[1] = periods[i+1].From
		}
		j.versions = slices.Grow(j.versions, 1)
		v := &j.versions[:len(j.versions)+1][len(j.versions)]
		j.inherit(v, stored, p.Tags)
		if same := slices.IndexFunc(j.versions, func(o Version) bool { return bytes.Equal(o.Labels, v.Labels) }); same >= 0 {
			j.versions[same].add(span)
		} else if accepted, err := j.accepts(ctx, v.Labels); err != nil {
			return nil, err
		} else if accepted {
			v.add(span)
			j.versions = j.versions[:len(j.versions)+1]
		}
	}
	return j.versions, nil
}

func (j *Joiner) inherit(v *Version, stored, tags model.Labels) {
	v.Labels, v.Inherited, v.Spans = append(v.Labels[:0], stored...), v.Inherited[:0], v.Spans[:0]
	for key, value := range tags.All() {
		if len(stored.Get(string(key))) > 0 {
			continue
		}
		v.Labels, j.scratch = kernel.AppendWith(j.scratch[:0], v.Labels, string(key), value), v.Labels
		if len(v.Inherited) > 0 {
			v.Inherited = append(v.Inherited, ',')
		}
		v.Inherited = append(v.Inherited, key...)
	}
}

func (v *Version) add(span [2]int64) {
	if last := len(v.Spans) - 1; last >= 0 && v.Spans[last][1] == span[0] {
		v.Spans[last][1] = span[1]
	} else {
		v.Spans = append(v.Spans, span)
	}
}

// accepts takes a list for a match if the whole of it is one, or any item. A negative matcher is the inverse of that.
func (j *Joiner) accepts(ctx context.Context, ls model.Labels) (bool, error) {
	for i := range j.matchers {
		m := &j.matchers[i]
		value := ls.Get(m.Name)
		accepted, err := m.Accepts(ctx, value)
		if bytes.IndexByte(value, ',') >= 0 && slices.Contains(j.join.Repeated, m.Name) {
			for item := range bytes.SplitSeq(value, []byte{','}) {
				if err == nil && accepted == isNegative(m.Matcher) {
					accepted, err = m.Accepts(ctx, item)
				}
			}
		}
		if err != nil || !accepted {
			return false, err
		}
	}
	return true, nil
}

// AppendTable encodes a table. Equal tables give equal bytes.
func AppendTable(b []byte, t Table) []byte {
	return codec.AppendList(b, slices.Sorted(maps.Keys(t)), func(b []byte, host string) []byte {
		return codec.AppendList(codec.AppendString(b, host), t[host], func(b []byte, p Period) []byte {
			return codec.AppendBytes(codec.AppendVarints(b, p.From), p.Tags)
		})
	})
}

// ReadTable reads what AppendTable wrote.
func ReadTable(r *codec.Reader) Table {
	t := Table{}
	for range r.Count(2) {
		host := r.Text()
		t[host] = codec.ReadList(r, func(r *codec.Reader) Period {
			p := Period{From: r.Varint(), Tags: r.Bytes()}
			if !p.Tags.Valid() {
				r.Fail("a host's tags are not in the canonical encoding")
			}
			return p
		})
		if len(t[host]) == 0 || t[host][0].From != math.MinInt64 {
			r.Fail("a host lacks its first period")
		}
	}
	return t
}
