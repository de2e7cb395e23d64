package plan

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/pager/match"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// SilencedBy returns the IDs of the silences that mute an alert at a time. As in package match, the caller must check ctx.
func (v *View) SilencedBy(ctx context.Context, a *Alert, at int64) (ids []string) {
	for _, s := range v.state.Silences {
		if s.StartsAt <= at && at < s.EndsAt && v.planner.accepts(ctx, s, a) {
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
	return matchers.Accepts(ctx, a.Labels)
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
			// Alerts that match both sides of a rule do not inhibit each other, nor themselves.
			if a.sourceOf.has(rule) && source.targetOf.has(rule) {
				continue
			}
			if min(source.ReceivedAt, v.now) <= at && source.FiresAt(at) {
				return source
			}
		}
	}
	return nil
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

// isMuted reports whether anything keeps an alert of a group from being notified at a time.
func (v *View) isMuted(ctx context.Context, g *Group, a *Alert, at int64) bool {
	return ctx.Err() != nil || len(v.planner.config.MutedBy(g.Route, at)) > 0 ||
		v.InhibitedBy(ctx, a, at) != nil || len(v.SilencedBy(ctx, a, at)) > 0
}
