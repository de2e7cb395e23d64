package rules

import (
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/model"
)

// Sources has the selectors behind each metric that a group writes from points. The series of alerts have none.
type Sources map[string][]selector

// Sources sums up the group for Reaches.
func (g *Group) Sources() Sources {
	sources := Sources{}
	for _, r := range g.Rules {
		if !r.Recording {
			for _, metric := range r.Writes() {
				sources[metric] = nil
			}
		} else if len(r.reads) > 0 {
			sources[r.Name] = append(sources[r.Name], r.reads...)
		}
	}
	return sources
}

// Writes returns the metrics that a rule's output may have.
func (r *Rule) Writes() []string {
	if r.Recording {
		return []string{r.Name}
	}
	return []string{"ALERTS", "ALERTS_FOR_STATE"}
}

// ChangedBy returns the metrics of the group's rules that another revision lacks, or has with other expressions.
func (g *Group) ChangedBy(next *Group) []string {
	type definition struct {
		name, expr string
		recording  bool
	}
	kept, changed := map[definition]bool{}, map[string]bool{}
	for _, r := range next.Rules {
		kept[definition{r.Name, r.Expr.String(), r.Recording}] = true
	}
	for _, r := range g.Rules {
		if !kept[definition{r.Name, r.Expr.String(), r.Recording}] {
			for _, metric := range r.Writes() {
				changed[metric] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(changed))
}

// Reaches returns how far back the points lie on which a record may rest, for each metric that some groups write from points.
// That goes through the records of other rules, so it has no end for a rule that reads its own.
// Former has the reaches of rules that have gone. In it and in the result, an empty name stands for any metric.
func Reaches(groups []Sources, former map[string]time.Duration) map[string]time.Duration {
	reads, reaches := Sources{}, map[string]time.Duration{}
	for metric := range former {
		reads[metric] = nil
	}
	for _, g := range groups {
		for metric, selectors := range g {
			reads[metric] = append(reads[metric], selectors...)
		}
	}
	var reachOf func(metric string) time.Duration
	reachOf = func(metric string) (reach time.Duration) {
		selectors, isWritten := reads[metric]
		if known, ok := reaches[metric]; ok || !isWritten {
			return known
		}
		reach, reaches[metric] = former[metric], longestReach // A cycle finds this.
		for _, s := range selectors {
			further := max(reachOf(s.name), former[""])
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
