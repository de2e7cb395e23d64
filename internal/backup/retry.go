package backup

import (
	"context"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/client"
)

// retryTimeout is how long a step is tried again, while a node fails over or refuses for load.
const retryTimeout = 5 * time.Minute

// send makes a change that is safe to repeat, until the cluster takes it.
func send(ctx context.Context, to client.Cluster, method, path string, body []byte) error {
	return retry(ctx, func() error {
		if _, err := to.Send(ctx, method, path, body); err != nil {
			return fmt.Errorf("%s %s: %w", method, path, err)
		}
		return nil
	})
}

// get asks until the cluster answers.
func get(ctx context.Context, from client.Cluster, path string, answer any) error {
	return retry(ctx, func() error { return from.Get(ctx, path, answer) })
}

func retry(ctx context.Context, try func() error) error {
	return client.Retry(ctx, retryTimeout, nil, try)
}
