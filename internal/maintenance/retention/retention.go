// Package retention carries out tenants' retention_rules, by ordinary deletions from the leader of each one's first partition.
//
// Invariants:
//   - A point is deleted only if it is surely older than a rule which the catalog confirmed after the point was written.
//   - No point is deleted that a window of any rule group has yet to read. If a group's progress is not known, nothing
//     that it may read is deleted.
//   - An answer that reaches back beyond a rule says so.
//
// It keeps no state that matters. Whether a deletion is due, it learns from the points that are still there.
package retention

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/maintenance/deletion"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// A tenant is looked at within tick of a change of its settings, and then once in lookAgain.
	tick, lookAgain   = 5 * time.Second, time.Minute
	tenantTimeout     = 2 * time.Minute
	concurrentTenants = 4
	// A deletion makes partitions rewrite files, so points pile up for a part of their retention, and leastSlack, first.
	slackParts, leastSlack = 8, 30 * time.Minute
	parsedSelectors        = 1024
)

// Clock is the node's time.
type Clock interface {
	clock.Clock
	// Ago returns the latest time that is surely so old.
	Ago(time.Duration) int64
}

// Config is what Run needs.
type Config struct {
	Catalog *catalog.Catalog
	Engine  *query.Engine
	Leads   func(model.Partition) bool
	// Status is ruler.Scheduler's, and Delete is deletion.Service's DeleteSeries.
	Status func(context.Context, []*catalog.RuleGroup) []ruler.GroupStatus
	Delete func(context.Context, shard.Deletion) error
	Clock  Clock
	Logger *slog.Logger
}

// Run deletes what the rules no longer keep, until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	type look struct {
		revision uint64
		at       time.Duration
	}
	var last map[string]look
	for clock.Sleep(ctx, tick) {
		looks, now := map[string]look{}, cfg.Clock.Mono()
		var work errgroup.Group
		work.SetLimit(concurrentTenants)
		for _, t := range cfg.Catalog.TenantsWhere((*tenant.Tenant).HasRulesInForce) {
			if !cfg.Leads(t.Layout.First()) {
				continue
			}
			if looks[t.ID] = last[t.ID]; last[t.ID].revision != t.Revision || now-last[t.ID].at >= lookAgain {
				looks[t.ID] = look{t.Revision, now}
				work.Go(func() error { return cfg.enforce(ctx, t) })
			}
		}
		if err := work.Wait(); err != nil && ctx.Err() == nil {
			cfg.Logger.Warn("some retention_rules could not be carried out, and will be tried again", "error", err)
		}
		last = looks
	}
	return nil
}

func (cfg Config) enforce(ctx context.Context, t *tenant.Tenant) (failures error) {
	// The caller keeps a deletion from reaching a later tenant of the name.
	ctx = tenant.WithCaller(ctx, &tenant.Caller{Tenant: t.ID, Generation: t.Generation, Catalog: cfg.Catalog})
	ctx, cancel := context.WithTimeout(ctx, tenantTimeout)
	defer cancel()
	for i, rule := range t.Settings.RetentionRules {
		if err := cfg.enforceRule(ctx, t, rule); err != nil {
			failures = errors.Join(failures, fmt.Errorf("tenant %s, rule %d: %w", t.ID, i+1, err))
		}
	}
	return failures
}

func (cfg Config) enforceRule(ctx context.Context, t *tenant.Tenant, rule tenant.RetentionRule) error {
	selector, err := rule.Selector()
	if err != nil {
		return err
	}
	d := shard.Deletion{Tenant: t.ID, Selectors: t.TagKeys.SparingHosts(selector), MinT: math.MinInt64, MaxT: cfg.Clock.Ago(rule.Retention())}
	slack := max(rule.Retention()/slackParts, leastSlack)
	// Most looks end here, without a word to the catalog or the rule groups.
	if due, err := cfg.isDue(ctx, d, slack); !due {
		return err
	}
	if err := cfg.Catalog.Sync(ctx); err != nil {
		return err
	}
	needed, err := cfg.neededFrom(ctx, t.ID, selector)
	if err != nil {
		return err
	}
	d.MaxT = min(d.MaxT, needed-1)
	if due, err := cfg.isDue(ctx, d, slack); !due {
		return err
	}
	if err := cfg.Catalog.Sync(ctx); err != nil {
		return err
	}
	d.Rule = &tenant.BoundRule{RetentionRule: rule, TagKeys: t.TagKeys.Len()}
	if deletion.IsInForce(cfg.Catalog, t.ID, *d.Rule) {
		err = cfg.Delete(ctx, d)
	}
	if !deletion.IsInForce(cfg.Catalog, t.ID, *d.Rule) {
		return nil // Changed settings get a look of their own.
	}
	return err
}

