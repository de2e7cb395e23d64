package relabel

import (
	"math/bits"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// A Filter is a Judge for the series of one request. Its other methods are about the last series that Drops was given.
type Filter interface {
	Drops(series model.Labels) (bool, error)
	LacksAny(func(name string) bool) bool
	DropsAnyway() bool
}

// LacksAny reports whether the rules read a label that the last series lacks, and whose name passes a test.
func (j *Judge) LacksAny(test func(name string) bool) bool {
	for lacked := (uint32(1)<<len(j.Rules.names) - 1) &^ j.present; lacked != 0; lacked &= lacked - 1 {
		if test(j.Rules.names[bits.TrailingZeros32(lacked)]) {
			return true
		}
	}
	return false
}

// DropsAnyway reports whether the last series is sure to be dropped, whatever further labels it may turn out to have.
func (j *Judge) DropsAnyway() bool {
	for i := range j.Rules.groups {
		if j.verdicts[i] && j.Rules.groups[i].mask&^j.present == 0 {
			return true
		}
	}
	return slices.ContainsFunc(j.Rules.comparisons, func(c comparison) bool {
		return (c.mask|1<<c.target)&^j.present == 0 && j.comparisonDrops(&c)
	})
}
