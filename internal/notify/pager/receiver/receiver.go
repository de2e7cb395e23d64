// Package receiver sends notifications, with Alertmanager's own integrations.
//
// Those were written for an owner who trusts the configuration, and here a tenant writes it. So a notification is sent in two
// steps. A [Sandbox] expands its templates in a child process, which has limits and waits for no network. [Expanded.Send] then
// runs the integration in the node, where a receiver that hangs holds only a goroutine and a socket.
//
// Invariants:
//   - No template of a tenant's runs outside the sandbox.
//   - A template that fails or is stopped expands to its error, so the notification is still sent. In a setting that takes no
//     free text, it expands to the default.
//   - Every connection is made by the firewall, and is closed when the attempt ends.
//   - No error holds a secret, a URL or the body of an answer.
package receiver

import (
	"cmp"
	"context"
	"fmt"
	htmltemplate "html/template"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	texttemplate "text/template"
	"time"

	"github.com/prometheus/alertmanager/alert"
	"github.com/prometheus/alertmanager/config"
	"github.com/prometheus/alertmanager/config/common"
	integrations "github.com/prometheus/alertmanager/config/receiver"
	"github.com/prometheus/alertmanager/nflog"
	"github.com/prometheus/alertmanager/notify"
	"github.com/prometheus/alertmanager/notify/email"
	"github.com/prometheus/alertmanager/notify/webhook"
	"github.com/prometheus/alertmanager/template"
	httpconfig "github.com/prometheus/common/config"
	"github.com/prometheus/common/model"

	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

const (
	// attemptBytes is about the memory of an attempt that waits for its answer, apart from its message.
	attemptBytes = 64 << 10
	// These are the keys under which the Slack integration keeps its message.
	slackChannel, slackTimestamp = "channelId", "threadTs"
)

// A Message is a notification, and what it takes to send it.
type Message struct {
	*plan.Notification
	Tenant string
	Config *amconfig.Config
	// Stored is the configuration as the catalog keeps it.
	Stored []byte
	// ExternalURL is what templates know by that name.
	ExternalURL string
	// MaySend, if it is set, is asked before anything is sent, since an attempt may outlast the right to make it.
	MaySend func() bool
}

// content is what an integration is given, in a form that can be sent to a sandbox.
type content struct {
	Receiver, Integration, GroupKey, ExternalURL string
	GroupLabels, RouteLabels                     model.LabelSet
	Reason                                       notify.NotifyReason
	Alerts                                       []contentAlert
	// OmittedFiring and OmittedResolved count the group's alerts that are not in Alerts, if it has been abridged.
	OmittedFiring, OmittedResolved int
	// Stopped, if the templates have ended a child, takes the place of all but the exact ones.
	Stopped string
	// Bytes is what the alerts are expected to take in an attempt.
	Bytes int64
}

// A contentAlert has plain maps, because a model.LabelSet refuses to be decoded with some names that Tidemark allows.
type contentAlert struct {
	Labels, Annotations map[model.LabelName]model.LabelValue
	StartsAt, EndsAt    time.Time
	GeneratorURL        string
}

// alertBytes allows for the alerts being converted to maps, copied for the templates, and encoded.
func (m Message) alertBytes() (bytes int64) {
	for _, a := range slices.Concat(m.Firing, m.Resolved) {
		bytes += 4 * pagerstate.Size(a.Alert)
	}
	return bytes
}

func (m Message) content() content {
	route := m.Group.Route
	c := content{
		Receiver: route.Receiver.Name, Integration: m.Integration.Name, GroupKey: m.GroupKey(m.Tenant), ExternalURL: m.ExternalURL,
		GroupLabels: plan.LabelSet(m.Group.Labels()), RouteLabels: route.Labels, Reason: m.Reason, Bytes: m.alertBytes(),
	}
	add := func(a *plan.Alert, endsAt time.Time) {
		c.Alerts = append(c.Alerts, contentAlert{
			Labels: plan.LabelSet(a.Labels), Annotations: plan.LabelSet(a.Annotations), GeneratorURL: string(a.GeneratorUrl),
			StartsAt: time.UnixMilli(a.StartsAt).UTC(), EndsAt: endsAt,
		})
	}
	for _, a := range m.Firing {
		add(a, time.Time{})
	}
	for _, a := range m.Resolved {
		add(a, time.UnixMilli(a.EndsAt).UTC())
	}
	return c
}

func (c content) alerts() (alerts []*alert.Alert) {
	for _, a := range c.Alerts {
		converted := model.Alert{Labels: a.Labels, Annotations: a.Annotations, StartsAt: a.StartsAt, EndsAt: reachedEnd(a.EndsAt), GeneratorURL: a.GeneratorURL}
		alerts = append(alerts, alert.New(converted, a.StartsAt, false))
	}
	return alerts
}

// An expansion is the outcome of an integration's templates, in their order.
type expansion struct {
	// HTML is empty for an integration that never sends any.
	Text, HTML  []string
	RouteLabels model.LabelSet
	// Error is why the first template that failed did.
	Error string
	// Bytes is the memory that the integration takes to make its request.
	Bytes int64
}

// An Expanded message is ready to be sent.
type Expanded struct {
	message   Message
	expansion expansion
}

// AddressedAs is for a shorter form of a message. That lacks some of what the templates may choose an address or
// a severity by, so it takes those from the whole message.
func (e Expanded) AddressedAs(whole Expanded) Expanded {
	in := e.message.Integration
	e.expansion.Text, e.expansion.HTML = slices.Clone(e.expansion.Text), slices.Clone(e.expansion.HTML)
	for i := range e.expansion.Text {
		if hasFailed := whole.expansion.Error != "" && whole.expansion.Text[i] == in.Exact[i]; hasFailed || !in.IsAddress(i) {
			continue
		}
		e.expansion.Text[i] = whole.expansion.Text[i]
		if i < min(len(e.expansion.HTML), len(whole.expansion.HTML)) {
			e.expansion.HTML[i] = whole.expansion.HTML[i]
		}
	}
	return e
}

// Bytes estimates the memory that Send takes.
func (e Expanded) Bytes() int64 { return attemptBytes + e.expansion.Bytes }

// TemplateError says why a template could not be expanded, if one could not.
func (e Expanded) TemplateError() string { return e.message.Config.Secrets.Hide(e.expansion.Error) }

// A Receipt is what is known of a message that was taken.
type Receipt struct {
	// Thread is the Slack message that later notifications are to update or answer, if there is one.
	Thread *pagerstate.Thread
	// Cut says that some of the message was too long for the service, and was left out.
	Cut bool
}

// Send makes one attempt.
// take is asked for the memory of a long answer, possibly from several goroutines, and even after Send has returned.
func (e Expanded) Send(ctx context.Context, allowPrivate bool, take func(bytes int64) bool) (Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, e.message.Timeout())
	defer cancel()
	store := nflog.NewStore(nil)
	if thread := e.message.Thread; thread != nil {
		store.SetStr(slackChannel, thread.Channel)
		store.SetStr(slackTimestamp, thread.Timestamp)
	}
	f := &firewall{ctx: ctx, allowPrivate: allowPrivate, take: take, maySend: e.message.MaySend, began: time.Now()}
	answers := &answerReader{anyRedirect: e.message.Integration.SetsRedirects}
	settings, err := throughTunnel(withID(e.message.Integration.Settings, e.message.ID(e.message.Tenant)), f)
	settings, expansion, cut := fitTelegram(settings, e.expansion)
	if err == nil {
		err = run(notify.WithNflogStore(ctx, store), settings, e.message.content(), expansion, answers, f.dial)
	}
	if err != nil && answers.retryAfter > 0 {
		return Receipt{}, &BusyError{e.explain(ctx, err, f), answers.retryAfter}
	}
	if err != nil {
		return Receipt{}, e.explain(ctx, err, f)
	}
	channel, _ := store.GetStr(slackChannel)
	timestamp, _ := store.GetStr(slackTimestamp)
	receipt := Receipt{Cut: cut || answers.log.cut}
	if channel != "" && len(channel)+len(timestamp) <= 256 {
		receipt.Thread = &pagerstate.Thread{Channel: channel, Timestamp: timestamp}
	}
	return receipt, nil
}

