// Package insight shows a team what its queries do, and lets it stop or block them.
//
// Each node's [Tracker] stands between the API and the engine, and remembers the queries that it coordinates. An
// endpoint asks all the nodes, and names in a warning how many did not answer. Rules pass no Tracker.
//
// Invariants:
//   - A tenant sees and stops only its own queries, and none of an earlier tenant of its name.
//   - What is remembered is in memory only, and bounded for the node as a whole.
package insight

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"time"
	"unicode"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/harborlight/tidemark/internal/api/promapi"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// A node remembers its last quickKept queries that took less than dearAfter, and its last dearKept others. So a
	// flood of quick ones does not push out those that matter.
	quickKept, dearKept = 16384, 4096
	dearAfter           = 100 * time.Millisecond
	// A query that takes slowAfter is logged, unless over slowPerSecond do.
	slowAfter, slowPerSecond = 5 * time.Second, 10
	// Of a query's text, maxKeptBytes are remembered, and maxMatchedBytes compared with regular expressions.
	maxKeptBytes, maxMatchedBytes = 2 << 10, 8 << 10
	compiledPatterns              = 1024
)

// Catalog is what a Tracker needs of it.
type Catalog interface {
	Tenant(id string) (*tenant.Tenant, bool)
	Generation(id string) uint64
	Confirm(ctx context.Context) bool
}

// Config connects a Tracker to its node.
type Config struct {
	Catalog Catalog
	Network rpc.Caller
	// Nodes lists those that coordinate queries.
	Nodes  func() []rpc.NodeID
	Clock  clock.Clock
	Logger *slog.Logger
}

// A Tracker is an Engine that keeps track of its PromQL queries. It is safe for concurrent use.
type Tracker struct {
	promapi.Engine
	cfg      Config
	patterns *lru.Cache[string, *regexp.Regexp]
	slowLog  *rate.Limiter

	mu          sync.Mutex
	active      map[uint64]*running
	quick, dear ring
}

// An owner is one tenant of a name.
type owner struct {
	Tenant     string `json:"tenant"`
	Generation uint64 `json:"generation"`
}

// running is a query that is under way. Its times are in milliseconds.
type running struct {
	owner
	text, token      string
	start, end, step int64
	began            time.Duration
	stop             context.CancelCauseFunc
}

// finished is one that has ended, well or not.
type finished struct {
	owner
	text         string
	rangeSeconds int64
	points       int64
	ended, took  time.Duration
}

// A ring keeps the last size queries, in no order.
type ring struct {
	size, next int
	all        []finished
}

func (r *ring) add(f finished) {
	if len(r.all) < r.size {
		r.all = append(r.all, f)
		return
	}
	r.all[r.next], r.next = f, (r.next+1)%r.size
}

// NewTracker returns a Tracker, which answers other nodes at once.
func NewTracker(cfg Config, engine promapi.Engine) *Tracker {
	t := &Tracker{
		Engine: engine, cfg: cfg, slowLog: rate.NewLimiter(slowPerSecond, slowPerSecond),
		active: map[uint64]*running{}, quick: ring{size: quickKept}, dear: ring{size: dearKept},
	}
	t.patterns, _ = lru.New[string, *regexp.Regexp](compiledPatterns) // The size is valid.
	rpc.HandleJSON(cfg.Network, methodActive, t.serveActive)
	rpc.HandleJSON(cfg.Network, methodStop, t.serveStop)
	rpc.HandleJSON(cfg.Network, methodTop, t.serveTop)
	return t
}

// Instant implements promapi.Engine.
func (t *Tracker) Instant(ctx context.Context, id, expr string, at time.Time, o query.Options) (*query.Answer, error) {
	q := &running{start: at.UnixMilli(), end: at.UnixMilli()}
	return t.track(ctx, id, expr, q, func(ctx context.Context) (*query.Answer, error) { return t.Engine.Instant(ctx, id, expr, at, o) })
}

// Range implements promapi.Engine.
func (t *Tracker) Range(
	ctx context.Context, id, expr string, start, end time.Time, step time.Duration, o query.Options,
) (*query.Answer, error) {
	q := &running{start: start.UnixMilli(), end: end.UnixMilli(), step: step.Milliseconds()}
	return t.track(ctx, id, expr, q, func(ctx context.Context) (*query.Answer, error) {
		return t.Engine.Range(ctx, id, expr, start, end, step, o)
	})
}

