package plan

import (
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
)

func TestAGuardLeavesOutOnlyASideThatCannotFail(t *testing.T) {
	const mayFail = `b * on (k) c`
	for text, want := range map[string][]string{
		`rate(a[1h]) > 1 and rate(a[5m]) > 1`:             {`rate(a[5m]) > 1`, `rate(a[1h]) > 1`},
		`(a and on (k) b) or (c and d)`:                   {`a or c`, `b or d`},
		`a and b and c`:                                   {`a`, `c`},
		`a and sum by (k) (b) / on (k) sum by (k) (c)`:    {`a`, `sum by (k) (b) / on (k) sum by (k) (c)`},
		`a and ` + mayFail:                                {mayFail},
		`a and b * ignoring (k) c`:                        {`b * ignoring (k) c`},
		`a and sum by (k, l) (b) / on (k) sum by (k) (c)`: {`sum by (k, l) (b) / on (k) sum by (k) (c)`},
		`a and rate({k="1"}[5m])`:                         {`rate({k="1"}[5m])`},
		`a and label_replace(b, "k", "", "l", "")`:        {`label_replace(b, "k", "", "l", "")`},
		mayFail + ` and ` + mayFail:                       nil,
		`a unless b`:                                      nil,
		`a or b`:                                          nil,
		`absent(a and b)`:                                 nil,
	} {
		expr, err := parser.NewParser(parser.Options{}).ParseExpr(text)
		require.NoError(t, err)
		require.Len(t, Guards(expr), len(want), text)
		for i, guard := range want {
			require.Equal(t, guard, guardOf(expr, i == 0, 8).String(), text)
		}
	}
}
