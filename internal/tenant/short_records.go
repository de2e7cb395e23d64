package tenant

import (
	"cmp"
	"slices"
)

// maxShortRecords decides what applying a change of the catalog does, so it must not change.
const maxShortRecords = 64

// A ShortRecord says that rules recorded a metric from one window to another without points that came afterwards.
type ShortRecord struct {
	// Metric is empty for all that rules record.
	Metric string `json:"metric,omitempty"`
	From   int64  `json:"from"`
	To     int64  `json:"to"`
}

// ShortRecords are sorted by metric and time. Their methods change nothing in place.
type ShortRecords []ShortRecord

// Cover reports whether they say all that another does.
func (all ShortRecords) Cover(r ShortRecord) bool {
	return slices.ContainsFunc(all, func(known ShortRecord) bool {
		return (known.Metric == r.Metric || known.Metric == "") && known.From <= r.From && r.To <= known.To
	})
}

// With adds some. Where there is no room, it joins the closest two of one metric, or else forgets which metric the oldest was.
func (all ShortRecords) With(more ShortRecords) ShortRecords {
	all = slices.Concat(all, slices.DeleteFunc(slices.Clone(more), all.Cover))
	for {
		slices.SortFunc(all, func(a, b ShortRecord) int {
			return cmp.Or(cmp.Compare(a.Metric, b.Metric), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
		})
		closest, oldest := -1, len(all)-1
		distance := func(i int) int64 { return all[i+1].From - all[i].To }
		for i, r := range all {
			if i+1 < len(all) && r.Metric == all[i+1].Metric && (closest < 0 || distance(i) < distance(closest)) {
				closest = i
			}
			if r.Metric != "" && r.To < all[oldest].To {
				oldest = i
			}
		}
		switch {
		case closest >= 0 && (distance(closest) <= 0 || len(all) > maxShortRecords):
			all[closest].To = max(all[closest].To, all[closest+1].To)
			all = slices.Delete(all, closest+1, closest+2)
		case len(all) > maxShortRecords:
			all[oldest].Metric = ""
		default:
			return all
		}
	}
}

// Bytes estimates what they take in the catalog.
func (all ShortRecords) Bytes() (bytes int) {
	for _, r := range all {
		bytes += 56 + len(r.Metric)
	}
	return bytes
}
