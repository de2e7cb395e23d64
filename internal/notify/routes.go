package notify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/rpc"
)

// This file reads an outside Alertmanager's routes and uptime. See turn.go for their use.

const (
	statusPath = "/api/v2/status"
	// maxStatusBytes bounds the answer, which has the whole configuration.
	maxStatusBytes = 4 << 20
	// turnSlack is added to the longest wait of a route.
	turnSlack = 10 * time.Second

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
	config string
}

// get decodes the JSON at a path of an Alertmanager's, and returns the answer's header.
func (c *Client) get(ctx context.Context, destination, tenant, path string, into any) (http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	target, err := url.Parse(destination)
	if err != nil {
		return nil, err
	}
	target.Path = strings.TrimSuffix(target.Path, alertsPath)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.JoinPath(path).String(), http.NoBody)
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", "Tidemark")
	request.Header.Set("X-Scope-OrgID", tenant)
	response, err := c.questions.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnanswered, err)
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return nil, fmt.Errorf("%w: %s", errUnanswered, response.Status)
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", redact(destination), response.Status)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxStatusBytes))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnanswered, err)
	}
	return response.Header, json.Unmarshal(body, into)
}

func (c *Client) status(ctx context.Context, destination, tenant string) (s alertmanagerStatus, _ error) {
	var status struct {
		Config struct{ Original string }
		// Uptime is the time at which it started.
		Uptime string
	}
	header, err := c.get(ctx, destination, tenant, statusPath, &status)
	if err != nil {
		return s, err
	}
	s.config = status.Config.Original
	var config struct{ Route alertmanagerRoute }
	err = yaml.Unmarshal([]byte(status.Config.Original), &config)
	s.longestWait = config.Route.longestWait()
	started, startErr := time.Parse(time.RFC3339, status.Uptime)
	if now, err := http.ParseTime(header.Get("Date")); err == nil && startErr == nil {
		s.uptime = max(now.Sub(started), time.Millisecond)
	}
	return s, err
}

// A statusRequest asks a node to read an Alertmanager's status. Like a relayRequest, it carries no URL.
type statusRequest struct {
	Tenant      string `json:"tenant"`
	Destination uint64 `json:"destination"`
	// Mutes asks for the configuration and the silences too. A node of the last release gives neither.
	Mutes bool `json:"mutes,omitempty"`
}

type statusReply struct {
	LongestWait time.Duration `json:"longest_wait"`
	Uptime      time.Duration `json:"uptime"`
	// Hidden says that the destination has answered, but not with its status.
	Hidden   bool                  `json:"hidden,omitempty"`
	Config   string                `json:"config,omitempty"`
	Silences []*pagerstate.Silence `json:"silences,omitempty"`
}

// statusByAnyNode reads an Alertmanager's status by the way that its alerts take. It fails only if there was no answer.
func (c *Client) statusByAnyNode(ctx context.Context, destination string, r statusRequest) (statusReply, error) {
	relay := c.presentRelay(destination)
	if relay == 0 {
		return c.statusDirectly(ctx, destination, r)
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	r.Destination = c.destinationID(destination)
	return rpc.CallJSON[statusReply](ctx, c.cfg.Network, relay, rpc.Control, methodRelayStatus, r)
}

func (c *Client) statusDirectly(ctx context.Context, destination string, r statusRequest) (statusReply, error) {
	status, err := c.status(ctx, destination, r.Tenant)
	reply := statusReply{LongestWait: status.longestWait, Uptime: status.uptime, Hidden: err != nil}
	if err == nil && r.Mutes {
		reply.Config = status.config
		reply.Silences, err = c.silences(ctx, destination, r.Tenant)
	}
	if errors.Is(err, errUnanswered) {
		return statusReply{}, errUnanswered // The cause may name the URL, with its credentials.
	}
	return reply, nil
}

func (c *Client) serveStatus(ctx context.Context, _ rpc.NodeID, r statusRequest) (statusReply, error) {
	destination, err := c.outsideByID(r.Tenant, r.Destination)
	if err != nil {
		return statusReply{}, err
	}
	return c.statusDirectly(ctx, destination, r)
}
