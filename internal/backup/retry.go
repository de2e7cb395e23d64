package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock"
)

// retryTimeout is how long a step is tried again, while a node fails over or refuses for load.
const retryTimeout = 5 * time.Minute

// A permanentError is one that a retry would not cure.
type permanentError struct{ error }

// send makes a change that is safe to repeat, until the cluster takes it.
func send(ctx context.Context, to client.Cluster, method, path string, body []byte, headers ...string) error {
	return retry(ctx, func(int) error {
		if _, err := to.Send(ctx, method, path, body, headers...); err != nil {
			return fmt.Errorf("%s %s: %w", method, path, err)
		}
		return nil
	})
}

// get asks until the cluster answers.
func get(ctx context.Context, from client.Cluster, path string, answer any) error {
	return retry(ctx, func(int) error { return from.Get(ctx, path, answer) })
}

func retry(ctx context.Context, try func(attempt int) error) error {
	for attempt, began := 0, time.Now(); ; attempt++ {
		err := try(attempt)
		if err == nil || errors.As(err, new(permanentError)) || client.StatusOf(err)/100 == 4 || time.Since(began) > retryTimeout {
			return err
		}
		if !clock.Sleep(ctx, min(time.Duration(attempt)*100*time.Millisecond, 2*time.Second)) {
			return err
		}
	}
}
