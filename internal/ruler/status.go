package ruler

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
)

// slack is how long after its lateness a healthy window may take before it is said to wait.
const slack = 5 * time.Second

// GroupStatus is how far a group has got, according to its owner partition.
type GroupStatus struct {
	Source *catalog.RuleGroup
	// Known is false if no replica answered. Only Source and Wait are set then.
	Known bool
	// Confirmed is true if a majority did. Otherwise the group may be further than this node knows.
	Confirmed bool
	// Last is the latest window evaluated, and Next the one to come. Either may be 0.
	Last, Next int64
	// Took is the time of the latest evaluation by the present leader, if any.
	Took time.Duration
	// Behind is the age of the next window, less the time that the group itself asks to wait.
	Behind time.Duration
	// Wait is nil while the group is on time.
	Wait *Wait
	// Rules has the rules with alerts or an error.
	Rules map[rulestate.RuleKey]RuleStatus
	// Early has the rules that the present leader has evaluated early. Those whose Through is before Next are out of date.
	Early map[rulestate.RuleKey]rules.EarlyStatus
	// Lanes is empty unless some rules are behind the others. The fields above then describe the slowest.
	Lanes []LaneStatus

	turnout turnout
	// explain returns the tenant's watermark and what holds it. The statuses of one call share one answer.
	explain func() (int64, []heartbeat.Cause)
}

// A LaneStatus is how far some of a group's rules have got.
type LaneStatus struct {
	Members  rulestate.Members `json:"members"`
	Revision uint64            `json:"revision"`
	Last     int64             `json:"last"`
	Next     int64             `json:"next"`
	// Wait and Feeds are known only to the leader.
	Wait  *Wait                 `json:"wait,omitempty"`
	Feeds map[string]rules.Feed `json:"feeds,omitempty"`
}

// RuleStatus is the state of one rule.
type RuleStatus struct {
	Error  string
	Alerts []rulestate.Alert
	// Omitted counts the alerts beyond those, for which the answer had no room.
	Omitted int
	// Firing is set if any of them all fires.
	Firing bool
}

// status tells how far some of a tenant's groups have got, without their rules.
func (s *Scheduler) status(ctx context.Context, sources []*catalog.RuleGroup, now int64) []GroupStatus {
	if len(sources) == 0 {
		return nil
	}
	return s.describe(ctx, sources, s.gather(ctx, sources, false), now)
}

// describe turns the replicas' answers about one or more of a tenant's groups into statuses, and finds out why the late ones wait.
func (s *Scheduler) describe(ctx context.Context, sources []*catalog.RuleGroup, answers map[uint64]progress, now int64) []GroupStatus {
	t, ok := s.cfg.Catalog.Tenant(sources[0].Tenant)
	if !ok {
		return nil
	}
	explain := sync.OnceValues(func() (int64, []heartbeat.Cause) {
		ctx, cancel := context.WithTimeout(ctx, markTimeout)
		defer cancel()
		return s.cfg.Marks.Explain(ctx, t)
	})
	return s.describeBy(t, sources, answers, now, explain)
}

func (s *Scheduler) describeBy(
	t *tenant.Tenant, sources []*catalog.RuleGroup, answers map[uint64]progress, now int64, explain func() (int64, []heartbeat.Cause),
) []GroupStatus {
	statuses := make([]GroupStatus, len(sources))
	for i, source := range sources {
		p, known := answers[source.Created]
		if !known || p.NoReplica {
			statuses[i] = GroupStatus{Source: source, Wait: waitf(WaitLog, "no replica of partition %d answers", source.Owner), turnout: p.turnout}
			statuses[i].explain = explain
			continue
		}
		g := GroupStatus{
			Source: source, Known: true, Confirmed: p.confirmed, Last: p.Last, Next: p.Next, Took: p.Leader.Took,
			Behind: behind(source, p, now), Wait: p.Leader.Wait, Rules: ruleStatuses(p), Early: p.Leader.Early, turnout: p.turnout,
			Lanes: p.Lanes, explain: explain,
		}
		if g.Wait == nil && g.Behind > t.Settings.Lateness()+slack {
			switch watermark, causes := explain(); {
			case !p.Leading && !p.confirmed:
				g.Wait = waitf(WaitLog, "this node reaches no majority of partition %d. If it is the one that is cut off, the others may be evaluating on time",
					source.Owner)
			case !p.Leading:
				g.Wait = waitf(WaitLog, "partition %d has no leader that this node can reach", source.Owner)
			case watermark <= p.Next+delayOf(source, p):
				g.Wait = waitForWatermark(causes)
			default:
				g.Wait = waitf(WaitTurn, "the group is catching up")
			}
		}
		statuses[i] = g
	}
	return statuses
}

func behind(source *catalog.RuleGroup, p progress, now int64) time.Duration {
	return time.Duration(max(0, now-cmp.Or(p.Next, source.UpdatedAt)-delayOf(source, p))) * time.Millisecond
}

func waitForWatermark(causes []heartbeat.Cause) *Wait {
	if len(causes) == 0 {
		return waitf(WaitWatermark, "the tenant's watermark has not passed the window")
	}
	c := causes[0]
	detail := fmt.Sprintf("partition %d: %s: %s", c.Partition, c.Reason, c.Detail)
	if c.Sender != "" {
		detail += " (sender " + c.Sender + ")"
	}
	wait := waitf(WaitWatermark, "%s", detail)
	wait.Remedy = c.Remedy()
	return wait
}

func ruleStatuses(p progress) map[rulestate.RuleKey]RuleStatus {
	statuses := make(map[rulestate.RuleKey]RuleStatus, len(p.Rules))
	for key, r := range p.Rules {
		status := RuleStatus{Error: r.Error, Omitted: r.Omitted, Firing: r.Firing}
		for _, a := range r.Alerts {
			a.Alert.Value = math.Float64frombits(a.Value)
			status.Alerts = append(status.Alerts, a.Alert)
		}
		statuses[key] = status
	}
	return statuses
}
