package rules

import "time"

// Reach is how long after a point the rule's windows may still read it.
func (r *Rule) Reach() (reach time.Duration) {
	const lookback = 5 * time.Minute
	for _, s := range r.reads {
		reach = max(reach, s.reach)
	}
	return reach + lookback
}

// Writes returns the metrics of the rule's output.
func (r *Rule) Writes() []string {
	if r.Recording {
		return []string{r.Name}
	}
	return []string{alertsMetric, forStateMetric}
}
