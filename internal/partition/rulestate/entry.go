package rulestate

import (
	"fmt"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
)

// Entry encodes a log entry. One without operations changes nothing, and is
// committed only if its proposer still leads.
func Entry(ops ...Op) []byte { return Append(nil, ops...) }

// Append adds operations to an entry. Each takes effect, or not, on its own.
func Append(entry []byte, ops ...Op) []byte {
	return codec.AppendProto(entry, &rulestatepb.Entry{Ops: codec.Convert(ops, Op.toProto)})
}

// CheckEntry returns the error for which Apply would refuse an entry.
func CheckEntry(entry []byte) error {
	_, err := decodeEntry(entry)
	return err
}

func decodeEntry(entry []byte) ([]Op, error) {
	var m rulestatepb.Entry
	if err := codec.UnmarshalStrict(entry, &m); err != nil {
		return nil, err
	}
	var d decoder
	ops := codec.Convert(m.Ops, d.op)
	return ops, d.err
}

// A decoder converts messages, and remembers if one was not valid.
type decoder struct{ err error }

func (d *decoder) op(op *rulestatepb.Op) Op {
	switch op := op.Op.(type) {
	case *rulestatepb.Op_Define:
		m := op.Define
		return Define{
			Group: m.Group, Tenant: m.Tenant, Catalog: m.Catalog, Revision: m.Revision, At: m.At, Expect: m.Expect, Next: m.Next, Delay: m.Delay,
			Rules: codec.Convert(m.Rules, func(key uint64) RuleKey { return RuleKey(key) }), Names: m.Names, PagesEnd: m.PagesEnd,
			KeepGaps: codec.Convert(m.KeepGaps, func(key uint64) RuleKey { return RuleKey(key) }), FormerGaps: m.FormerGaps,
			Paces: codec.Convert(m.Paces, paceFromProto), Members: m.Members, Definitions: m.Definitions,
		}
	case *rulestatepb.Op_Advance:
		m := op.Advance
		return Advance{
			Group: m.Group, Revision: m.Group + m.RevisionsSince, Window: m.Window, Next: m.Window + m.Interval,
			Skipped: m.Skipped, Changes: codec.Convert(m.Changes, d.change), Members: m.Members,
		}
	case *rulestatepb.Op_Adopt:
		return d.adopt(op.Adopt)
	case *rulestatepb.Op_Look:
		return d.look(op.Look)
	case *rulestatepb.Op_Owe:
		return oweFromProto(op.Owe)
	case *rulestatepb.Op_Recover:
		return Recover{Group: op.Recover.Group, At: op.Recover.At}
	case *rulestatepb.Op_Outages:
		return Outages{Group: op.Outages.Group, Spans: codec.Convert(op.Outages.Spans, spanFromProto)}
	case *rulestatepb.Op_Release:
		return Release{Tenant: op.Release.Tenant, Pages: op.Release.Pages}
	case *rulestatepb.Op_Report:
		return d.report(op.Report)
	case *rulestatepb.Op_Turn:
		return turnFromProto(op.Turn)
	case *rulestatepb.Op_Early:
		m := op.Early
		return Early{
			Group: m.Group, Revision: m.Revision, Expect: m.Expect, Rule: RuleKey(m.Rule), Transitions: codec.Convert(m.Transitions, d.transition),
			Withdraws: m.Withdraws, PagesEnd: m.PagesEnd,
		}
	case *rulestatepb.Op_RecordAhead:
		m := op.RecordAhead
		return RecordAhead{Group: m.Group, Expect: m.Expect, Ahead: *aheadFromProto(m.Ahead)}
	case *rulestatepb.Op_Announce:
		return Announce{Announcement: d.announcement(op.Announce.Announcement), Over: op.Announce.Over}
	case *rulestatepb.Op_Asker:
		return askerFromProto(op.Asker)
	case *rulestatepb.Op_Stamp:
		return Stamp{Tenant: op.Stamp.Tenant, External: d.labels(op.Stamp.External)}
	case *rulestatepb.Op_Rewind:
		m := op.Rewind
		return Rewind{Group: m.Group, At: m.At, Expect: m.Expect, Next: m.Next, Remember: m.Remember}
	case *rulestatepb.Op_Remove:
		m := op.Remove
		return Remove{Group: m.Group, Catalog: m.Catalog, Expect: m.Expect, FormerGaps: m.FormerGaps}
	case *rulestatepb.Op_Deliver:
		m := op.Deliver
		return Deliver{
			Tenant: m.Tenant, To: m.To, At: m.At, Firing: m.Firing, Resolved: m.Resolved, Checked: m.Checked, Unchecked: m.Unchecked, Withdrawn: m.Withdrawn,
		}
	case *rulestatepb.Op_Discard:
		return Discard{Tenant: op.Discard.Tenant, Pages: op.Discard.Pages, Settled: op.Discard.Settled}
	}
	d.err = fmt.Errorf("a rule operation of an unknown kind was %w", codec.ErrVersion)
	return nil
}

