package receiver

import (
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/prometheus/alertmanager/config"
	"github.com/stretchr/testify/require"
)

// The label's value is itself a template. It must reach the service as it is, and nothing that stands for a template may.
func TestEveryIntegrationExpandsItsTemplatesOnce(t *testing.T) {
	const text = `'{{ index .CommonLabels "service.name" }} {{ template "mine" . }}'`
	settings := map[string]string{
		"discord":    `webhook_url: URL, message: TEXT, content: TEXT`,
		"incidentio": `url: URL, alert_source_token: k, metadata: {a: TEXT}`,
		"jira":       `api_url: URL, project: P, issue_type: Bug, summary: TEXT, labels: [TEXT], fields: {a: [TEXT]}`,
		"mattermost": `webhook_url: URL, text: TEXT, attachments: [{text: TEXT, fields: [{title: TEXT, value: TEXT}]}], props: {card: TEXT}`,
		"msteams":    `webhook_url: URL, text: TEXT`,
		"msteamsv2":  `webhook_url: URL, text: TEXT`,
		"opsgenie":   `api_url: URL, api_key: k, tags: TEXT, details: {a: TEXT}, responders: [{type: teams, name: TEXT}]`,
		"pagerduty":  `url: URL, routing_key: k, details: {a: {b: TEXT}}, links: [{href: TEXT, text: TEXT}], images: [{src: TEXT}]`,
		"rocketchat": `api_url: URL, token: a, token_id: b, fields: [{title: TEXT, value: TEXT}], actions: [{text: TEXT, url: TEXT, msg: TEXT}]`,
		"slack":      `api_url: URL, fields: [{title: TEXT, value: TEXT}], actions: [{type: button, text: TEXT, name: TEXT, confirm: {text: TEXT}}]`,
		"telegram":   `api_url: URL, bot_token: k, chat_id: 1, message: TEXT`,
		"victorops":  `api_url: URL, api_key: k, routing_key: r, custom_fields: {a: TEXT}`,
		"webex":      `api_url: URL, room_id: r, message: TEXT, http_config: {authorization: {credentials: k}}`,
		"webhook":    `url: URL, payload: {TEXT: [TEXT]}`,
		"wechat":     `api_url: URL, api_secret: k, corp_id: c, message: TEXT, to_user: TEXT`,
	}
	s := newSandbox(t)
	for field := range reflect.TypeFor[config.Receiver]().Fields() {
		kind, _, ok := strings.Cut(field.Tag.Get("yaml"), "_configs")
		// Mail has a test of its own, Pushover's address cannot be set, and SNS is not allowed.
		if !ok || kind == "email" || kind == "pushover" || kind == "sns" {
			continue
		}
		t.Run(kind, func(t *testing.T) {
			require.Contains(t, settings, kind)
			requests := make(chan string, 16)
			service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				requests <- string(body)
				// This takes Jira and WeChat past the request that comes before their message.
				_, _ = io.WriteString(w, `{"issues": [], "access_token": "k"}`)
			}))
			defer service.Close()
			filled := strings.NewReplacer("URL", `"`+service.URL+`/"`, "TEXT", text).Replace(settings[kind])
			e, err := send(t, s, kind+"_configs: [{"+filled+"}]", true)
			require.Empty(t, e.TemplateError())
			require.NotEmpty(t, requests, "nothing was sent: %v", err)
			var sent string
			for len(requests) > 0 {
				sent += <-requests
			}
			require.Equal(t, strings.Count(settings[kind], "TEXT"), strings.Count(sent, "{{ 6 }} Down for db-firing"), sent)
			require.NotContains(t, sent, "expanded")
		})
	}
}
