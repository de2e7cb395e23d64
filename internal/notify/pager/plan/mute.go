package plan

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/match"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// SilencedBy returns the IDs of the silences that mute an alert at a time. As in package match, the caller must check ctx.
func (v *View) SilencedBy(ctx context.Context, a *Alert, at int64) []string {
	return v.silencesThat(ctx, a, func(s *pagerstate.Silence) bool { return s.StartsAt <= at && at < s.EndsAt })
}

func (v *View) silencesThat(ctx context.Context, a *Alert, inForce func(*pagerstate.Silence) bool) (ids []string) {
	for _, s := range v.state.Silences {
		// One that was expired by hand has its end in the future only if the date has been set back since.
		void := s.EndsAt <= s.UpdatedAt && s.EndsAt > v.now
		if !void && inForce(s) && v.planner.accepts(ctx, s, a) {
			ids = append(ids, s.Id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (p *Planner) accepts(ctx context.Context, s *pagerstate.Silence, a *Alert) bool {
	matchers, ok := p.silences[s]
	if !ok {
		var err error
		matchers, err = match.Compile(s.Matchers)
		if err != nil {
			return false // It compiled when it was made. If it no longer does, paging is the safe side.
		}
		p.silences[s] = matchers
	}
	listed := standsFor(a.Labels)
	return matchers.Accepts(ctx, a.Labels) || (listed != nil && matchers.Accepts(ctx, listed))
}

// standsFor returns a report's labels with the name of the alerts that it lists, or nil.
func standsFor(report model.Labels) model.Labels {
	name := report.Get(model.StandsForLabel)
	if len(name) == 0 {
		return nil
	}
	return model.FromPrometheus(labels.NewBuilder(report.Prometheus()).Set(labels.AlertName, string(name)).Labels())
}

// forgetSilences keeps only the compiled matchers of the silences that are still in force.
func (p *Planner) forgetSilences(stored []*pagerstate.Silence, now int64) {
	kept := map[*pagerstate.Silence]match.List{}
	for _, s := range stored {
		if matchers, ok := p.silences[s]; ok && now < s.EndsAt {
			kept[s] = matchers
		}
	}
	p.silences = kept
}

// InhibitedBy returns an alert that inhibits another at a time, or nil.
func (v *View) InhibitedBy(ctx context.Context, a *Alert, at int64) *Alert {
	for rule := range v.planner.config.Inhibits {
		if !a.targetOf.has(rule) {
			continue
		}
		if ctx.Err() != nil {
			return nil
		}
		for _, source := range v.sources[v.sourceKey(ctx, rule, a)] {
			if source.mayInhibit(a, rule) && min(source.ReceivedAt, v.now) <= at && source.FiresAt(at) && (v.byArrival || !source.isLeftOver(at)) {
				return source
			}
		}
	}
	return nil
}

// mayInhibit is false for alerts that match both sides of a rule. Those do not inhibit each other, nor themselves.
func (a *Alert) mayInhibit(target *Alert, rule int) bool {
	return !target.sourceOf.has(rule) || !a.targetOf.has(rule)
}

func (v *View) sourceKey(ctx context.Context, rule int, a *Alert) sourceKey {
	key := sourceKey{rule: rule}
	for _, name := range v.planner.config.Inhibits[rule].Equal {
		if ctx.Err() != nil {
			break
		}
		key.equal = xxh3.HashSeed(model.Labels(a.Labels).Get(name), key.equal+1)
	}
	return key
}

// noteMuted adds a muted alert to the plan's list, once, and only so many that finding the reasons costs little.
func (w *planning) noteMuted(ctx context.Context, g *Group, a *Alert) {
	const most = 100
	if !a.FiresAt(w.now) || len(w.muted) == most || slices.Contains(w.muted, a) {
		return
	}
	reason := fmt.Sprintf("muted by the time intervals %v", w.intervalsOfFlush(g, a, w.now))
	if ids := w.silencesOfFlush(ctx, a, w.now); len(ids) > 0 {
		reason = "silenced by " + ids[0]
	} else if source := w.InhibitedBy(ctx, a, w.now); source != nil {
		reason = "inhibited by " + model.Labels(source.Labels).String()
	}
	if w.Muted == nil {
		w.Muted = map[string][]model.Labels{}
	}
	w.muted, w.Muted[reason] = append(w.muted, a), append(w.Muted[reason], a.Labels)
}

// flushes yields the times in a span that are whole intervals from a beat, or 64 that are spread over it.
func flushes(beat, interval int64, in span) iter.Seq[int64] {
	const most = 64
	step := interval * (1 + max(0, in.to-in.from)/interval/most)
	return func(yield func(int64) bool) {
		for at := in.from + (interval-(in.from-beat)%interval)%interval; at < in.to && yield(at); at += step {
		}
	}
}

// wasUnmuted reports whether an alert would have been notified by a flush that was due at a time, or by one of those that
// would have followed by now. One that lay between two of them counts if it was muted neither at its start nor at its end.
func (v *View) wasUnmuted(ctx context.Context, g *Group, a *Alert, due int64) bool {
	first := max(due, a.ReceivedAt)
	if !a.FiresAt(v.now) && !v.isMuted(ctx, g, a, first) && !v.isMuted(ctx, g, a, a.until-1) {
		return true
	}
	for at := range flushes(due, g.Route.GroupInterval.Milliseconds(), span{first, min(a.until, v.now)}) {
		if !v.isMuted(ctx, g, a, at) {
			return true
		}
	}
	return false
}

// wasMutedThroughout reports whether a rule's alert is known to be over, and silences and time intervals covered all the time for
// which it really fired. It would have paged nobody on time, so it must not because it came after they had ended.
func (v *View) wasMutedThroughout(ctx context.Context, g *Group, a *Alert) bool {
	end := a.OverAt
	if a.Final {
		end = max(end, a.EndsAt)
	}
	if end <= a.StartsAt {
		return false
	}
	var silences []*pagerstate.Silence
	for _, s := range v.state.Silences {
		if s.StartsAt < end && a.StartsAt < s.EndsAt && v.planner.accepts(ctx, s, a) {
			silences = append(silences, s)
		}
	}
	slices.SortFunc(silences, func(a, b *pagerstate.Silence) int { return cmp.Compare(a.StartsAt, b.StartsAt) })
	// Time intervals go by whole minutes. An alert that they muted for over a week is let through, so that the loop is bounded.
	const minute, week = int64(time.Minute / time.Millisecond), 7 * 24 * 60
	at := a.StartsAt
	for minutes := 0; at < end && minutes < week && ctx.Err() == nil; {
		if len(silences) > 0 && silences[0].StartsAt <= at {
			at, silences = max(at, silences[0].EndsAt), silences[1:]
		} else if len(v.planner.config.MutedBy(g.Route, at)) > 0 {
			at += minute - at%minute
			minutes++
		} else {
			break
		}
	}
	return at >= end
}
