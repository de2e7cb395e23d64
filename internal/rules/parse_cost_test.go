package rules

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// A node that takes over a lost zone's partitions parses thousands of such groups.
func BenchmarkParse(b *testing.B) {
	text := []byte("name: g\ninterval: 30s\nrules:\n")
	for i := range 13 {
		expr := []string{
			`absent_over_time(up{host="search-0-13244"}[45s])`,
			`count(max by (host) (last_over_time(up{service="search-0"}[45s]))) < 3`,
			`sum(rate(requests_total{code="500",service="a"}[5m])) / sum(rate(requests_total{service="a"}[5m])) > 0.25`,
		}[i%3]
		text = fmt.Appendf(text, "- alert: A%d\n  expr: '%s'\n  labels:\n    severity: page\n", i, expr)
		text = append(text, "  annotations:\n    summary: 'The value is {{ $value }}.'\n"...)
	}
	b.ReportAllocs()
	for b.Loop() {
		_, err := Parse(text)
		require.NoError(b, err)
	}
}
