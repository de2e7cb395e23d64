package server

import (
	"context"
	"os"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

// shareShelfEvery is how long the catalog's replica may hold texts of rules that the node has on its shelf.
const shareShelfEvery = 20 * time.Second

func (n *node) newShelf() *catalog.Shelf {
	return catalog.NewShelf(n.self.ID, func(err error) {
		n.cfg.Logger.Error("stopping; check the disk, and start the node again", "error", err)
		os.Exit(1)
	})
}

// shelveRules takes the texts of rules out of memory where no change of the catalog does: after a start, and in the replica.
func (n *node) shelveRules(replica *catalog.Replica) func(context.Context) error {
	return func(ctx context.Context) error {
		for clock.Sleep(ctx, shareShelfEvery) {
			if n.catalog.RulesVersion() > 0 {
				_ = n.saveCatalogUpTo(0) // That is the process's first save, or none. It is tried again.
			}
			n.saved.shelf.Share(replica)
		}
		return nil
	}
}
