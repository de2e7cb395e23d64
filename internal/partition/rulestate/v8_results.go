package rulestate

import "github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"

// Results say in which windows a recording rule has had a result, even an empty one, and has not failed. It had one in each window
// from From to To, and has since Again. To is 0 if it has not failed since From, and Again while it still fails. Nothing is known of the time
// before From. All are 0 until the rule's first result at cluster version 8.
type Results struct {
	From  int64 `json:"from,omitempty"`
	To    int64 `json:"to,omitempty"`
	Again int64 `json:"again,omitempty"`
}

// With returns the results with one more window, given the one before it.
func (r Results) With(last, window int64, failed bool) Results {
	switch {
	case !failed && r.From == 0:
		r.From = window
	case !failed && r.To != 0 && r.Again == 0:
		r.Again = window
	case failed && r.From != 0 && (r.To == 0 || r.Again != 0):
		r = Results{From: max(r.From, r.Again), To: last}
	}
	return r
}

// WorkedBetween reports whether the rule is known to have begun before the later of two times, and was not failing throughout the span between them.
func (r Results) WorkedBetween(after, before int64) bool {
	return r.From != 0 && r.From < before && (r.To == 0 || r.To > after || (r.Again != 0 && r.Again < before))
}

func (r Results) toProto() *rulestatepb.Results {
	if r == (Results{}) {
		return nil
	}
	return &rulestatepb.Results{From: r.From, To: r.To, Again: r.Again}
}

func resultsFromProto(m *rulestatepb.Results) Results {
	return Results{From: m.GetFrom(), To: m.GetTo(), Again: m.GetAgain()}
}
