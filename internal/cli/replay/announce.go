package replay

import (
	"context"
	"fmt"
	"net/http"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/model"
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
	// A note needs the scope rules, but a tenant without deltas needs no note.
	if err != nil && (client.StatusOf(err) != http.StatusForbidden || r.mayHaveDeltas(ctx)) {
		return fmt.Errorf("rule %s: %w", rec.Rule.Name, err)
	}
	return nil
}

// mayHaveDeltas counts the records that were sampled from deltas, which may have outlived those.
func (r *Replay) mayHaveDeltas(ctx context.Context) bool {
	var notes struct{ Samplings []any }
	if r.Cluster.Call(ctx, http.MethodGet, "/api/v1/notes", nil, &notes) != nil || len(notes.Samplings) > 0 {
		return true
	}
	var listed struct{ Data []string }
	path := "/api/v1/label/" + model.TemporalityLabel + "/values?start=0&partial_response=false"
	return r.Cluster.Call(ctx, http.MethodGet, path, nil, &listed) != nil || len(listed.Data) > 0
}
