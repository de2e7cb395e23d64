package receiver

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/scheduler"
)

func TestMain(m *testing.M) {
	ServeSandbox()
	m.Run()
}

func newSandbox(t testing.TB) *Sandbox {
	s := NewSandbox(scheduler.New(clock.System(), scheduler.Idle(4), func() int64 { return 1 << 30 }), 1, 64<<20, func(int64) {})
	t.Cleanup(s.Close)
	return s
}

func document(t testing.TB, integration string) []byte {
	posted, err := amconfig.Document{
		Config:    "{route: {receiver: a, labels: {who: 'db-{{ .Status }}'}}, receivers: [{name: a, " + integration + "}]}",
		Templates: map[string]string{"t": `{{ define "mine" }}{{ .CommonLabels.alertname }} for {{ routeLabels "who" }}{{ end }}`},
	}.YAML()
	require.NoError(t, err)
	return posted
}

// message returns the first notification about an alert called Down.
func message(t testing.TB, s *Sandbox, integration string) Message {
	accepted, err := s.Accept(t.Context(), "t", document(t, integration), nil)
	require.NoError(t, err)
	d, err := amconfig.Decode(accepted.Encoded)
	require.NoError(t, err)
	c, err := amconfig.Parse(d)
	require.NoError(t, err)
	state := &pagerstate.Tenant{Alerts: []*pagerstate.Alert{{
		Labels: model.FromStrings("alertname", "Down", "service.name", "<db>{{ 6 }}"), StartsAt: 1, EndsAt: 1e6,
	}}}
	p, err := plan.New(c, 0).Plan(t.Context(), state, 1e5, 1<<30, func(uint64) bool { return false })
	require.NoError(t, err)
	return Message{Notification: p.Notifications[0], Tenant: "t", Config: c, Stored: accepted.Encoded, ExternalURL: "http://tidemark"}
}

func plenty(int64) bool { return true }

func send(t *testing.T, s *Sandbox, integration string, allowPrivate bool) (Expanded, error) {
	e, err := s.Expand(t.Context(), message(t, s, integration))
	require.NoError(t, err)
	_, err = e.Send(t.Context(), allowPrivate, plenty)
	return e, err
}

// startService returns the URL of a server that passes on each request, as its path, credential and body.
func startService(t *testing.T) (string, chan string) {
	requests := make(chan string, 16)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch r.URL.Path {
		case "/s3cret/echo":
			http.Error(w, r.URL.Path+r.Header.Get("Authorization"), http.StatusForbidden)
		case "/endless":
			w.WriteHeader(http.StatusInternalServerError)
			for err := error(nil); err == nil; {
				_, err = w.Write(make([]byte, 4096))
			}
		default:
			requests <- fmt.Sprint(r.URL.Path, " ", r.Header.Get("Authorization"), " ", string(body))
			_, _ = io.WriteString(w, "ok")
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, requests
}

// startMailServer returns the address of a server that passes on each mail. If it is silent, it never greets.
func startMailServer(t *testing.T, silent bool) (string, chan string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	mails := make(chan string, 1)
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		if !silent {
			fmt.Fprint(conn, "220 hello\r\n")
		}
		var mail string
		for lines, inData := bufio.NewScanner(conn), false; lines.Scan(); {
			switch line := lines.Text(); {
			case line == "DATA":
				inData = true
				fmt.Fprint(conn, "354 go on\r\n")
			case line == ".":
				inData = false
				mails <- strings.ReplaceAll(mail, "=\n", "")
				fallthrough
			case !inData:
				fmt.Fprint(conn, "250 ok\r\n")
			default:
				mail += line + "\n"
			}
		}
	}()
	return listener.Addr().String(), mails
}

func TestEachIntegrationSendsWhatItsServiceExpects(t *testing.T) {
	s := newSandbox(t)
	url, requests := startService(t)
	for integration, want := range map[string][]string{
		`webhook_configs: [{url: "URL/{{ .Status }}"}]`:                                      {"/firing ", `"groupKey":"{tenant=\"t\"}/{}:{}"`, `"who":"db-firing"`, `"externalURL":"http://tidemark"`},
		`webhook_configs: [{url: "URL", payload: {"{{ .Status }}": ["{{ len .Alerts }}"]}}]`: {`{"firing":[1]}`},
		`pagerduty_configs: [{url: "URL/pd", routing_key: key}]`:                             {"/pd ", `"routing_key":"key"`, `"event_action":"trigger"`, `"summary":"[FIRING:1]  (Down`, "{{ 6 }}"},
		`opsgenie_configs: [{api_url: "URL", api_key: key}]`:                                 {"/v2/alerts GenieKey key", `"message":"[FIRING:1]`},
		`slack_configs: [{api_url: "URL/hook", text: '{{ template "mine" . }}'}]`:            {"/hook ", `"text":"Down for db-firing"`},
	} {
		e, err := send(t, s, strings.ReplaceAll(integration, "URL", url), true)
		require.NoError(t, err, integration)
		require.Empty(t, e.TemplateError())
		request := <-requests
		for _, part := range want {
			require.Contains(t, request, part)
		}
	}
	address, mails := startMailServer(t, false)
	_, err := send(t, s, `email_configs: [{smarthost: "`+address+`", from: a@example.com, to: b@example.com, require_tls: false}]`, true)
	require.NoError(t, err)
	mail := <-mails
	require.Contains(t, mail, "Subject: [FIRING:1]  (Down <db>{{ 6 }})")
	require.Contains(t, mail, "&lt;db&gt;{{ 6 }}<br")
}