// withID lets a webhook or a mailbox tell a notification that it has had already, unless the tenant has set that header itself.
// The services that open incidents go by the group's key, and the chat services have no such means.
func withID(settings config.Receiver, id string) config.Receiver {
	for _, shared := range settings.EmailConfigs {
		mail := *shared
		mail.Headers = map[string]string{"Message-Id": "<" + id + "@tidemark>"}
		maps.Copy(mail.Headers, shared.Headers)
		settings.EmailConfigs = []*email.EmailConfig{&mail}
	}
	for _, shared := range settings.WebhookConfigs {
		hook := *shared
		hook.HTTPConfig = new(*shared.HTTPConfig)
		headers := map[string]httpconfig.Header{"Idempotency-Key": {Values: []string{strconv.Quote(id)}}}
		for name, header := range cmp.Or(shared.HTTPConfig.HTTPHeaders, &httpconfig.Headers{}).Headers {
			headers[http.CanonicalHeaderKey(name)] = header
		}
		hook.HTTPConfig.HTTPHeaders = &httpconfig.Headers{Headers: headers}
		settings.WebhookConfigs = []*webhook.WebhookConfig{&hook}
	}
	return settings
}

// throughTunnel points an email integration at a tunnel to its server. It leaves any other as it is.
func throughTunnel(settings config.Receiver, f *firewall) (config.Receiver, error) {
	if len(settings.EmailConfigs) == 0 {
		return settings, nil
	}
	mail := *settings.EmailConfigs[0]
	port, err := f.tunnel(mail.Smarthost.String())
	if err != nil {
		return settings, err
	}
	tls := *cmp.Or(mail.TLSConfig, &httpconfig.TLSConfig{})
	tls.ServerName = cmp.Or(tls.ServerName, mail.Smarthost.Host)
	mail.TLSConfig = &tls
	mail.ForceImplicitTLS = cmp.Or(mail.ForceImplicitTLS, new(mail.Smarthost.Port == "465"))
	// Package smtp sends a password without TLS only to a host that it knows as local. It does not know this spelling.
	host := "::ffff:127.0.0.1"
	if mail.Smarthost.Host == "localhost" || mail.Smarthost.Host == "127.0.0.1" {
		host = "127.0.0.1"
	}
	mail.Smarthost = common.HostPort{Host: host, Port: strconv.Itoa(port)}
	settings.EmailConfigs = []*email.EmailConfig{&mail}
	return settings, nil
}

