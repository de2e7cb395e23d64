package alerts

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/test/sim"
)

const (
	ms  = time.Millisecond
	sec = time.Second

	partitions = 4

	// The load balancer's health checks are as docs/on-call.md asks.
	checkEvery, checkTimeout = 2 * sec, 5 * sec
)

func TestSimulation(t *testing.T) {
	paths := []string{
		"leader_elected", "deposed_leader_in_use", "unknown_outcome_committed", "snapshot_restored", "replica_moved",
		"joined", "drained", "lost_for_good", "wiped", "goodbye", "resharded", "resharded_without_catalog",
		"write_met_fence", "read_met_fence", "series_handed_over", "series_signed_off",
		"message_relayed", "heartbeat_waited_for_requests", "write_refused", "sender_gave_up", "held_by_refused", "held_by_in_flight", "held_by_backlog", "held_by_intake_lost",
		"held_by_source_silent", "held_by_no_intake", "window_evaluated", "window_evaluated_early", "windows_read_together", "paged_early", "window_computed_again", "query_incomplete", "group_redefined",
		"paged", "resolved", "rule_waited_for_confirmation", "window_read_ahead", "short_read_ahead",
	}
	sim.Run(t, paths, playing((*world).script))
}

// TestLostAnswers has senders come back from an outage to nodes whose answers are slow, and cross with their timeouts.
func TestLostAnswers(t *testing.T) {
	sim.RunFewer(t, 20, []string{"answer_lost"}, playing(func(w *world) {
		w.found(1, 3)
		w.Pass(8 * sec)
		w.teams = append(w.teams, w.newTeam("a"))
		w.Pass(20 * sec)
		sim.Pick(w, limit, stall, crash, blackout)(w)
		w.answersLostUntil = w.troubledUntil + w.UpTo(2*time.Minute)
		w.trouble(w.answersLostUntil - w.Now + sendTimeout)
		w.calm(20 * time.Minute)
	}))
}

// playing plays a story with the default confirm_seconds, and again with 0 if it limits the delay of a page about missing data.
func playing(script func(*world)) func(*testing.T, *sim.World) {
	return func(t *testing.T, seeded *sim.World) {
		if play(t, seeded, script).limitsMissingData {
			seeded.Again("with a confirm_seconds of 0", func(again *sim.World) { playingWithoutConfirmation(script)(t, again) })
		}
	}
}

func play(t *testing.T, seeded *sim.World, script func(*world)) (w *world) {
	bubble.Test(t, func(*testing.T) {
		w = &world{World: seeded, began: time.Now(), timer: time.NewTimer(0), posted: make(chan struct{}, 1)}
		w.Sleep = w.sleep
		w.Play(func() { script(w) }, w.describe)
		for _, n := range w.nodes {
			n.halt()
		}
		time.Sleep(time.Minute)
	})
	return w
}

// world is one run.
type world struct {
	*sim.World
	began time.Time
	timer *time.Timer
	// spread is that of every resharding.
	spread time.Duration

	nodes   []*node
	lastID  rpc.NodeID
	logs    [partitions]*log
	catalog *view
	teams   []*team
	pager   pager
	// pinned says that each agent knows one address, and not a load balancer's.
	pinned bool
	// aloneUntil is when a cluster of one node got its second, or 0.
	aloneUntil  time.Duration
	removedNode bool
	// believesGapsAtOnce gives every tenant a confirm_seconds of 0.
	believesGapsAtOnce bool
	// limitsMissingData says that the story has limited the delay of a page about missing data.
	limitsMissingData bool
	// bodiesLost says that nothing of an abandoned upload's body arrives, and bodiesOpaque that half does, but can't be decoded.
	bodiesLost, bodiesOpaque bool
	// forwardedFor says that the load balancer gives each agent's address.
	forwardedFor      bool
	balancerDownUntil time.Duration
	sign              sign

	slowQuery time.Duration // the longest that one query in three takes
	latency   time.Duration
	// slowWrite is how much longer each write takes to be stored.
	slowWrite time.Duration
	// rejection, unless it is nil, is the error with which a call over a cut link fails at once.
	rejection                    error
	rejectedSince                time.Duration
	cut                          map[[2]*node]time.Duration // until when
	detours                      map[[2]*node]*detour
	lossyUntil, answersLostUntil time.Duration
	// troubledUntil is the end of the last fault, or the time of the last refusal.
	troubledUntil time.Duration

	mu     sync.Mutex
	posts  []post
	posted chan struct{}
}

// A post is what one of a process's goroutines wants of the world.
type post struct {
	from *life
	key  string
	do   func()
}

// post is for any goroutine. Two that may post at the same moment must use different keys.
func (l *life) post(key string, do func()) {
	w := l.w
	w.mu.Lock()
	defer w.mu.Unlock()
	w.posts = append(w.posts, post{l, key, do})
	select {
	case w.posted <- struct{}{}:
	default:
	}
}

func (w *world) sleep(until time.Duration) bool {
	for {
		synctest.Wait()
		w.Now = time.Since(w.began)
		w.mu.Lock()
		posts := slices.DeleteFunc(w.posts, func(p post) bool { return !p.from.alive() })
		w.posts = nil
		w.mu.Unlock()
		slices.SortStableFunc(posts, func(a, b post) int { return cmp.Or(cmp.Compare(a.from.id, b.from.id), cmp.Compare(a.key, b.key)) })
		for _, p := range posts {
			name, _, _ := strings.Cut(p.key, " ")
			w.Trace([]byte(name))
			w.After(0, func() { p.from.run(p.do) })
		}
		if len(posts) > 0 || w.Now >= until {
			return len(posts) == 0
		}
		w.timer.Reset(until - w.Now)
		select {
		case <-w.timer.C:
		case <-w.posted:
		}
	}
}

