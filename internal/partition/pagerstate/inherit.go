package pagerstate

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
)

// inherit takes over the alerts of which a cluster that has yielded has told its receivers, and that do not fire here. They are stored
// as ended, and as known to those receivers, so the next flush resolves them. An alert that fires here ends in its own time.
func (t *tenantState) inherit(c *Change) *Result {
	theirs, result := byID(c.Alerts), &Result{}
	for _, r := range c.Records {
		own := t.records.byKey[r.Key]
		var orphans []uint64
		for _, id := range r.Firing {
			if theirs[id] == nil || slices.Contains(own.GetFiring(), id) {
				continue
			}
			a := t.alerts.byKey[id]
			if a == nil {
				if a = endedAt(theirs[id], c.At); t.alerts.bytes+Size(a) > c.MaxBytes {
					result.RefusedAlerts++
					continue
				}
				t.alerts.put(id, a)
			}
			if Until(a) <= c.At {
				orphans = append(orphans, id)
			}
		}
		if len(orphans) > 0 {
			t.records.put(r.Key, withTold(own, r, orphans))
		}
	}
	return result
}

// endedAt returns an alert that has fired at no time here, so that no other receiver is paged for it.
func endedAt(a *Alert, at int64) *Alert {
	return &Alert{
		Labels: a.Labels, Annotations: a.Annotations, GeneratorUrl: a.GeneratorUrl,
		StartsAt: min(a.StartsAt, at), EndsAt: at, ReceivedAt: at, UpdatedAt: at,
	}
}

// withTold returns a record, which may be nil, whose receiver has heard of more alerts by another cluster's.
func withTold(own, theirs *Record, more []uint64) *Record {
	r := &Record{Key: theirs.Key, Receiver: theirs.Receiver, Integration: theirs.Integration, NotifiedAt: theirs.NotifiedAt}
	if own != nil {
		r = proto.CloneOf(own)
	}
	if !r.Open {
		r.Open, r.FlushedAt, r.BegunAt = true, 0, 0 // The flush is due at once, so no page of this cluster's waits for longer.
	}
	if len(r.Firing) == 0 {
		r.TenantInKey = theirs.TenantInKey
	}
	r.Revision, r.Firing, r.Thread = r.Revision+1, append(r.Firing, more...), cmp.Or(r.Thread, theirs.Thread)
	return r
}

// Contradicted returns the next revisions of the records whose receivers another cluster has told that an alert has ended, although it fires
// here. They lack that alert, so the next flush pages for it again. All that this cluster had before copiedAt, the other had too.
func Contradicted(own, theirs *Tenant, copiedAt, now int64) (revised []*Record) {
	here, there, told := byID(own.Alerts), byID(theirs.Alerts), map[uint64]*Record{}
	for _, r := range theirs.Records {
		told[r.Key] = r
	}
	for _, r := range own.Records {
		other := told[r.Key]
		isContradicted := func(id uint64) bool {
			a, ended := here[id], there[id]
			switch {
			case a == nil || Until(a) <= now || slices.Contains(other.GetFiring(), id):
				return false
			case other != nil && other.NotifiedAt <= r.NotifiedAt:
				return false // This cluster has had the last word.
			case ended == nil:
				return a.StartsAt < copiedAt // The other has forgotten it since.
			}
			return Until(ended) <= now && Until(ended) >= min(a.StartsAt, copiedAt)
		}
		if firing := slices.DeleteFunc(slices.Clone(r.Firing), isContradicted); len(firing) < len(r.Firing) {
			next := proto.CloneOf(r)
			next.Revision, next.Firing = r.Revision+1, firing
			revised = append(revised, next)
		}
	}
	return revised
}

func byID(alerts []*Alert) map[uint64]*Alert {
	all := make(map[uint64]*Alert, len(alerts))
	for _, a := range alerts {
		all[ID(a)] = a
	}
	return all
}
