package moving

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/rules"
)

func TestWhatIsSaidOfVmalertsGroups(t *testing.T) {
	for text, want := range map[string]string{
		`{rules: [{alert: A, expr: up % 2}]}`:                                             `^$`,
		`{partial_response_strategy: warn, rules: [{alert: A, expr: up}]}`:                `^$`,
		`{concurrency: 2, rules: [{record: a, expr: up}]}`:                                `^$`,
		`{concurrency: 2, labels: {alertgroup: g}, rules: [{alert: A, expr: up}]}`:        `^$`,
		`{concurrency: 2, rules: [{alert: A, expr: up, labels: {alertgroup: g}}]}`:        `^$`,
		`{concurrency: 2, rules: [{alert: A, expr: up}]}`:                                 `^its alerts .* alertgroup`,
		`{rules: [{record: a, expr: 'up{job="%{JOB}"}', labels: {job: "%{JOB}"}}]}`:       `^%\{JOB\} stays [^\n]*$`,
		`{rules: [{alert: A, expr: up, annotations: {runbook: "https://%{WIKI}/down"}}]}`: `^%\{WIKI\} stays .*\nits alerts`,
	} {
		var g rules.Definition
		require.NoError(t, yaml.Unmarshal([]byte(text), &g))
		assert.Regexp(t, want, strings.Join(FromVmalert(text, g), "\n"), text)
	}
}
