package decode

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/tally"
)

// A Filter picks the series that their tenant does not want. Its error ends the request.
type Filter interface {
	Drops(series model.Labels) (bool, error)
}

// Dropped counts what a Filter has taken out of a request.
type Dropped struct{ Points, Histograms, Exemplars int }

func (b *Builder) drops(series model.Labels) (dropped bool) {
	if b.err == nil {
		dropped, b.err = b.rules.Filter.Drops(series)
	}
	return dropped
}

// FilterAgain is for a Filter that has learned more since the series were decoded.
func (b *Builder) FilterAgain() error {
	b.filter()
	return b.err
}

// filter takes out the series that Rules.Filter drops. keepExemplars has left out their exemplars.
func (b *Builder) filter() {
	points, histograms := b.Points, b.Histograms
	b.Series = slices.DeleteFunc(b.Series, func(s model.Series) bool {
		if !b.drops(s.Labels) {
			return false
		}
		b.Points -= len(s.Points)
		for _, h := range s.Histograms {
			if tally.IsNumber(h.Data) {
				b.Points--
			} else {
				b.Histograms--
			}
		}
		return true
	})
	b.Dropped.Points += points - b.Points
	b.Dropped.Histograms += histograms - b.Histograms
}