var errStopped = fmt.Errorf("%w: it was stopped by DELETE /api/v1/status/active_queries", query.ErrExecution)

func (t *Tracker) track(
	ctx context.Context, id, expr string, q *running, run func(context.Context) (*query.Answer, error),
) (answer *query.Answer, err error) {
	// This node may have missed the lifting of the block.
	if err = t.checkBlocked(id, expr); err != nil && t.cfg.Catalog.Confirm(ctx) {
		err = t.checkBlocked(id, expr)
	}
	if err != nil {
		return nil, err
	}
	// The context must outlast the query, since it holds the answer's memory. It ends with the request's.
	ctx, q.stop = context.WithCancelCause(ctx)
	q.owner, q.began = owner{id, t.cfg.Catalog.Generation(id)}, t.cfg.Clock.Mono()
	q.text = strings.Clone(expr[:min(len(expr), maxKeptBytes)])
	if caller := tenant.CallerOf(ctx); caller != nil {
		q.token = caller.Token
	}
	key := rand.Uint64()
	t.mu.Lock()
	t.active[key] = q
	t.mu.Unlock()
	defer func() { t.finish(key, q, answer, err) }()
	answer, err = run(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errStopped) {
		err = errStopped
	}
	return answer, err
}

func (t *Tracker) finish(key uint64, q *running, answer *query.Answer, err error) {
	now := t.cfg.Clock.Mono()
	f := finished{owner: q.owner, text: q.text, rangeSeconds: (q.end - q.start) / 1000, ended: now, took: now - q.began}
	if answer != nil {
		f.points = answer.Stats.Points
	}
	if f.took >= slowAfter && t.slowLog.Allow() {
		t.cfg.Logger.Warn("slow query", "tenant", q.Tenant, "token", q.token, "took", f.took.Round(time.Millisecond),
			"range_seconds", f.rangeSeconds, "points", f.points, "error", err, "query", q.text)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.active, key)
	if f.took < dearAfter {
		t.quick.add(f)
	} else {
		t.dear.add(f)
	}
}

// withoutSpaces keeps those within strings, where they select other series. A quote in a comment opens no string.
// It makes one pass, since it runs before any of the query's limits apply.
func withoutSpaces(expr string) string {
	var quote rune // that began the present string, or 0
	var inComment, escaped bool
	var kept strings.Builder
	for _, c := range expr {
		switch {
		case inComment:
			inComment = c != '\n' && c != '\r'
		case escaped:
			escaped = false
		case quote == 0 && strings.ContainsRune("\"'`", c):
			quote = c
		case quote == 0:
			inComment = c == '#'
		case c == quote:
			quote = 0
		default:
			escaped = c == '\\' && quote != '`'
		}
		if quote != 0 || !unicode.IsSpace(c) {
			kept.WriteRune(c)
		}
	}
	return kept.String()
}

// checkBlocked returns an error if a query is one of its tenant's blocked_queries.
func (t *Tracker) checkBlocked(id, expr string) error {
	if tenant.IsSeveral(id) {
		for _, one := range tenant.Split(id) {
			if err := t.checkBlocked(one, expr); err != nil {
				return err
			}
		}
	}
	found, ok := t.cfg.Catalog.Tenant(id)
	if !ok || len(found.Settings.BlockedQueries) == 0 {
		return nil
	}
	compact, start := withoutSpaces(expr), expr[:min(len(expr), maxMatchedBytes)]
	for i, b := range found.Settings.BlockedQueries {
		if (b.Regex && t.matches(b.Pattern, start)) || (!b.Regex && withoutSpaces(b.Pattern) == compact) {
			why := fmt.Sprintf("it is blocked by entry %d of the blocked_queries of tenant %s: %s", i+1, id, b.Reason)
			return fmt.Errorf("%w: %s", query.ErrBadQuery, strings.TrimSuffix(why, ": "))
		}
	}
	return nil
}

func (t *Tracker) matches(pattern, text string) bool {
	re, ok := t.patterns.Get(pattern)
	if !ok {
		re, _ = regexp.Compile(pattern) // It compiled when it was set.
		t.patterns.Add(pattern, re)
	}
	return re != nil && re.MatchString(text)
}
