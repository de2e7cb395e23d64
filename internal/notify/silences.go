package notify

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// This file reads what may mute alerts at an outside Alertmanager. See muted.go for its use.

const (
	silencesPath = "/api/v2/silences"
	// A node's partitions share what was read within mutesLastFor, for so many routes, and read so many each second.
	mutesLastFor   = 10 * time.Second
	maxKnownMutes  = 64
	mutesPerSecond = 5
)

var errMutesUnknown = errors.New("the destination's mutes are not known")

// mutes are a destination's at some time. config is nil if it has not shown them.
type mutes struct {
	readAt, uptime time.Duration
	config         *amconfig.Config
	silences       []*pagerstate.Silence
	// matching is held while the configuration's matchers run.
	matching sync.Mutex
}

func (c *Client) mutesAt(ctx context.Context, r route, mono time.Duration) (*mutes, error) {
	m, known := c.mutes.Get(r)
	if !known || mono-m.readAt >= repeatEvery || (m.config != nil && mono-m.readAt >= mutesLastFor) {
		if err := c.muteReads.Wait(ctx); err != nil {
			return nil, err
		}
		reply, err := c.statusByAnyNode(ctx, r.destination, statusRequest{Tenant: r.tenant, Mutes: true})
		if err != nil {
			return nil, err
		}
		m = &mutes{readAt: mono, uptime: reply.Uptime, silences: reply.Silences}
		if reply.Config != "" {
			if m.config, err = amconfig.ParseOutside(reply.Config); err != nil {
				m.config = nil
				c.cfg.Logger.Debug("an Alertmanager's configuration cannot be read", "tenant", r.tenant, "error", err)
			}
		}
		c.mutes.Add(r, m)
	}
	if m.config == nil {
		return nil, errMutesUnknown
	}
	return m, nil
}

// silences returns an Alertmanager's, with those that have expired.
func (c *Client) silences(ctx context.Context, destination, tenant string) (silences []*pagerstate.Silence, _ error) {
	var listed []struct {
		ID               string
		StartsAt, EndsAt time.Time
		Matchers         []struct {
			Name, Value string
			IsRegex     bool
			IsEqual     *bool
		}
	}
	if _, err := c.get(ctx, destination, tenant, silencesPath, &listed); err != nil {
		return nil, err
	}
	for _, l := range listed {
		s := &pagerstate.Silence{Id: l.ID, StartsAt: l.StartsAt.UnixMilli(), EndsAt: l.EndsAt.UnixMilli()}
		for _, m := range l.Matchers {
			s.Matchers = append(s.Matchers, &pagerstate.Matcher{Name: m.Name, Value: m.Value, Regex: m.IsRegex, Negated: m.IsEqual != nil && !*m.IsEqual})
		}
		silences = append(silences, s)
	}
	return silences, nil
}
