package ruler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/rules"
)

const (
	methodProgress rpc.Method = "alert.progress"
	// leaderGrace is how long followers' answers wait for the leader's.
	leaderGrace     = 250 * time.Millisecond
	progressTimeout = 2 * time.Second
	// addedMemory is how far behind a group its readers can be and still learn that it has a new recording rule.
	addedMemory = 24 * time.Hour
)

// progress is one replica's answer about a group. It is committed, but a follower's may be old.
// If the group has several lanes, it has come as far as the slowest.
type progress struct {
	ID       uint64       `json:"id"`
	Revision uint64       `json:"revision,omitempty"`
	First    int64        `json:"first,omitempty"`
	Last     int64        `json:"last,omitempty"`
	Next     int64        `json:"next,omitempty"`
	Delay    int64        `json:"delay,omitempty"`
	Leading  bool         `json:"leading,omitempty"`
	Leader   leaderStatus `json:"note,omitzero"`
	// LookedAt is the least of its lanes'. It is 0 before cluster version 12.
	LookedAt int64 `json:"looked_at,omitempty"`
	// Lanes is empty if there is only the main lane, and otherwise begins with that.
	Lanes []LaneStatus `json:"lanes,omitempty"`
	// Gaps are as of Next, with those that have left the group. See v8_gaps.go.
	Gaps map[rulestate.RuleKey]rulestate.Gap `json:"gaps,omitempty"`
	// Added has the first windows of the recording rules that were added within addedMemory of Next.
	Added map[rulestate.RuleKey]int64 `json:"added,omitempty"`
	// Rules are sent only on request, and only those with alerts or an error.
	Rules map[rulestate.RuleKey]ruleProgress `json:"rules,omitempty"`
	// Membership comes with the Rules.
	Membership *membership `json:"membership,omitempty"`
	// NoVote comes with the Rules from a replica that is no voter, as far as it knows.
	NoVote bool `json:"no_vote,omitempty"`
	// NoReplica says that the answer has nothing else but VacantFor. It is sent only on request.
	// From gather it says that no replica has answered a list.
	NoReplica bool `json:"no_replica,omitempty"`
	// VacantFor is for how long the node has been a holder without a replica that has caught up.
	VacantFor time.Duration `json:"vacant_for,omitempty"`

	// from is the node that answered.
	from rpc.NodeID
	// confirmed is set by gather if a majority of the replicas answered. For a list, those without a vote are left out.
	confirmed bool
	// turnout is set by gather otherwise.
	turnout turnout
}

// A membership is what a replica knows of its partition's voters.
type membership struct {
	// Index is where they last changed in the log.
	Index  uint64       `json:"index"`
	Voters []rpc.NodeID `json:"voters"`
	// Starting says that the replica has not caught up since it started, and so may have forgotten a change or a window.
	Starting bool `json:"starting,omitempty"`
	// Unannounced says that some have only just become voters.
	Unannounced bool `json:"unannounced,omitempty"`
}

type ruleProgress struct {
	Error   string      `json:"error,omitempty"`
	Alerts  []wireAlert `json:"alerts,omitempty"`
	Omitted int         `json:"omitted,omitempty"`
	Firing  bool        `json:"firing,omitempty"`
}

// A wireAlert carries the bits of its value, since JSON has no NaN.
type wireAlert struct {
	Alert rulestate.Alert `json:"alert"`
	Value uint64          `json:"value"`
}

func (p progress) starting() bool { return p.Membership != nil && p.Membership.Starting }

// split returns the group's main lane and its side lanes.
func (p progress) split() (main LaneStatus, sideLanes []LaneStatus) {
	if len(p.Lanes) == 0 {
		return LaneStatus{Revision: p.Revision, Next: p.Next}, nil
	}
	return p.Lanes[0], p.Lanes[1:]
}

func (p progress) after(other progress) bool {
	mine, _ := p.split()
	theirs, _ := other.split()
	order := cmp.Or(
		cmp.Compare(mine.Revision, theirs.Revision), cmp.Compare(mine.Next, theirs.Next),
		cmp.Compare(p.Next, other.Next),
	)
	return order > 0 || (order == 0 && p.Leading)
}

type progressRequest struct {
	Groups map[model.Partition][]uint64 `json:"groups"`
	Rules  bool                         `json:"rules,omitempty"`
	// Vacancies asks for VacantFor, also of a node that has no replica.
	Vacancies bool `json:"vacancies,omitempty"`
}

