package heartbeat

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/scatter"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	// stalled is how old a partition's last tick is before the partition is named as a cause.
	stalled = 3 * second

	releaseTimeout = 10 * time.Second
	releaseRetry   = 200 * time.Millisecond
)

// Cause is a reason for delay, and the partition in which it weighs most.
type Cause struct {
	watermark.Cause
	Partition model.Partition
}

// An explanation is one replica's watermark for a tenant, with its causes.
type explanation struct {
	Partition model.Partition
	Reading   reading
	Leader    rpc.NodeID
	Causes    []watermark.Cause
	// DeletedAt is the version of the catalog that last deleted a tenant of the name.
	DeletedAt uint64 `json:",omitempty"`

	// The node that asks counts the partition's replicas, and those of them that have answered.
	replicas, answered int
}

func explanationOf(replica Replica, terms watermark.Terms) explanation {
	state := replica.Watermark()
	return explanation{
		Partition: replica.ID(), Reading: reading{Tick: state.LastTick(), Outlook: state.Outlook(terms)},
		Leader: replica.Status().Leader, Causes: state.ExplainFor(terms), DeletedAt: replica.DeletedAt(terms.Tenant),
	}
}

// causes adds what a replica cannot know of itself: that its log has stopped.
func (a explanation) causes(now int64) []watermark.Cause {
	if now-a.Reading.Tick <= stalled {
		return a.Causes
	}
	c := watermark.Cause{Reason: watermark.ReasonPartition, Since: a.Reading.Tick, Ceiling: a.Reading.Tenant}
	idle := (time.Duration(now-a.Reading.Tick) * time.Millisecond).Round(time.Second)
	switch {
	case a.Reading.Tick == 0:
		c.Since, c.Detail = now, fmt.Sprintf("no replica of partition %d answers with a heartbeat", a.Partition)
	case 2*a.answered <= a.replicas && a.answered < a.replicas:
		c.Detail = fmt.Sprintf("partition %d has recorded no heartbeat for %s: %d of its %d nodes are down or cut off",
			a.Partition, idle, a.replicas-a.answered, a.replicas)
	case a.Leader == 0:
		c.Detail = fmt.Sprintf("partition %d has recorded no heartbeat for %s, and has no leader", a.Partition, idle)
	default:
		c.Detail = fmt.Sprintf("partition %d has recorded no heartbeat for %s; it is led by node %s, which is stalled or has just gone", a.Partition, idle, a.Leader)
	}
	return append([]watermark.Cause{c}, a.Causes...)
}

// Explain returns a tenant's watermark and what keeps it behind, the strictest
// cause first. It asks every replica, so that all nodes give the same answer.
func (w *Watermarks) Explain(ctx context.Context, t *tenant.Tenant) (int64, []Cause) {
	best := w.explanations(ctx, questionAbout(t))
	// This node may not have heard that the tenant is deleted. What holds a later one of the name is not for it to see.
	maps.DeleteFunc(best, func(_ model.Partition, a explanation) bool { return a.DeletedAt > t.Generation })
	// Likewise, a replica that has stopped before a deletion names the senders of an earlier tenant.
	for p, a := range best {
		if a.DeletedAt < t.Generation && w.cfg.Clock.Now().UnixMilli()-a.Reading.Tick > stalled {
			a.Causes = nil
			best[p] = a
		}
	}
	mark, causes := w.summarize(t, best)
	return w.raise(anyTerms(t), mark), causes
}

// Preview is Explain for a tenant that does not exist yet. Its answer binds no later one.
func (w *Watermarks) Preview(ctx context.Context, t *tenant.Tenant) (int64, []Cause) {
	return w.summarize(t, w.explanations(ctx, questionAbout(t)))
}

func questionAbout(t *tenant.Tenant) question {
	return question{Terms: watermark.TermsOf(t), Partitions: t.Layout.Partitions()}
}

func (w *Watermarks) summarize(t *tenant.Tenant, best map[model.Partition]explanation) (int64, []Cause) {
	mark := int64(math.MaxInt64)
	now := w.cfg.Clock.Now().UnixMilli()
	var causes []Cause
	for _, p := range t.Layout.Partitions() {
		a := best[p]
		a.Partition = p
		mark = min(mark, a.Reading.Tenant)
		for _, c := range a.causes(now) {
			causes = append(causes, Cause{c, p})
		}
	}
	return mark, distinct(causes)
}

