package insight

import (
	"context"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	methodUses rpc.Method = "insight.uses"

	// A node counts the uses of so many names, and one tenant of so many names and patterns.
	maxAllNames, maxNames, maxPatterns = 1 << 21, 1 << 15, 100
	maxPatternBytes                    = 1 << 10
)

// Uses counts, since its node started, how often queries have asked for each metric. It goes by their selectors and not
// by their results, so a metric that is looked for in vain counts as used. It is safe for concurrent use.
type Uses struct {
	cfg     Config
	started time.Duration

	mu       sync.Mutex
	tenants  map[owner]*usesOfTenant
	allNames int
}

type use struct {
	Count int64 `json:"count"`
	// Last is in Unix seconds.
	Last int64 `json:"last"`
}

type usesOfTenant struct {
	// Names has those of metrics that were named outright, by the hash of the name.
	Names map[uint64]use `json:"names"`
	// Patterns has the others, by a selector of only the matchers on the name.
	Patterns map[string]use `json:"patterns"`
	// Overflowed says that there was no room to count some.
	Overflowed bool `json:"overflowed,omitempty"`
	// Since is when the node began to count, in Unix seconds. It is set only in an answer.
	Since int64 `json:"since"`
}

// NewUses returns a Uses, which answers other nodes at once.
func NewUses(cfg Config) *Uses {
	u := &Uses{cfg: cfg, started: cfg.Clock.Mono(), tenants: map[owner]*usesOfTenant{}}
	rpc.HandleJSON(cfg.Network, methodUses, u.serve)
	return u
}

// askedFor returns the metric that a selector names outright, or else its matchers on the name.
func askedFor(matchers []*labels.Matcher) (name string, patterns []*labels.Matcher) {
	for _, m := range matchers {
		if m.Name == model.MetricName && m.Type == labels.MatchEqual {
			return m.Value, nil
		} else if m.Name == model.MetricName {
			patterns = append(patterns, m)
		}
	}
	return "", patterns
}

// Note counts one selector of a query. One that says nothing of the metric is not counted.
func (u *Uses) Note(t *tenant.Tenant, matchers []*labels.Matcher) {
	name, patterns := askedFor(matchers)
	if name == "" && len(patterns) == 0 {
		return
	}
	texts := make([]string, len(patterns))
	for i, m := range patterns {
		texts[i] = m.String()
	}
	now := u.cfg.Clock.Now().Unix()
	u.mu.Lock()
	defer u.mu.Unlock()
	own := u.tenants[owner{t.ID, t.Generation}]
	if own == nil {
		own = &usesOfTenant{Names: map[uint64]use{}, Patterns: map[string]use{}}
		u.tenants[owner{t.ID, t.Generation}] = own
	}
	var counted bool
	before := len(own.Names) + len(own.Patterns)
	if name != "" {
		counted = count(own.Names, xxh3.HashString(name), now, len(own.Names) < maxNames && u.allNames < maxAllNames)
	} else {
		selector := "{" + strings.Join(texts, ",") + "}"
		counted = count(own.Patterns, selector, now, len(own.Patterns) < maxPatterns && len(selector) <= maxPatternBytes)
	}
	u.allNames += len(own.Names) + len(own.Patterns) - before
	own.Overflowed = own.Overflowed || !counted
}

func count[K comparable](uses map[K]use, key K, now int64, hasRoom bool) bool {
	old, known := uses[key]
	if known || hasRoom {
		uses[key] = use{old.Count + 1, now}
	}
	return known || hasRoom
}

func (u *Uses) serve(_ context.Context, _ rpc.NodeID, of owner) (usesOfTenant, error) {
	answer := usesOfTenant{Since: u.cfg.Clock.Now().Add(u.started - u.cfg.Clock.Mono()).Unix()}
	u.mu.Lock()
	defer u.mu.Unlock()
	if own := u.tenants[of]; own != nil {
		answer.Names, answer.Patterns, answer.Overflowed = maps.Clone(own.Names), maps.Clone(own.Patterns), own.Overflowed
	}
	return answer, nil
}
