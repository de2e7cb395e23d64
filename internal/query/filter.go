package query

import (
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/shard"
)

// A Filter repeats each selector up to maxFilterParts times, and all of them together may then have maxNarrowedBytes.
const (
	maxFilterParts   = 100
	maxNarrowedBytes = 4 << 20
)

var errFilterTooLarge = failure{ErrBadQuery, errors.New(
	"the filters are too many or too long to apply to each selector; combine some with a regular expression")}

// A Filter narrows every selection of a read. The zero Filter passes all series.
//
// The nodes know only selectors, whose matchers must all hold. So alternatives become selectors that no series matches
// twice. Each is a task of its own, and their results are merged as those of different nodes are.
type Filter struct {
	// parts is nil only in the zero Filter.
	parts [][]*labels.Matcher
}

// IsZero reports whether the filter passes all series.
func (f Filter) IsZero() bool { return f.parts == nil }

// And returns a filter that also requires a series to match any of some selectors, if there are any.
func (f Filter) And(anyOf [][]*labels.Matcher) (Filter, error) {
	if len(anyOf) == 0 {
		return f, nil
	}
	var parts [][]*labels.Matcher
	for i, selector := range anyOf {
		rest, err := f.Narrow([][]*labels.Matcher{selector})
		for _, earlier := range anyOf[:i] {
			if len(rest) <= maxFilterParts {
				rest = without(rest, earlier)
			}
		}
		parts = append(parts, rest...)
		if err != nil || len(parts) > maxFilterParts || sizeOf(parts) > maxNarrowedBytes {
			return f, errFilterTooLarge
		}
	}
	return Filter{parts}, nil
}

// without returns selectors for the series of some others that do not match one more. It divides them by the first
// of that one's matchers which they fail. It gives up once they are too many.
func without(selectors [][]*labels.Matcher, excluded []*labels.Matcher) (rest [][]*labels.Matcher) {
	for _, selector := range selectors {
		if slices.ContainsFunc(excluded, func(m *labels.Matcher) bool { return rulesOut(selector, m) }) {
			rest = append(rest, selector)
			continue
		}
		for i := 0; i < len(excluded) && len(rest) <= maxFilterParts; i++ {
			failed, _ := excluded[i].Inverse() // Its pattern has compiled before.
			rest = append(rest, slices.Concat(selector, excluded[:i], []*labels.Matcher{failed}))
		}
	}
	return rest
}

// rulesOut reports whether a selector and a matcher require different values of one label.
func rulesOut(selector []*labels.Matcher, m *labels.Matcher) bool {
	return m.Type == labels.MatchEqual && slices.ContainsFunc(selector, func(own *labels.Matcher) bool {
		return own.Type == labels.MatchEqual && own.Name == m.Name && own.Value != m.Value
	})
}

// Narrow returns selectors for the series that match any of the given ones, and pass the filter.
func (f Filter) Narrow(selectors [][]*labels.Matcher) (narrowed [][]*labels.Matcher, _ error) {
	if f.IsZero() {
		return selectors, nil
	}
	if len(selectors)*sizeOf(f.parts)+len(f.parts)*sizeOf(selectors) > maxNarrowedBytes {
		return nil, errFilterTooLarge
	}
	for _, selector := range selectors {
		for _, part := range f.parts {
			narrowed = append(narrowed, slices.Concat(selector, part))
		}
	}
	return narrowed, nil
}

// sizeOf is about the memory that selectors take in a request to a node.
func sizeOf(selectors [][]*labels.Matcher) (bytes int) {
	const bytesPerMatcher = 128
	for _, selector := range selectors {
		for _, m := range selector {
			bytes += bytesPerMatcher + len(m.Name) + len(m.Value)
		}
	}
	return bytes
}

// String is the same only for filters that pass the same series.
func (f Filter) String() string {
	if f.IsZero() {
		return ""
	}
	return fmt.Sprint(f.parts)
}

// fetch has each task fetched once for each part of the filter.
func (f Filter) fetch(
	tasks []scan.Task, replicaLabel string, fetch func([]scan.Task) ([][][]byte, error),
) ([][][]byte, error) {
	if f.IsZero() {
		return fetch(tasks)
	}
	for _, part := range f.parts {
		if shard.NamesHalves(part, replicaLabel) != shard.NamesHalves(f.parts[0], replicaLabel) {
			return nil, failure{ErrBadQuery, fmt.Errorf("the filters would read halves of pairs beside whole pairs, "+
				"and so count them twice; let every filter require %s, or none name it", replicaLabel)}
		}
	}
	selectors := make([][]*labels.Matcher, len(tasks))
	for i, t := range tasks {
		selectors[i] = t.Matchers
	}
	selectors, err := f.Narrow(selectors)
	if err != nil {
		return nil, err
	}
	narrowed := make([]scan.Task, len(selectors))
	for i := range narrowed {
		narrowed[i] = tasks[i/len(f.parts)]
		narrowed[i].Matchers = selectors[i]
		if tags := narrowed[i].Tags; tags != nil {
			narrowed[i].Tags = tags.With(f.parts[i%len(f.parts)])
		}
	}
	ofParts, err := fetch(narrowed)
	var results [][][]byte
	for ofTask := range slices.Chunk(ofParts, len(f.parts)) {
		results = append(results, slices.Concat(ofTask...))
	}
	return results, err
}
