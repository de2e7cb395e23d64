package rules

import (
	"cmp"

	"github.com/harborlight/tidemark/internal/watermark"
)

// Paces has, for each recorded metric, the pace of each group that records it or has just stopped.
type Paces map[string][]watermark.Pace

// Add takes the tenures of one group, oldest first.
func (all Paces) Add(tenures []Tenure) {
	type run struct {
		watermark.Pace
		until int64
	}
	runs := map[string]run{}
	for _, t := range tenures {
		for _, metric := range t.Flow.records {
			r, known := runs[metric]
			if interval := t.Flow.Interval.Milliseconds(); !known || r.Interval != interval || (r.until != 0 && r.until < t.From) {
				r.Pace = watermark.Pace{Since: t.From, Interval: interval}
			}
			runs[metric] = run{r.Pace, t.Until}
		}
	}
	for metric, r := range runs {
		r.Since = max(r.Since, r.until)
		all[metric] = append(all[metric], r.Pace)
	}
}

// readBy sums up the paces of what a rule may read after a window, leaving out those that the series' own timestamps show by then.
func (all Paces) readBy(r *Rule, window int64) (sum watermark.Pace) {
	add := func(paces []watermark.Pace) {
		for _, p := range paces {
			if p.Since+p.Interval+watermark.History >= window {
				sum = watermark.Pace{Since: max(sum.Since, p.Since), Interval: min(cmp.Or(sum.Interval, p.Interval), p.Interval)}
			}
		}
	}
	for _, s := range r.reads {
		if s.name != "" {
			add(all[s.name])
			continue
		}
		for _, paces := range all {
			add(paces)
		}
	}
	return sum
}
