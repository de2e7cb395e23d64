package rules

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhichWindowsHaveExpired(t *testing.T) {
	const minute, day = 60_000, 86_400_000
	expiry := Expiry{Before: 100 * day, OnTime: 115 * day}
	for _, c := range []struct {
		expr    string
		window  int64
		expired bool
	}{
		{"absent(up)", 100*day + minute, true},
		{"absent(up)", 100*day + 6*minute, false},
		{"count_over_time(up[1h]) < 10", 100*day + 30*minute, true},
		{"up offset 30d", 114 * day, false},
		{"vector(1)", 90 * day, false},
	} {
		g, err := Parse([]byte("{name: g, rules: [{alert: A, expr: '" + c.expr + "'}]}"))
		require.NoError(t, err)
		require.Equal(t, c.expired, expiry.covers(g.Rules[0], c.window), "%s at %d", c.expr, c.window)
	}
}