func (s *Scheduler) localProgress(owner model.Partition, id uint64) (progress, bool) {
	r := (*s.replicas.Load())[owner]
	if r == nil {
		return progress{}, false
	}
	return progressOfLanes(r.Rules(), id, r.Rules().Lanes(id)), true
}

func progressOfLanes(in *rulestate.State, id uint64, lanes []*rulestate.Group) progress {
	g := rulestate.Whole(lanes)
	p := progressOf(id, g)
	for i, lane := range lanes {
		if i == 0 || lane.LookedAt < p.LookedAt {
			p.LookedAt = lane.LookedAt
		}
	}
	if len(lanes) > 1 {
		p.Lanes = codec.Convert(lanes, func(l *rulestate.Group) LaneStatus {
			return LaneStatus{Members: l.Members, Revision: l.Revision, Last: l.Last, Next: l.Next}
		})
	}
	p.Gaps = gapsOf(in, id, g)
	return p
}

func progressOf(id uint64, g *rulestate.Group) progress {
	if g == nil {
		return progress{ID: id}
	}
	return progress{
		ID: id, Revision: g.Revision, First: g.First, Last: g.Last, Next: g.Next, Delay: g.Delay,
		Added: g.AddedAfter(g.Next - addedMemory.Milliseconds()),
	}
}

func (s *Scheduler) serveProgress(_ context.Context, _ rpc.NodeID, request progressRequest) (answer []progress, _ error) {
	held := *s.replicas.Load()
	var groups []*rulestate.Group
	var vacancies []progress
	for owner, ids := range request.Groups {
		var vacantFor time.Duration
		if request.Vacancies {
			vacantFor = s.vacantFor(owner)
		}
		r := held[owner]
		if r == nil {
			if request.Vacancies {
				for _, id := range ids {
					vacancies = append(vacancies, progress{ID: id, NoReplica: true, VacantFor: vacantFor})
				}
			}
			continue
		}
		status := r.Status()
		leading := status.Leading
		for _, id := range ids {
			lanes := r.Rules().Lanes(id)
			p := progressOfLanes(r.Rules(), id, lanes)
			p.Leading, p.VacantFor = leading, vacantFor
			if leading {
				s.addLeaderStatus(&p, lanes)
			}
			if request.Rules {
				p.addVoters(status, s.cfg.Network.Self())
				groups = append(groups, rulestate.Whole(lanes))
			} else {
				p.Leader.Early = nil
			}
			answer = append(answer, p)
		}
	}
	if request.Rules {
		quota := listingQuota(groups)
		for i, g := range groups {
			answer[i].Rules = listRules(g, quota)
		}
	}
	return append(answer, vacancies...), nil
}

// addLeaderStatus adds what the leader knows of each lane. The group waits for what its slowest lane does.
func (s *Scheduler) addLeaderStatus(p *progress, lanes []*rulestate.Group) {
	p.Leader = s.leaderStatusOf(p.ID)
	if len(p.Lanes) == 0 {
		return
	}
	p.Leader.Early = map[rulestate.RuleKey]rules.EarlyStatus{}
	for i, lane := range lanes {
		status := s.leaderStatusOf(lane.ID)
		p.Lanes[i].Wait, p.Lanes[i].Feeds = status.Wait, status.feeds
		maps.Copy(p.Leader.Early, status.Early)
		if lane.Next == p.Next {
			p.Leader.Wait = status.Wait
		}
	}
}

// addVoters adds what a list needs to count a majority.
func (p *progress) addVoters(status multiraft.Status, self rpc.NodeID) {
	p.Membership = &membership{
		Index: status.ConfigIndex, Voters: status.Voters, Starting: !status.Serving, Unannounced: len(status.Unannounced) > 0,
	}
	p.NoVote = !slices.Contains(status.Voters, self)
}

// A poll is the replicas' answers about one group.
type poll struct {
	source   *catalog.RuleGroup
	replicas []rpc.NodeID
	best     progress
	answers  []progress
	newest   *membership // of those that the answers have
	led      bool
	// vacant has the holders that have replied to a list without a replica that has caught up, and for how long they have had none.
	vacant map[rpc.NodeID]time.Duration
}

