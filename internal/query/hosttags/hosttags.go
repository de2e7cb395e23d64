// Package hosttags gives stored series the tags of their Datadog hosts, as a query reads them.
//
// An Agent leaves the tags of its configuration off its series, and announces them apart. The intake stores both as they
// come. A query that names the key of such a tag first reads the announcements into a Table, and sends each node a Join.
// The node then reads a series once for each set of tags that its host had, with the points of that time.
//
// Invariants:
//   - A host's tags at a time depend only on the stored announcements, and not on the query or on the order of any writes.
//   - Each point is read under exactly one set of labels, so a sum by a tag adds up to the sum without it.
//   - A series' own label wins over its host's tag.
package hosttags

import (
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// Reach is how long an announcement holds unless another follows it, in milliseconds. An Agent repeats it every half hour.
// It also holds for as long before its time where no earlier one does, since an Agent's first points may precede it.
const Reach = 24 * 60 * 60 * 1000

// A Period lasts until the next one begins.
type Period struct {
	From int64
	Tags model.Labels
}

// A Table has the periods of each host that has tags. A host's first period begins at math.MinInt64.
type Table map[string][]Period

// add gives a host the periods of some keys that are right from minT to maxT.
func (t Table) add(host string, all []Announcement, keys []string, minT, maxT int64) {
	periods := []Period{{From: math.MinInt64}}
	begin := func(from int64, tags model.Labels) {
		switch last := &periods[len(periods)-1]; {
		case from > maxT || string(last.Tags) == string(tags):
		case from <= max(minT, last.From):
			last.Tags = tags
		default:
			periods = append(periods, Period{from, tags})
		}
	}
	coveredUntil := int64(math.MinInt64)
	for _, a := range all {
		if a.At-Reach > coveredUntil {
			begin(coveredUntil, nil)
		}
		begin(min(a.At, max(coveredUntil, a.At-Reach)), tagsIn(a.Info, keys))
		coveredUntil = a.At + Reach
	}
	begin(coveredUntil, nil)
	if len(periods) > 1 || len(periods[0].Tags) > 0 {
		t[host] = periods
	}
}

// Keys lists the keys that any host has.
func (t Table) Keys() (keys []string) {
	for _, periods := range t {
		for _, p := range periods {
			for key := range p.Tags.All() {
				if !slices.Contains(keys, string(key)) {
					keys = append(keys, string(key))
				}
			}
		}
	}
	return keys
}

// HasChanges reports whether any host has several periods.
func (t Table) HasChanges() bool {
	for _, periods := range t {
		if len(periods) > 1 {
			return true
		}
	}
	return false
}
