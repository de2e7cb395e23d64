package cluster

import (
	"context"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	promrules "github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/util/teststorage"
	"github.com/stretchr/testify/require"
)

// A ruleManager is Prometheus's own, with its engine and storage. It is told in which windows to evaluate.
type ruleManager struct {
	t       *testing.T
	storage *teststorage.TestStorage
	engine  *promql.Engine
	// spells has, by an alert's labels, the times in which one of its rules had it firing.
	spells map[string][]timeSpan
	// reloads reach from the last window of a text to the first of the next.
	reloads []timeSpan
}

type timeSpan struct{ first, last time.Time }

func isDuring(spans []timeSpan, at time.Time) bool {
	return slices.ContainsFunc(spans, func(s timeSpan) bool { return !at.Before(s.first) && !at.After(s.last) })
}

type sentPoint struct {
	labels labels.Labels
	at     time.Time
	value  float64
}

func (p sentPoint) compare(other sentPoint) int { return p.at.Compare(other.at) }

// A ruleWindow is a time at which a group was evaluated, and the text that it had.
type ruleWindow struct {
	group, text string
	at          time.Time
}

func newRuleManager(t *testing.T, points []sentPoint) *ruleManager {
	m := &ruleManager{t: t, storage: teststorage.New(t), spells: map[string][]timeSpan{}}
	m.engine = promql.NewEngine(promql.EngineOpts{MaxSamples: 1e7, Timeout: waitLimit})
	appender := m.storage.Appender(t.Context())
	for _, p := range slices.SortedFunc(slices.Values(points), sentPoint.compare) {
		_, err := appender.Append(0, p.labels, p.at.UnixMilli(), p.value)
		require.NoError(t, err)
	}
	require.NoError(t, appender.Commit())
	return m
}

// evaluate takes windows of one time in the order given. A group whose text has changed is reloaded, as on SIGHUP.
func (m *ruleManager) evaluate(windows []ruleWindow) {
	slices.SortStableFunc(windows, func(a, b ruleWindow) int { return a.at.Compare(b.at) })
	type spell struct {
		expr, alert string
		first       time.Time
	}
	lastFired := map[spell]time.Time{}
	groups, last := map[string]*promrules.Group{}, map[string]ruleWindow{}
	for _, w := range windows {
		if old := groups[w.group]; last[w.group].text != w.text {
			if groups[w.group] = m.load(w.text); old != nil {
				groups[w.group].CopyState(old)
				m.endRemovedSeries(old, groups[w.group], last[w.group].at, w.at)
				m.reloads = append(m.reloads, timeSpan{last[w.group].at.Add(time.Millisecond), w.at.Add(-time.Millisecond)})
			}
		}
		last[w.group] = w
		groups[w.group].Eval(m.t.Context(), w.at)
		for _, r := range groups[w.group].AlertingRules() {
			for _, a := range r.ActiveAlerts() {
				if a.State == promrules.StateFiring {
					lastFired[spell{r.Query().String(), a.Labels.String(), a.FiredAt}] = w.at
				}
			}
		}
	}
	for s, at := range lastFired {
		m.spells[s.alert] = append(m.spells[s.alert], timeSpan{s.first, at})
	}
}

// endRemovedSeries does before a window what Prometheus does only after it. There, the rest of the group sees a removed
// rule's series once more, beside their successors.
func (m *ruleManager) endRemovedSeries(old, next *promrules.Group, last, at time.Time) {
	appender := m.storage.Appender(m.t.Context())
	for _, r := range old.Rules() {
		isKept := func(n promrules.Rule) bool { return n.Name() == r.Name() && labels.Equal(n.Labels(), r.Labels()) }
		if _, records := r.(*promrules.RecordingRule); !records || slices.ContainsFunc(next.Rules(), isKept) {
			continue
		}
		vector, err := r.Eval(m.t.Context(), 0, last, promrules.EngineQueryFunc(m.engine, m.storage), nil, 0)
		require.NoError(m.t, err)
		for _, s := range vector {
			_, err := appender.Append(0, s.Metric, at.UnixMilli(), math.Float64frombits(value.StaleNaN))
			require.NoError(m.t, err)
		}
	}
	require.NoError(m.t, appender.Commit())
}

func (m *ruleManager) load(group string) *promrules.Group {
	file := filepath.Join(m.t.TempDir(), "rules.yml")
	require.NoError(m.t, os.WriteFile(file, []byte("groups: ["+group+"]"), 0o600))
	groups, errs := promrules.NewManager(&promrules.ManagerOptions{
		AppendableV2: m.storage, Queryable: m.storage, QueryFunc: promrules.EngineQueryFunc(m.engine, m.storage),
		NotifyFunc: func(context.Context, string, ...*promrules.Alert) {},
	}).LoadGroups(time.Minute, labels.EmptyLabels(), "", nil, false, file)
	require.Empty(m.t, errs)
	g := slices.Collect(maps.Values(groups))[0]
	for _, r := range g.AlertingRules() {
		r.SetRestored(true) // Until then it writes no ALERTS.
	}
	return g
}

// graph returns the values of a range query, by series.
func (m *ruleManager) graph(expr string, from, to time.Time, step time.Duration) map[string][]model.SamplePair {
	q, err := m.engine.NewRangeQuery(m.t.Context(), m.storage, nil, expr, from, to, step)
	require.NoError(m.t, err)
	defer q.Close()
	matrix, err := q.Exec(m.t.Context()).Matrix()
	require.NoError(m.t, err)
	values := map[string][]model.SamplePair{}
	for _, s := range matrix {
		for _, p := range s.Floats {
			values[s.Metric.String()] = append(values[s.Metric.String()], model.SamplePair{Timestamp: model.Time(p.T), Value: model.SampleValue(p.F)})
		}
	}
	return values
}
