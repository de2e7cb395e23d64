package amconfig

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATextStaysAsItIsHoweverItBegins(t *testing.T) {
	const route = "route: {receiver: a}\nreceivers:\n- name: a\n"
	for _, start := range []string{"", "\t", " ", "\n", "\n\t", "\n ", " \t", "\r\n", "\ufeff", "\u0085", "\u2028", "# ", "- ", "\xff"} {
		for _, text := range []string{start, start + "a", start + "a\n", start + "a\n\tb\n\n"} {
			posted, err := Document{Config: route, Templates: map[string]string{"1": text}}.YAML()
			require.NoError(t, err)
			accepted, _, err := Accept(posted, Document{})
			require.NoError(t, err, "%q", text)
			require.Equal(t, text, accepted.Templates["1"])
		}
	}
	for _, text := range []string{"\ta\nb\n", "\na\n", " a\nb\n"} {
		block := "|2\n      " + strings.ReplaceAll(text, "\n", "\n      ")
		posted, err := Document{Config: route + "  slack_configs:\n  - api_url: http://a\n    text: " + block}.YAML()
		require.NoError(t, err)
		_, c, err := Accept(posted, Document{})
		require.NoError(t, err, "%q", text)
		require.Equal(t, text, c.Receivers[0].Integrations[0].Settings.SlackConfigs[0].Text)
	}
}
