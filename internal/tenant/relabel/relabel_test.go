package relabel

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	common "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	prometheus "github.com/prometheus/prometheus/model/relabel"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/model"
)

func compile(text string) (*Rules, error) {
	var configs Configs
	if err := json.Unmarshal([]byte(text), &configs); err != nil {
		return nil, err
	}
	return configs.Compile("__replica__")
}

func TestASeriesIsDroppedExactlyIfPrometheusWouldDropIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	names := []string{"__name__", "job", "jab", "le", "pod"}
	memo, outcomes := new(Memo), map[bool]int{}
	for range 400 {
		var list []map[string]any
		for range 1 + random.IntN(3) {
			rule := map[string]any{
				"action":        pick("drop", "drop", "Drop", "keep", "dropequal", "keepequal"),
				"source_labels": []string{pick(names...), pick(names...)}[:1+random.IntN(2)],
			}
			if strings.HasSuffix(rule["action"].(string), "equal") {
				rule["target_label"] = pick(names...)
			} else if random.IntN(20) > 0 {
				rule["regex"] = pick("a", "a|b", "", ".+", "a.*", "(?i)A;.*", "a.b", "[^a]*", ";", "ab")
				rule["separator"] = pick(";", ";", "", "@")
			}
			list = append(list, rule)
		}
		text, _ := json.Marshal(list)
		var theirs []*prometheus.Config
		require.NoError(t, yaml.Unmarshal(text, &theirs))
		for _, c := range theirs {
			require.NoError(t, c.Validate(common.UTF8Validation))
		}
		rules, err := compile(string(text))
		require.NoError(t, err)
		judge := Judge{Rules: rules, Memo: memo}
		for range 60 {
			b := labels.NewBuilder(labels.EmptyLabels())
			for _, name := range names {
				b.Set(name, pick("", "a", "b", "ab", "a\nb", "a;b"))
			}
			series := b.Labels()
			drops, err := judge.Drops(t.Context(), model.FromPrometheus(series))
			require.NoError(t, err)
			require.Equal(t, !prometheus.ProcessBuilder(b, theirs...), drops, "%s by %s", series, text)
			outcomes[drops]++
		}
	}
	require.Greater(t, min(outcomes[true], outcomes[false]), 5000)
}

func TestARuleSeesTheReplicaLabelByItsName(t *testing.T) {
	rules, err := compile(`[{"action": "drop", "source_labels": ["__replica__"], "regex": 2}]`)
	require.NoError(t, err)
	judge := Judge{Rules: rules, Memo: new(Memo)}
	for half, want := range map[string]bool{"1": false, "2": true} {
		drops, err := judge.Drops(t.Context(), model.FromStrings("__name__", "up", model.HalfLabel, half))
		require.NoError(t, err)
		require.Equal(t, want, drops)
	}
}

func TestABadRuleIsNamed(t *testing.T) {
	const good = `{"action": "drop", "source_labels": ["a"]}`
	for rule, want := range map[string]string{
		`{"action": "labeldrop", "regex": "pod"}`:                                                     "rule 2: the action labeldrop could merge",
		`{"source_labels": ["a"], "target_label": "b"}`:                                               "rule 2: the action replace could merge",
		`{"action": "dorp"}`:                                                                          "rule 2: action must be",
		`{"action": "drop", "regex": "x"}`:                                                            "rule 2: source_labels",
		`{"action": "drop", "source_labels": "a"}`:                                                    "source_labels",
		`{"action": "drop", "sourceLabels": ["a"]}`:                                                   `unknown field "sourceLabels"`,
		`{"action": "dropequal", "source_labels": ["a"]}`:                                             "rule 2: dropequal needs a target_label",
		`{"action": "drop", "source_labels": ["a"], "regex": "("}`:                                    "rule 2: regex: ",
		`{"action": "drop", "source_labels": ["a"], "regex": "` + strings.Repeat(".{999}", 20) + `"}`: "too large",
	} {
		_, err := compile("[" + good + "," + rule + "]")
		require.ErrorContains(t, err, want)
	}
	_, err := compile(good)
	require.ErrorContains(t, err, "give a list")
}
