package rules

import (
	"context"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model/link"
)

var ordinaryTemplates = []string{
	`plain {text}`,
	`{{ $labels.host }} is at {{ $value }}{{ $labels.missing }}`,
	`{ {{- $value -}} }`,
	`{{ printf "*%.1f%%*" $value }} {{ printf "%.1f%% 5000 GB" $value }} {{ printf "%*.*f" 8 2 $value }}`,
	`{{ range 20 }}{{ reReplaceAll "^(\\d{1,3}(\\.\\d{1,3}){3}):9100$" "$1" "10.0.0.1:9100" }}{{ end }}`,
	`{{ $value | humanizePercentage }} {{ printf "%6.2f %q" $value .Labels.host | toUpper }} {{ $labels }}`,
	`{{ if gt $value 2.0 }}high{{ else if eq $labels.host "h0" "h9" }}"mine"{{ else }}low{{ end }}`,
	`{{ range $i, $s := query "load" | sortByLabel "host" }}{{ if $i }}, {{ end }}{{ $s | label "host" }}={{ .Value }}{{ end }}`,
	`{{ with query "load" }}{{ (. | first).Labels.host }}{{ end }}{{/* a comment */}}`,
	`{{ define "t" }}<{{ .arg0 }}>{{ end }}{{ template "t" (args $value) }}{{ block "b" . }}{{ .Value }}{{ end }}`,
	`{{ $n := 0 }}{{ range 5 }}{{ if eq . 3 }}{{ break }}{{ end }}{{ $n = . }}{{ end }}{{ $n }}`,
	`{{ reReplaceAll "h(.)" "host-$1" $labels.host }} {{ match "^h" $labels.host }} {{ index $labels "host" }}`,
	`{{ ($value | toTime).Year }} {{ (toTime 1e9).Format "2006" }} {{ and 0 (first nil) }} {{ (args).none }} {{ $externalURL }}`,
}

func expandBoth(text string) (ours string, stock func() (string, error), err error) {
	f, err := compileField("f", text)
	if err != nil {
		return "", nil, err
	}
	store := &cannedStore{vector: hosts(3)}
	external := &url.URL{Scheme: "http", Host: "tidemark"}
	s := hosts(1)[0]
	ours, err = (&expander{store: store, external: External{Site: link.Site{URL: external.String()}}, at: 1000}).run(context.Background(), f, s, 0)
	data := template.AlertTemplateData(s.Metric.Map(), nil, external.String(), s)
	query := func(context.Context, string, time.Time) (promql.Vector, error) { return store.vector, nil }
	return ours, template.NewTemplateExpander(context.Background(), preamble+text, "f", data, 1000, query, external, nil).Expand, err
}

func TestTemplatesMeanWhatTheyDoInPrometheus(t *testing.T) {
	for _, text := range ordinaryTemplates {
		ours, stock, err := expandBoth(text)
		require.NoError(t, err, text)
		want, err := stock()
		require.NoError(t, err, text)
		require.Equal(t, want, ours, text)
	}
}

func TestTemplatesAreBounded(t *testing.T) {
	for _, text := range []string{
		`{{ range 1000000000000 }}{{ end }}`,
		`{{ range 100000 }}{{ range 100000 }}{{ continue }}{{ end }}{{ end }}`,
		`{{ define "a" }}{{ template "a" }}{{ template "a" }}{{ end }}{{ template "a" }}`,
		`{{ $s := "ab" }}{{ range 60 }}{{ $s = print $s $s }}{{ end }}`,
		`{{ $m := args 1 }}{{ range 60 }}{{ $m = args $m $m }}{{ end }}{{ $m }}`,
		`{{ range 5000 }}` + strings.Repeat("x", 10_000) + `{{ end }}`,
		`{{ len (` + strings.Repeat(`js (`, 60) + `"\\"` + strings.Repeat(`)`, 61) + ` }}`,
		`{{ printf "` + strings.Repeat("%1000000[1]d", 1000) + `" 1 }}`,
		`{{ printf "%*d" 1000000 1 }}`,
		`{{ printf "%5%%9999d" 1 }}`,
		`{{ printf "%[x]%%9999d" 1 }}`,
		`{{ $s := printf "%999d" 1 }}{{ $s = print $s $s $s $s $s $s $s $s $s $s $s $s $s $s $s $s }}{{ reReplaceAll "" $s $s }}`,
		`{{ range 4000 }}{{ match "(a?){1000}" "b" }}{{ end }}`,
		`{{ range 2000 }}{{ $_ := query "load" }}{{ end }}`,
	} {
		_, _, err := expandBoth(text)
		require.ErrorIs(t, err, errTemplateLimit, text)
	}
}

func FuzzTemplate(f *testing.F) {
	for _, text := range ordinaryTemplates {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		ours, stock, err := expandBoth(text)
		if err != nil || strings.Contains(text, "query") {
			return
		}
		// Addresses differ from run to run.
		if want, err := stock(); err == nil && !strings.Contains(text, "%") && !strings.Contains(want, "0x") {
			require.Equal(t, want, ours)
		}
	})
}

func TestALabelThatPrintsTheValueIsToldFromOneThatChoosesByIt(t *testing.T) {
	for text, want := range map[string]bool{
		`{{ $value }}`:                                                               true,
		`at {{ .Value | humanize }}`:                                                 true,
		`{{ $v := $value }}{{ $v }}`:                                                 true,
		`{{ if $labels.host }}{{ else }}{{ now }}{{ end }}`:                          true,
		`{{ with query "up" }}{{ . | first | value }}{{ end }}`:                      true,
		`$value of {{ $labels.value | toUpper }}`:                                    false,
		`{{ if gt $value 90.0 }}critical{{ else if gt $value 1.0 }}warning{{ end }}`: false,
	} {
		f, err := compileField("f", text)
		require.NoError(t, err)
		require.Equal(t, want, f.printsValue, text)
	}
}

func TestLinksOpenTheTenantsExpressionAtTheWindow(t *testing.T) {
	e := &expander{at: 1500, external: External{
		Site:   link.Site{URL: "https://example.com/tidemark/", Tenant: "acme"},
		Labels: map[string]string{"region": "eu"},
	}}
	const graph = "https://example.com/tidemark/?end=2&query=up+%3D%3D+0&tenant=acme"
	for text, want := range map[string]string{
		`{{ graphLink "up == 0" }}`:                   graph,
		`{{ $externalURL }}{{ graphLink "up == 0" }}`: graph,
		`{{ tableLink "up == 0" }}`:                   graph + "&view=table",
		`{{ $externalLabels.region }}`:                "eu",
	} {
		f, err := compileField("f", text)
		require.NoError(t, err)
		require.Equal(t, want, e.expandAnnotation(t.Context(), f, hosts(1)[0]))
		require.NotContains(t, e.expandLabel(t.Context(), f, hosts(1)[0]), "end=")
	}
}
