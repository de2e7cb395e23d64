package client

import (
	"context"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/lab/verify/world"
)

// PutRules sends every group of a world's rules, each with the given rules added at its end.
func (n *Nodes) PutRules(ctx context.Context, w *world.World, more string) error {
	const atOnce = 32
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for i, rack := range w.Racks {
		if !rack.Ruled {
			continue
		}
		calls.Go(func() error {
			for _, group := range w.RuleGroups(i) {
				if _, err := n.Insist(ctx, http.MethodPost, "/prometheus/config/v1/rules/verify", w.Tenants[rack.Tenant].Name, []byte(group+more)); err != nil {
					return fmt.Errorf("loading the rules: %w", err)
				}
			}
			return nil
		})
	}
	return calls.Wait()
}