func (d Define) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Define{Define: &rulestatepb.Define{
		Group: d.Group, Tenant: d.Tenant, Catalog: d.Catalog, Revision: d.Revision, At: d.At, Expect: d.Expect, Next: d.Next, Delay: d.Delay,
		Rules: codec.Convert(d.Rules, func(key RuleKey) uint64 { return uint64(key) }), Names: d.Names, PagesEnd: d.PagesEnd,
		KeepGaps: codec.Convert(d.KeepGaps, func(key RuleKey) uint64 { return uint64(key) }), FormerGaps: d.FormerGaps,
		Paces: codec.Convert(d.Paces, Pace.toProto), Members: d.Members, Definitions: d.Definitions,
	}}}
}

func (a Advance) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Advance{Advance: &rulestatepb.Advance{
		Group: a.Group, RevisionsSince: a.Revision - a.Group, Window: a.Window, Interval: a.Next - a.Window,
		Skipped: a.Skipped, Changes: codec.Convert(a.Changes, Change.toProto), Members: a.Members,
	}}}
}

func (e Early) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Early{Early: &rulestatepb.Early{
		Group: e.Group, Revision: e.Revision, Expect: e.Expect, Rule: uint64(e.Rule), Transitions: codec.Convert(e.Transitions, Transition.toProto),
		Withdraws: e.Withdraws, PagesEnd: e.PagesEnd,
	}}}
}

func (r RecordAhead) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_RecordAhead{RecordAhead: &rulestatepb.RecordAhead{Group: r.Group, Expect: r.Expect, Ahead: r.Ahead.toProto()}}}
}

func (a *Ahead) toProto() *rulestatepb.Ahead {
	if a == nil {
		return nil
	}
	return &rulestatepb.Ahead{Revision: a.Revision, Through: a.Through, Source: a.Source}
}

func aheadFromProto(m *rulestatepb.Ahead) *Ahead {
	return &Ahead{Revision: m.GetRevision(), Through: m.GetThrough(), Source: m.GetSource()}
}

func (t Stamp) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Stamp{Stamp: &rulestatepb.Stamp{Tenant: t.Tenant, External: t.External}}}
}

func (r Rewind) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Rewind{Rewind: &rulestatepb.Rewind{Group: r.Group, At: r.At, Expect: r.Expect, Next: r.Next, Remember: r.Remember}}}
}

func (r Remove) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Remove{Remove: &rulestatepb.Remove{Group: r.Group, Catalog: r.Catalog, Expect: r.Expect, FormerGaps: r.FormerGaps}}}
}

func (d Deliver) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Deliver{Deliver: &rulestatepb.Deliver{
		Tenant: d.Tenant, To: d.To, At: d.At, Firing: d.Firing, Resolved: d.Resolved, Checked: d.Checked, Unchecked: d.Unchecked, Withdrawn: d.Withdrawn,
	}}}
}

