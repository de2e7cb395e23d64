package receiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The machine's clock is an hour behind the cluster's time, or right.
func TestAResolutionHasItsTrueEndWhateverTheMachinesClockShows(t *testing.T) {
	s := newSandbox(t)
	url, requests := startService(t)
	for _, ahead := range []time.Duration{time.Hour, -time.Second} {
		end := time.Now().Add(ahead).Truncate(time.Millisecond).UTC()
		for settings, want := range map[string][]string{
			"": {`"alerts":[{"status":"resolved"`, `"endsAt":"` + end.Format(time.RFC3339Nano)},
			", payload: {text: '{{ range .Alerts }}{{ .Status }} {{ .EndsAt }}{{ end }}'}": {"resolved " + end.Format(time.DateTime)},
		} {
			m := message(t, s, "webhook_configs: [{url: '"+url+"'"+settings+"}]")
			m.Firing, m.Resolved = nil, m.Firing
			m.Resolved[0].EndsAt = end.UnixMilli()
			e, err := s.Expand(t.Context(), m)
			require.NoError(t, err)
			_, err = e.Send(t.Context(), true, plenty)
			require.NoError(t, err)
			request := <-requests
			for _, text := range want {
				require.Contains(t, request, text)
			}
		}
	}
}
