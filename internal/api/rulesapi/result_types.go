package rulesapi

import (
	"fmt"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
)

// checkResultTypes refuses a rule that would fail at every evaluation. rules.Parse must take one, since the other
// rules of a stored group go on running.
func checkResultTypes(g *rules.Group) error {
	for i, r := range g.Rules {
		expr, err := query.Parse(r.Expr.String())
		if err != nil {
			return err
		}
		if t := expr.Type(); t != parser.ValueTypeVector && t != parser.ValueTypeScalar {
			return fmt.Errorf("rule %d (%s): its expression gives a %s, and a rule needs an instant vector or a scalar",
				i+1, r.Name, parser.DocumentedType(t))
		}
	}
	return nil
}
