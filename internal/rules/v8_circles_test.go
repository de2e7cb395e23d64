package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The circles of random rules are compared with what following every pair of rules gives.
func TestCirclesAreTheRulesThatReachEachOther(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		read := func() string {
			a, b := random.IntN(12), random.IntN(12)
			forms := []string{
				fmt.Sprintf(`{__name__=~"m(%d|%d)"}`, a, b), fmt.Sprintf(`{__name__=~"m%d.*", __name__!="m%d"}`, a%2, b), `{job="a"}`,
				fmt.Sprintf(`{__name__=~"m%d", job="%d"}`, a, b), fmt.Sprintf("m%d", a),
			}
			return fmt.Sprintf("sum_over_time(%s[%dm])", forms[min(random.IntN(16), len(forms)-1)], 1+random.IntN(500))
		}
		var all []Recorder
		for id := range uint64(10) {
			text := fmt.Sprintf("{record: m%d, expr: '%s + %s'}", random.IntN(10), read(), read())
			all = append(all, mustParse(t, text).Recorders(id)...)
		}
		var reaches [10][10]bool
		for a := range all {
			for b := range all {
				reaches[a][b] = a == b || slices.ContainsFunc(all[a].reads, func(s selector) bool { return s.sees(all[b].name, true) })
			}
		}
		for via := range all {
			for a := range all {
				for b := range all {
					reaches[a][b] = reaches[a][b] || (reaches[a][via] && reaches[via][b])
				}
			}
		}
		c := NewCircles(all)
		for _, a := range random.Perm(len(all)) {
			var reads []selector
			written := metricNames{}
			for b := range all {
				joined := reaches[a][b] && reaches[b][a]
				require.Equal(t, joined, c.joins(all[a].id, all[b].id), "seed %d, rules %d and %d", seed, a, b)
				if joined {
					reads = append(reads, all[b].reads...)
					written[all[b].name] = struct{}{}
				}
			}
			var reach time.Duration
			for _, s := range reads {
				if written.visibleTo(s) {
					reach = max(reach, s.reach)
				}
			}
			require.Equal(t, reach, c.reach(all[a].id), "seed %d, rule %d", seed, a)
		}
	}
}

// The memory that is allocated stands for the work, since it does not depend on how busy the machine is.
func TestTheSearchForCirclesDoesNotListEveryPairOfRules(t *testing.T) {
	const rules = 500
	for name, rule := range map[string]string{
		"no name":            `{record: m§, expr: 'sum({job="§"})'}`,
		"one pattern":        `{record: m§, expr: 'sum({__name__=~"m.+"})'}`,
		"different patterns": `{record: m§, expr: 'sum({__name__=~"m.+|n§"})'}`,
		"one metric":         `{record: m, expr: 'sum(m)', labels: {part: "§"}}`,
	} {
		t.Run(name, func(t *testing.T) {
			var all []Recorder
			for id := range uint64(rules) {
				all = append(all, mustParse(t, strings.ReplaceAll(rule, "§", fmt.Sprint(id))).Recorders(id)...)
			}
			before := liveHeap().TotalAlloc
			c := NewCircles(all)
			joined := c.joins(all[0].id, all[rules-1].id)
			c.reach(all[0].id)
			require.Less(t, liveHeap().TotalAlloc-before, uint64(rules*16<<10))
			require.True(t, joined)
		})
	}
}
