package check_test

import (
	"slices"
	"time"

	"github.com/harborlight/tidemark/lab/verify/check"
	"github.com/harborlight/tidemark/lab/verify/record"
	"github.com/harborlight/tidemark/lab/verify/world"
)

// delete adds a deletion that is asked for at one time, with an attempt for each status, a second apart.
func (s *story) delete(at time.Duration, d world.Deletion, statuses ...int) {
	s.w.Deleting = true
	s.add(at, record.Event{Delete: &record.Delete{Deletion: d}})
	for _, status := range statuses {
		s.add(at+time.Second, record.Event{Delete: &record.Delete{Deletion: d, Attempt: &record.Attempt{Start: at, Status: status}}})
		at += time.Second
	}
}

// askOfDeletable adds a right answer about the first series of host 0 that no rule reads, as if nothing had been deleted.
// It returns the deletion of that answer's third point too.
func (s *story) askOfDeletable() (*record.Read, world.Deletion) {
	r := s.ask(midway, world.Raw)
	r.Metric = 2
	times := r.Series[0].Times
	r.Series = nil
	for slot := 2; slot < s.w.SeriesPerHost; slot++ {
		series := record.Series{Slot: slot, Times: slices.Clone(times)}
		for _, t := range times {
			_, next := s.w.Scrapes(0, 0, t)
			series.Values = append(series.Values, s.w.Value(0, slot, next-1))
		}
		r.Series = append(r.Series, series)
	}
	return r, world.Deletion{Metric: r.Metric, From: times[2], To: times[2]}
}

func wrongDeletions() []forgery {
	const before = midway - 5*time.Second
	withoutScrape := func(r *record.Read, i int) {
		without(r, i)
		slices.Reverse(r.Series)
		without(r, i)
	}
	// deleted forges a deletion of the third point, and an answer that lacks the given ones.
	deleted := func(at time.Duration, statuses []int, lacking ...int) func(*story) {
		return func(s *story) {
			r, d := s.askOfDeletable()
			s.delete(at, d, statuses...)
			for _, i := range lacking {
				withoutScrape(r, i)
			}
		}
	}
	marked := func(outOfDate bool) func(*story) {
		return func(s *story) {
			r, d := s.askOfDeletable()
			s.delete(before, d, 204)
			r.Complete = false
			r.Warned = true
			r.OutOfDate = outOfDate
		}
	}
	counted := func(lacking int) func(*story) {
		return func(s *story) {
			r, d := s.askOfDeletable()
			s.delete(before, d, 204)
			r.Shape = world.Count
			r.Series = []record.Series{{Times: []int64{r.End}, Values: []float64{float64(2 * (len(r.Series[0].Times) - lacking))}}}
		}
	}
	return []forgery{
		{"a deleted point is gone", deleted(before, []int{204}, 2), nil},
		{"a deleted point comes", deleted(before, []int{204}), breaks(check.DeletedPoint)},
		{"it comes in an answer that may be out of date", marked(true), nil},
		{"it comes in an answer that only may lack points", marked(false), breaks(check.DeletedPoint)},
		{"it comes after a second try", deleted(before, []int{503, 204}), breaks(check.DeletedPoint)},
		{"its neighbour is gone too", deleted(before, []int{204}, 3, 2), breaks(check.ShortAnswer)},
		{"a refused deletion may have been done", deleted(before, []int{503}, 2), nil},
		{"or not", deleted(before, []int{503}), nil},
		{"a deletion is refused for good", deleted(before, []int{500}), breaks(check.WrongRefusal)},
		{"a point that is written after a deletion is gone", deleted(time.Minute, []int{204}, 2), breaks(check.ShortAnswer)},
		{"a point is gone before its deletion", deleted(midway+time.Second, []int{204}, 2), breaks(check.ShortAnswer)},
		{"a count leaves deleted points out", counted(1), nil},
		{"a count has them", counted(0), breaks(check.DeletedPoint)},
		{"a count lacks more", counted(2), breaks(check.ShortAnswer)},
	}
}
