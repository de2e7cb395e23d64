package rules

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatTheLastReleaseCannotParseIsValidButRefusedDuringAnUpgrade(t *testing.T) {
	routes := "name: routes\nrules:\n"
	for i := range 50 {
		routes += fmt.Sprintf(`- {alert: A, expr: 'e{path=~"/[^/]+/r%d/[^/]+"} / r{path=~"/[^/]+/r%[1]d/[^/]+"}'}`+"\n", i)
	}
	for _, text := range []string{
		routes,
		"{name: vmalert, rules: [{alert: A, expr: up, debug: true, update_entries_limit: 5}]}",
		"{name: thanos, partial_response_strategy: warn}",
		"{name: vmalert, type: prometheus, concurrency: 2, eval_delay: 30s, eval_alignment: false, debug: true}",
	} {
		_, err := Parse([]byte(text))
		require.NoError(t, err)
		require.ErrorContains(t, CheckForV8([]byte(text)), "must be finalized")
	}
	require.NoError(t, CheckForV8([]byte("{name: plain, rules: [{alert: A, expr: up}]}")))
}
