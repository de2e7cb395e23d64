package heartbeat

import (
	"slices"

	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

// completeV8 adds what the rules of version 8 need to know.
func (l *leaderState) completeV8(r *round, state *watermark.State, tick *watermark.Tick) {
	if state.Version() < release.V8 {
		tick.Version = release.V8
	}
	tick.Gone = l.newsOfGone(r, tick.Lost, r.refusing, state.MayBeRunning)
	tick.PresumedGone = slices.DeleteFunc(slices.Clone(tick.Gone), func(id rpc.NodeID) bool { return !slices.Contains(r.refusing, id) })
	tick.Running = l.newsOfRunning(r, state)
	mayRecordLoss := len(tick.Lost) > 0 || slices.ContainsFunc(tick.Heartbeats, func(hb watermark.Heartbeat) bool {
		in, _ := state.Intake(hb.Intake)
		return in.Epoch != hb.Epoch || hb.Goodbye
	})
	if r.horizons != nil {
		l.nameHorizons(r, state, tick, mayRecordLoss)
	}
}

// nameHorizons adds what the tick needs of the tenants' settings, since applying it must not depend on the catalog.
func (l *leaderState) nameHorizons(r *round, state *watermark.State, tick *watermark.Tick, mayRecordLoss bool) {
	mayBeginOutage := slices.ContainsFunc(tick.Heartbeats, func(hb watermark.Heartbeat) bool { return state.MayBeginOutage(hb.Ingress) })
	if mayRecordLoss || mayBeginOutage || len(tick.Running) > 0 || state.HasManyLosses() {
		tick.LongHorizons = r.horizons()[l.partition]
	}
	if state.HasLosses() {
		if longest := watermark.LongestOf(r.longHorizons()[l.partition]); longest != state.LongestHorizon() {
			tick.LongestHorizon = longest
		}
	}
}

// newsOfRunning returns the intakes whose end the partition has only presumed, and of which some node knows better.
// The leader that takes an end back may presume it again, as if it had found the intake lost.
func (l *leaderState) newsOfRunning(r *round, state *watermark.State) (news []rpc.NodeID) {
	for _, id := range r.running {
		if state.IsPresumedGone(id) {
			news = append(news, id)
			if !slices.Contains(l.foundLost, id) {
				l.foundLost = append(l.foundLost, id)
			}
		}
	}
	return news
}
