package notify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/crashguard"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/rpc"
)

// A late page is resolved before it has been shown for as long as it really fired only if Alertmanager has surely had
// a turn for it. How long that takes depends on its routes, so those are read just before such a resolution. So is its
// uptime, since a restart makes it forget the page. If that question goes unanswered, the resolution waits, and the alert may outlast
// its silence. So a late page that still fires after its turn is asked about then, and need not wait when it ends.

const (
	statusPath = "/api/v2/status"
	// maxStatusBytes bounds the answer, which has the whole configuration.
	maxStatusBytes = 4 << 20
	// turnSlack is added to the longest wait of a route.
	turnSlack = 10 * time.Second
	// statusTries is how often the status is asked for, turnSlack apart, before a destination that takes alerts but leaves the
	// question unanswered is taken to hide it. A firewall may drop the question for good.
	statusTries = 7

	methodRelayStatus rpc.Method = "notify.status"
)

// errUnanswered marks a question that the destination may well answer the next time.
var errUnanswered = errors.New("the destination has not answered")

// An alertmanagerRoute is what matters here of a route in Alertmanager's configuration.
type alertmanagerRoute struct {
	GroupWait     model.Duration      `yaml:"group_wait"`
	GroupInterval model.Duration      `yaml:"group_interval"`
	Routes        []alertmanagerRoute `yaml:"routes"`
}

func (r alertmanagerRoute) longestWait() time.Duration {
	longest := time.Duration(max(r.GroupWait, r.GroupInterval))
	for _, child := range r.Routes {
		longest = max(longest, child.longestWait())
	}
	return longest
}

// An alertmanagerStatus is what matters here of an Alertmanager's answer about itself.
type alertmanagerStatus struct {
	// longestWait is the longest group_wait or group_interval that its configuration names.
	longestWait time.Duration
	// uptime is by its own clock, or 0 if it does not say.
	uptime time.Duration
}

func (c *Client) status(ctx context.Context, destination, tenant string) (s alertmanagerStatus, _ error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	target, err := url.Parse(destination)
	if err != nil {
		return s, err
	}
	target.Path = strings.TrimSuffix(target.Path, alertsPath)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.JoinPath(statusPath).String(), http.NoBody)
	if err != nil {
		return s, err
	}
	request.Header.Set("User-Agent", "Tidemark")
	request.Header.Set("X-Scope-OrgID", tenant)
	response, err := c.questions.Do(request)
	if err != nil {
		return s, fmt.Errorf("%w: %w", errUnanswered, err)
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return s, fmt.Errorf("%w: %s", errUnanswered, response.Status)
	}
	if response.StatusCode != http.StatusOK {
		return s, fmt.Errorf("%s answered %s", redact(destination), response.Status)
	}
	var status struct {
		Config struct{ Original string }
		// Uptime is the time at which it started.
		Uptime string
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxStatusBytes))
	if err != nil {
		return s, fmt.Errorf("%w: %w", errUnanswered, err)
	}
	if err := json.Unmarshal(body, &status); err != nil {
		return s, err
	}
	var config struct{ Route alertmanagerRoute }
	err = yaml.Unmarshal([]byte(status.Config.Original), &config)
	s.longestWait = config.Route.longestWait()
	started, startErr := time.Parse(time.RFC3339, status.Uptime)
	if now, err := http.ParseTime(response.Header.Get("Date")); err == nil && startErr == nil {
		s.uptime = max(now.Sub(started), time.Millisecond)
	}
	return s, err
}

// A statusRequest asks a node to read an Alertmanager's status. Like a relayRequest, it carries no URL.
type statusRequest struct {
	Tenant      string `json:"tenant"`
	Destination uint64 `json:"destination"`
}

type statusReply struct {
	LongestWait time.Duration `json:"longest_wait"`
	Uptime      time.Duration `json:"uptime"`
	// Hidden says that the destination has answered, but not with its status.
	Hidden bool `json:"hidden,omitempty"`
}

