package plan

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// This file tells how things would have stood if nothing had come late. Its times are the pager's: a spell would have
// been there from its start to its end, each put off by pagerstate.Lag.

// unended is the end of a span whose end is not known.
const unended = math.MaxInt64

// A span includes its start, and not its end.
type span struct{ from, to int64 }

// spans are in order, and apart.
type spans []span

func joined(all []span) (list spans) {
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range all {
		if last := len(list) - 1; last >= 0 && s.from <= list[last].to {
			list[last].to = max(list[last].to, s.to)
		} else if s.from < s.to {
			list = append(list, s)
		}
	}
	return list
}

func (list spans) overlap(other span) bool {
	i, _ := slices.BinarySearchFunc(list, other.from, func(s span, at int64) int { return cmp.Compare(s.to-1, at) })
	return i < len(list) && list[i].from < other.to
}

// endOf returns the end of the span that has a time, or else that time.
func (list spans) endOf(at int64) int64 {
	if i := slices.IndexFunc(list, func(s span) bool { return s.from <= at && at < s.to }); i >= 0 {
		return list[i].to
	}
	return at
}

// onTime returns when one of an alert's spells would have been there.
func (v *View) onTime(a *Alert, s *pagerstate.Spell) span { return v.putOffBy(pagerstate.Lag(s), a, s) }

func (v *View) putOffBy(lag int64, a *Alert, s *pagerstate.Spell) span {
	switch {
	case s.EndsAt != 0:
		return span{s.StartsAt + lag, s.EndsAt + lag}
	case s.ReceivedAt != 0 && !a.FiresAt(v.now):
		return span{s.StartsAt + lag, a.until} // It has lapsed.
	}
	return span{s.StartsAt + lag, unended}
}

func endedLate(s *pagerstate.Spell) bool {
	return s.EndsAt != 0 && pagerstate.IsLate(s, s.EndsAt, s.EndReceivedAt)
}

// isLeftOver reports whether a rule's alert would have been gone by a time, if nothing had come late.
func (a *Alert) isLeftOver(at int64) bool {
	lasts := func(s *pagerstate.Spell) bool { return s.EndsAt == 0 || !pagerstate.IsLate(s, s.EndsAt, at) }
	return len(a.Spells) > 0 && !slices.ContainsFunc(a.Spells, lasts)
}

// overAt returns when a rule's alert would have been gone if nothing had come late, or unended.
func (v *View) overAt(a *Alert) (end int64) {
	for _, s := range a.Spells {
		end = max(end, v.onTime(a, s).to)
	}
	return cmp.Or(end, unended)
}

// An inhibition is the history of the sources that inhibit the same alerts by one rule. It is put off by the lag of
// those alerts, and not by the sources' own, so that data of the same time meet.
type inhibition struct {
	fired spans
	// mistaken is when one of them inhibited only because its end came late.
	mistaken spans
	// unsureFrom is the earliest start of those whose end has yet to come, or else unended.
	unsureFrom int64
}

type inhibitionKey struct {
	sourceKey
	// ofSources says that the inhibited alerts are sources too.
	ofSources bool
	lag       int64
}

func (v *View) inhibitionOf(ctx context.Context, rule int, a *Alert) *inhibition {
	key := inhibitionKey{v.sourceKey(ctx, rule, a), a.sourceOf.has(rule), a.lag()}
	if known := v.inhibitions[key]; known != nil {
		return known
	}
	in := &inhibition{unsureFrom: unended}
	for _, source := range v.sources[key.sourceKey] {
		if !source.mayInhibit(a, rule) {
			continue
		}
		if len(source.Spells) == 0 {
			in.fired = append(in.fired, span{source.ReceivedAt, source.until})
		}
		for _, s := range source.Spells {
			fired := v.putOffBy(key.lag, source, s)
			in.fired = append(in.fired, fired)
			if fired.to == unended {
				in.unsureFrom = min(in.unsureFrom, fired.from)
			} else if s.EndReceivedAt > fired.to+pagerstate.Punctuality.Milliseconds() {
				in.mistaken = append(in.mistaken, span{fired.to, s.EndReceivedAt})
			}
		}
	}
	in.fired, in.mistaken = joined(in.fired), joined(in.mistaken)
	v.inhibitions[key] = in
	return in
}

// A past is all that may have muted one alert of a group since some time.
type past struct {
	*View
	group    *Group
	silenced spans
	// atOnce are those of the silences that go by the present as well.
	atOnce      spans
	inhibitions []*inhibition
}

func (v *View) inhibitionsOf(ctx context.Context, a *Alert) (all []*inhibition) {
	for rule := range v.planner.config.Inhibits {
		if a.targetOf.has(rule) && ctx.Err() == nil {
			all = append(all, v.inhibitionOf(ctx, rule, a))
		}
	}
	return all
}

func (v *View) pastOf(ctx context.Context, g *Group, a *Alert, since int64) past {
	p := past{View: v, group: g, inhibitions: v.inhibitionsOf(ctx, a)}
	for _, s := range v.state.Silences {
		if since < s.EndsAt && v.planner.accepts(ctx, s, a) {
			p.silenced = append(p.silenced, span{s.StartsAt, s.EndsAt})
			if countsAtOnce(s, a) {
				p.atOnce = append(p.atOnce, span{s.StartsAt, s.EndsAt})
			}
		}
	}
	p.silenced, p.atOnce = joined(p.silenced), joined(p.atOnce)
	return p
}

func (p past) inhibitedAt(at int64) bool {
	return slices.ContainsFunc(p.inhibitions, func(in *inhibition) bool { return in.fired.overlap(span{at, at + 1}) })
}

// silencedAt counts the route's time intervals too.
func (p past) silencedAt(at int64) bool {
	return p.silenced.overlap(span{at, at + 1}) || len(p.planner.config.MutedBy(p.group.Route, at)) > 0
}

// mutedAt reports whether a flush would have left out an alert that was there for a span. A silence
// makes no difference after the alert's real end, which is a lag before that of the span.
func (p past) mutedAt(at int64, there span, lag int64) bool {
	present := min(at, there.to-lag-1)
	if p.byArrival {
		return p.inhibitedAt(at) || p.silencedAt(present)
	}
	return p.inhibitedAt(at) || p.silencedAt(at-lag) || p.atOnce.overlap(span{at - lag, present + 1})
}
