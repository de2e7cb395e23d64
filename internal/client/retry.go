package client

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

const (
	firstPause, longestPause = 100 * time.Millisecond, 5 * time.Second
	// silenceTimeout ends the attempts sooner while there is no answer at all, which may mean a wrong address.
	silenceTimeout = 2 * time.Minute
	// reportEvery is how often a call that keeps failing says why.
	reportEvery = 10 * time.Second
)

// A Permanent error is one that trying again would not cure.
type Permanent struct{ Err error }

func (p Permanent) Error() string { return p.Err.Error() }
func (p Permanent) Unwrap() error { return p.Err }

// Retry calls try until it succeeds, gets an answer that says that it never will, or has been failing for timeout.
// waiting, unless it is nil, is told now and then why it goes on.
func Retry(ctx context.Context, timeout time.Duration, waiting func(reason error), try func() error) error {
	err := try()
	// The time counts from the first failure, since one attempt may rightly take hours.
	began := time.Now()
	answered, reported := began, began
	for pause := firstPause; err != nil; pause = min(2*pause, longestPause) {
		status := StatusOf(err)
		if status != 0 {
			answered = time.Now()
		}
		final := errors.As(err, new(Permanent)) || (status/100 == 4 && status != http.StatusTooManyRequests)
		if final || time.Since(began) > timeout || time.Since(answered) > silenceTimeout || !clock.Sleep(ctx, pause) {
			break
		}
		if waiting != nil && time.Since(reported) > reportEvery {
			reported = time.Now()
			waiting(err)
		}
		err = try()
	}
	return err
}
