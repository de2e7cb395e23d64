package receiver

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	texttemplate "text/template"
	"time"

	"github.com/prometheus/alertmanager/config"
	"github.com/prometheus/alertmanager/notify"
	"github.com/prometheus/alertmanager/notify/webhook"
	"github.com/prometheus/alertmanager/template"
	"github.com/prometheus/common/model"

	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/query/sandbox"
)

const (
	// maxParsedBytes bounds the memory of a parsed configuration.
	maxParsedBytes = 8 << 20
	// maxTextBytes bounds the text of one template. No service takes a longer message.
	maxTextBytes = 1 << 20
	// maxWaitingBytes bounds what templates may add to the memory of an attempt that waits for its answer.
	maxWaitingBytes = 4 << 20
	// maxFixedBytes bounds the memory that an attempt takes for its settings alone. The usual ones take 200 kB at most.
	maxFixedBytes = 1 << 20
)

// A request is one piece of work for a child: to accept a posted document, or else to expand a message.
type request struct {
	// Stored is the tenant's configuration as the catalog has it, if it has one.
	Stored  []byte
	Posted  []byte
	Content *content
}

type answer struct {
	Accepted  Accepted
	Expansion expansion
	Error     string
}

// ServeSandbox must be among the first things that a program with a Sandbox calls. It returns at once, unless a Sandbox has
// started this process.
func ServeSandbox() { sandbox.MainOfKind(sandboxKind, serve) }

func serve(conn *sandbox.Conn) error {
	message, err := conn.Receive(nil)
	if err != nil {
		return err
	}
	var r request
	if err := json.Unmarshal(message, &r); err != nil {
		return err
	}
	var stored amconfig.Document
	if r.Stored != nil {
		stored, err = amconfig.Decode(r.Stored)
	}
	var a answer
	if err == nil && r.Content != nil {
		a.Expansion, err = expand(stored, *r.Content)
	} else if err == nil {
		a.Accepted, err = accept(r.Posted, stored)
	}
	if err != nil {
		a.Error = err.Error()
	}
	encoded, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return conn.Send(encoded)
}

// accept checks a document by doing once all that a node will do with it.
func accept(posted []byte, previous amconfig.Document) (Accepted, error) {
	d, c, err := amconfig.Accept(posted, previous)
	if err != nil {
		return Accepted{}, err
	}
	parsedBytes := liveBytes(d)
	if parsedBytes > maxParsedBytes {
		return Accepted{}, fmt.Errorf("once parsed, the configuration takes over %d bytes of memory: shorten its regular expressions", maxParsedBytes)
	}
	if err := tryOut(c); err != nil {
		return Accepted{}, errors.New(c.Secrets.Hide(err.Error()))
	}
	return Accepted{Encoded: d.Encode(), ParsedBytes: parsedBytes + c.Root.SharedRecordBytes(), Flaw: c.Secrets.Hide(flawOf(c))}, nil
}

// liveBytes measures the memory of a document once it is parsed.
func liveBytes(d amconfig.Document) int64 {
	before := liveHeap()
	c, _ := amconfig.Parse(d) // It has been parsed before.
	defer runtime.KeepAlive(c)
	return max(0, liveHeap()-before)
}

func liveHeap() int64 {
	// It takes two collections to empty a sync.Pool.
	runtime.GC()
	runtime.GC()
	return int64(readMemory().HeapAlloc)
}

func readMemory() (stats runtime.MemStats) {
	runtime.ReadMemStats(&stats)
	return stats
}

