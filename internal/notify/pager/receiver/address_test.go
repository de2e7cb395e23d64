package receiver

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

func TestAShorterMessageGoesWhereTheWholeOneWould(t *testing.T) {
	s := newSandbox(t)
	url, requests := startService(t)
	m := message(t, s, `slack_configs: [{api_url: "`+url+`", channel: '{{ or .CommonAnnotations.channel "#unowned" }}', text: '{{ .CommonAnnotations.text }}'}]`)
	m.Firing[0].Annotations = model.FromStrings("channel", "#payments", "text", "wordy")
	whole, err := s.Expand(t.Context(), m)
	require.NoError(t, err)
	m.Firing[0].Annotations = nil
	bare, err := s.Expand(t.Context(), m)
	require.NoError(t, err)
	_, err = bare.AddressedAs(whole).Send(t.Context(), true, plenty)
	require.NoError(t, err)
	request := <-requests
	require.Contains(t, request, `"channel":"#payments"`)
	require.NotContains(t, request, "wordy")
}

func TestAnAbridgedMessageGoesToTheAddressesOfAllItsAlerts(t *testing.T) {
	s := newSandbox(t)
	url, requests := startService(t)
	m := message(t, s, `slack_configs: [{api_url: "`+url+`", channel: '{{ range .Alerts }}{{ .Labels.owner }}{{ end }}',
		text: '{{ range .Alerts }}x{{ .Labels.host }} ok{{ if eq .Labels.host "299" }}{{ range $.Alerts }}{{ printf "%999999d" 1 }}{{ end }}{{ end }}{{ end }}'}]`)
	m.Firing = nil
	for i := range 300 {
		labels := model.FromStrings("alertname", "Down", "host", fmt.Sprint(i), "owner", strings.Repeat("#last", i/299))
		m.Firing = append(m.Firing, &plan.Alert{Alert: &pagerstate.Alert{Labels: labels, StartsAt: 1}})
	}
	e, err := s.Expand(t.Context(), m)
	require.NoError(t, err)
	require.Contains(t, e.TemplateError(), "shown only")
	_, err = e.Send(t.Context(), true, plenty)
	require.NoError(t, err)
	require.Contains(t, <-requests, `"channel":"#last"`)
}