// isDue reports whether a deletion would take some points that are older than it demands by the slack.
func (cfg Config) isDue(ctx context.Context, d shard.Deletion, slack time.Duration) (bool, error) {
	if d.MaxT <= 0 {
		return false, nil // The node is not sure of the time.
	}
	search := query.Search{Selectors: d.Selectors, MinT: d.MinT, MaxT: d.MaxT - slack.Milliseconds(), Limit: 1}
	found, err := cfg.Engine.Series(ctx, d.Tenant, search, query.Options{Background: true, Upkeep: true})
	return err == nil && len(found.Items) > 0, err
}

// neededFrom returns the earliest time of a selector's series that a tenant's rule groups have yet to read.
func (cfg Config) neededFrom(ctx context.Context, id string, selector []*labels.Matcher) (int64, error) {
	overlaps := func(other []*labels.Matcher) bool { return mayOverlap(selector, other) }
	var readers []*catalog.RuleGroup
	for _, source := range cfg.Catalog.RuleRevisions(id) {
		reads, unknown, err := rules.ReadsOf(source.Flow.Bytes(), source.YAML.Bytes())
		if err == nil && !unknown && !slices.ContainsFunc(reads, overlaps) {
			continue
		}
		if source.Superseded() {
			return 0, nil // It has windows left, and nobody reports which.
		}
		readers = append(readers, source)
	}
	statuses, earliest := cfg.Status(ctx, readers), int64(math.MaxInt64)
	if len(statuses) != len(readers) {
		return 0, nil
	}
	for _, status := range statuses {
		g, err := rules.Parse(status.Source.YAML.Bytes())
		if err != nil || !status.Confirmed {
			return 0, err
		}
		earliest = min(earliest, g.NeedsFrom(status.Next, overlaps))
	}
	return earliest, nil
}

// mayOverlap is false only if no series can match both selectors.
func mayOverlap(a, b []*labels.Matcher) bool {
	rulesOut := func(fixed, m *labels.Matcher) bool {
		if fixed.Type == labels.MatchRegexp && m.Type == labels.MatchRegexp {
			return !strings.HasPrefix(fixed.Prefix(), m.Prefix()) && !strings.HasPrefix(m.Prefix(), fixed.Prefix())
		}
		return fixed.Type == labels.MatchEqual && !m.Matches(fixed.Value)
	}
	for _, x := range a {
		if slices.ContainsFunc(b, func(y *labels.Matcher) bool { return x.Name == y.Name && (rulesOut(x, y) || rulesOut(y, x)) }) {
			return false
		}
	}
	return true
}

// A Warner marks the answers that retention_rules may have cut short. It is safe for concurrent use.
type Warner struct {
	clock     clock.Clock
	selectors *lru.Cache[string, []*labels.Matcher]
}

// NewWarner returns a Warner.
func NewWarner(c clock.Clock) *Warner {
	selectors, _ := lru.New[string, []*labels.Matcher](parsedSelectors) // The size is valid.
	return &Warner{c, selectors}
}

// Warning returns the one for a read of some series from minT on, if it needs one. A read without a start wants what there is.
// The matchers need not be compiled.
func (w *Warner) Warning(t *tenant.Tenant, matchers []*labels.Matcher, minT int64) string {
	var rules tenant.FormerRules
	for _, rule := range t.Settings.RetentionRules {
		rules = append(rules, tenant.FormerRule{Match: rule.Match, DeletedBefore: w.clock.Now().Add(-rule.Retention()).UnixMilli()})
	}
	var compiled []*labels.Matcher
	for _, rule := range append(rules, t.FormerRules...) {
		oldest := time.UnixMilli(rule.DeletedBefore)
		if minT == math.MinInt64 || minT >= oldest.UnixMilli() {
			continue
		}
		if rule.Match == "" {
			return tenant.FormerRetentionWarning + oldest.UTC().Format(time.RFC3339)
		}
		selector, ok := w.selectors.Get(rule.Match)
		if !ok {
			selector, _ = tenant.RetentionRule{Match: rule.Match}.Selector() // It parsed when it was set. No selector overlaps with all.
			w.selectors.Add(rule.Match, selector)
		}
		if compiled == nil {
			compiled = regex.CompileSmall(matchers)
		}
		if mayOverlap(selector, compiled) {
			return fmt.Sprintf("expired: the tenant's retention_rules may have deleted points before %s", oldest.UTC().Format(time.RFC3339))
		}
	}
	return ""
}