func TestWebhooksAndMailsCarryTheNotificationsID(t *testing.T) {
	s := newSandbox(t)
	headers := make(chan http.Header, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { headers <- r.Header }))
	defer server.Close()
	e, err := send(t, s, `webhook_configs: [{url: "`+server.URL+`", http_config: {http_headers: {x-own: {values: [kept]}}}}]`, true)
	require.NoError(t, err)
	header := <-headers
	require.Equal(t, `"`+e.message.ID("t")+`"`, header.Get("Idempotency-Key"))
	require.Equal(t, "kept", header.Get("X-Own"))

	address, mails := startMailServer(t, false)
	e, err = send(t, s, `email_configs: [{smarthost: "`+address+`", from: a@example.com, to: b@example.com, require_tls: false}]`, true)
	require.NoError(t, err)
	require.Contains(t, <-mails, "Message-Id: <"+e.message.ID("t")+"@tidemark>")
}

func TestNoConnectionGoesToAPrivateAddress(t *testing.T) {
	s := newSandbox(t)
	url, requests := startService(t)
	for _, integration := range []string{
		`webhook_configs: [{url: "URL"}]`,
		`webhook_configs: [{url: "` + strings.Replace(url, "127.0.0.1", "localhost", 1) + `"}]`,
		`webhook_configs: [{url: "http://public.example", http_config: {proxy_url: "URL"}}]`,
		`webhook_configs: [{url: "http://public.example", http_config: {oauth2: {client_id: a, client_secret: b, token_url: "URL"}}}]`,
		`telegram_configs: [{api_url: "URL", bot_token: token, chat_id: 1}]`,
		`email_configs: [{smarthost: "` + strings.TrimPrefix(url, "http://") + `", from: a@example.com, to: b@example.com}]`,
	} {
		_, err := send(t, s, strings.ReplaceAll(integration, "URL", url), false)
		require.ErrorIs(t, err, errPrivate, integration)
	}
	require.Empty(t, requests)

	for address := range strings.FieldsSeq(`0.0.0.0 10.1.1.1 127.0.0.2 169.254.169.254 172.16.0.1 192.168.1.1 100.100.100.200 224.0.0.1
		:: ::1 ::ffff:10.0.0.1 fe80::1%eth0 fd00:ec2::254 64:ff9b::a9fe:a9fe 2002:a00:1::`) {
		require.False(t, isPublic(netip.MustParseAddr(address)), address)
	}
	for address := range strings.FieldsSeq("8.8.8.8 2600::1 64:ff9b::808:808") {
		require.True(t, isPublic(netip.MustParseAddr(address)), address)
	}
}

func TestAHostileReceiverCostsOneAttemptAndLeaksNothing(t *testing.T) {
	s := newSandbox(t)
	url, _ := startService(t)
	_, err := send(t, s, `webhook_configs: [{url: "`+url+`/s3cret/echo", http_config: {basic_auth: {username: u, password: p}}}]`, true)
	require.EqualError(t, err, "the receiver answered 403 Forbidden")
	require.ErrorIs(t, err, plan.ErrRefused)
	_, err = send(t, s, `webhook_configs: [{url: "`+url+`/endless"}]`, true)
	require.EqualError(t, err, "the receiver answered 500 Internal Server Error")

	address, _ := startMailServer(t, true)
	e, err := s.Expand(t.Context(), message(t, s, `email_configs: [{smarthost: "`+address+`", from: a@example.com, to: b@example.com}]`))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = e.Send(ctx, true, plenty)
	require.ErrorContains(t, err, "did not answer")
	require.NotErrorIs(t, err, plan.ErrRefused)
}

