package tenant

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func isLabel(name, value string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchEqual, name, value)
}

func TestEverySelectorOfARejectedSeriesIsWarned(t *testing.T) {
	budgets := SeriesBudgets{{Label: "job"}, {Label: "pod"}}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var all Rejections
		var lost []model.Labels
		for range 60 {
			metric := fmt.Sprint("m", random.IntN(3))
			series := model.FromStrings(model.MetricName, metric, "pod", fmt.Sprint(random.IntN(40)))
			if job := random.IntN(3); job > 0 {
				series = model.FromStrings(model.MetricName, metric, "job", fmt.Sprint(job))
			}
			r := Rejection{Until: 10, Metrics: []string{metric}, Scope: budgets.ScopeOf([]model.Labels{series})}
			if lost = append(lost, series); !all.Cover(r) {
				all = all.With(r)
			}
			for _, s := range lost {
				selector := []*labels.Matcher{isLabel("job", string(s.Get("job"))), isLabel("pod", string(s.Get("pod")))}
				require.NotNil(t, all.Affecting(string(s.Get(model.MetricName)), 0, 10, selector...), "%s", s)
			}
		}
	}
}

func TestAnotherValuesSelectorIsWarnedOnlyOfWhatRulesRecord(t *testing.T) {
	all := Rejections{{Until: 10, Metrics: []string{"m"}, Recorded: []string{"m:sum"}, Scope: Scope{"job": {"a"}}}}
	require.Nil(t, all.Affecting("m", 0, 10, isLabel("job", "b")))
	require.NotNil(t, all.Affecting("m:sum", 0, 10, isLabel("job", "b")))
	require.NotNil(t, all.Affecting("", 0, 10, isLabel("job", "b")))
	require.Contains(t, all.Affecting("m", 0, 10).Warning(), `new series of m with job="a" may be missing`)
}

func TestAMistakeInABudgetIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		`{"job": 5}`:                               "give a list like",
		`[{"label": "job", "limit": 5}]`:           `unknown field "limit"`,
		`[{"label": "job"}]`:                       "give job a max_series",
		`[{"label": "__name__", "max_series": 5}]`: "max_series_per_metric",
		`[{"label": "job", "values": {"a": -1}}]`:  "not negative",
		`[{"label": "a", "max_series": 1}, {"label": "a", "max_series": 2}]`: "budget 2: a has a budget already",
	} {
		_, err := Defaults().With(Overrides{"series_budgets": []byte(text)})
		require.ErrorContains(t, err, want)
	}
}
