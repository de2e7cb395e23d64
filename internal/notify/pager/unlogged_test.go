package pager

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/notify/pager/plan"
	"github.com/harborlight/tidemark/internal/notify/pager/receiver"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

// cutOff is the catalog and the network of a node that reaches no other.
type cutOff struct{ pager *catalog.Pager }

func (cutOff) Tenant(id string) (*tenant.Tenant, bool) {
	return &tenant.Tenant{ID: id, Settings: tenant.Settings{ReceiversMayBePrivate: true}, Layout: tenant.NewLayout(id, 1, 1, tenant.FirstSpan(1))}, true
}
func (c cutOff) Pager(string) *catalog.Pager         { return c.pager }
func (cutOff) Replicas(model.Partition) []rpc.NodeID { return []rpc.NodeID{2, 3} }
func (cutOff) Version() uint64                       { return 1 }
func (cutOff) Confirm(context.Context) bool          { return false }
func (cutOff) Sync(context.Context) error            { return rpc.ErrUnreachable }
func (cutOff) Self() rpc.NodeID                      { return 1 }
func (cutOff) Handle(rpc.Method, rpc.Handler)        {}
func (cutOff) Call(context.Context, rpc.NodeID, rpc.Class, rpc.Method, []byte) ([]byte, error) {
	return nil, rpc.ErrUnreachable
}

func TestAnAlertAboutAnOutagePagesWithoutALog(t *testing.T) {
	statuses := make(chan string, 10)
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message struct{ Status string }
		_ = json.NewDecoder(r.Body).Decode(&message)
		statuses <- message.Status
	}))
	defer hook.Close()
	node := cutOff{&catalog.Pager{Created: 1, Config: amconfig.Document{
		Config: `{route: {receiver: a, group_wait: 0s, group_interval: 1s}, receivers: [{name: a, webhook_configs: [{url: "` + hook.URL + `"}]}]}`,
	}.Encode()}}
	plenty := func() int64 { return 1 << 30 }
	turns := scheduler.New(clock.System(), scheduler.Idle(4), plenty)
	s := New(Config{
		Catalog: node, Network: node, Replicas: partition.NewSet(partition.Config{}), Sandbox: receiver.NewSandbox(turns, 1, 64<<20, nil),
		Scheduler: turns, Memory: budget.New(clock.System(), plenty(), plenty).Notifications,
		ExternalURL: func(string) string { return "" }, Clock: sureClock{clock.System()}, Logger: slog.New(slog.DiscardHandler),
	})
	go s.Run(t.Context())

	put := func(lasts time.Duration) {
		alert := &pagerstate.Alert{Labels: model.FromStrings("alertname", "Delayed"), StartsAt: 1, EndsAt: s.Now() + lasts.Milliseconds()}
		require.NoError(t, s.PutDespiteOutage(t.Context(), "t", alert))
	}
	put(time.Hour)
	require.Equal(t, "firing", <-statuses)
	put(time.Hour)
	put(-time.Second)
	require.Equal(t, "resolved", <-statuses)
}

// pagers is the network of a node whose calls reach the log and the other nodes' memory, unless those are down.
type pagers struct {
	cutOff
	mu   sync.Mutex
	down []string
	took []string
}

func (p *pagers) Call(_ context.Context, node rpc.NodeID, _ rpc.Class, m rpc.Method, _ []byte) ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	name := fmt.Sprint("memory", uint64(node))
	var answer []byte
	if m == methodChange+".of_tenant" {
		name, answer = "log", []byte{0} // The tenant still exists.
	}
	if slices.Contains(p.down, name) {
		return nil, rpc.ErrUnreachable
	}
	p.took = append(p.took, name)
	return answer, nil
}

