package rulestate

import (
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// A Pace says that a group's first window after After was First, and that the others followed at Interval, until the next pace's After.
type Pace struct {
	After    int64 `json:"after"`
	First    int64 `json:"first"`
	Interval int64 `json:"interval"`
}

// Paces are a group's latest, oldest first. Only cluster version 8 wrote them, and replicas must agree on a group's state.
type Paces []Pace

func (p Pace) toProto() *rulestatepb.Pace {
	return &rulestatepb.Pace{After: p.After, First: p.First, Interval: p.Interval}
}

func paceFromProto(m *rulestatepb.Pace) Pace {
	return Pace{After: m.After, First: m.First, Interval: m.Interval}
}
