package receiver

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAMessageThatIsTooLongNamesItsAlertAndIsKnownToBeCut(t *testing.T) {
	s := newSandbox(t)
	const telegram = `telegram_configs: [{api_url: URL, bot_token: k, chat_id: 1, message: TEXT}]`
	for _, c := range []struct {
		integration, padding string
		cut                  bool
	}{
		{telegram, `{{ printf "%04000d" 0 }}`, false},
		{telegram, `<a href="http://a/{{ printf "%05000d" 0 }}">link</a>`, false},
		{telegram, `{{ printf "%05000d" 0 }}`, true},
		{telegram, `<a href="http://a/{{ printf "%040000d" 0 }}">link</a>`, true},
		{`discord_configs: [{webhook_url: URL, message: TEXT}]`, `0`, false},
		{`discord_configs: [{webhook_url: URL, message: TEXT}]`, `{{ printf "%05000d" 0 }}`, true},
	} {
		sent := make(chan string, 1)
		service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			sent <- string(body)
			_, _ = io.WriteString(w, `{"ok": true, "result": {"message_id": 1, "chat": {"id": 1}}}`)
		}))
		defer service.Close()
		text := strconv.Quote("<b>Alert {{ .CommonLabels.alertname }}</b> " + c.padding)
		e, err := s.Expand(t.Context(), message(t, s, strings.NewReplacer("URL", strconv.Quote(service.URL), "TEXT", text).Replace(c.integration)))
		require.NoError(t, err)
		receipt, err := e.Send(t.Context(), true, plenty)
		require.NoError(t, err)
		body := <-sent
		assert.Contains(t, body, "Alert Down", c)
		assert.Equal(t, c.cut, receipt.Cut, c)
		assert.Equal(t, c.integration == telegram && !c.cut, strings.Contains(body, `"parse_mode":"HTML"`), c)
	}
}