// run builds an integration and has it notify. Nothing of it is kept, not even a connection.
func run(
	ctx context.Context, settings config.Receiver, c content, e expansion,
	answers *answerReader, dial httpconfig.DialContextFunc,
) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the integration crashed: %v", cause)
		}
	}()
	integration, err := build(settings, c.ExternalURL, e, &answers.log, dial)
	if err != nil {
		return err
	}
	answers.listenTo(integration)
	ctx = notify.WithReceiverName(ctx, c.Receiver)
	ctx = notify.WithGroupKey(ctx, c.GroupKey)
	ctx = notify.WithGroupLabels(ctx, c.GroupLabels)
	ctx = notify.WithRouteLabels(ctx, e.RouteLabels)
	ctx = notify.WithNotificationReason(ctx, c.Reason)
	alerts := c.alerts()
	c.restoreEndsInRequests(integration, alerts)
	return integration.Notify(ctx, alerts...).Err()
}

func build(settings config.Receiver, externalURL string, e expansion, log slog.Handler, dial httpconfig.DialContextFunc) (*notify.Integration, error) {
	templates, err := template.New(func(text *texttemplate.Template, html *htmltemplate.Template) {
		// Some integrations expand the result of a template again. Valid text cannot contain this delimiter, so it stays as it is.
		text.Delims(amconfig.LeftDelimiter, "}}")
		html.Delims(amconfig.LeftDelimiter, "}}")
		text.Funcs(map[string]any{"expanded": func(i int) string { return validText(e.Text[i]) }})
		html.Funcs(map[string]any{"expanded": func(i int) htmltemplate.HTML { return htmltemplate.HTML(validText(e.HTML[i])) }})
	})
	if err != nil {
		return nil, err
	}
	templates.ExternalURL, err = url.Parse(externalURL)
	if err != nil {
		return nil, err
	}
	// HTTP/2 can make megabytes of headers of a few bytes.
	built, err := integrations.BuildReceiverIntegrations(settings, templates, slog.New(log),
		httpconfig.WithDialContextFunc(dial), httpconfig.WithKeepAlivesDisabled(), httpconfig.WithHTTP2Disabled())
	if err != nil {
		return nil, err
	}
	return &built[0], nil
}

func validText(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }
