package receiver

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/alertmanager/config"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/notify/pager/plan"
)

func TestARedirectThatKeepsTheBodyIsFollowed(t *testing.T) {
	s := newSandbox(t)
	url, requests := startService(t)
	for _, status := range []int{http.StatusTemporaryRedirect, http.StatusPermanentRedirect} {
		moved := httptest.NewServer(http.RedirectHandler(url+"/new", status))
		defer moved.Close()
		_, err := send(t, s, `webhook_configs: [{url: "`+moved.URL+`"}]`, true)
		require.NoError(t, err)
		require.Regexp(t, `^/new .*"alertname":"Down"`, <-requests)

		_, err = send(t, s, `webhook_configs: [{url: "`+moved.URL+`", http_config: {follow_redirects: false}}]`, true)
		require.ErrorContains(t, err, fmt.Sprint(status))
	}
}

func TestEveryIntegrationHearsItsReceiversRetryAfter(t *testing.T) {
	busy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "20")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	defer busy.Close()
	settings := map[string]string{
		"discord":    "webhook_url: URL",
		"incidentio": "url: URL, alert_source_token: k",
		"jira":       "api_url: URL, project: p, issue_type: i",
		"mattermost": "webhook_url: URL",
		"msteams":    "webhook_url: URL",
		"msteamsv2":  "webhook_url: URL",
		"opsgenie":   "api_url: URL, api_key: k",
		"pagerduty":  "url: URL, routing_key: k",
		"rocketchat": "api_url: URL, token: k, token_id: k",
		"slack":      "api_url: URL",
		"telegram":   "api_url: URL, bot_token: k, chat_id: 1",
		"victorops":  "api_url: URL, api_key: k, routing_key: k",
		"webex":      "api_url: URL, room_id: r, http_config: {authorization: {credentials: k}}",
		"webhook":    "url: URL",
		"wechat":     "api_url: URL, api_secret: k, corp_id: c",
	}
	s := newSandbox(t)
	for field := range reflect.TypeFor[config.Receiver]().Fields() {
		kind, _, isIntegration := strings.Cut(field.Tag.Get("yaml"), "_configs")
		switch {
		case !isIntegration, kind == "email", kind == "sns":
		case kind == "pushover": // Its address is fixed, so nothing is sent.
			m := message(t, s, "pushover_configs: [{user_key: k, token: k}]")
			built, err := build(m.Integration.Settings, "", expansion{}, new(cutListener), refuseToDial)
			require.NoError(t, err)
			require.NotNil(t, httpClientIn(reflect.ValueOf(built)))
		default:
			require.Contains(t, settings, kind)
			written := strings.ReplaceAll(settings[kind], "URL", `"`+busy.URL+`"`)
			_, err := send(t, s, kind+"_configs: [{"+written+"}]", true)
			asked, ok := errors.AsType[*BusyError](err)
			require.True(t, ok, "%s: %v", kind, err)
			require.Equal(t, 20*time.Second, asked.RetryAfter, kind)
			require.NotErrorIs(t, err, plan.ErrRefused, "%s would be sent shorter messages at once", kind)
		}
	}
}
