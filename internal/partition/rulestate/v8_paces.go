package rulestate

import (
	"slices"

	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// maxPaces bounds a group's state, however often its interval is changed.
const maxPaces = 8

// A Pace says that a group's first window after After was First, and that the others followed at Interval, until the next pace's After.
type Pace struct {
	After    int64 `json:"after"`
	First    int64 `json:"first"`
	Interval int64 `json:"interval"`
}

// Paces are a group's latest, oldest first. They outlast the catalog's revisions, for the readers that look back.
type Paces []Pace

// With returns the paces with that of a new revision. It replaces one that has had no window.
func (p Paces) With(next Pace) Paces {
	p = slices.DeleteFunc(slices.Clone(p), func(old Pace) bool { return old.First > next.After })
	if len(p) > 0 && p[len(p)-1].Interval == next.Interval && p[len(p)-1].windowAfter(next.After) == next.First {
		return p
	}
	return append(p[max(0, len(p)+1-maxPaces):], next)
}

// HadWindow reports whether the group had a window between two times. That is not known for a time before the oldest pace.
func (p Paces) HadWindow(after, before int64) (had, known bool) {
	for _, pace := range slices.Backward(p) {
		if pace.After <= after {
			return pace.windowAfter(after) < before, true
		}
	}
	return false, false
}

func (p Pace) windowAfter(t int64) int64 {
	if t < p.First {
		return p.First
	}
	return t + p.Interval - (t-p.First)%max(p.Interval, 1)
}

func (p Pace) toProto() *rulestatepb.Pace {
	return &rulestatepb.Pace{After: p.After, First: p.First, Interval: p.Interval}
}

func paceFromProto(m *rulestatepb.Pace) Pace {
	return Pace{After: m.After, First: m.First, Interval: m.Interval}
}