func (d Discard) toProto() *rulestatepb.Op {
	return &rulestatepb.Op{Op: &rulestatepb.Op_Discard{Discard: &rulestatepb.Discard{Tenant: d.Tenant, Pages: d.Pages, Settled: d.Settled}}}
}

func (c Change) toProto() *rulestatepb.Change {
	bytesOf := func(ls model.Labels) []byte { return ls }
	return &rulestatepb.Change{
		Rule: uint64(c.Rule), Error: []byte(c.Error), Gap: c.Gap.toProto(), Results: c.Results.toProto(), Put: codec.Convert(c.Put, Alert.toProto),
		Drop: codec.Convert(c.Drop, bytesOf), Appeared: codec.Convert(c.Appeared, bytesOf), Vanished: codec.Convert(c.Vanished, bytesOf),
		Unjudged: c.Unjudged, Unwritten: c.Unwritten,
	}
}

func (d *decoder) change(m *rulestatepb.Change) Change {
	return Change{
		Rule: RuleKey(m.Rule), Error: string(m.Error), Gap: gapFromProto(m.Gap), Results: resultsFromProto(m.Results), Put: codec.Convert(m.Put, d.alert),
		Drop: codec.Convert(m.Drop, d.labels), Appeared: codec.Convert(m.Appeared, d.labels), Vanished: codec.Convert(m.Vanished, d.labels),
		Unjudged: m.Unjudged, Unwritten: m.Unwritten,
	}
}

func (g Gap) toProto() *rulestatepb.Gap {
	if g.IsZero() {
		return nil
	}
	return &rulestatepb.Gap{
		From: g.From, To: g.To, Cause: g.Cause, Interval: g.Interval, Revision: g.Revision, Fed: g.Fed, Failed: g.Failed,
		Result: g.Result, Metric: []byte(g.Metric), Earlier: codec.Convert(g.Earlier, Gap.toProto),
	}
}

func gapFromProto(m *rulestatepb.Gap) Gap {
	g := Gap{
		From: m.GetFrom(), To: m.GetTo(), Cause: m.GetCause(), Interval: m.GetInterval(), Revision: m.GetRevision(), Fed: m.GetFed(), Failed: m.GetFailed(),
		Result: m.GetResult(), Metric: string(m.GetMetric()),
	}
	for _, earlier := range m.GetEarlier() {
		g.Earlier = append(g.Earlier, gapFromProto(earlier))
	}
	return g
}

func (a Alert) toProto() *rulestatepb.Alert {
	return &rulestatepb.Alert{
		Labels: a.Labels, Annotations: a.Annotations, Value: a.Value,
		ActiveAt: a.ActiveAt, FiredAt: a.FiredAt, KeptSince: a.KeptSince, Hole: a.Hole.toProto(), TakesOverAt: a.TakesOverAt,
	}
}

func (d *decoder) alert(m *rulestatepb.Alert) Alert {
	return Alert{
		Labels: d.labels(m.GetLabels()), Annotations: d.labels(m.GetAnnotations()), Value: m.GetValue(),
		ActiveAt: m.GetActiveAt(), FiredAt: m.GetFiredAt(), KeptSince: m.GetKeptSince(), Hole: holeFromProto(m.GetHole()),
		TakesOverAt: m.GetTakesOverAt(),
	}
}

func (t Transition) toProto() *rulestatepb.Transition {
	return &rulestatepb.Transition{Alert: t.Alert.toProto(), Window: t.Window, Hides: spanToProto(t.Hides)}
}

func (d *decoder) transition(m *rulestatepb.Transition) Transition {
	return Transition{Alert: d.alert(m.Alert), Window: m.Window, Hides: spanFromProto(m.Hides)}
}

func (d *decoder) labels(encoded []byte) model.Labels {
	if len(encoded) == 0 {
		return nil
	}
	if !model.Labels(encoded).Valid() {
		d.err = fmt.Errorf("%w: labels are not in the canonical encoding", codec.ErrMalformed)
	}
	return encoded
}
