package tenant

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A RetiredRule wrote a metric until it was edited or deleted at some time. An empty name stands for any metric.
type RetiredRule struct {
	Metric string `json:"metric,omitempty"`
	// Reach is how far back the points lie on which its records rest.
	Reach time.Duration `json:"reach,omitempty"`
	At    int64         `json:"at"`
}

// RetiredRules are immutable, and the oldest come first.
type RetiredRules []RetiredRule

// mostRetiredBytes bounds their Bytes.
const mostRetiredBytes = 16 << 10

func (r RetiredRule) bytes() int { return len(r.Metric) + 56 }

// Bytes is about what they take in the catalog.
func (all RetiredRules) Bytes() (bytes int) {
	for _, r := range all {
		bytes += r.bytes()
	}
	return bytes
}

// With adds the rules of one edit. Where room is short the oldest become one, for any metric, so that more is marked, and never less.
func (all RetiredRules) With(at int64, reaches map[string]time.Duration) RetiredRules {
	added := make(map[string]RetiredRule, len(reaches))
	for metric, reach := range reaches {
		added[metric] = RetiredRule{metric, reach, at}
	}
	for _, r := range all {
		added[r.Metric] = RetiredRule{r.Metric, max(r.Reach, added[r.Metric].Reach), max(r.At, added[r.Metric].At)}
	}
	all = slices.SortedFunc(maps.Values(added), func(a, b RetiredRule) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Metric, b.Metric)) })
	for bytes := all.Bytes(); bytes > mostRetiredBytes; all = all[1:] {
		if len(all) == 1 {
			return RetiredRules{{Reach: all[0].Reach, At: all[0].At}}
		}
		bytes -= all[0].bytes() + len(all[1].Metric)
		all[1] = RetiredRule{Reach: max(all[0].Reach, all[1].Reach), At: all[1].At}
	}
	return slices.Clone(all)
}
