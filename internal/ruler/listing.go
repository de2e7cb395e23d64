package ruler

import (
	"maps"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// maxListedBytes bounds the alerts in one answer about the state of rules. A tenant may
// have many times as much, and each byte is copied several times on its way to the reader.
const maxListedBytes = 8 << 20

func listedBytes(a rulestate.Alert) int {
	const overhead = 128
	return overhead + len(a.Labels) + len(a.Annotations)
}

// listingQuota returns the most bytes that any one rule may list. Rules with few alerts list
// them all, and the others share what is left equally. A group may be nil.
func listingQuota(groups []*rulestate.Group) int {
	var sizes []int
	for _, g := range groups {
		if g == nil {
			continue
		}
		for _, r := range g.Rules {
			size := 0
			for _, a := range r.Current() {
				size += listedBytes(a)
			}
			sizes = append(sizes, size)
		}
	}
	slices.Sort(sizes)
	left := maxListedBytes
	for i, size := range sizes {
		if share := left / (len(sizes) - i); size > share {
			return share
		}
		left -= size
	}
	return maxListedBytes
}

// listRules returns the rules of a group that have alerts or an error.
func listRules(g *rulestate.Group, quota int) map[rulestate.RuleKey]ruleProgress {
	if g == nil {
		return nil
	}
	rules := map[rulestate.RuleKey]ruleProgress{}
	for _, r := range g.Rules {
		if r.Error != "" || len(r.Alerts)+len(r.Early) > 0 {
			rules[r.Key] = listRule(r, quota)
		}
	}
	return rules
}

func listRule(r rulestate.Rule, quota int) ruleProgress {
	p := ruleProgress{Error: r.Error}
	alerts := r.Current()
	for _, key := range slices.Sorted(maps.Keys(alerts)) {
		a := alerts[key]
		p.Firing = p.Firing || a.Firing()
		quota -= listedBytes(a)
		if quota < 0 {
			p.Omitted++
			continue
		}
		bits := math.Float64bits(a.Value)
		a.Value = 0
		p.Alerts = append(p.Alerts, wireAlert{Alert: a, Value: bits})
	}
	return p
}
