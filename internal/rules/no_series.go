package rules

// ReadsNoSeries reports whether the rule's expression has no selector, so that no data can change its result.
func (r *Rule) ReadsNoSeries() bool { return len(r.reads) == 0 }
