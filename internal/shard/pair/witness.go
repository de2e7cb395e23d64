package pair

import (
	"bytes"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// JobLabel and InstanceLabel are those by which Prometheus names the target that it has scraped.
const JobLabel, InstanceLabel = "job", "instance"

// A Target is their values.
type Target struct{ Job, Instance string }

// TargetOf returns a series' Target.
func TargetOf(l model.Labels) Target {
	return Target{string(l.Get(JobLabel)), string(l.Get(InstanceLabel))}
}

// A Witness is a series from which others of its Target learn when each half has scraped them.
type Witness struct {
	Labels model.Labels
	Seen   []Sighting
}

// Testimony returns a series' own sightings, and those of the witnesses that belong to its target. Several targets may
// share a job and an instance, as in two clusters. But their series then differ in a label that all of them have.
func Testimony(all []Witness, l model.Labels, own []Sighting) []Sighting {
	seen := own
	var others []Witness
	for _, w := range all {
		if differInALabel(w.Labels, l) {
			others = append(others, w)
		} else {
			seen = append(seen, w.Seen...)
		}
	}
	// A series that differs in a label is of the same target too, if one scrape has put it in this one's place.
	for lineage := slices.Clip(own); ; {
		next := slices.IndexFunc(others, func(w Witness) bool { return replaces(w.Seen, lineage) || replaces(lineage, w.Seen) })
		if next < 0 {
			return append(seen, lineage[len(own):]...)
		}
		lineage = append(lineage, others[next].Seen...)
		others = slices.Delete(others, next, next+1)
	}
}

func differInALabel(a, b model.Labels) bool {
	for name, value := range a.All() {
		if other := b.Get(string(name)); other != nil && !bytes.Equal(value, other) && string(name) != model.MetricName {
			return true
		}
	}
	return false
}

// replaces reports whether one series begins in a scrape that ends another.
func replaces(later, earlier []Sighting) bool {
	return slices.ContainsFunc(later, func(s Sighting) bool {
		return s.Begins && slices.Contains(earlier, Sighting{Sender: s.Sender, T: s.T, Ends: true})
	})
}
