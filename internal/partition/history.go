package partition

import (
	"context"

	"github.com/harborlight/tidemark/internal/partition/history"
)

// History returns the events of the tenants whose first partition this is. Callers must only read it.
func (r *Replica) History() *history.Store { return &r.history }

// ProposeHistory proposes an entry for history.Store.Apply, and waits until it is applied.
func (r *Replica) ProposeHistory(ctx context.Context, entry []byte) error {
	_, err := r.proposeAndWait(ctx, append(newEntry(kindHistory, len(entry)), entry...))
	return err
}
