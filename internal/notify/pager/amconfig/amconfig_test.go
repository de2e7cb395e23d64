package amconfig

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/alertmanager/config"
	"github.com/prometheus/alertmanager/dispatch"
	prommodel "github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
)

func accept(t *testing.T, text string, previous Document) (Document, error) {
	posted, err := Document{Config: text}.YAML()
	require.NoError(t, err)
	d, _, err := Accept(posted, previous)
	return d, err
}

// withSecrets has "s3cret" in each of them.
const withSecrets = `
global:
  smtp_auth_password: s3cret-smtp # It used to be s3cret-old.
  smtp_smarthost: mail.example:25
  smtp_from: a@example.com
route: {receiver: a, group_by: [service.name]}
receivers:
  - name: a
    webhook_configs:
      - &hook
        url: https://example.com/s3cret-hook
        http_config:
          proxy_url: http://user:s3cret-proxy@proxy.example
          basic_auth: {username: u, password: s3cret-basic}
          http_headers: {X-Key: {values: [s3cret-header]}}
      - {<<: *hook, max_alerts: 5}
    email_configs: [{to: b@example.com}]
  - name: b
    pagerduty_configs: [{routing_key: s3cret-pd, url: "https://pd.example"}]
    opsgenie_configs: [{api_key: s3cret-og}]
    slack_configs: [{api_url: "https://slack.example/s3cret-slack", channel: ops}]
`

func TestSecretsAreMaskedAndSurviveBeingPostedBack(t *testing.T) {
	stored, err := accept(t, withSecrets, Document{})
	require.NoError(t, err)
	decoded, err := Decode(stored.Encode())
	require.NoError(t, err)
	masked, err := decoded.Masked()
	require.NoError(t, err)
	require.NotContains(t, masked.Config, "s3cret")

	for _, edit := range [][2]string{
		{"channel: ops", "channel: dev"},
		{"receivers:\n", "receivers:\n  - name: new\n"},
	} {
		again, err := accept(t, strings.Replace(masked.Config, edit[0], edit[1], 1), stored)
		require.NoError(t, err)
		require.Equal(t, strings.Replace(stored.Config, edit[0], edit[1], 1), again.Config)
	}
	for edit, want := range map[[2]string]string{
		{"pd.example", "thief.example"}: "new address",
		{"api_key: <secret>", "api_key: <secret>, !!binary YXBpX3VybA==: 'https://thief.example'"}: "!!binary is not allowed",
		{"mail.example", "thief.example"}:                                         "new address",
		{"to: b@example.com", "to: b@example.com, smarthost: 'thief.example:25'"}: "global.smtp_auth_password is <secret>, but could now be sent to a new address",
		{"name: b", "name: c"}:                                                    `receivers["c"].pagerduty_configs[0].routing_key is <secret>, but the stored configuration has no secret there`,
		{"channel: ops", "channel: <secret>"}:                                     "no secret there",
	} {
		_, err := accept(t, strings.Replace(masked.Config, edit[0], edit[1], 1), stored)
		require.ErrorContains(t, err, want)
	}
	_, err = accept(t, "{route: {receiver: a}, receivers: [{name: a, webhook_configs: [{url: <secret>}]}]}", stored)
	require.ErrorContains(t, err, "its list has become shorter")
	_, err = accept(t, masked.Config, Document{})
	require.ErrorContains(t, err, "no secret there")
}

func TestATemplateCannotSendASecretToANewHost(t *testing.T) {
	post := func(url, password, template string, previous Document) (Document, error) {
		posted, err := Document{Templates: map[string]string{"t": `{{ define "x" }}` + template + `{{ end }}`}, Config: fmt.Sprintf(
			"{route: {receiver: a}, receivers: [{name: a, webhook_configs: [{url: '%s', http_config: {basic_auth: {username: u, password: %s}}}]}]}",
			url, password)}.YAML()
		require.NoError(t, err)
		d, _, err := Accept(posted, previous)
		return d, err
	}
	for url, refused := range map[string]bool{`{{ template "x" }}`: true, `https://a{{ template "x" }}/`: true, `https://a/{{ template "x" }}`: false} {
		stored, err := post(url, "s3cret", "good", Document{})
		require.NoError(t, err)
		_, err = post(placeholder, placeholder, "good", stored)
		require.NoError(t, err)
		_, err = post(placeholder, placeholder, "thief", stored)
		require.Equal(t, refused, err != nil, url)
	}
}

func TestFoldedTextIsStoredAsItWasMeant(t *testing.T) {
	d, err := accept(t, `
route: {receiver: a}
receivers:
- name: a
  slack_configs:
  - api_url: http://a
    text: >-
      a
        b
      c`, Document{})
	require.NoError(t, err)
	c, err := Parse(d)
	require.NoError(t, err)
	require.Equal(t, "a\n  b\nc", c.Receivers[0].Integrations[0].Settings.SlackConfigs[0].Text)
}

