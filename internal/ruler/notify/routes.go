package notify

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// A late page is resolved before it has been shown for as long as it really fired only if Alertmanager has surely had
// a turn for it. How long that takes depends on its routes, so those are read just before such a resolution. So is its
// uptime, since a restart makes it forget the page.

const (
	statusPath = "/api/v2/status"
	// maxStatusBytes bounds the answer, which has the whole configuration.
	maxStatusBytes = 4 << 20
	// turnSlack is added to the longest wait of a route.
	turnSlack = 10 * time.Second
)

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
		return s, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return s, fmt.Errorf("%s answered %s", redact(destination), response.Status)
	}
	var status struct {
		Config struct{ Original string }
		// Uptime is the time at which it started.
		Uptime string
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxStatusBytes)).Decode(&status); err != nil {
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

// learnRoutes reads an outside Alertmanager's routes if a page is about to be cut short there, and they have not been read lately.
// One that does not show them is taken to have what it last showed, or the defaults.
func (d *Dispatcher) learnRoutes(ctx context.Context, r route, state *routeState) {
	mono := d.Clock.Mono()
	if IsPager(r.destination) || mono < state.learnAt {
		return
	}
	to, now := d.Client.destinationID(r.destination), d.Now()
	cutShort := func(page *rulestate.Page) bool {
		delivery, _ := page.Delivery(to)
		return now-delivery.At+turnSlack.Milliseconds() < page.EndsAt-page.StartsAt
	}
	if !slices.ContainsFunc(state.planFor(d.State.Pages(r.tenant), to, now, mono).resolved, cutShort) {
		return
	}
	state.learnAt = mono + repeatEvery
	status, err := d.Client.status(ctx, r.destination, r.tenant)
	if err != nil {
		return
	}
	state.longestTurn = status.longestWait + turnSlack
	if status.uptime > 0 {
		state.started, state.knowsStart = d.Clock.Mono()-status.uptime, true
		state.learnAt = mono + turnSlack
	}
}