// A pager that takes an alert for the first time pages, and one that no longer hears of it resolves it.
func TestAnAlertAboutAnOutageStaysWithThePagersThatHaveIt(t *testing.T) {
	type post struct {
		down, took       string
		resolves, failed bool
	}
	for name, posts := range map[string][]post{
		"an election":               {{took: "log"}, {down: "log", failed: true}, {took: "log"}, {resolves: true, took: "log"}},
		"an election as it ends":    {{took: "log"}, {resolves: true, down: "log", failed: true}, {resolves: true, took: "log"}},
		"the log fails and returns": {{took: "log"}, {down: "log", failed: true}, {down: "log", took: "memory2"}, {took: "log memory2"}, {resolves: true, took: "log memory2"}, {took: "log"}},
		"the log never had it":      {{down: "log", took: "memory2"}, {took: "memory2"}, {resolves: true, took: "memory2"}, {took: "log"}},
		"an earlier node returns":   {{down: "log memory2", took: "memory3"}, {down: "log", took: "memory3"}, {resolves: true, took: "memory3"}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				network := &pagers{cutOff: cutOff{&catalog.Pager{Created: 1}}}
				s := New(Config{Catalog: network, Network: network, Clock: sureClock{clock.System()}})
				for i, p := range posts {
					network.down = strings.Fields(p.down)
					network.took = nil
					alert := &pagerstate.Alert{Labels: model.FromStrings("alertname", "Delayed"), StartsAt: 1, EndsAt: s.Now()}
					if !p.resolves {
						alert.EndsAt += (10 * time.Minute).Milliseconds()
					}
					err := s.PutDespiteOutage(t.Context(), "t", alert)
					time.Sleep(30 * time.Second)
					require.Equal(t, p.took, strings.Join(network.took, " "), "post %d", i)
					require.Equal(t, p.failed, err != nil, "post %d: %v", i, err)
				}
			})
		})
	}
}

// Another node may have put it in the log a moment before.
func TestANewAlertAboutAnOutageWaitsOutAnElection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network := &pagers{cutOff: cutOff{&catalog.Pager{Created: 1}}, down: []string{"log"}}
		s := New(Config{Catalog: network, Network: network, Clock: sureClock{clock.System()}})
		alert := &pagerstate.Alert{Labels: model.FromStrings("alertname", "Delayed"), StartsAt: s.Now(), EndsAt: s.Now() + time.Hour.Milliseconds()}
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, s.PutDespiteOutage(t.Context(), "t", alert), ErrUnavailable)
		time.Sleep(10 * time.Second)
		require.NoError(t, s.PutDespiteOutage(t.Context(), "t", alert))
		require.Equal(t, []string{"memory2"}, network.took)
	})
}

// A sureClock is never in doubt.
type sureClock struct{ clock.Clock }

func (c sureClock) Ago(age time.Duration) int64 { return c.Now().Add(-age).UnixMilli() }
func (sureClock) Doubt() error                  { return nil }

// The usual pager has paged for the alert, and its partition then loses its majority.
func TestAPagerWithoutALogDoesNotPageAgainForWhatTheUsualOneHas(t *testing.T) {
	config, err := amconfig.Parse(amconfig.Document{Config: `{route: {receiver: a}, receivers: [{name: a, webhook_configs: [{url: "http://a"}]}]}`})
	require.NoError(t, err)
	minute := time.Minute.Milliseconds()
	apply := func(state *pagerstate.State, c *pagerstate.Change) {
		_, err := state.Apply(codec.AppendProto(nil, c))
		require.NoError(t, err)
	}
	due := func(state *pagerstate.State, at int64) []*plan.Notification {
		p, err := plan.New(config, 0).Plan(t.Context(), state.Tenant("t"), at, leastLogBytes, func(uint64) bool { return false })
		require.NoError(t, err)
		return p.Notifications
	}
	raise := func(at int64) *pagerstate.Change {
		alert := &pagerstate.Alert{Labels: model.FromStrings("alertname", "Delayed"), StartsAt: 1, EndsAt: 60 * minute}
		return &pagerstate.Change{Tenant: "t", At: at, MaxBytes: unloggedBytes, Alerts: []*pagerstate.Alert{alert}}
	}
	inMemory := func(logged *pagerstate.State) *pagerstate.State {
		c, state := raise(3*minute), &pagerstate.State{}
		inherit(c, logged.Tenant("t"), c.At)
		apply(state, c)
		return state
	}
	var logged pagerstate.State
	apply(&logged, raise(minute))
	require.Len(t, due(inMemory(&logged), 10*minute), 1, "nobody has been paged yet")

	apply(&logged, &pagerstate.Change{Tenant: "t", Records: []*pagerstate.Record{due(&logged, 2*minute)[0].Sent(nil, "")}})
	require.Empty(t, due(inMemory(&logged), 10*minute))
	require.Len(t, due(inMemory(&logged), 61*minute)[0].Resolved, 1)
}
