package ruler

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
)

// This file has what the lists of rules and alerts ask of the replicas. No evaluation depends on it.

const (
	// stallWait is how long a majority may be silent before a list does without it. A query waits as long.
	stallWait = 4 * time.Second
	// hurryAfter is how long all the replicas of a partition must have been silent for Hurry to count them out.
	hurryAfter = 500 * time.Millisecond
)

// Status reports on some of a tenant's groups, wherever they are evaluated. It does not wait out a stall, as Confirm does.
func (s *Scheduler) Status(ctx context.Context, sources []*catalog.RuleGroup) []GroupStatus {
	if len(sources) == 0 {
		return nil
	}
	asking, cancel := s.Hurry(ctx, sources[0].Tenant)
	defer cancel()
	return s.listed(ctx, sources, s.gather(asking, sources, true))
}

// listed is describe for a list.
func (s *Scheduler) listed(ctx context.Context, sources []*catalog.RuleGroup, answers map[uint64]progress) []GroupStatus {
	var unknown []GroupStatus
	for _, source := range sources {
		if p := answers[source.Created]; p.NoReplica {
			unknown = append(unknown, GroupStatus{Source: source, turnout: p.turnout})
		}
	}
	ctx, cancel := s.Hurry(ctx, sources[0].Tenant, unknown...)
	defer cancel()
	return s.describe(ctx, sources, answers, s.present())
}

// Hurry returns the context for one of the questions that a list asks about a tenant. It ends soon if all the replicas
// of one of the tenant's partitions are silent, since the question would otherwise wait two seconds for them.
// So it does if the statuses so far show a partition for which no replica has answered, and which is no longer waited for.
func (s *Scheduler) Hurry(ctx context.Context, tenant string, soFar ...GroupStatus) (context.Context, context.CancelFunc) {
	givenUp := func(g GroupStatus) bool { return !g.Known && s.silenceOfMajority(g) >= stallWait }
	silent := func(p model.Partition) bool {
		silences := s.silences(s.cfg.Catalog.Replicas(p), nil)
		return len(silences) > 0 && silences[0] >= hurryAfter
	}
	if t, ok := s.cfg.Catalog.Tenant(tenant); (ok && slices.ContainsFunc(t.Layout.Partitions(), silent)) || slices.ContainsFunc(soFar, givenUp) {
		return context.WithTimeout(ctx, leaderGrace)
	}
	return context.WithCancel(ctx)
}

// Confirm asks again about the groups that no majority has answered for, and replaces their statuses if one does.
// It gives a partition up once its majority has been silent for stallWait, or the list has taken that long since it began.
func (s *Scheduler) Confirm(ctx context.Context, statuses []GroupStatus, began time.Time) {
	for ctx.Err() == nil {
		var sources []*catalog.RuleGroup
		places := map[*catalog.RuleGroup]int{}
		var wait time.Duration
		for i, g := range statuses {
			if g.Confirmed {
				continue
			}
			if left := stallWait - max(time.Since(began), s.silenceOfMajority(g)); left > 0 {
				sources, places[g.Source], wait = append(sources, g.Source), i, max(wait, left)
			}
		}
		if len(sources) == 0 {
			return
		}
		asking, cancel := context.WithTimeout(ctx, wait)
		asked := time.Now()
		answers := s.gatherBy(asking, sources, true, (*poll).qualityForList)
		if slices.ContainsFunc(sources, func(g *catalog.RuleGroup) bool { return !answers[g.Created].confirmed }) {
			clock.Sleep(asking, leaderGrace-time.Since(asked)) // A call to a dead node fails at once.
		}
		cancel()
		sources = slices.DeleteFunc(sources, func(g *catalog.RuleGroup) bool {
			p := answers[g.Created]
			statuses[places[g]].turnout = p.turnout
			return p.NoReplica || (!p.confirmed && statuses[places[g]].Known) // There is nothing new.
		})
		if len(sources) > 0 {
			for _, g := range s.listed(ctx, sources, answers) {
				statuses[places[g.Source]] = g
			}
		}
	}
}

// qualityForList is quality for a caller to whom the answer of a minority is of no use.
func (p *poll) qualityForList() scatter.Quality {
	return scatter.QualityOf(p.best.confirmed, p.led && p.best.confirmed)
}

// A turnout says whom a list that is not confirmed still depends on.
type turnout struct {
	voters []rpc.NodeID // the newest that any answer has named, or else all holders
	// awaited are the holders that have not replied, or else the vacant ones.
	awaited []rpc.NodeID
	// vacant have replied, and have no replica or one that is starting. Each counts as silent for the given time.
	vacant map[rpc.NodeID]time.Duration
}

func (p *poll) turnout(replied []rpc.NodeID) turnout {
	if p.best.confirmed {
		return turnout{}
	}
	t := turnout{voters: p.replicas, vacant: map[rpc.NodeID]time.Duration{}}
	if p.newest != nil {
		t.voters = p.newest.Voters
	}
	for _, id := range p.replicas {
		if !slices.Contains(replied, id) {
			t.awaited = append(t.awaited, id)
		} else if !slices.ContainsFunc(p.answers, func(a progress) bool { return a.from == id && !a.starting() }) {
			t.vacant[id] = stallWait
		}
	}
	if len(t.awaited) == 0 {
		// Nothing else shows an outage, so they may be about to make or open their replicas.
		for id := range t.vacant {
			t.awaited, t.vacant[id] = append(t.awaited, id), p.vacant[id]
		}
	}
	return t
}

// followVacancies notes since when this node has been a holder of each partition without a replica that has caught up.
func (s *Scheduler) followVacancies() {
	held, self := *s.replicas.Load(), s.cfg.Network.Self()
	for p := range model.Partition(s.cfg.Partitions) {
		if r := held[p]; (r == nil || !r.Status().Serving) && slices.Contains(s.cfg.Catalog.Replicas(p), self) {
			s.vacantSince.LoadOrStore(p, s.cfg.Clock.Mono())
		} else {
			s.vacantSince.Delete(p)
		}
	}
}

func (s *Scheduler) vacantFor(p model.Partition) time.Duration {
	if since, ok := s.vacantSince.Load(p); ok {
		return s.cfg.Clock.Mono() - since.(time.Duration)
	}
	return 0
}

// silenceOfMajority returns for how long too few of a group's replicas have answered to make a majority. Those without
// a vote may be most of them, so the silence of the voters counts too, unless an awaited replica may yet name newer ones.
func (s *Scheduler) silenceOfMajority(g GroupStatus) time.Duration {
	ofMajority := func(silences []time.Duration) time.Duration {
		if len(silences) == 0 {
			return 0
		}
		return silences[len(silences)/2]
	}
	t := g.turnout
	ofVoters := slices.Min(append(s.silences(t.awaited, t.vacant), ofMajority(s.silences(t.voters, t.vacant))))
	return max(ofMajority(s.silences(s.cfg.Catalog.Replicas(g.Source.Owner), nil)), ofVoters)
}

// silences returns for how long each of some nodes has been silent, the shortest first. The vacant count as a turnout says.
func (s *Scheduler) silences(nodes []rpc.NodeID, vacant map[rpc.NodeID]time.Duration) (silences []time.Duration) {
	if s.cfg.SilentFor == nil {
		return nil
	}
	for _, id := range nodes {
		if silence, ok := vacant[id]; ok {
			silences = append(silences, silence)
		} else {
			silences = append(silences, s.cfg.SilentFor(id))
		}
	}
	slices.Sort(silences)
	return silences
}
