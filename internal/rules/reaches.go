package rules

import (
	"iter"
	"time"

	"github.com/harborlight/tidemark/internal/model"
)

// Reaches returns how far back the points lie on which a record may rest, for each metric that some groups write from points.
// That goes through the records of other rules, so it has no end for a rule that reads its own. The series of alerts have none.
func Reaches(groups iter.Seq[*Group]) map[string]time.Duration {
	reads, reaches := map[string][]selector{}, map[string]time.Duration{}
	for g := range groups {
		for _, r := range g.Rules {
			if !r.Recording {
				reaches["ALERTS"], reaches["ALERTS_FOR_STATE"] = 0, 0
			} else if len(r.reads) > 0 {
				reads[r.Name] = append(reads[r.Name], r.reads...)
			}
		}
	}
	var reachOf func(metric string) time.Duration
	reachOf = func(metric string) (reach time.Duration) {
		if known, ok := reaches[metric]; ok || reads[metric] == nil {
			return known
		}
		reaches[metric] = longestReach // A cycle finds this.
		for _, s := range reads[metric] {
			further := reachOf(s.name)
			if s.name == "" {
				for other := range reads {
					if s.admits(model.MetricName, other) {
						further = max(further, reachOf(other))
					}
				}
			}
			if s.fixed != 0 {
				further = longestReach
			}
			reach = max(reach, min(min(s.reach, longestReach)+lookback+further, longestReach))
		}
		reaches[metric] = reach
		return reach
	}
	for metric := range reads {
		reachOf(metric)
	}
	return reaches
}
