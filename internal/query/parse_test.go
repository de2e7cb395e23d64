package query_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
)

func TestDottedNamesChangeTheMeaningOfNoPlainQuery(t *testing.T) {
	for text, want := range map[string]string{
		"x > bool.5": "x > bool 0.5", "x atan2.5": "x atan2 0.5", "x offset.5": "x offset 500ms",
		"x > bool.five": "x > bool.five", "cpu.5 > bool.5 < BOOL.5": "cpu.5 > bool 0.5 < bool 0.5",
	} {
		expr, err := query.Parse(text)
		require.NoError(t, err, text)
		require.Equal(t, want, expr.String())
	}
}
