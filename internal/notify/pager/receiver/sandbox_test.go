package receiver

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

func TestAGroupThatIsTooLargeForItsBodyKeepsItsAddress(t *testing.T) {
	s := newSandbox(t)
	address, mails := startMailServer(t, false)
	const costly = `{{ if gt (len .Alerts) 200 }}{{ range 100000000000 }}{{ end }}{{ end }}`
	m := message(t, s, `email_configs: [{to: '{{ .CommonLabels.team }}{{ .CommonLabels.rack }}@example.test',
		from: a@example.test, smarthost: "`+address+`", require_tls: false, html: "",
		text: '`+costly+`{{ range .Alerts }}host {{ .Annotations.omitted }}{{ end }}'}]`)
	m.Firing = nil
	for i := range 300 {
		labels := model.FromStrings("alertname", "Down", "host", fmt.Sprint(i), "rack", fmt.Sprint(i/200), "team", "db")
		m.Firing = append(m.Firing, &plan.Alert{Alert: &pagerstate.Alert{Labels: labels}})
	}
	e, err := s.Expand(t.Context(), m)
	require.NoError(t, err)
	require.Contains(t, e.TemplateError(), "shown only 100 alerts")
	_, err = e.Send(t.Context(), true, plenty)
	require.NoError(t, err)
	mail := <-mails
	require.Contains(t, mail, "To: db@example.test\n", "the first 100 share a rack, but the group does not")
	require.Contains(t, mail, "Subject: [FIRING:300]")
	require.Contains(t, mail, "This stands for 200 more alerts. In all, 300 fire")
}

func TestAPatternWithoutTemplateFilesIsRefusedOnlyIfATemplateIsMissing(t *testing.T) {
	s := newSandbox(t)
	accept := func(title string) string {
		posted, err := amconfig.Document{Config: strings.ReplaceAll(`{route: {receiver: a}, templates: [/etc/am/*.tmpl],
			receivers: [{name: a, slack_configs: [{api_url: "http://127.0.0.1:1", title: '{{ template "TITLE" . }}'}]}]}`,
			"TITLE", title)}.YAML()
		require.NoError(t, err)
		accepted, err := s.Accept(t.Context(), "t", posted, nil)
		require.NoError(t, err)
		return accepted.Flaw
	}
	require.Empty(t, accept("slack.default.title"))
	require.Contains(t, accept("ours"), `"ours" not defined: nothing in template_files matches "/etc/am/*.tmpl"`)
}