// clock is the true time.
func (w *world) clock() int64 { return w.began.Add(w.Now).UnixMilli() }

// when gives a timestamp as the story tells time.
func (w *world) when(t int64) time.Duration { return time.UnixMilli(t).Sub(w.began) }

func (w *world) team(id string) *team {
	return w.teams[slices.IndexFunc(w.teams, func(t *team) bool { return t.id == id })]
}

func (w *world) script() {
	w.Pass(w.UpTo(time.Minute))
	w.found(1, 3, 3, 4, 4, 5)
	w.Pass(8 * sec)
	for _, name := range []string{"a", "b"} {
		w.teams = append(w.teams, w.newTeam(name))
	}
	w.Pass(20 * sec)
	w.storm(30*sec + w.UpTo(90*sec))
	w.calm(20 * time.Minute)
}

// found starts a cluster of one of the given sizes.
func (w *world) found(sizes ...int) {
	w.latency, w.pinned, w.cut = sim.Pick(w, ms/5, 2*ms, 20*ms), w.OneIn(3), map[[2]*node]time.Duration{}
	w.slowQuery = 500 * ms
	w.catalog = &view{tenants: map[string]*tenant.Tenant{}}
	w.detours = map[[2]*node]*detour{}
	w.pager = newPager()
	for range sim.Pick(w, sizes...) {
		w.After(w.UpTo(sec), w.addNode().start)
	}
	for p := range model.Partition(partitions) {
		w.logs[p] = w.newLog(p)
	}
	w.Tell("%d nodes, %v apart; pinned: %v", len(w.nodes), w.latency, w.pinned)
	w.Every(200*ms, func() {
		w.reroute()
		for _, g := range w.logs {
			g.step()
		}
	})
	w.Every(8*sec, func() { sim.Pick(w, w.logs[:]...).takeSnapshot() })
	w.Every(500*ms, func() {
		for _, n := range w.nodes {
			if n.running() && w.OneIn(2) {
				n.life.sync()
			}
		}
	})
	var check func()
	check = func() {
		for _, n := range w.nodes {
			if l := n.life; l == nil || !l.paused || w.Now-l.pausedAt >= checkTimeout {
				n.healthy = n.running() && !l.stopping && l.sender.Ready()
			}
		}
		w.After(checkEvery, check)
	}
	check()
}

// A view is one version of the catalog. It never changes.
type view struct {
	members   []rpc.NodeID
	placement [partitions][]rpc.NodeID
	tenants   map[string]*tenant.Tenant
	groups    []*catalog.RuleGroup
	rules     uint64
}

func (w *world) amend(change func(*view)) {
	v := *w.catalog
	v.members, v.tenants, v.groups = slices.Clone(v.members), maps.Clone(v.tenants), slices.Clone(v.groups)
	change(&v)
	w.catalog = &v
}

// sync brings the node's copy up to date, but for the layouts in which it is ahead.
func (l *life) sync() {
	if l.w.Now < l.uninformedUntil {
		return
	}
	v := *l.w.catalog
	v.tenants = maps.Clone(v.tenants)
	for id, known := range l.view.Load().tenants {
		if known.Layout.ShardSize() > v.tenants[id].Layout.ShardSize() {
			v.tenants[id] = known
		}
	}
	l.view.Store(&v)
}

func (l *life) Tenant(id string) (*tenant.Tenant, bool) {
	t, ok := l.view.Load().tenants[id]
	return t, ok
}

func (l *life) Replicas(p model.Partition) []rpc.NodeID { return l.view.Load().placement[p] }
func (l *life) RulesVersion() uint64                    { return l.view.Load().rules }

func (l *life) RuleGroups(id string) []*catalog.RuleGroup {
	return slices.DeleteFunc(slices.Clone(l.view.Load().groups), func(g *catalog.RuleGroup) bool { return g.Tenant != id })
}

func (l *life) RuleGroupsAt(p model.Partition) []*catalog.RuleGroup {
	return slices.DeleteFunc(slices.Clone(l.view.Load().groups), func(g *catalog.RuleGroup) bool { return g.Owner != p })
}

// This catalog keeps no superseded revisions, as one that has no room for them.
func (l *life) RuleRevisions(id string) []*catalog.RuleGroup                       { return l.RuleGroups(id) }
func (l *life) RuleRevisionsAt(p model.Partition) []*catalog.RuleGroup             { return l.RuleGroupsAt(p) }
func (l *life) FinishRuleRevisions(context.Context, catalog.FinishRevisions) error { return nil }
func (l *life) GapsAwaited() []model.Partition                                     { return nil }
func (l *life) DroppedGaps(string) []catalog.DroppedGap                            { return nil }

func (w *world) describe() (text string) {
	for _, t := range w.teams {
		for _, p := range t.widest.Layout.Partitions() {
			if r := w.logs[p].furthest(); r != nil {
				text += fmt.Sprintf("tenant %s, partition %d: watermark %v\n", t.id, p, w.when(r.machine.Mark(t.widest)))
				for _, c := range r.machine.Watermark().Explain(t.widest) {
					text += fmt.Sprintf("  at %v, as %s\n", w.when(c.Ceiling), c.Detail)
				}
			}
		}
	}
	return text
}
