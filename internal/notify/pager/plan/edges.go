package plan

import (
	"context"
	"slices"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// Even a punctual alert of a rule tells of a time that lies a lag back: the lateness, and its group's offset. So a flush judges it by the silences and time
// intervals of that time, and owes nothing. Two things go by the present as well, since they say "do not page me from now on":
// a silence that began when it was made, and one that was made for an alert which the pager had already.

// lag is 0 for an alert that another program has posted.
func (a *Alert) lag() int64 {
	if len(a.Spells) == 0 {
		return 0
	}
	return pagerstate.Lag(a.Spells[len(a.Spells)-1])
}

func countsAtOnce(s *pagerstate.Silence, a *Alert) bool {
	return s.StartsAt <= s.UpdatedAt+pagerstate.Punctuality.Milliseconds() || a.ReceivedAt <= s.UpdatedAt
}

// timesOfData returns the times of the data by which a flush at some time judges an alert. The earlier lets the news of an
// end arrive that came just before that of a mute.
func (a *Alert) timesOfData(at int64) []int64 {
	if len(a.Spells) == 0 {
		return []int64{at}
	}
	return []int64{at - a.lag(), at - a.lag() - pagerstate.Punctuality.Milliseconds()}
}

// silencesOfFlush returns the IDs of the silences for which a flush at some time leaves out an alert.
func (v *View) silencesOfFlush(ctx context.Context, a *Alert, at int64) []string {
	times := a.timesOfData(at)
	return v.silencesThat(ctx, a, func(s *pagerstate.Silence) bool {
		covers := func(t int64) bool { return s.StartsAt <= t && t < s.EndsAt }
		// One that counts at once may be shorter than the lateness.
		return slices.ContainsFunc(times, covers) || (countsAtOnce(s, a) && covers(max(slices.Min(times), min(at, s.StartsAt))))
	})
}

// intervalsOfFlush is silencesOfFlush for the names of time intervals.
func (v *View) intervalsOfFlush(g *Group, a *Alert, at int64) []string {
	for _, t := range a.timesOfData(at) {
		if names := v.planner.config.MutedBy(g.Route, t); len(names) > 0 {
			return names
		}
	}
	return nil
}

// isMuted reports whether a flush at some time leaves out an alert of a group.
func (v *View) isMuted(ctx context.Context, g *Group, a *Alert, at int64) bool {
	return ctx.Err() != nil || len(v.intervalsOfFlush(g, a, at)) > 0 || v.inhibitsFlush(ctx, a, at) || len(v.silencesOfFlush(ctx, a, at)) > 0
}

// inhibitsFlush is silencesOfFlush for inhibition.
func (v *View) inhibitsFlush(ctx context.Context, a *Alert, at int64) bool {
	if len(a.Spells) == 0 {
		return v.InhibitedBy(ctx, a, at) != nil
	}
	lately := span{at - pagerstate.Punctuality.Milliseconds(), at + 1}
	return slices.ContainsFunc(v.inhibitionsOf(ctx, a), func(in *inhibition) bool { return in.fired.overlap(lately) })
}

// isMutedNow is isMuted by the present alone.
func (v *View) isMutedNow(ctx context.Context, g *Group, a *Alert) bool {
	return ctx.Err() != nil || len(v.planner.config.MutedBy(g.Route, v.now)) > 0 ||
		v.InhibitedBy(ctx, a, v.now) != nil || len(v.SilencedBy(ctx, a, v.now)) > 0
}

// isMutedByData is isMuted for the flush that is due. A mute that is over no longer counts once the alert's rule has said that
// it outlasted that, which a rule with a long interval or an early pass knows sooner than a lateness later.
func (v review) isMutedByData(ctx context.Context, n *Notification, a *Alert, told bool) bool {
	muted := v.isMuted(ctx, n.Group, a, v.now)
	// An alert that is left firing has outlasted nothing. But one that was long over when it came is for judge alone.
	cameOver := v.leftOut[a.id] == nil && a.isLeftOver(v.now)
	if over := v.overAt(a); over <= v.now && !told && a.FiresAt(v.now) && !cameOver {
		return muted || v.isMuted(ctx, n.Group, a, over-1)
	}
	if !muted || told || len(a.Spells) == 0 || !a.FiresAt(v.now) || v.isMutedNow(ctx, n.Group, a) {
		return muted
	}
	oldest := slices.Min(a.timesOfData(v.now))
	for _, s := range a.Spells {
		if s.EndsAt != 0 {
			continue
		}
		v.questions = append(v.questions, s)
		// The plan that asks must not put the flush off, or the one that has the answers would pass it over.
		until, answered := v.planner.answers[s]
		known := min(until, v.now-s.Delay) - 1
		if v.planner.answers == nil {
			return false
		}
		if p := v.pastOf(ctx, n.Group, a, oldest); answered && known > oldest && !p.silencedAt(known) && !p.inhibitedAt(known+a.lag()) {
			return false
		}
	}
	n.unmutesSoon = true
	return true
}
