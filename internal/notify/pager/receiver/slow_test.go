package receiver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReceiverMayTakeLongerThanTheShortestTimeout(t *testing.T) {
	t.Parallel()
	slow := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(16 * time.Second) }))
	defer slow.Close()
	_, err := send(t, newSandbox(t), `webhook_configs: [{url: "`+slow.URL+`"}]`, true)
	require.NoError(t, err)
}

func TestOnlyAnAttemptWithoutAnAnswerCountsAsUnanswered(t *testing.T) {
	s := newSandbox(t)
	url, _ := startService(t)
	_, err := send(t, s, `webhook_configs: [{url: "`+url+`/s3cret/echo"}]`, true)
	require.NotErrorIs(t, err, ErrUnanswered)

	address, _ := startMailServer(t, true)
	e, err := s.Expand(t.Context(), message(t, s, `email_configs: [{smarthost: "`+address+`", from: a@example.com, to: b@example.com}]`))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = e.Send(ctx, true, plenty)
	require.ErrorIs(t, err, ErrUnanswered)
}

func TestAnAttemptSendsNothingOnceItsNodeMayNotNotify(t *testing.T) {
	s := newSandbox(t)
	url, requests := startService(t)
	address, mails := startMailServer(t, false)
	for _, integration := range []string{
		`webhook_configs: [{url: "` + url + `"}]`,
		`email_configs: [{smarthost: "` + address + `", from: a@example.com, to: b@example.com, require_tls: false}]`,
	} {
		m := message(t, s, integration)
		m.MaySend = func() bool { return false }
		e, err := s.Expand(t.Context(), m)
		require.NoError(t, err)
		_, err = e.Send(t.Context(), true, plenty)
		require.ErrorIs(t, err, ErrWithdrawn)
	}
	require.Empty(t, requests)
	require.Empty(t, mails)
}
