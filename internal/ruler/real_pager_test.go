package ruler

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/match"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// A realPager is a pager's real state and planner, with the receivers a and b, which take everything.
type realPager struct {
	w      *world
	config string
	state  pagerstate.State
	// newPlanner makes one for the latest configuration.
	newPlanner atomic.Pointer[func() *plan.Planner]

	mu    sync.Mutex
	heard []string
	// away says that it neither answers nor flushes, and startedAt when it last came back.
	away      atomic.Bool
	startedAt atomic.Int64
}

// startPager gives the tenant a pager. The configuration is YAML's flow style without the braces and the receivers.
func (w *world) startPager(text string) *realPager {
	p := w.runPager(text)
	w.pager.mu.Lock()
	defer w.pager.mu.Unlock()
	w.pager.epoch, w.pager.real, w.pager.puts, w.pager.until = 1, p, map[string]bool{}, map[string]int64{}
	return p
}

// startAlertmanager has such a pager serve Alertmanager's API at http://a. It hears of no spells, and so mutes by the present.
func (w *world) startAlertmanager(text string) *realPager {
	w.muting.Store(w.runPager(text))
	return w.muting.Load()
}

func (p *realPager) RoundTrip(r *http.Request) (*http.Response, error) {
	type object = map[string]any
	if p.away.Load() {
		return nil, io.ErrUnexpectedEOF
	}
	var answer any
	switch path.Base(r.URL.Path) {
	case "status":
		answer = object{"config": object{"original": p.config}, "uptime": time.UnixMilli(p.startedAt.Load())}
	case "silences":
		answer = codec.Convert(p.state.Tenant(p.w.tenant.ID).GetSilences(), func(s *pagerstate.Silence) object {
			return object{"id": s.Id, "startsAt": time.UnixMilli(s.StartsAt), "endsAt": time.UnixMilli(s.EndsAt), "matchers": s.Matchers}
		})
	case "alerts":
		var posted []struct {
			Labels           map[string]string
			StartsAt, EndsAt time.Time
		}
		assert.NoError(p.w.t, json.NewDecoder(r.Body).Decode(&posted))
		var c pagerstate.Change
		for _, a := range posted {
			ls := model.FromPrometheus(labels.FromMap(a.Labels))
			c.Alerts = append(c.Alerts, &pagerstate.Alert{Labels: ls, StartsAt: a.StartsAt.UnixMilli(), EndsAt: a.EndsAt.UnixMilli()})
		}
		p.apply(&c)
	}
	body, err := json.Marshal(answer)
	header := http.Header{"Date": {time.Now().UTC().Format(http.TimeFormat)}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func (w *world) runPager(text string) *realPager {
	const receivers = `receivers: [{name: a, webhook_configs: [{url: "http://a"}]}, {name: b, webhook_configs: [{url: "http://b"}]}]`
	p := &realPager{w: w, config: "{" + text + ", " + receivers + "}"}
	p.configure(p.config)
	go func() {
		for clock.Sleep(w.t.Context(), time.Second) {
			if state := p.state.Tenant(w.tenant.ID); state != nil && !p.away.Load() {
				p.carryOut((*p.newPlanner.Load())(), state) // Each plan is a new leader's.
			}
		}
	}()
	return p
}

// configure has later plans follow a whole configuration.
func (p *realPager) configure(text string) {
	config, err := amconfig.Parse(amconfig.Document{Config: text})
	require.NoError(p.w.t, err)
	configuredAt := time.Now().UnixMilli()
	newPlanner := func() *plan.Planner { return plan.New(config, configuredAt) }
	p.newPlanner.Store(&newPlanner)
}

func (p *realPager) carryOut(planner *plan.Planner, state *pagerstate.Tenant) {
	ctx, now := p.w.t.Context(), time.Now().UnixMilli()
	made, _ := planner.Checked(func() (plan.Plan, error) {
		return planner.Plan(ctx, state, now, 8<<20, func(uint64) bool { return false })
	}, func(spells []*pagerstate.Spell) []int64 {
		return SpellAsker{p.w.nodes[0].network, p.w.Replicas}.FiresUntil(ctx, p.w.tenant.ID, spells)
	})
	if made.Change != nil {
		p.apply(made.Change)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, n := range made.Notifications {
		p.apply(&pagerstate.Change{Records: []*pagerstate.Record{n.Sent(nil, "")}})
		for i, a := range slices.Concat(n.Firing, n.Resolved) {
			ls, word := model.Labels(a.Labels), "fires"
			if i >= len(n.Firing) {
				word = "resolved"
			}
			p.heard = append(p.heard, fmt.Sprintf("%s: %s%s %s", n.Group.Route.Receiver.Name, ls.Get("alertname"), ls.Get("host"), word))
		}
	}
}

func (p *realPager) apply(c *pagerstate.Change) *pagerstate.Result {
	c.Tenant, c.Epoch, c.At, c.MaxBytes = p.w.tenant.ID, 1, time.Now().UnixMilli(), 8<<20
	result, err := p.state.Apply(codec.AppendProto(nil, c))
	assert.NoError(p.w.t, err)
	return result
}

// silence plans one between two seconds.
func (p *realPager) silence(matcher string, from, to int) {
	m, err := match.Parse(matcher)
	require.NoError(p.w.t, err)
	p.apply(&pagerstate.Change{Silences: []*pagerstate.Silence{{
		Id: fmt.Sprint(matcher, from), Matchers: []*pagerstate.Matcher{m},
		StartsAt: p.w.epoch + int64(from)*1000, EndsAt: p.w.epoch + int64(to)*1000, UpdatedAt: time.Now().UnixMilli(),
	}}})
}

// told returns what the receivers have heard of the tenant's own alerts, such as "a: High1 fires" for the host 1.
func (p *realPager) told() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.heard), func(line string) bool { return strings.Contains(line, "Tidemark") })
}

// setDown has the pager take no alerts.
func (p *realPager) setDown(down bool) {
	p.w.pager.mu.Lock()
	defer p.w.pager.mu.Unlock()
	p.w.pager.down = down
}