// tryOut builds each integration, and runs its templates on a made-up alert.
func tryOut(c *amconfig.Config) error {
	templates, err := parseTemplates(c, "")
	if err != nil {
		return err
	}
	sample := content{Alerts: []contentAlert{{Labels: model.LabelSet{model.AlertNameLabel: "Sample"}, StartsAt: time.Now()}}}
	data := templates.Data("", nil, nil, notify.ReasonFirstNotification.String(), sample.alerts()...)
	tried := map[string]bool{}
	for _, r := range c.Receivers {
		for _, in := range r.Integrations {
			if _, err := build(in.Settings, "", expansion{}, slog.DiscardHandler, refuseToDial); err != nil {
				return fmt.Errorf("receiver %q, %s: %w", r.Name, in.Name, err)
			}
			filler := slices.Repeat([]string{"x"}, len(in.Templates))
			if rehearse(in, sample, expansion{Text: filler, HTML: filler}) > maxFixedBytes {
				return fmt.Errorf("receiver %q, %s: each notification would take over %d bytes of memory: shorten its settings", r.Name, in.Name, maxFixedBytes)
			}
			for _, text := range in.Templates {
				if tried[text] {
					continue
				}
				tried[text] = true
				// A template that parses may have failed only for a label that the made-up alert lacks.
				if _, err := templates.ExecuteTextString(text, data); err != nil && !errors.As(err, new(texttemplate.ExecError)) {
					return fmt.Errorf("receiver %q, %s: %w", r.Name, in.Name, err)
				}
			}
		}
	}
	return nil
}

func refuseToDial(context.Context, string, string) (net.Conn, error) {
	return nil, errors.New("a sandbox makes no connections")
}

func parseDefaultTemplates() (*template.Template, error) { return template.FromGlobs(nil) }

// defaultTemplates serves one configuration after another, as long as they have no templates to add.
var defaultTemplates = sync.OnceValues(parseDefaultTemplates)

func parseTemplates(c *amconfig.Config, externalURL string) (*template.Template, error) {
	load := defaultTemplates
	if len(c.Templates) > 0 {
		load = parseDefaultTemplates
	}
	templates, err := load()
	if err != nil {
		return nil, err
	}
	for _, file := range c.Templates {
		if err := templates.Parse(strings.NewReader(file.Text)); err != nil {
			return nil, fmt.Errorf("template_files: %s: %w", file.Name, err)
		}
	}
	templates.ExternalURL, err = url.Parse(externalURL)
	return templates, err
}

func expand(stored amconfig.Document, c content) (e expansion, _ error) {
	parsed, err := amconfig.Parse(stored)
	if err != nil {
		return e, err
	}
	templates, err := parseTemplates(parsed, c.ExternalURL)
	if err != nil {
		return e, err
	}
	in := parsed.Receiver(c.Receiver).Integration(c.Integration)
	alerts := c.alerts()
	for _, webhook := range in.Settings.WebhookConfigs {
		alerts = alerts[:min(uint64(len(alerts)), cmp.Or(webhook.MaxAlerts, uint64(len(alerts))))]
	}
	data := templates.Data(c.Receiver, c.GroupLabels, c.RouteLabels, c.Reason.String(), alerts...)
	c.restoreEnds(data)
	keep := func(text string, err error) string {
		if err != nil {
			e.Error = cmp.Or(e.Error, err.Error())
			return c.fallback(parsed.Secrets.Hide(err.Error()))
		}
		return strings.ToValidUTF8(text[:min(len(text), maxTextBytes)], "")
	}
	e.RouteLabels = model.LabelSet{}
	renderLabel := templates.RouteLabelRenderer(data)
	for name := range c.RouteLabels {
		e.RouteLabels[name] = model.LabelValue(keep(renderLabel(string(name))))
	}
	for name, value := range e.RouteLabels {
		data.RouteLabels[string(name)] = string(value)
	}
	template.MarkRouteLabelsRendered(data)
	for i, text := range in.Templates {
		otherwise, exact := in.Exact[i]
		if c.Stopped != "" && !exact && !in.IsAddress(i) {
			text = fmt.Sprintf("{{ %q }}", c.Stopped)
		}
		data := c.dataFor(text, templates, data)
		plain, err := templates.ExecuteTextString(text, data)
		if plain = keep(plain, err); err != nil && exact {
			plain = otherwise
		}
		e.Text = append(e.Text, plain)
		if slices.Contains([]string{"email", "pushover", "telegram"}, in.Kind) {
			// Only the integration knows which of the two it will use, and plain text need not be valid HTML.
			html, err := templates.ExecuteHTMLString(text, data)
			if err != nil {
				html = texttemplate.HTMLEscapeString(e.Text[len(e.Text)-1])
			}
			e.HTML = append(e.HTML, keep(html, nil))
		}
	}
	e.Bytes = rehearse(in, c, e)
	if most := maxWaitingBytes + c.Bytes; in.Kind != "email" && e.Bytes > most && waitingBytes(in, c, e) > most {
		return e, fmt.Errorf("the templates make a message that takes over %d MiB of memory", most>>20)
	}
	return e, nil
}

