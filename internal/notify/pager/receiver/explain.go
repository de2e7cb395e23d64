package receiver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/harborlight/tidemark/internal/notify/pager/plan"
)

var (
	// badStatus finds the status in an integration's error. What follows is the answer's body, which may echo the request.
	badStatus = regexp.MustCompile(`(?:status code|cannot fetch token):? (\d{3})|^telegram: .* \((\d{3})\)$`)
	// slackCode finds a word of Slack's, such as channel_not_found.
	slackCode = regexp.MustCompile(`from Slack: [a-z_]{1,40}$`)
	// refusedMail does the same for SMTP.
	refusedMail = regexp.MustCompile(`^[\w *.:]+: \d{3}\b`)
)

// ErrUnanswered is matched by the error of an attempt that the receiver has neither taken nor refused.
var ErrUnanswered = errors.New("the receiver gave no answer")

type unanswered struct{ error }

func (u unanswered) Is(target error) bool {
	return target == ErrUnanswered || errors.Is(u.error, target)
}

// A refusal is a failure that another message might not meet.
type refusal struct{ error }

func (refusal) Is(target error) bool { return target == plan.ErrRefused }

// explain words a failure for the tenant.
func (e Expanded) explain(ctx context.Context, err error, f *firewall) error {
	connection := f.lastFailure()
	status := badStatus.FindStringSubmatch(err.Error())
	mail := refusedMail.FindString(err.Error())
	switch {
	case errors.Is(connection, ErrWithdrawn):
		return ErrWithdrawn
	case status != nil:
		code, _ := strconv.Atoi(status[1] + status[2]) // It is three digits.
		err := fmt.Errorf("the receiver answered %d %s", code, http.StatusText(code))
		if code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable {
			return err
		}
		return refusal{err}
	case mail != "":
		return refusal{fmt.Errorf("the mail server refused: %s", mail)}
	case ctx.Err() != nil:
		return unanswered{fmt.Errorf("the receiver did not answer within %v", time.Since(f.began).Round(time.Second))}
	case errors.Is(connection, syscall.ECONNRESET):
		return unanswered{refusal{errors.New("the receiver hung up")}}
	case connection != nil:
		return unanswered{fmt.Errorf("cannot reach the receiver: %w", connection)}
	case slackCode.MatchString(err.Error()):
		return refusal{errors.New("an error " + e.message.Config.Secrets.Hide(slackCode.FindString(err.Error())))}
	case f.read.Load() > 0 && e.message.Integration.Kind != "email" && !errors.As(err, new(*url.Error)):
		return refusal{errors.New("the receiver's answer does not say that it took the notification")}
	}
	return unanswered{refusal{errors.New(validText(e.message.Config.Secrets.Hide(err.Error())))}}
}
