package intake

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func withLazyTimeout(parent context.Context, timeout time.Duration) *lazyTimeout {
	c := new(lazyTimeout)
	c.start(parent, timeout)
	return c
}

func TestALazyTimeoutEndsWhetherOrNotItIsWatched(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		parent, cancel := context.WithCancel(t.Context())
		unwatched, watched := withLazyTimeout(parent, time.Second), withLazyTimeout(parent, time.Second)
		patient, released := withLazyTimeout(parent, time.Hour), withLazyTimeout(parent, time.Hour)
		child, cancelChild := context.WithCancel(watched)
		defer cancelChild()
		require.NoError(t, unwatched.Err())
		<-child.Done()
		require.Equal(t, time.Second, time.Since(began))
		require.ErrorIs(t, unwatched.Err(), context.DeadlineExceeded)
		require.ErrorIs(t, context.Cause(watched), context.DeadlineExceeded)

		released.release()
		require.ErrorIs(t, released.Err(), context.Canceled)
		<-released.Done()

		require.NoError(t, patient.Err())
		cancel()
		require.ErrorIs(t, patient.Err(), context.Canceled)
	})
}
