package ruler

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/pager/amconfig"
	"github.com/harborlight/tidemark/internal/pager/match"
	"github.com/harborlight/tidemark/internal/pager/plan"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// A realPager is a pager's real state and planner, with the receivers a and b, which take everything.
type realPager struct {
	w     *world
	state pagerstate.State

	mu    sync.Mutex
	heard []string
}

// startPager gives the tenant a pager. The configuration is YAML's flow style without the braces and the receivers.
func (w *world) startPager(text string) *realPager {
	const receivers = `receivers: [{name: a, webhook_configs: [{url: "http://a"}]}, {name: b, webhook_configs: [{url: "http://b"}]}]`
	config, err := amconfig.Parse(amconfig.Document{Config: "{" + text + ", " + receivers + "}"})
	require.NoError(w.t, err)
	p, configuredAt := &realPager{w: w}, time.Now().UnixMilli()
	w.pager.mu.Lock()
	defer w.pager.mu.Unlock()
	w.pager.epoch, w.pager.real, w.pager.puts, w.pager.until = 1, p, map[string]bool{}, map[string]int64{}
	go func() {
		for clock.Sleep(w.t.Context(), time.Second) {
			if state := p.state.Tenant(w.tenant.ID); state != nil {
				p.carryOut(plan.New(config, configuredAt), state) // Each plan is a new leader's.
			}
		}
	}()
	return p
}

func (p *realPager) carryOut(planner *plan.Planner, state *pagerstate.Tenant) {
	made, _ := planner.Plan(p.w.t.Context(), state, time.Now().UnixMilli(), 8<<20, func(uint64) bool { return false })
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
		StartsAt: p.w.epoch + int64(from)*1000, EndsAt: p.w.epoch + int64(to)*1000, UpdatedAt: p.w.epoch,
	}}})
}

// told returns what the receivers have heard of the tenant's own alerts, such as "a: High1 fires" for the host 1.
func (p *realPager) told() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.heard), func(line string) bool { return strings.Contains(line, "Tidemark") })
}