func (p *poll) add(answer progress) {
	if answer.NoReplica || answer.starting() {
		if p.vacant == nil {
			p.vacant = map[rpc.NodeID]time.Duration{}
		}
		p.vacant[answer.from] = answer.VacantFor
	}
	if answer.NoReplica {
		return
	}
	confirmed := p.best.confirmed
	if len(p.answers) == 0 || answer.after(p.best) {
		p.best = answer
	}
	p.answers = append(p.answers, answer)
	p.led = p.led || answer.Leading
	if m := answer.Membership; m != nil && len(m.Voters) > 0 && (p.newest == nil || m.Index >= p.newest.Index) {
		p.newest = m
	}
	p.best.confirmed = confirmed || p.votersOutnumberSilent() || p.mostVotersAnswered()
}

// votersOutnumberSilent reports whether the replicas that have not answered are too few to have committed anything by themselves.
// A former voter may not know that it is one, so only the newest voters count. A replica that is starting may lack what
// it has committed, even its own promotion, and so counts as silent.
func (p *poll) votersOutnumberSilent() bool {
	votes, silent := 0, len(p.replicas)-len(p.answers)
	for _, a := range p.answers {
		switch {
		case a.starting():
			silent++
		case p.newest != nil && !slices.Contains(p.newest.Voters, a.from):
		case !a.NoVote:
			votes++
		}
	}
	return votes > silent
}

// mostVotersAnswered reports whether a majority of the newest voters have answered. During a move and after a recovery,
// the catalog also names replicas that have no vote. If those voters were outdated, one of such a majority would
// have said so, as package quorum explains.
func (p *poll) mostVotersAnswered() bool {
	if p.newest == nil {
		return false
	}
	votes := 0
	for _, a := range p.answers {
		if m := a.Membership; m != nil && !m.Starting && !m.Unannounced && slices.Contains(p.newest.Voters, a.from) {
			votes++
		}
	}
	return votes > len(p.newest.Voters)/2
}

// quality needs a majority beside the leader, who may be deposed without knowing it.
func (p *poll) quality() scatter.Quality {
	return scatter.QualityOf(len(p.answers)+len(p.vacant) > 0, p.led && p.best.confirmed)
}

func pollOrder(a, b *poll) int { return cmp.Compare(a.source.Created, b.source.Created) }

// gather asks every replica of the groups' owner partitions, and keeps the furthest answer
// for each group. A group that none answers for is left out, unless the rules are asked for: it then has NoReplica.
func (s *Scheduler) gather(ctx context.Context, sources []*catalog.RuleGroup, withRules bool) map[uint64]progress {
	return s.gatherBy(ctx, sources, withRules, (*poll).quality)
}

// gatherBy is gather with the caller's measure of what is worth waiting for.
func (s *Scheduler) gatherBy(
	ctx context.Context, sources []*catalog.RuleGroup, withRules bool, quality func(*poll) scatter.Quality,
) map[uint64]progress {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	polls := make(map[uint64]*poll, len(sources))
	for _, source := range sources {
		polls[source.Created] = &poll{source: source, replicas: s.cfg.Catalog.Replicas(source.Owner)}
	}
	type reply struct {
		from    rpc.NodeID
		answers []progress
	}
	var replied []rpc.NodeID
	scatter.Gather[*poll, reply]{
		Replicas: func(p *poll) []rpc.NodeID { return p.replicas },
		Ask: func(ctx context.Context, node rpc.NodeID, asked []*poll) (reply, error) {
			request := progressRequest{Groups: map[model.Partition][]uint64{}, Rules: withRules, Vacancies: withRules}
			for _, p := range asked {
				request.Groups[p.source.Owner] = append(request.Groups[p.source.Owner], p.source.Created)
			}
			answers, err := rpc.CallJSON[[]progress](ctx, s.cfg.Network, node, rpc.Read, methodProgress, request)
			return reply{node, answers}, err
		},
		Take: func(_ []*poll, r reply) {
			replied = append(replied, r.from)
			for _, answer := range r.answers {
				if p := polls[answer.ID]; p != nil {
					answer.from = r.from
					p.add(answer)
				}
			}
		},
		Quality: quality,
		Timeout: leaderGrace,
	}.Run(ctx, slices.SortedFunc(maps.Values(polls), pollOrder)) // In a map's order, a simulation would not replay.
	best := make(map[uint64]progress, len(sources))
	for id, p := range polls {
		p.best.NoReplica = len(p.answers) == 0
		if withRules || !p.best.NoReplica {
			p.best.turnout = p.turnout(replied)
			best[id] = p.best
		}
	}
	return best
}
