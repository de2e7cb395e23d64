package replay

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	common "github.com/prometheus/common/model"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/rules"
)

// After a recovery the rules go on at once, since pages must not wait for an operator. Each group logs the first window
// that it evaluates then. From there, and for as long as they read the time before the recovery, its records are
// provisional. This file finds those spans, and mend.go puts them right once the lost points are back.

// groupPatience bounds all of a Mending's waits for running groups together.
const groupPatience = 2 * time.Minute

// A Loss says what may be mended of one tenant.
type Loss struct {
	RecoveredAt int64
	// Oldest is the time of the oldest point that is retained, and no window after Newest is touched.
	Oldest, Newest int64
	Lateness       time.Duration
	// Outdated has the running groups that were edited or deleted in the lost time, by namespace and name.
	Outdated map[[2]string]bool
	// HasDeleted says that the cluster and the backup have not had the same deletions, so together they may have deleted points.
	HasDeleted bool
}

// A provisional is a metric's span of provisional records, and all the rules that write it.
type provisional struct {
	rules    []Member
	from, to int64
	// reach is how long after a sender's point the metric may still depend on that.
	reach int64
	proof
}

// A Mending is the provisional records of one tenant.
type Mending struct {
	replay Replay
	// metrics come after those that they read.
	metrics []string
	spans   map[string]*provisional
	// groups are by namespace and name.
	groups      map[[2]string]groupProgress
	deadline    time.Time
	recoveredAt int64
	// deletionSteps is what the tenant has unless someone else has deleted series since the survey.
	deletionSteps uint64
}

type groupProgress struct {
	Last            common.Time `json:"evaluated_through"`
	ProvisionalFrom common.Time `json:"provisional_from"`
}

// NewMending takes all of a tenant's running groups. It passes over the rules that depend on their own output.
// It must precede the return of the lost points.
func NewMending(ctx context.Context, c client.Cluster, groups []Group, loss Loss) (*Mending, error) {
	m := &Mending{replay: Replay{Cluster: c, Lateness: loss.Lateness, mends: true}, spans: map[string]*provisional{}, recoveredAt: loss.RecoveredAt}
	if err := m.readProgress(ctx); err != nil {
		return nil, err
	}
	var err error
	if m.deletionSteps, err = m.readDeletionSteps(ctx); err != nil {
		return nil, err
	}
	ordered, circular := order(groups)
	for i, rec := range ordered {
		name := rec.Rule.Name
		if m.spans[name] == nil {
			m.spans[name] = &provisional{}
		}
		var inputs int64
		for _, writer := range ordered[:i] {
			if rec.mayRead(writer.Rule) {
				inputs = max(inputs, m.spans[writer.Rule.Name].reach)
			}
		}
		p, from := m.spans[name], m.provisionalFrom(rec)
		if loss.Outdated[[2]string{rec.Group.Namespace, rec.Group.Name}] {
			p.distrust = errOutdated
		} else if loss.HasDeleted {
			p.distrust = cmp.Or(p.distrust, errInputGone)
		}
		p.rules, p.reach = append(p.rules, rec), max(p.reach, inputs+reachOf(rec.Rule, loss.RecoveredAt))
		p.from, p.to = max(p.from, from, loss.Oldest+p.reach), min(loss.RecoveredAt+p.reach, loss.Newest)
		m.metrics = append(slices.DeleteFunc(m.metrics, func(other string) bool { return other == name }), name)
	}
	for _, rec := range circular {
		delete(m.spans, rec.Rule.Name)
	}
	m.metrics = slices.DeleteFunc(m.metrics, func(name string) bool { return m.spans[name] == nil || m.spans[name].from > m.spans[name].to })
	for _, metric := range m.metrics {
		m.survey(ctx, metric)
	}
	return m, ctx.Err()
}

// provisionalFrom returns the time just after a rule's last window that is not provisional. So a metric's span also has the
// first window of another group, which may come a little earlier than this group's.
func (m *Mending) provisionalFrom(rec Member) int64 {
	progress, step := m.progressOf(rec), rec.Group.Interval.Milliseconds()
	from := int64(progress.ProvisionalFrom)
	switch {
	case from == 0:
		return math.MaxInt64
	case (from-int64(progress.Last))%step != 0:
		return from // This is the time of an edit.
	}
	return from - step + 1
}

// reachOf returns how far back a rule's window at some time reads.
func reachOf(rule *rules.Rule, at int64) (reach int64) {
	for _, read := range rule.Reads() {
		reach = max(reach, at-read.From(at))
	}
	return reach
}

// Metrics returns those that have provisional records, in the order in which to mend them.
func (m *Mending) Metrics() []string { return m.metrics }

// Span returns the times of a metric's provisional records, both included. The first is the later if there are none.
func (m *Mending) Span(metric string) (from, to int64) {
	if p := m.spans[metric]; p != nil {
		return p.from, p.to
	}
	return 1, 0
}

func (m *Mending) progressOf(rec Member) groupProgress {
	return m.groups[[2]string{rec.Group.Namespace, rec.Group.Name}]
}

func (m *Mending) get(ctx context.Context, path string, answer any) error {
	return client.Retry(ctx, patience, nil, func() error { return m.replay.Cluster.Get(ctx, path, answer) })
}

func (m *Mending) readProgress(ctx context.Context) error {
	var answer struct {
		Data struct {
			Groups []struct {
				File, Name string
				Tidemark   groupProgress
			}
		}
	}
	err := m.get(ctx, "/api/v1/rules?exclude_alerts=true", &answer)
	m.groups = map[[2]string]groupProgress{}
	for _, g := range answer.Data.Groups {
		m.groups[[2]string{g.File, g.Name}] = g.Tidemark
	}
	return err
}

// awaitDue waits for the windows that may be under way, since those may have read their input before it was whole.
// It returns the end of what is to be mended.
func (m *Mending) awaitDue(ctx context.Context, p *provisional) (to int64, _ error) {
	var status struct{ Watermark common.Time }
	if err := m.get(ctx, "/api/v1/watermark", &status); err != nil {
		return 0, err
	}
	err := m.await(ctx, p, func(g Group) int64 {
		return min(p.to, int64(status.Watermark)-g.Wait(m.replay.Lateness)-1) - g.Interval.Milliseconds()
	})
	return m.evaluatedThrough(p), err
}

// evaluatedThrough returns the time up to which all of a span's windows have been recorded.
func (m *Mending) evaluatedThrough(p *provisional) int64 {
	newest, to := int64(0), p.to
	for _, rec := range p.rules {
		last := int64(m.progressOf(rec).Last)
		newest, to = max(newest, last), min(to, last+rec.Group.Interval.Milliseconds()-1)
	}
	return min(newest, to)
}

// await returns once each of a metric's groups has evaluated a window after some time, or the patience has run out.
func (m *Mending) await(ctx context.Context, p *provisional, after func(Group) int64) error {
	if m.deadline.IsZero() {
		m.deadline = time.Now().Add(groupPatience)
	}
	isBehind := func(rec Member) bool { return int64(m.progressOf(rec).Last) <= after(rec.Group) }
	for {
		if err := m.readProgress(ctx); err != nil || !slices.ContainsFunc(p.rules, isBehind) || time.Now().After(m.deadline) {
			return err
		}
		clock.Sleep(ctx, 250*time.Millisecond)
	}
}
