package tenant

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func TestAnOlderRetentionRuleSparesTheSeriesThatMayInheritWhatItRulesOut(t *testing.T) {
	for match, want := range map[string]string{
		`{__name__="a", env!="prod"}`: `[[__name__="a" env!="prod" env!=""] [__name__="a" env!="prod" host=""]]`,
		`{__name__="a", env="test"}`:  `[[__name__="a" env="test"]]`,
		`{__name__="a", team!="x"}`:   `[[__name__="a" team!="x"]]`,
	} {
		selector, err := ParseSelector(match)
		require.NoError(t, err)
		require.Equal(t, want, fmt.Sprint(TagKeys{OfHosts: []string{"env"}}.SparingHosts(selector)))
	}
}

func TestARetentionRuleTakesTheAnnouncementsOnlyByTheirName(t *testing.T) {
	info := labels.FromStrings(model.MetricName, model.HostInfoMetric, model.HostInfoLabel, "a", "tag_env", "prod")
	for match, want := range map[string]bool{
		`{__name__=~".+", __name__!~"slo.*"}`: false, `{__name__=~".+", env!="prod"}`: false, `{hostname="a"}`: false, model.HostInfoMetric: true,
	} {
		selector, err := ParseSelector(match)
		require.NoError(t, err)
		takes := func(selector []*labels.Matcher) bool { return labels.Selector(selector).Matches(info) }
		require.Equal(t, want, slices.ContainsFunc(TagKeys{OfHosts: []string{"env"}}.SparingHosts(selector), takes), match)
	}
}