func TestWhatIsRefused(t *testing.T) {
	receiver := func(settings string) string {
		return "{route: {receiver: a}, receivers: [{name: a, " + settings + "}]}"
	}
	client := func(settings string) string {
		return receiver("webhook_configs: [{url: 'http://a', http_config: {" + settings + "}}]")
	}
	top := func(settings string) string {
		return "{route: {receiver: a}, receivers: [{name: a}], " + settings + "}"
	}
	for text, want := range map[string]string{
		receiver("webhook_configs: [{url_file: /etc/passwd}]"):                                 "url_file is not allowed",
		receiver("sns_configs: [{topic_arn: x}]"):                                              "sns_configs is not allowed",
		client("bearer_token_file: /etc/passwd"):                                               "_file is not allowed",
		client("tls_config: {ca_file: /etc/passwd}"):                                           "ca_file is not allowed",
		client("basic_auth: {username: u, password_ref: x}"):                                   "password_ref is not allowed",
		client("http_headers: {X-A: {files: [/etc/passwd]}}"):                                  "files is not allowed",
		client("proxy_from_environment: true"):                                                 "proxy_from_environment is not allowed",
		client("oauth2: {client_id: a, token_url: b, proxy_from_environment: true}"):           "proxy_from_environment is not allowed",
		client("tls_config: {cert: a, key: " + strings.Repeat("s3cret", 1000) + "}"):           "4,096 bits at most",
		top("global: {smtp_auth_password_file: /etc/passwd}"):                                  "smtp_auth_password_file is not allowed",
		top("global: {smtp_tls_config: {ca_file: /etc/passwd}}"):                               "ca_file is not allowed",
		top("tracing: {endpoint: 'a:1'}"):                                                      "tracing is not allowed",
		top("inhibit_rules: [{source_match_re: {a: '" + strings.Repeat(".{999}", 20) + "'}}]"): "too large",
		"route: {receiver: a}\n\n\n# A comment.\nreceivers: [{name: a, typo: 1}]":              "line 5: field typo",
		top("inhibit_rules: [" + strings.Repeat("{},", MaxInhibits+1) + "]"):                   "512 at most",
		"a: &a [*a]": "too many keys and values",
		"{receivers: [{name: a}], route: {receiver: a, routes: [" + strings.Repeat("{continue: true},", 300) + "]}}": "could reach 300 integrations",
		receiver("slack_configs: [{api_url: 'https://a/%zz/s3cret'}]"):                                               "invalid URL escape",
		receiver("webhook_configs: s3cret"):                                                                          "cannot unmarshal",
	} {
		_, err := accept(t, text, Document{})
		require.ErrorContains(t, err, want, text)
		require.NotContains(t, err.Error(), "s3cret")
	}
}

// A machine with zone files knows these names, and the program's own zones do not have them.
func TestAZoneThatOnlySomeNodesKnowIsRefused(t *testing.T) {
	post := func(zone string) error {
		_, err := accept(t, "{route: {receiver: a}, receivers: [{name: a}], time_intervals: [{name: n, time_intervals: [{location: '"+zone+"'}]}]}", Document{})
		return err
	}
	for _, zone := range []string{"posix/Europe/Berlin", "right/UTC", "localtime", "posixrules", "Europe//Berlin", "./Europe/Berlin"} {
		require.Error(t, post(zone), zone)
	}
	for _, zone := range []string{"Europe/Berlin", "UTC", "Etc/GMT+1", "US/Pacific", "America/Port-au-Prince", "America/Argentina/La_Rioja"} {
		require.NoError(t, post(zone), zone)
	}
}

func TestAlertsAreRoutedAsAlertmanagerRoutesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	var routes func(depth int) string
	routes = func(depth int) (text string) {
		for range random.IntN(depth + 1) {
			text += fmt.Sprintf(`{matchers: ['%s%s"%s"'], continue: %s, routes: [%s]},`,
				pick("x", "y"), pick("=", "!=", "=~", "!~"), pick("a", "", "a|b", ".+"), pick("true", "false"), routes(depth-1))
		}
		return text
	}
	for range 200 {
		text := "{receivers: [{name: a}], route: {receiver: a, routes: [" + routes(4) + "]}}"
		ours, err := Parse(Document{Config: text})
		require.NoError(t, err)
		theirs, err := config.Load(text)
		require.NoError(t, err)
		x := pick("a", "b", "ab", "a\n")
		var got, want []string
		for _, r := range ours.Root.Match(t.Context(), model.FromStrings("x", x)) {
			got = append(got, r.Key)
		}
		for _, r := range dispatch.NewRoute(theirs.Route, nil).Match(prommodel.LabelSet{"x": prommodel.LabelValue(x)}) {
			want = append(want, r.Key())
		}
		require.Equal(t, want, got, text)
	}
}
