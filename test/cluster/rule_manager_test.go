package cluster

import (
	"cmp"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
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
	spells map[string][]firingSpell
}

// A firingSpell lasts from the first window in which an alert fired to the last.
type firingSpell struct{ first, last time.Time }

type sentPoint struct {
	labels labels.Labels
	at     time.Time
	value  float64
}

// A ruleWindow is a time at which a group was evaluated, and the text that it had.
type ruleWindow struct {
	group, text string
	at          time.Time
}

func newRuleManager(t *testing.T, points []sentPoint) *ruleManager {
	m := &ruleManager{t: t, storage: teststorage.New(t), spells: map[string][]firingSpell{}}
	m.engine = promql.NewEngine(promql.EngineOpts{MaxSamples: 1e7, Timeout: waitLimit})
	appender := m.storage.Appender(t.Context())
	for _, p := range points {
		_, err := appender.Append(0, p.labels, p.at.UnixMilli(), p.value)
		require.NoError(t, err)
	}
	require.NoError(t, appender.Commit())
	return m
}

// evaluate takes windows of one time in the order given. A group whose text has changed is reloaded, as on SIGHUP.
func (m *ruleManager) evaluate(windows []ruleWindow) {
	slices.SortStableFunc(windows, func(a, b ruleWindow) int { return a.at.Compare(b.at) })
	groups, texts := map[string]*promrules.Group{}, map[string]string{}
	for _, w := range windows {
		if old := groups[w.group]; texts[w.group] != w.text {
			groups[w.group], texts[w.group] = m.load(w.text), w.text
			groups[w.group].CopyState(cmp.Or(old, m.load(w.text)))
		}
		groups[w.group].Eval(m.t.Context(), w.at)
		for _, r := range groups[w.group].AlertingRules() {
			for _, a := range r.ActiveAlerts() {
				if a.State == promrules.StateFiring {
					m.spells[a.Labels.String()] = append(m.spells[a.Labels.String()], firingSpell{a.FiredAt, w.at})
				}
			}
		}
	}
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
