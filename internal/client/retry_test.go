package client

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

func TestRetryGoesOnForAsLongAsTheFailureMayPass(t *testing.T) {
	const timeout = 10 * time.Minute
	for failure, want := range map[error]time.Duration{
		&Refusal{Status: http.StatusServiceUnavailable}: timeout,
		&Refusal{Status: http.StatusTooManyRequests}:    timeout,
		&Refusal{Status: http.StatusBadRequest}:         0,
		Permanent{errors.New("the disk is full")}:       0,
		io.ErrUnexpectedEOF:                             silenceTimeout,
	} {
		bubble.Test(t, func(t *testing.T) {
			var failedAt time.Time
			err := Retry(t.Context(), timeout, nil, func() error {
				if failedAt.IsZero() {
					time.Sleep(time.Hour) // As the copy of a large partition may take, before its node fails.
					failedAt = time.Now()
				}
				return failure
			})
			require.Equal(t, failure, err)
			require.InDelta(t, want, time.Since(failedAt), float64(longestPause), "%v", failure)
		})
	}
}
