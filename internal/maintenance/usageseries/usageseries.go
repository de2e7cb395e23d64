// Package usageseries writes a tenant's usage, limits and tokens' expiry into the tenant, for its own rules to read.
//
// It does so only for a tenant that has set usage_series, and on the leader of that tenant's first partition. A figure
// that cannot be had whole is left out, never written short.
package usageseries

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	interval         = 15 * time.Second
	concurrentWrites = 64
	// headroom lets these series into a tenant that is full, which is when it needs them.
	headroom = 200
)

// Config is what Run needs.
type Config struct {
	Catalog  *catalog.Catalog
	Network  *rpc.Network
	Replicas *partition.Set
	Writer   *intake.Writer
	Clock    clock.Clock
}

// Run writes the series until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	var before map[string][]catalog.Token
	for clock.Sleep(ctx, interval) {
		before = cfg.round(ctx, before)
	}
	return nil
}

// round writes one point of each series. It takes the expiring tokens of the last round, by tenant, and returns its own.
func (cfg Config) round(ctx context.Context, before map[string][]catalog.Token) map[string][]catalog.Token {
	led := cfg.Catalog.TenantsWhere(func(t *tenant.Tenant) bool { return t.Settings.UsageSeries })
	led = slices.DeleteFunc(led, func(t *tenant.Tenant) bool { return !cfg.leads(t) })
	if len(led) == 0 {
		return nil
	}
	slices.SortFunc(led, func(a, b *tenant.Tenant) int { return strings.Compare(a.ID, b.ID) })
	asked := statuspoll.Request{AllTenants: true, First: led[0].ID, Last: led[len(led)-1].ID}
	groups := statuspoll.Poll(ctx, cfg.Network, cfg.Catalog.Members(), asked).Groups()
	tokens := map[string][]catalog.Token{}
	for _, token := range cfg.Catalog.TokensThat(func(t catalog.Token) bool { return t.ExpiresAt != 0 }) {
		tokens[token.Tenant] = append(tokens[token.Tenant], token)
	}
	var writes errgroup.Group
	writes.SetLimit(concurrentWrites)
	for _, t := range led {
		writes.Go(func() error {
			b := batch{at: cfg.Clock.Now().UnixMilli()}
			cfg.addUsage(&b, t, groups)
			b.addTokens(tokens[t.ID], before[t.ID])
			_, err := cfg.Writer.Write(ctx, t, b.series, func(model.Labels) int { return headroom })
			return err
		})
	}
	_ = writes.Wait() // A write that fails leaves a gap, as a failed scrape does.
	return tokens
}

func (cfg Config) leads(t *tenant.Tenant) bool {
	r, ok := cfg.Replicas.Get(t.Layout.First())
	return ok && r.Status().Leading
}

type batch struct {
	at     int64
	series []model.Series
}

func (b *batch) add(name string, v float64, labels ...string) {
	ls := model.FromStrings(append(labels, model.MetricName, model.UsagePrefix+name)...)
	b.series = append(b.series, model.Series{Labels: ls, Points: []model.Point{{T: b.at, V: v}}})
}

func (cfg Config) addUsage(b *batch, t *tenant.Tenant, groups statuspoll.Groups) {
	if held, complete := groups.Usage(t); complete {
		b.add("active_series", float64(held.Series))
		b.add("stored_bytes", float64(held.Bytes))
	}
	rules := 0
	for _, g := range cfg.Catalog.RuleGroups(t.ID) {
		rules += g.Rules
	}
	b.add("rules", float64(rules))
	if r, ok := cfg.Replicas.Get(t.Layout.First()); ok {
		c := r.Usage().Of(t.ID)
		for name, total := range map[string]uint64{
			"points": c.Points, "dropped_points": c.DroppedPoints, "rejected_points": c.RejectedPoints,
			"writes": c.Writes, "refused_writes": c.RefusedWrites, "queries": c.Queries,
		} {
			b.add(name+"_total", float64(total))
		}
	}
	s := &t.Settings
	for name, limit := range map[string]float64{
		"max_series": float64(s.MaxSeries), "max_series_per_metric": float64(s.MaxSeriesPerMetric),
		"max_points_per_second": s.MaxPointsPerSecond, "max_stored_bytes": float64(s.MaxStoredBytes), "max_rules": float64(s.MaxRules),
	} {
		if limit > 0 {
			b.add(name, limit)
		}
	}
}

// addTokens also ends the series of those that have been revoked, so that their alerts resolve at once.
func (b *batch) addTokens(now, before []catalog.Token) {
	const name = "token_expiry_timestamp_seconds"
	for _, token := range now {
		b.add(name, float64(token.ExpiresAt/1000), "id", token.ID, "name", token.Name)
	}
	for _, token := range before {
		if !slices.ContainsFunc(now, func(t catalog.Token) bool { return t.ID == token.ID }) {
			b.add(name, math.Float64frombits(value.StaleNaN), "id", token.ID, "name", token.Name)
		}
	}
}
