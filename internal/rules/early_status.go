package rules

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query"
)

const (
	maxExamples     = 3
	maxExampleBytes = 512
)

// An EarlyStatus tells people how far a rule has been evaluated ahead of its group, and which series it has had to leave out.
type EarlyStatus struct {
	Through int64 `json:"through"`
	// Awaited counts the series whose own points were awaited in that window. Examples has those that are furthest
	// behind.
	Awaited  int                   `json:"awaited,omitempty"`
	Examples []query.LaggingSeries `json:"examples,omitempty"`
	// Unproven counts the other series that were not known to be complete: they are new, have ended, or may have new
	// siblings.
	Unproven int `json:"unproven,omitempty"`

	// Only the node that has evaluated the rule has these.
	marks          *outputWatermarks
	wait, interval int64
	// inevitableAt has the latest window in which the complete series alone keep each undecided alert firing.
	inevitableAt map[string]int64
	// uncertain has the first window of each alert that waits for more than the watermarks of its series.
	uncertain map[string]int64
}

// Undecided returns the time from which the rule's windows may yet end one of its alerts, or 0 if it has not been evaluated early.
func (s EarlyStatus) Undecided(alert model.Labels) int64 {
	if s.marks == nil {
		return 0
	}
	mark := s.marks.of(alert) - s.wait
	if window, ok := s.uncertain[string(alert)]; ok {
		mark = min(mark, window)
	}
	if mark > s.Through {
		return s.Through + s.interval
	}
	if window, ok := s.inevitableAt[string(alert)]; ok {
		return max(mark, window+s.interval)
	}
	return mark
}

func earlyStatusOf(through, wait int64, lagging []query.LaggingSeries) EarlyStatus {
	status := EarlyStatus{Through: through}
	seen := map[string]bool{}
	byWatermark := func(a, b query.LaggingSeries) int { return cmp.Compare(a.Watermark, b.Watermark) }
	for _, d := range slices.SortedStableFunc(slices.Values(lagging), byWatermark) {
		if d.Watermark > through+wait || seen[string(d.Labels)] {
			continue
		}
		seen[string(d.Labels)] = true
		if !d.Awaited {
			status.Unproven++
			continue
		}
		status.Awaited++
		if len(status.Examples) < maxExamples && len(d.Labels) <= maxExampleBytes {
			status.Examples = append(status.Examples, query.LaggingSeries{Labels: slices.Clone(d.Labels), Watermark: d.Watermark})
		}
	}
	return status
}

// Statuses returns the status of each rule that has been evaluated early, or nil if none has.
func (p *EarlyProgress) Statuses() (statuses map[rulestate.RuleKey]EarlyStatus) {
	for key, r := range p.rules {
		if r.status.Through == 0 {
			continue
		}
		if statuses == nil {
			statuses = map[rulestate.RuleKey]EarlyStatus{}
		}
		statuses[key] = r.status
	}
	return statuses
}
