package rules

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// duplicates has the points that a window has recorded so far, for the metrics that several of its rules record.
// The first value for a series and a time stays, so a later rule with another value must be told.
type duplicates struct {
	recorders map[string]int
	points    map[string]model.Series
}

func newDuplicates(g *Group) (d duplicates) {
	for _, r := range g.Rules {
		if r.Recording {
			if d.recorders == nil {
				d.recorders, d.points = map[string]int{}, map[string]model.Series{}
			}
			d.recorders[r.Name]++
		}
	}
	return d
}

// drop takes out of a rule's output the points that an earlier rule has given another value. It returns the rule's error, or "".
func (d duplicates) drop(r *Rule, out *output) (text string) {
	if !r.Recording || d.recorders[r.Name] < 2 {
		return ""
	}
	out.points = slices.DeleteFunc(out.points, func(p model.Series) bool {
		first, isSecond := d.points[string(p.Labels)]
		if !isSecond {
			d.points[string(p.Labels)] = p
		}
		differs := isSecond && !haveSameValue(first, p)
		if differs && text == "" {
			text = fmt.Sprintf("duplicate sample for timestamp: an earlier rule of the group records %.300s with another value, "+
				"which stays; give the two rules different labels", p.Labels.String())
		}
		return differs
	})
	return text
}

func haveSameValue(a, b model.Series) bool {
	return slices.EqualFunc(a.Points, b.Points, func(a, b model.Point) bool { return math.Float64bits(a.V) == math.Float64bits(b.V) }) &&
		slices.EqualFunc(a.Histograms, b.Histograms, func(a, b model.Histogram) bool { return bytes.Equal(a.Data, b.Data) })
}
