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
	Seen []Sighting

	labels model.Labels
	isUp   bool
	// changes has those of Seen that begin or end it.
	changes []Sighting
	// reload is nil unless NoteReloads has overruled some of its scrapes.
	reload *reload
}

// AsWitness returns the series, which has some labels, as a witness of the time from minT to maxT.
func (p *Pair) AsWitness(l model.Labels, minT, maxT int64) Witness {
	return Witness{p.Sightings(minT, maxT), l, p.report == UpReport, p.changesBetween(minT, maxT), nil}
}

// Between returns what the witness has seen between two times, both included.
func (w Witness) Between(minT, maxT int64) Witness {
	isOutside := func(s Sighting) bool { return s.T < minT || s.T > maxT }
	w.Seen, w.changes = slices.DeleteFunc(slices.Clone(w.Seen), isOutside), slices.DeleteFunc(slices.Clone(w.changes), isOutside)
	return w
}

// IsUp reports whether the witness is an UpMetric.
func (w Witness) IsUp() bool { return w.isUp }

// Agrees reports whether the witness has no label with another value than a series has.
func (w Witness) Agrees(l model.Labels) bool { return !differInALabel(w.labels, l) }

// IsAlone reports whether the series and some witnesses are all of one sender, which then always speaks.
func (p *Pair) IsAlone(all []Witness) bool {
	return len(p.halves) == 1 && !slices.ContainsFunc(all, func(w Witness) bool {
		// Seen has one sender after another.
		return len(w.Seen) > 0 && (w.Seen[0].Sender != p.halves[0].sender || w.Seen[len(w.Seen)-1].Sender != p.halves[0].sender)
	})
}

// OwnWitnesses returns the indexes of the witnesses that belong to the series' target. Several targets may share a job
// and an instance, as in two clusters. But their series then differ in a label that all of them have.
func (p *Pair) OwnWitnesses(all []Witness, l model.Labels, minT, maxT int64) (own []int) {
	var others []int
	for i, w := range all {
		if differInALabel(w.labels, l) {
			others = append(others, i)
		} else {
			own = append(own, i)
		}
	}
	if len(others) == 0 {
		return own
	}
	for lineage := p.changesBetween(minT, maxT); ; {
		// A series that differs in a label is of the same target too, if one scrape has put it in this one's place.
		next := slices.IndexFunc(others, func(i int) bool {
			return replaces(all[i].changes, lineage) || replaces(lineage, all[i].changes) || (len(own) == 0 && all[i].isUpOf(lineage))
		})
		if next < 0 {
			return own
		}
		own, lineage = append(own, others[next]), append(lineage, all[others[next]].changes...)
		others = slices.Delete(others, next, next+1)
	}
}

// isUpOf reports whether the witness is the UpMetric of a scrape that has made one of some changes. With honor_labels
// only the scrape's time shows that, since a target's series can override any of the labels that its UpMetric has.
func (w Witness) isUpOf(changes []Sighting) bool {
	return w.isUp && slices.ContainsFunc(changes, func(c Sighting) bool {
		return slices.ContainsFunc(w.Seen, func(s Sighting) bool { return s.T == c.T && s.Sender == c.Sender })
	})
}

func differInALabel(a, b model.Labels) bool {
	for {
		name, value, afterA, hasA := a.Next()
		other, theirs, afterB, hasB := b.Next()
		if !hasA || !hasB {
			return false
		}
		order := bytes.Compare(name, other)
		if order == 0 && !bytes.Equal(value, theirs) && string(name) != model.MetricName {
			return true
		}
		if order <= 0 {
			a = afterA
		}
		if order >= 0 {
			b = afterB
		}
	}
}

// replaces reports whether one series begins in a scrape that ends another.
func replaces(later, earlier []Sighting) bool {
	return slices.ContainsFunc(later, func(s Sighting) bool {
		return s.Begins && slices.Contains(earlier, Sighting{Sender: s.Sender, T: s.T, Ends: true})
	})
}
