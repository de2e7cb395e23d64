package replay

import (
	"context"
	"fmt"
	"net/http"

	"github.com/harborlight/tidemark/internal/client"
)

// announce has the cluster note a rule that samples deltas, before its points are written.
func (r *Replay) announce(ctx context.Context, rec Member, windows grid) error {
	if !rec.Rule.Expr.MaySample() || windows.last < windows.first {
		return nil
	}
	rule := map[string]any{
		"metric": rec.Rule.Name, "expr": rec.Rule.Expr.String(), "interval_ms": rec.Rule.Expr.SumsOver().Milliseconds(),
		"from_ms": windows.first, "to_ms": windows.last,
	}
	err := client.Retry(ctx, patience, func(error) {}, func() error {
		return r.Cluster.Call(ctx, http.MethodPost, "/api/v1/rules/replayed", rule, new(any))
	})
	if err != nil {
		return fmt.Errorf("rule %s: %w", rec.Rule.Name, err)
	}
	return nil
}
