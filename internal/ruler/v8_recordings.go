package ruler

import (
	"context"
	"errors"
	"slices"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/ruler/rules"
)

// methodRecordings is asked only in the five minutes after a recording rule has left its group in the middle of a gap.
const methodRecordings rpc.Method = "alert.recordings"

type recordingsRequest struct {
	Partition model.Partition `json:"partition"`
	Group     uint64          `json:"group"`
	// Next is how far the asker knows the group to have come. A replica that is behind that does not answer.
	Next int64 `json:"next"`
}

// recordingsOf implements rules.Successors.Of.
func (s *step) recordingsOf(ctx context.Context, id uint64) (rules.Recordings, error) {
	e := s.tenantGroups.entries[id]
	request := recordingsRequest{Partition: e.source.Owner, Group: id}
	_, request.Next = e.progress()
	if known, err := s.serveRecordings(ctx, 0, request); err == nil {
		return known, nil
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	known, ok := scatter.First(ctx, s.cfg.Catalog.Replicas(request.Partition), leaderGrace, func(ctx context.Context, node rpc.NodeID) (rules.Recordings, error) {
		return rpc.CallJSON[rules.Recordings](ctx, s.cfg.Network, node, rpc.Read, methodRecordings, request)
	})
	if !ok {
		return known, waitf(WaitDependency, "no replica of group %s/%s says whether its recording rules work", e.source.Namespace, e.source.Name)
	}
	return known, nil
}

// recordersOf implements rules.Successors.Recorders.
func (s *step) recordersOf(id uint64, metric string, at int64) (recorders []*rules.Rule) {
	seen := map[rulestate.RuleKey]bool{}
	isNew := func(key rulestate.RuleKey) bool { return !seen[key] }
	listed := s.tenantGroups.entries[id].revisions
	for i, source := range slices.Backward(listed) {
		if (i > 0 && listed[i-1].EndedAt > at) || !slices.ContainsFunc(flowOf(s.cfg.Processors, source).RecordersOf(metric), isNew) {
			continue
		}
		g, err := parse(s.cfg.Processors, source)
		if err != nil {
			continue // A revision that is not valid records nothing.
		}
		for _, r := range g.RecordersOf(metric) {
			if isNew(r.Key) {
				seen[r.Key], recorders = true, append(recorders, r)
			}
		}
	}
	return recorders
}

// madeAt implements rules.Successors.MadeAt.
func (s *step) madeAt(id uint64, key rulestate.RuleKey) int64 {
	listed := s.tenantGroups.entries[id].revisions
	began := listed[0].CreatedAt // A revision that has been finished may have had the rule.
	for _, source := range listed {
		if flowOf(s.cfg.Processors, source).HasRecorder(key) {
			break
		}
		began = source.EndedAt
	}
	return began
}

// hadWindow implements rules.Successors.HadWindow.
func (s *step) hadWindow(id uint64, after, before int64) (had, known bool) {
	listed := s.tenantGroups.entries[id].revisions
	from := max(after+1, listed[0].CreatedAt)
	if listed[0].UpdatedAt > from {
		return false, false
	}
	for _, source := range listed {
		g := rules.Group{Interval: flowOf(s.cfg.Processors, source).Interval}
		if g.Interval == 0 {
			return false, false // The revision is not valid.
		}
		if window := g.WindowFrom(id, from); !source.Superseded() || window < source.EndedAt {
			return window < before, true
		}
		from = max(from, source.EndedAt)
	}
	return false, true
}

// successors returns what the step's window needs to know of the rules that may take over from others.
func (s *step) successors() rules.Successors {
	return rules.Successors{
		Of: s.recordingsOf, Recorders: s.recordersOf, MadeAt: s.madeAt, HadWindow: s.hadWindow, Graph: s.tenantGroups.graph(), Lateness: s.tenant.Settings.Lateness(),
		EditedAt: func(id uint64) int64 { return s.tenantGroups.entries[id].source.UpdatedAt },
	}
}

func (s *Scheduler) serveRecordings(_ context.Context, _ rpc.NodeID, request recordingsRequest) (rules.Recordings, error) {
	if r := (*s.replicas.Load())[request.Partition]; r != nil {
		if g := r.Rules().Group(request.Group); g != nil && g.Next >= request.Next {
			return rules.RecordingsOf(g), nil
		}
	}
	return rules.Recordings{}, errors.New("this node has no replica that has come so far")
}

// paces returns a rulestate.Define's Paces, given its first window. A group that has none yet is known by the revision that it leaves.
func (s *step) paces(state *rulestate.Group, first int64) rulestate.Paces {
	next := rulestate.Pace{First: first, Interval: s.work.group.Interval.Milliseconds()}
	if state == nil {
		return rulestate.Paces{next}
	}
	next.After = state.Last
	paces := state.Paces
	for _, left := range s.listed {
		if len(paces) > 0 || left.Revision != state.Revision {
			continue
		}
		if g := (rules.Group{Interval: flowOf(s.cfg.Processors, left).Interval}); g.Interval > 0 {
			paces = rulestate.Paces{{After: left.UpdatedAt, First: g.WindowFrom(s.id, left.UpdatedAt+1), Interval: g.Interval.Milliseconds()}}
		}
	}
	return paces.With(next)
}