// statusByAnyNode reads an Alertmanager's status by the way that its alerts take. It fails only if there was no answer.
func (c *Client) statusByAnyNode(ctx context.Context, destination, tenant string) (statusReply, error) {
	relay := c.presentRelay(destination)
	if relay == 0 {
		return c.statusDirectly(ctx, destination, tenant)
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return rpc.CallJSON[statusReply](ctx, c.cfg.Network, relay, rpc.Control, methodRelayStatus, statusRequest{tenant, c.destinationID(destination)})
}

func (c *Client) statusDirectly(ctx context.Context, destination, tenant string) (statusReply, error) {
	status, err := c.status(ctx, destination, tenant)
	if errors.Is(err, errUnanswered) {
		return statusReply{}, errUnanswered // The cause may name the URL, with its credentials.
	}
	return statusReply{LongestWait: status.longestWait, Uptime: status.uptime, Hidden: err != nil}, nil
}

func (c *Client) serveStatus(ctx context.Context, _ rpc.NodeID, r statusRequest) (statusReply, error) {
	destination, err := c.outsideByID(r.Tenant, r.Destination)
	if err != nil {
		return statusReply{}, err
	}
	return c.statusDirectly(ctx, destination, r.Tenant)
}

// cutShort reports whether a page that ends at some time would be shown for less time than it fired, if it were resolved now.
func (d *Dispatcher) cutShort(r route, page *rulestate.Page, endsAt int64) bool {
	delivery, _ := page.Delivery(d.Client.destinationID(r.destination))
	return d.Now()-delivery.At+turnSlack.Milliseconds() < endsAt-page.StartsAt
}

// learnRoutes reads an outside Alertmanager's routes if one of some resolved pages is about to be cut short there, and they have
// not been read lately. It reports whether it has asked.
func (d *Dispatcher) learnRoutes(ctx context.Context, r route, state *routeState, resolved []*rulestate.Page) (asked bool) {
	mono := d.Clock.Mono()
	cutShort := func(page *rulestate.Page) bool { return d.cutShort(r, page, page.EndsAt) }
	if IsPager(r.destination) || mono < state.learnAt || !slices.ContainsFunc(resolved, cutShort) {
		return false
	}
	state.learnAt = mono + repeatEvery
	answer := d.askForRoutes(ctx, r)
	if answer.err != nil {
		if state.unanswered++; state.unanswered < statusTries {
			state.learnAt = mono + turnSlack
			state.unknownUntil = state.learnAt
		}
		return true
	}
	state.learn(answer)
	if !answer.Hidden && answer.Uptime > 0 {
		state.learnAt = mono + turnSlack
	}
	return true
}

// checkAhead spares the late pages which still fire a wait for the routes when they end. It asks for the routes, beside the route's
// tasks so that no page waits for the answer. It returns the task, if one is due, that records what has come of that.
func (d *Dispatcher) checkAhead(ctx context.Context, r route, state *routeState, p plan) func() error {
	to := d.Client.destinationID(r.destination)
	late := func(page *rulestate.Page) bool {
		g := d.State.Group(page.Rule.Group)
		if g == nil {
			return false
		}
		// With a long interval, no window may come to show it before the one that ends the page.
		delivery, _ := page.Delivery(to)
		return d.cutShort(r, page, g.Last) || (g.Next-g.Last > repeatEvery.Milliseconds() && delivery.At-page.StartsAt-g.Delay > turnSlack.Milliseconds())
	}
	op := rulestate.Deliver{Tenant: r.tenant, To: to, Unchecked: p.wronglyChecked}
	for _, page := range p.newlyChecked {
		if late(page) {
			op.Checked = append(op.Checked, page.ID)
		}
	}
	if len(op.Checked)+len(op.Unchecked) > 0 {
		return func() error { return d.Log.Commit(ctx, op) }
	}
	if !IsPager(r.destination) && state.answerAhead == nil && d.Clock.Mono() >= state.checkAt && slices.ContainsFunc(p.unchecked, late) {
		state.answerAhead = d.askAhead(ctx, r)
	}
	return nil
}

// askAhead asks for the routes in the background, and wakes the dispatcher when the result can be received.
func (d *Dispatcher) askAhead(ctx context.Context, r route) <-chan routesAnswer {
	result := make(chan routesAnswer, 1)
	d.tasks.Go(func() {
		answer := routesAnswer{asked: d.Clock.Mono(), err: errUnanswered}
		// The Guard reports a crash, and the question is asked again.
		_ = d.Guard.Run(ctx, crashguard.Work{Kind: "delivery", Tenant: r.tenant, Name: "routes"}, func(context.Context) error {
			answer = d.askForRoutes(ctx, r)
			return nil
		})
		result <- answer
		d.Wake()
	})
	return result
}

// takeAnswerAhead takes in the result of a question ahead, if one has come. A failure uses up none of a resolution's own questions.
func (h *shownTimer) takeAnswerAhead() {
	select {
	case answer := <-h.answerAhead:
		h.answerAhead, h.checkAt = nil, answer.asked+repeatEvery
		if answer.err == nil {
			h.learn(answer)
		} else if h.unansweredAhead++; h.unansweredAhead < statusTries {
			h.checkAt = answer.asked + turnSlack
		}
	default:
	}
}

// A routesAnswer is the result of one question for the routes.
type routesAnswer struct {
	statusReply
	asked, arrived time.Duration
	err            error
}

func (d *Dispatcher) askForRoutes(ctx context.Context, r route) routesAnswer {
	asked := d.Clock.Mono()
	status, err := d.Client.statusByAnyNode(ctx, r.destination, r.tenant)
	return routesAnswer{status, asked, d.Clock.Mono(), err}
}

// learn takes in an answer, unless a later question has been answered. An Alertmanager that hides its routes is taken to have
// what it last showed, or the defaults.
func (h *shownTimer) learn(answer routesAnswer) {
	if h.answered && answer.asked < h.answeredAt {
		return
	}
	h.unanswered, h.unansweredAhead, h.answeredAt, h.answered = 0, 0, answer.asked, true
	if answer.Hidden {
		return
	}
	h.longestTurn = answer.LongestWait + turnSlack
	if answer.Uptime > 0 {
		h.started, h.knowsStart = answer.arrived-answer.Uptime, true
	}
}