func TestATemplateThatRunsAwayStillPages(t *testing.T) {
	url, requests := startService(t)
	// The made-up alert on which a configuration is tried is not called Down.
	onlyLater := func(text string) string { return `{{ if eq .CommonLabels.alertname "Down" }}` + text + `{{ end }}` }
	const doubling = `{{ $s := "x" }}{{ range 60 }}{{ $s = print $s $s }}{{ end }}`
	const aliases = `[&a {{ printf "%0900000d" 1 }}x {{ range 9000 }},*a{{ end }}]`
	const fewerAliases = `[&a {{ printf "%0100000d" 1 }}x {{ range 60 }},*a{{ end }}]`
	for text, want := range map[string]string{
		fewerAliases:                         " over ",
		`{{ index .Alerts 7 }}`:              "out of range",
		`{{ range 1000000000000 }}{{ end }}`: "processor time",
		doubling:                             "take over",
		aliases:                              "take over",
	} {
		e, err := send(t, newSandbox(t), `webhook_configs: [{url: "`+url+`", payload: {text: '`+onlyLater(text)+`'}}]`, true)
		require.NoError(t, err)
		require.Contains(t, e.TemplateError(), want)
		require.Contains(t, <-requests, "FIRING Down, in a group of 1")
	}

	// A payload's text is read as YAML even if it is no template.
	plainAliases := "[&a " + strings.Repeat("x", 200_000) + strings.Repeat(",*a", 1000) + "]"
	s := newSandbox(t)
	m := message(t, s, `webhook_configs: [{url: "`+url+`", payload: {text: '`+plainAliases+`', kept: "a * b"}}]`)
	m.Group.Route.Labels = nil
	e, err := s.Expand(t.Context(), m)
	require.NoError(t, err)
	require.Contains(t, e.TemplateError(), "take over")
	_, err = e.Send(t.Context(), true, plenty)
	require.NoError(t, err)
	require.Regexp(t, `"kept":"a \* b","text":"FIRING Down`, <-requests)

	for text, want := range map[string]string{doubling: "take over", `{{ readFile "/etc/passwd" }}`: `"readFile" not defined`} {
		_, err := newSandbox(t).Accept(t.Context(), "t", document(t, `slack_configs: [{api_url: "http://a", text: '`+text+`'}]`), nil)
		require.ErrorAs(t, err, new(*Invalid))
		require.ErrorContains(t, err, want)
	}
}

func BenchmarkExpand(b *testing.B) {
	s := newSandbox(b)
	m := message(b, s, `pagerduty_configs: [{routing_key: key}]`)
	for b.Loop() {
		_, err := s.Expand(b.Context(), m)
		require.NoError(b, err)
	}
}

// everyIntegration has one of each kind that makes HTTP requests to an address of the tenant's choice.
var everyIntegration = []string{
	`webhook_configs: [{url: "URL", http_config: {http_headers: {X-A: {values: [b]}}}}]`,
	`pagerduty_configs: [{url: "URL", routing_key: k, details: {a: b}}]`,
	`opsgenie_configs: [{api_url: "URL", api_key: k, details: {a: b}, update_alerts: true}]`,
	`slack_configs: [{api_url: "URL"}]`,
	`wechat_configs: [{api_url: "URL", api_secret: k, corp_id: c}]`,
	`victorops_configs: [{api_url: "URL", api_key: k, routing_key: r, custom_fields: {a: b}}]`,
	`telegram_configs: [{api_url: "URL", bot_token: k, chat_id: 1}]`,
	`discord_configs: [{webhook_url: "URL"}]`,
	`webex_configs: [{api_url: "URL", room_id: r, http_config: {authorization: {credentials: k}}}]`,
	`msteams_configs: [{webhook_url: "URL"}]`,
	`msteamsv2_configs: [{webhook_url: "URL"}]`,
	`jira_configs: [{api_url: "URL", project: p, issue_type: t, labels: [a], fields: {a: {b: c}}}]`,
	`incidentio_configs: [{url: "URL", alert_source_token: k, metadata: {a: b}}]`,
	`rocketchat_configs: [{api_url: "URL", token: k, token_id: i}]`,
	`mattermost_configs: [{webhook_url: "URL"}]`,
}

// Each is sent twice at once, because the attempts of an integration share its settings and must not change them.
func TestNoErrorRepeatsAnAnswer(t *testing.T) {
	s := newSandbox(t)
	for _, answer := range []string{`Echo`, `{"ok": false, "error": "Echo", "errmsg": "Echo", "description": "Echo", "errcode": 1, "access_token": "a"}`} {
		for _, status := range []int{http.StatusOK, http.StatusBadRequest} {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.WriteHeader(status)
				_, _ = io.WriteString(w, answer)
			}))
			for _, integration := range everyIntegration {
				e, err := s.Expand(t.Context(), message(t, s, strings.ReplaceAll(integration, "URL", server.URL)))
				require.NoError(t, err)
				var attempts sync.WaitGroup
				for range 2 {
					attempts.Go(func() {
						_, err := e.Send(t.Context(), true, plenty)
						assert.NotContains(t, fmt.Sprint(err), "Echo", integration)
					})
				}
				attempts.Wait()
			}
			server.Close()
		}
	}
}

