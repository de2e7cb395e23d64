package amconfig

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllRedirectsAreFollowedOnlyWhereTheConfigurationSaysSo(t *testing.T) {
	for global, want := range map[string][]bool{
		"{}": {false, false, true, false},
		"{http_config: {follow_redirects: true}}": {true, false, true, false},
	} {
		c, err := Parse(Document{Config: `{global: ` + global + `, route: {receiver: a}, receivers: [{name: a, email_configs: [], webhook_configs: [
			{url: "http://a"}, {url: "http://a", http_config: {}},
			{url: "http://a", http_config: {follow_redirects: yes}}, {url: "http://a", http_config: {follow_redirects: false}}]}]}`})
		require.NoError(t, err)
		var follows []bool
		for _, in := range c.Receiver("a").Integrations {
			follows = append(follows, in.SetsRedirects && in.Settings.WebhookConfigs[0].HTTPConfig.FollowRedirects)
		}
		require.Equal(t, want, follows, global)
	}
}
