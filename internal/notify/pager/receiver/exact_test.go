package receiver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATemplateThatFailsPutsNoSentenceWhereAServiceTakesNone(t *testing.T) {
	const fails, endless = `'{{ if gt .CommonLabels.level 2 }}x{{ end }}'`, `'{{ if eq .CommonLabels.alertname "Down" }}{{ range 99999999999 }}{{ end }}{{ end }}'`
	url, requests := startService(t)
	for _, c := range []struct{ integration, has, lacks string }{
		{`pagerduty_configs: [{url: %s, routing_key: k, severity: ` + fails + `}]`, `"severity":"error"`, "error expanding"},
		{`opsgenie_configs: [{api_url: %s, api_key: k, priority: ` + fails + `}]`, "Down", `"priority"`},
		{`slack_configs: [{api_url: %s, channel: ` + fails + `}]`, "Down", `"channel"`},
		{`pagerduty_configs: [{url: %s, routing_key: k, severity: ` + endless + `}]`, `"severity":"error"`, `"summary":""`},
		{`pagerduty_configs: [{url: %s, routing_key: '{{ .CommonLabels.alertname }}', description: ` + endless + `}]`, `"routing_key":"Down"`, `"summary":""`},
	} {
		e, err := send(t, newSandbox(t), fmt.Sprintf(c.integration, url), true)
		require.NoError(t, err, c.integration)
		require.NotEmpty(t, e.TemplateError())
		request := <-requests
		require.Contains(t, request, c.has)
		require.NotContains(t, request, c.lacks)
	}
}
