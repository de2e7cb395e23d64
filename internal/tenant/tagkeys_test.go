package tenant

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnOlderRetentionRuleSparesTheSeriesThatMayInheritWhatItRulesOut(t *testing.T) {
	for match, want := range map[string]string{
		`{job="a", env!="prod"}`: `[[job="a" env!="prod" env!=""] [job="a" env!="prod" host=""]]`,
		`{job="a", env="test"}`:  `[[job="a" env="test"]]`,
		`{job="a", team!="x"}`:   `[[job="a" team!="x"]]`,
	} {
		selector, err := ParseSelector(match)
		require.NoError(t, err)
		require.Equal(t, want, fmt.Sprint(TagKeys{OfHosts: []string{"env"}}.SparingHosts(selector)))
	}
}