func TestAnAnswerIsChargedAsItIsRead(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for i := range 20_000 {
			w.Header().Set(fmt.Sprint(i), "")
		}
	}))
	defer server.Close()
	s := newSandbox(t)
	e, err := s.Expand(t.Context(), message(t, s, `webhook_configs: [{url: "`+server.URL+`"}]`))
	require.NoError(t, err)
	var taken atomic.Int64
	_, err = e.Send(t.Context(), true, func(bytes int64) bool { return taken.Add(bytes) < 1<<20 })
	require.ErrorIs(t, err, errTooLong)
}

// Jira's integration reads its fields only after it has searched for an issue.
func TestJirasFieldsAreReadInTheSandboxFirst(t *testing.T) {
	const aliases = `{{ if eq .CommonLabels.alertname "Down" }}[&a {{ printf "%0900000d" 1 }}x {{ range 9000 }},*a{{ end }}]{{ end }}`
	s := newSandbox(t)
	e, err := s.Expand(t.Context(), message(t, s, `jira_configs: [{api_url: "http://a", project: p, issue_type: t, fields: {a: '`+aliases+`'}}]`))
	require.NoError(t, err)
	require.Contains(t, e.TemplateError(), "take over")
}

func TestSettingsThatAreCostlyWithoutATemplateAreRefused(t *testing.T) {
	list := "'[" + strings.Repeat("a,", 20_000) + "]'"
	for _, integration := range []string{
		`webhook_configs: [{url: "http://a", payload: {a: ` + list + `}}]`,
		`pagerduty_configs: [{routing_key: "{{ .Status }}", details: {a: ` + list + `}}]`,
		`jira_configs: [{api_url: "http://a", project: p, issue_type: t, fields: {a: ` + list + `}}]`,
	} {
		_, err := newSandbox(t).Accept(t.Context(), "t", document(t, integration), nil)
		require.ErrorContains(t, err, "shorten its settings")
	}
}

func TestARedirectToALoginIsNoNotification(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/login" {
			http.Redirect(w, r, "/login", http.StatusFound)
		}
	}))
	defer server.Close()
	_, err := send(t, newSandbox(t), `webhook_configs: [{url: "`+server.URL+`/hook"}]`, true)
	require.Error(t, err, "the POST became a GET without a body, and counts as taken")
	_, err = send(t, newSandbox(t), `webhook_configs: [{url: "`+server.URL+`/hook", http_config: {follow_redirects: true}}]`, true)
	require.NoError(t, err)
}

func TestARocketChatFieldIsExpandedInTheSandbox(t *testing.T) {
	url, requests := startService(t)
	// Only the sandbox has the tenant's template files.
	_, err := send(t, newSandbox(t), `rocketchat_configs: [{token: a, token_id: b, api_url: "`+url+`/",
		fields: [{value: '{{ template "mine" . }}'}], actions: [{text: 'see {{ template "mine" . }}'}]}]`, true)
	require.Len(t, requests, 1, "nothing was sent: %v", err)
	request := <-requests
	require.Contains(t, request, `"value":"Down for db-firing"`)
	require.Contains(t, request, `"text":"see Down for db-firing"`)
}

// Opsgenie's integration expands the name of a team twice.
func TestNoTextIsExpandedAgainInTheNode(t *testing.T) {
	s := newSandbox(t)
	for name, want := range map[string]string{
		`'{{ index .CommonLabels "service.name" }}'`: `"name":"\u003cdb\u003e{{ 6 }}"`,
		// This one tries to spell the node's own delimiter.
		`'{{ "\xff{{ 6 }}" }}'`: `"name":"{{ 6 }}"`,
	} {
		url, requests := startService(t)
		_, err := send(t, s, `opsgenie_configs: [{api_key: k, api_url: "`+url+`/", responders: [{type: teams, name: `+name+` }]}]`, true)
		require.NoError(t, err)
		require.Contains(t, <-requests, want)
	}
}

func TestAFailureCanBeRecordedWhateverItQuotes(t *testing.T) {
	e, err := send(t, newSandbox(t), `webhook_configs: [{url: "http://a]%ff/"}]`, false)
	require.EqualError(t, err, "cannot reach the receiver: its address is not valid")
	for _, record := range []*pagerstate.Record{e.message.Failed(1, "a\xff"), e.message.Sent(nil, "a\xff")} {
		_, err := proto.Marshal(record)
		require.NoError(t, err)
	}
}
