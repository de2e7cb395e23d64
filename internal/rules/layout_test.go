package rules

import (
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func TestAGroupReadsBackAsItWasWhateverItsTexts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := func() (s string) {
		pieces := []string{" ", "\t", "\n", "\n", "\r", "\u2028", "up", "x", "#", "- ", `"`}
		for range 1 + random.IntN(6) {
			s += pieces[random.IntN(len(pieces))]
		}
		return s
	}
	for range 3000 {
		group := Definition{RuleGroup: rulefmt.RuleGroup{Name: text(), Labels: map[string]string{"team": text()}, Rules: []rulefmt.Rule{
			{Alert: text(), Expr: text(), Labels: map[string]string{text(): text()}, Annotations: map[string]string{"summary": text()}},
		}}}
		written, err := EncodeYAML(map[string][]Definition{"namespace": {group}})
		require.NoError(t, err, "%+q", group.Rules)
		var read map[string][]Definition
		require.NoError(t, yaml.Unmarshal(written, &read), "%s", written)
		require.Equal(t, group, read["namespace"][0], "%s", written)
	}
}
