package receiver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
)

func withTemplates(t *testing.T, patterns, title string, files map[string]string) *amconfig.Config {
	c, err := amconfig.Parse(amconfig.Document{Templates: files, Config: fmt.Sprintf(`{route: {receiver: a}, templates: [%s],
		receivers: [{name: a, slack_configs: [{api_url: "http://127.0.0.1:1", title: '%s'}]}]}`, patterns, title)})
	require.NoError(t, err)
	return c
}

func TestTheListOfTemplatesDecidesWhichDefinitionCounts(t *testing.T) {
	const refused = ""
	for _, c := range []struct{ patterns, first, second, want string }{
		{"z.tmpl, a.tmpl", "a.tmpl", "z.tmpl", "a.tmpl"},
		{"a.tmpl, z.tmpl", "a.tmpl", "z.tmpl", "z.tmpl"},
		{"'*.tmpl'", "a.tmpl", "z.tmpl", "z.tmpl"},
		{"'*.tmpl', a.tmpl", "a.tmpl", "z.tmpl", "a.tmpl"},
		{"", "a.tmpl", "z.tmpl", "z.tmpl"},
		{"a.tmpl", "a.tmpl", "z-old.tmpl", "a.tmpl"},
		{"/etc/am/z.tmpl, /srv/a.tmpl", "a.tmpl", "z.tmpl", "a.tmpl"},
		{"shared/*.tmpl, local/*.tmpl", "local/a.tmpl", "shared/a.tmpl", "local/a.tmpl"},
		{"/etc/shared/*.tmpl, /etc/local/*.tmpl", "local/a.tmpl", "shared/z.tmpl", "local/a.tmpl"},
		{"shared/*.tmpl, ./*.tmpl", "a.tmpl", "shared/z.tmpl", "a.tmpl"},
		{"../s/*.tmpl, '*.tmpl'", "a.tmpl", "s/z.tmpl", "a.tmpl"},
		{"t/*/*.tmpl", "t/a/z.tmpl", "t/a-b/a.tmpl", "t/a-b/a.tmpl"},
		{"/etc/t/*/*.tmpl", "t/0/z.tmpl", "t/1/a.tmpl", "t/1/a.tmpl"},
		{"t/*/*.tmpl", "a.tmpl", "z.tmpl", refused},
		{"shared/*.tmpl, local/*.tmpl", "a.tmpl", "z.tmpl", refused},
	} {
		files := map[string]string{}
		for _, name := range []string{c.first, c.second} {
			files[name] = `{{ define "duty" }}` + name + `{{ end }}`
		}
		config := withTemplates(t, c.patterns, "", files)
		if c.want == refused {
			assert.Contains(t, flawOf(config), `both define the template "duty"`)
			continue
		}
		assert.Empty(t, flawOf(config), c)
		templates, err := parseTemplates(config, "")
		require.NoError(t, err)
		got, err := templates.ExecuteTextString(`{{ template "duty" }}`, nil)
		require.NoError(t, err)
		assert.Equal(t, c.want, got, c)
	}
}

func TestACallOfAnUndefinedTemplateIsFoundInAnyBranch(t *testing.T) {
	files := map[string]string{"a.tmpl": `{{ define "good" }}{{ template "__subject" . }}{{ if false }}{{ template "good" }}{{ end }}{{ end }}
		{{ define "bad" }}{{ range .Alerts.Resolved }}{{ template "lost" }}{{ end }}{{ end }}`}
	for title, isFlawed := range map[string]bool{
		`{{ template "good" . }}`: false,
		`{{ define "own" }}{{ if false }}{{ template "own" }}{{ end }}{{ end }}{{ template "own" }}`: false,
		`{{ template "lost" . }}`: true,
		`{{ template "bad" . }}`:  true,
		`{{ if eq .Status "firing" }}x{{ else }}{{ with .Status }}{{ template "lost" }}{{ end }}{{ end }}`: true,
	} {
		flaw := flawOf(withTemplates(t, "'*.tmpl'", title, files))
		if assert.Equal(t, isFlawed, flaw != "", "%s: %s", title, flaw); isFlawed {
			assert.Contains(t, flaw, `template "lost" not defined`)
		}
	}
}
