package moving

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
)

// named takes rules like "name = expr", divided by semicolons, and returns the names of those that differ. A name with a
// capital is an alert's.
func named(t *testing.T, text string) (names string) {
	var all []*Rule
	for line := range strings.SplitSeq(text, "; ") {
		name, expr, _ := strings.Cut(line, " = ")
		parsed, err := query.Parse(expr)
		require.NoError(t, err)
		hidden := map[string]bool{"other": true, "a": true}
		all = append(all, &Rule{Name: name, Recording: name == strings.ToLower(name), Expr: parsed, LacksInterval: true, Hidden: hidden})
	}
	Compare(all)
	for _, r := range all {
		if len(r.Differences) > 0 {
			names += r.Name
		}
	}
	return names
}

func TestWhichRulesAreNamed(t *testing.T) {
	assert.Equal(t, "AC", named(t, "A = rate(x[1m:]); B = rate(x[1m:15s]); a = x; C = sum_over_time(a[5m]); D = sum_over_time(x[5m])"))
	assert.Equal(t, "A", named(t, "A = x / other; a = x; B = a"))
}