// CaughtUp returns the cluster's time if nothing holds a tenant, and every series that a roll call
// would wait for has had a point stored since the given time. Otherwise it returns zero.
func (w *Watermarks) CaughtUp(ctx context.Context, t *tenant.Tenant, since int64) (at int64) {
	if mark, causes := w.Preview(ctx, t); len(causes) == 0 && mark >= since+watermark.Recent {
		return mark + watermark.TermsOf(t).Lateness
	}
	return 0
}

// distinct sorts causes, and keeps one of those that many partitions repeat.
func distinct(causes []Cause) []Cause {
	type identity struct {
		reason               string
		limit, source, token string
		intake               rpc.NodeID
		partition            model.Partition
	}
	rank := func(c Cause) int {
		if c.Reason == watermark.ReasonPartition {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(causes, func(a, b Cause) int {
		return cmp.Or(cmp.Compare(a.Ceiling, b.Ceiling), cmp.Compare(rank(a), rank(b)))
	})
	seen := map[identity]bool{}
	return slices.DeleteFunc(causes, func(c Cause) bool {
		id := identity{reason: c.Reason, intake: c.Intake, source: c.Source, token: c.Token}
		if c.Reason == watermark.ReasonPartition {
			id.partition = c.Partition
		}
		if c.Limit != "" {
			id = identity{limit: c.Limit}
		}
		repeated := seen[id]
		seen[id] = true
		return repeated
	})
}

// explanations returns the most advanced replica's account of each partition.
func (w *Watermarks) explanations(ctx context.Context, q question) map[model.Partition]explanation {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	best := map[model.Partition]explanation{}
	answered := map[model.Partition]int{}
	scatter.Gather[model.Partition, []explanation]{
		Replicas: w.cfg.Placement.Replicas,
		Ask:      askAbout[[]explanation](w.cfg.Network, rpc.Read, methodExplain, q),
		Take: func(_ []model.Partition, explanations []explanation) {
			for _, a := range explanations {
				answered[a.Partition]++
				if a.Reading.after(best[a.Partition].Reading) {
					best[a.Partition] = a
				}
			}
		},
		Quality: func(p model.Partition) scatter.Quality { return scatter.QualityOf(best[p].Reading.Tick != 0, false) },
		Timeout: settleAfter,
	}.Run(ctx, q.Partitions)
	for p, a := range best {
		a.replicas = len(w.cfg.Placement.Replicas(p))
		a.answered = answered[p]
		best[p] = a
	}
	return best
}

// askAbout returns a function that asks a node about one tenant, by a method that answers in JSON.
func askAbout[Answer any](n rpc.Caller, class rpc.Class, method rpc.Method, q question) func(context.Context, rpc.NodeID, []model.Partition) (Answer, error) {
	return func(ctx context.Context, node rpc.NodeID, partitions []model.Partition) (answer Answer, err error) {
		part := q
		part.Partitions = partitions
		body, err := n.Call(ctx, node, class, method, encodeQuestions([]question{part}))
		if err == nil {
			err = json.Unmarshal(body, &answer)
		}
		return answer, err
	}
}

// each calls f for every replica here that the questions name, until ctx ends.
func (w *Watermarks) each(ctx context.Context, body []byte, f func(Replica, question)) error {
	questions, err := decodeQuestions(body)
	if err != nil {
		return err
	}
	for _, q := range questions {
		for _, p := range q.Partitions {
			if err := ctx.Err(); err != nil {
				return err
			}
			if replica, ok := w.cfg.Replicas.Get(p); ok {
				f(replica, q)
			}
		}
	}
	return nil
}

// serveExplain costs most when the cluster is in trouble, which is also when it is called most. So its calls take turns,
// a partition at a time, and together get no more of the processors than the heartbeats do that would end the trouble.
func (w *Watermarks) serveExplain(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	var explanations []explanation
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	err := w.each(ctx, body, func(r Replica, q question) {
		if err := w.explaining.take(ctx, func() { explanations = append(explanations, explanationOf(r, q.Terms)) }); err != nil {
			giveUp(err)
		}
	})
	err = cmp.Or(context.Cause(ctx), err)
	if err != nil {
		return nil, err
	}
	return json.Marshal(explanations)
}

// Release lets go of all that now keeps a tenant's watermark behind. What happens afterwards holds it again.
func (w *Watermarks) Release(ctx context.Context, t *tenant.Tenant) error {
	return w.release(ctx, questionAbout(t))
}

// ReleaseSource gives up one of a tenant's sources, until that is heard again. It needs cluster version 9.
func (w *Watermarks) ReleaseSource(ctx context.Context, t *tenant.Tenant, source string) error {
	q := questionAbout(t)
	q.Source = source
	return w.release(ctx, q)
}

// DeclareDead gives up, in all of the cluster's partitions, the senders that were lost with some nodes. It does
// nothing to a node that is running, and lasts until a node returns. It needs cluster version 9.
func (w *Watermarks) DeclareDead(ctx context.Context, partitions int, nodes []rpc.NodeID) error {
	if len(nodes) == 0 {
		return nil
	}
	q := question{Dead: nodes}
	for p := range model.Partition(partitions) {
		q.Partitions = append(q.Partitions, p)
	}
	return w.release(ctx, q)
}

func (w *Watermarks) release(ctx context.Context, q question) error {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	left := map[model.Partition]bool{}
	for _, p := range q.Partitions {
		left[p] = true
	}
	release := scatter.Gather[model.Partition, []model.Partition]{
		Replicas: w.cfg.Placement.Replicas,
		Ask:      askAbout[[]model.Partition](w.cfg.Network, rpc.Control, methodRelease, q),
		Take: func(_, released []model.Partition) {
			for _, p := range released {
				delete(left, p)
			}
		},
		Quality: func(p model.Partition) scatter.Quality { return scatter.QualityOf(false, !left[p]) },
	}
	for {
		attempt, cancel := context.WithTimeout(ctx, giveUpAfter)
		release.Run(attempt, q.Partitions)
		cancel()
		if len(left) == 0 {
			return nil
		}
		if !clock.Sleep(ctx, releaseRetry) {
			return fmt.Errorf("partitions %v did not record the release; their watermarks cannot move until they have a leader again", slices.Sorted(maps.Keys(left)))
		}
	}
}

// serveRelease answers with the partitions that have committed the release.
func (w *Watermarks) serveRelease(ctx context.Context, _ rpc.NodeID, body []byte) ([]byte, error) {
	// This ends before the caller gives up, so a confirmation that is held up leads to no release after that.
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter*3/4)
	defer cancel()
	outcomes := map[model.Partition]chan error{}
	err := w.each(ctx, body, func(r Replica, q question) {
		if r.Status().Leading {
			outcome := make(chan error, 1)
			outcomes[r.ID()] = outcome
			done := func(_ any, err error) { outcome <- err }
			switch {
			case len(q.Dead) > 0:
				r.ProposeWatermark(watermark.DeclareDead(q.Dead), done)
			case q.Source != "":
				go r.ProposeRelease(ctx, q.Tenant, watermark.ReleaseSource(q.Tenant, q.Source), done)
			default:
				go r.ProposeRelease(ctx, q.Tenant, watermark.Release(q.Tenant, w.cfg.Clock.Now().UnixMilli()), done)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	var released []model.Partition
	for p, outcome := range outcomes {
		var err error
		select {
		case err = <-outcome:
		case <-ctx.Done():
			err = ctx.Err()
			if len(outcome) > 0 {
				err = <-outcome
			}
		}
		if err == nil {
			released = append(released, p)
		}
	}
	return json.Marshal(released)
}

// Delay returns how far a tenant's watermark is behind its lateness, and the
// strictest cause, in those of its partitions that this node leads or sees
// without a leader. It makes no call. The cause has no Reason if nothing holds it.
func (w *Watermarks) Delay(t *tenant.Tenant) (delay time.Duration, cause Cause) {
	terms := watermark.TermsOf(t)
	now := w.cfg.Clock.Now().UnixMilli()
	var worst Replica
	lowest := now - terms.Lateness
	for _, p := range t.Layout.Partitions() {
		replica, ok := w.cfg.Replicas.Get(p)
		if !ok {
			continue
		}
		if leader := replica.Status().Leader; leader != 0 && leader != w.cfg.Network.Self() {
			continue
		}
		if mark := replica.Watermark().MarkFor(terms); mark != 0 && mark < lowest {
			worst, lowest = replica, mark
		}
	}
	if worst == nil {
		return 0, Cause{}
	}
	if causes := explanationOf(worst, terms).causes(now); len(causes) > 0 {
		cause = Cause{causes[0], worst.ID()}
	}
	return time.Duration(now-terms.Lateness-lowest) * time.Millisecond, cause
}
