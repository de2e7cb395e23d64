package rulestate

import (
	"cmp"
	"slices"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
	"github.com/harborlight/tidemark/internal/watermark"
)

// A Look records what a lane has found by evaluating some of its past windows again, because late points have reached them
// or a rule had failed in them. It moves no window.
type Look struct {
	Group, Revision uint64
	// Expect is the lane's Next, and Members the Sum of its members.
	Expect  int64
	Members uint64
	// Rule is 0 if there is only LookedAt.
	Rule RuleKey
	// Missed are the spells that have not paged, each with the Window in which it ended. Put are the alerts that began earlier than the lane has them.
	Missed []Transition
	Put    []Alert
	// Unjudged replaces the rule's, and LookedAt raises the lane's.
	Unjudged watermark.Span
	LookedAt int64
	// Unwritten is added to the rule's.
	Unwritten watermark.Span
}

func (l Look) apply(s *State) bool {
	old := s.groups[l.Group]
	if old == nil || old.Revision != l.Revision || !old.isAt(l.Expect, l.Members) {
		return false
	}
	g := *old
	g.LookedAt = max(g.LookedAt, l.LookedAt)
	if i, ok := g.find(l.Rule); ok && !g.Rules[i].Retired {
		g.Rules = slices.Clone(g.Rules)
		r := &g.Rules[i]
		for _, t := range l.Missed {
			s.outbox.resolve(g.Tenant, s.outbox.open(&g, r.Key, t.Alert), t.Window)
		}
		r.Alerts, r.Unjudged = s.changeAlerts(&g, r, Change{Put: l.Put}), l.Unjudged
		r.noteUnwritten(l.Unwritten)
	}
	s.groups[g.ID] = &g
	return true
}

// noteUnjudged adds a window to those in which the rule could not be evaluated.
func (r *Rule) noteUnjudged(window int64) {
	r.Unjudged = watermark.Span{From: cmp.Or(r.Unjudged.From, window), To: window}
}

// unwrittenKept, in milliseconds, is how long after such windows the next ones begin a span of their own.
const unwrittenKept = 2 * 3_600_000

func (r *Rule) noteUnwritten(more watermark.Span) {
	switch {
	case more.To == 0:
	case r.Unwritten.To+unwrittenKept < more.From:
		r.Unwritten = more
	default:
		r.Unwritten = watermark.Span{From: min(r.Unwritten.From, more.From), To: max(r.Unwritten.To, more.To)}
	}
}

// define keeps the rule's past windows from being judged by another definition than they had.
func (r *Rule) define(definition uint64, next int64) {
	if r.Definition != definition {
		r.Definition, r.DefinedAt, r.Unjudged = definition, next, watermark.Span{}
	}
}

func (l Look) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Look{Look: &rulestatepb.Look{
		Group: l.Group, Revision: l.Revision, Expect: l.Expect, Members: l.Members, Rule: uint64(l.Rule), LookedAt: l.LookedAt,
		Missed: codec.Convert(l.Missed, Transition.toProto), Put: codec.Convert(l.Put, Alert.toProto), Unjudged: spanToProto(l.Unjudged),
		Unwritten: spanToProto(l.Unwritten),
	}}}
}

func (d *decoder) look(m *rulestatepb.Look) Look {
	return Look{
		Group: m.Group, Revision: m.Revision, Expect: m.Expect, Members: m.Members, Rule: RuleKey(m.Rule), LookedAt: m.LookedAt,
		Missed: codec.Convert(m.Missed, d.transition), Put: codec.Convert(m.Put, d.alert), Unjudged: spanFromProto(m.Unjudged),
		Unwritten: spanFromProto(m.Unwritten),
	}
}
