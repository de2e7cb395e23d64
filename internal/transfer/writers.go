package transfer

import (
	"regexp"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
)

// severalWriters finds the replica label in Tidemark's refusal to read a series that has several writers as one.
var severalWriters = regexp.MustCompile(`several senders write one series.* select \{(.+?)!~`)

// byWriter returns nil unless a part has got that refusal. Otherwise it returns one part without the second writers, and one
// that has them as series of their own. Their label makes them second writers again in an import.
func (p Part) byWriter(refusal error) (pieces []Part) {
	found := severalWriters.FindStringSubmatch(refusal.Error())
	if found == nil || p.narrow == nil {
		return nil
	}
	for _, kind := range []labels.MatchType{labels.MatchNotRegexp, labels.MatchRegexp} {
		piece := p.narrow(labels.MustNewMatcher(kind, found[1], model.RivalPrefix+".+"))
		piece.Span, piece.narrow = p.Span, nil
		pieces = append(pieces, piece)
	}
	return pieces
}
