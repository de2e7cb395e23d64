package rulestate

import "github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"

// Results say in which windows a recording rule has had a result, even an empty one, and has not failed. It had one in each window
// from From to To, and has since Again. To is 0 if it has not failed since From, and Again while it still fails. Nothing is known of the time
// before From. Only cluster version 8 began them, and replicas must agree on a rule's state.
type Results struct {
	From  int64 `json:"from,omitempty"`
	To    int64 `json:"to,omitempty"`
	Again int64 `json:"again,omitempty"`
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
