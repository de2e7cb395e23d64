package rules

import (
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
)

func TestEveryFunctionPassesOnTheLackOfItsSubject(t *testing.T) {
	examples := map[parser.ValueType]string{
		parser.ValueTypeScalar: "1", parser.ValueTypeString: `"a"`, parser.ValueTypeVector: `{a="b"}`, parser.ValueTypeMatrix: `{a="b"}[1m]`,
	}
	for name, function := range parser.Functions {
		var args []string
		for _, kind := range function.ArgTypes {
			args = append(args, examples[kind])
		}
		call := name + "(" + strings.Join(args, ", ") + ")"
		if !strings.Contains(call, "{") {
			continue
		}
		_, isStated := absent.ofSubject(name)
		assert.True(t, isStated, "ofSubject lacks %s", name)
		expr, err := query.Parse(call)
		require.NoError(t, err, call)
		f := lackFinder{graph: &Graph{}}
		f.walk(expr, presence, dependence{})
		assert.True(t, slices.ContainsFunc(f.found, func(d dependence) bool { return d.selector == `{a="b"}` }), call)
	}
}