// dataFor lets a template that only counts an abridged group's alerts, as a subject does, count all of them. It
// repeats the last alert, which stands for the omitted ones. A template that lists the alerts gets data as it is.
func (c content) dataFor(text string, templates *template.Template, data *template.Data) *template.Data {
	if c.OmittedFiring+c.OmittedResolved == 0 || len(data.Alerts) < len(c.Alerts) {
		return data
	}
	const leastBytesOfAListedAlert = 4
	if out, _ := templates.ExecuteTextString(text, data); len(out) > leastBytesOfAListedAlert*len(data.Alerts) {
		return data
	}
	firing, resolved := data.Alerts[len(data.Alerts)-1], data.Alerts[len(data.Alerts)-1]
	firing.Status, resolved.Status = string(model.AlertFiring), string(model.AlertResolved)
	whole := *data
	whole.Alerts = slices.Concat(data.Alerts,
		slices.Repeat(template.Alerts{firing}, c.OmittedFiring), slices.Repeat(template.Alerts{resolved}, c.OmittedResolved))
	return &whole
}

// waitingBytes measures the memory that an integration holds once it has made its request.
func waitingBytes(in *amconfig.Integration, c content, e expansion) int64 {
	before := liveHeap()
	var held atomic.Int64
	_ = run(context.Background(), understudy(in), c, e, &answerReader{}, func(ctx context.Context, network, address string) (net.Conn, error) {
		held.Store(liveHeap() - before)
		return refuseToDial(ctx, network, address)
	}) // It always fails.
	return held.Load()
}

// rehearse runs an integration as far as its first connection, and returns the memory that it took. Some parse what a template
// has made as YAML, whose aliases can make a great deal of very little. Then it is the child that dies of it.
func rehearse(in *amconfig.Integration, c content, e expansion) (bytes int64) {
	if in.Kind == "email" { // It connects first, and only copies its texts.
		for _, text := range slices.Concat(e.Text, e.HTML) {
			bytes += 4 * int64(len(text))
		}
		return bytes
	}
	before := readMemory()
	_ = run(context.Background(), understudy(in), c, e, &answerReader{}, refuseToDial) // It always fails.
	return int64(readMemory().TotalAlloc - before.TotalAlloc)
}

// understudy returns settings that do all an integration's costly work before their first connection. Jira's own do not,
// since it searches for an issue first. A webhook reads its payload as Jira does its fields.
func understudy(in *amconfig.Integration) config.Receiver {
	if len(in.Settings.JiraConfigs) == 0 {
		return in.Settings
	}
	jira := in.Settings.JiraConfigs[0]
	payload := []any{jira.Fields, jira.Labels, jira.Summary.Template, jira.Description.Template}
	return config.Receiver{WebhookConfigs: []*webhook.WebhookConfig{{URL: "http://jira", HTTPConfig: jira.HTTPConfig, Payload: payload}}}
}

// fallback stands in for the text of a template that has failed. It says enough for someone to act on.
func (c content) fallback(cause string) string {
	first := c.Alerts[0]
	status := "FIRING"
	if !first.EndsAt.IsZero() {
		status = "RESOLVED"
	}
	return fmt.Sprintf("%s %.200s, in a group of %d (error expanding template - %s)", status, first.Labels[model.AlertNameLabel], len(c.Alerts), cause)
}
