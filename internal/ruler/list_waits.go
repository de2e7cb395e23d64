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
	ctx, cancel := s.Hurry(ctx, sources[0].Tenant)
	defer cancel()
	return s.describe(ctx, sources, answers, s.present())
}

// Hurry returns the context for one of the questions that a list asks about a tenant. It ends soon if all the replicas
// of one of the tenant's partitions are silent, since the question would otherwise wait two seconds for them.
func (s *Scheduler) Hurry(ctx context.Context, tenant string) (context.Context, context.CancelFunc) {
	silent := func(p model.Partition) bool {
		silences := s.silences(s.cfg.Catalog.Replicas(p))
		return len(silences) > 0 && silences[0] >= hurryAfter
	}
	if t, ok := s.cfg.Catalog.Tenant(tenant); ok && slices.ContainsFunc(t.Layout.Partitions(), silent) {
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
			p, known := answers[g.Created]
			statuses[places[g]].turnout = p.turnout
			return !known || (!p.confirmed && statuses[places[g]].Known) // There is nothing new.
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

// A turnout says whom a list that is not confirmed still depends on. It is empty if no answer has named the voters.
type turnout struct {
	voters []rpc.NodeID // the newest that any answer has named
	absent []rpc.NodeID // the holders that have not replied
	vacant []rpc.NodeID // those that have replied, and have no replica or one that is starting
}

func (p *poll) turnout(replied []rpc.NodeID) turnout {
	if p.best.confirmed || p.newest == nil {
		return turnout{}
	}
	t := turnout{voters: p.newest.Voters}
	for _, id := range p.replicas {
		if !slices.Contains(replied, id) {
			t.absent = append(t.absent, id)
		} else if !slices.ContainsFunc(p.answers, func(a progress) bool { return a.from == id && !a.starting() }) {
			t.vacant = append(t.vacant, id)
		}
	}
	if len(t.absent) == 0 {
		// Nothing shows an outage, so they may be about to make or open their replicas.
		t.absent, t.vacant = t.vacant, nil
	}
	return t
}

// silenceOfMajority returns for how long too few of a group's replicas have answered to make a majority. Those without
// a vote may be most of them, so the silence of the voters counts too, unless an absent replica may yet name newer ones.
// A vacant voter has not stalled, and is not waited for.
func (s *Scheduler) silenceOfMajority(g GroupStatus) time.Duration {
	ofMajority := func(silences []time.Duration) time.Duration {
		if len(silences) == 0 {
			return 0
		}
		return silences[len(silences)/2]
	}
	t := g.turnout
	ofVoters := slices.Min(append(s.silences(t.absent), ofMajority(s.silences(t.voters, t.vacant...))))
	return max(ofMajority(s.silences(s.cfg.Catalog.Replicas(g.Source.Owner))), ofVoters)
}

// silences returns for how long each of some nodes has been silent, the shortest first. The vacant count as silent for stallWait.
func (s *Scheduler) silences(nodes []rpc.NodeID, vacant ...rpc.NodeID) (silences []time.Duration) {
	if s.cfg.SilentFor == nil {
		return nil
	}
	for _, id := range nodes {
		if slices.Contains(vacant, id) {
			silences = append(silences, stallWait)
		} else {
			silences = append(silences, s.cfg.SilentFor(id))
		}
	}
	slices.Sort(silences)
	return silences
}
