package rulesapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/release"
	"github.com/harborlight/tidemark/internal/ruler/moving"
	"github.com/harborlight/tidemark/internal/ruler/rules"
)

// An Index tells what is stored. *query.Engine is one.
type Index interface {
	LabelValues(ctx context.Context, tenant, name string, s query.Search, o query.Options) (*query.List[string], error)
}

// An Option adds to what the endpoints do.
type Option func(*api)

// ContinuingSeries has posted groups adapted by package moving. That changes stored labels, so it waits for cluster version 10.
func ContinuingSeries(index Index, version func() release.Version) Option {
	return func(a *api) { a.index, a.version = index, version }
}

func (a api) continuesSeries() bool { return a.index != nil && !a.version().WritesV9() }

func (a api) continuedOf(tenant string) []moving.Continued {
	all := []moving.Continued{}
	for _, g := range a.catalog.RuleGroups(tenant) {
		all = append(all, moving.OriginOf(g.YAML).Continued...)
	}
	return all
}

func (a api) listContinued(w http.ResponseWriter, r *http.Request, tenant string) {
	if err := a.catalog.Sync(r.Context()); err != nil {
		fail(w, err)
	} else if !a.continuesSeries() {
		rest.Fail(w, http.StatusNotFound, "no metric is continued until the upgrade is finalized")
	} else {
		rest.JSON(w, http.StatusOK, a.continuedOf(tenant))
	}
}

func (a api) surroundings(ctx context.Context, tenant string) moving.Tenant {
	into := moving.Tenant{Continued: a.continuedOf(tenant)}
	if t, ok := a.catalog.Tenant(tenant); ok {
		into.ExternalLabels = moving.SeenByRules(t.Settings.ExternalLabels, t.Settings.HAReplicaLabel)
	}
	recorded := sync.OnceValue(func() map[string]bool {
		metrics := map[string]bool{}
		for _, g := range a.catalog.RuleGroups(tenant) {
			flow, _ := rules.FlowOf(g.Flow, g.YAML) // A group that is not valid records nothing.
			for _, metric := range flow.RecordedMetrics() {
				metrics[metric] = true
			}
		}
		return metrics
	})
	into.IsRecorded = func(metric string) bool { return recorded()[metric] }
	into.Stored = func(metrics []string, m *labels.Matcher) ([]string, error) {
		search := query.Search{MinT: math.MinInt64, MaxT: math.MaxInt64}
		for _, metric := range metrics {
			search.Selectors = append(search.Selectors, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricName, metric), m})
		}
		found, err := a.index.LabelValues(ctx, tenant, model.MetricName, search, query.Options{Background: true, Upkeep: true})
		if err == nil && !found.Complete && len(found.Items) < len(metrics) {
			err = errors.New("some of the tenant's data cannot be read now")
		}
		if err != nil {
			return nil, fmt.Errorf("cannot tell whether the group's metrics are stored with the external label %s: %w", m.Name, err)
		}
		return found.Items, nil
	}
	return into
}

// adapt makes a checked group what is to run.
func (a api) adapt(r *http.Request, group *catalog.RuleGroup, into moving.Tenant) (err error) {
	written := group.YAML
	if group.YAML, err = into.Adapt(written); err != nil || bytes.Equal(group.YAML, written) {
		return err
	}
	a.admission.withParser(r, group.Tenant, func() { err = a.check(group, true) })
	if err != nil {
		return &catalog.Invalid{Reason: fmt.Sprintf("invalid rule group, once it goes on with the series that have the external labels: %v", err)}
	}
	return nil
}

// store adapts a checked group and stores it, and then the groups that read a metric which it continues or has continued.
// It returns the latter.
func (a api) store(r *http.Request, group catalog.RuleGroup) (readers []*catalog.RuleGroup, _ error) {
	if group.Exempt || !a.continuesSeries() { // A restore brings groups that are adapted already.
		return nil, a.catalog.PutRuleGroup(r.Context(), group, rest.IfMatch(r))
	}
	if err := a.catalog.Sync(r.Context()); err != nil {
		return nil, err
	}
	metrics, err := a.storeAdapted(r, group, rest.IfMatch(r), a.surroundings(r.Context(), group.Tenant))
	for done := 0; done < len(metrics) && err == nil; {
		fresh := metrics[done:]
		done = len(metrics)
		for _, reader := range a.catalog.RuleGroups(group.Tenant) {
			mayRead := slices.ContainsFunc(fresh, func(metric string) bool { return bytes.Contains(reader.YAML, []byte(metric)) })
			if !mayRead || (reader.Namespace == group.Namespace && reader.Name == group.Name) {
				continue
			}
			more, err := a.adaptAgain(r, reader)
			if err != nil {
				return nil, fmt.Errorf("the group is stored, but its reader %q is not adapted to it; send it again: %v", reader.Name, err)
			}
			readers = append(readers, reader)
			metrics = append(metrics, slices.DeleteFunc(more, func(metric string) bool { return slices.Contains(metrics, metric) })...)
		}
	}
	return readers, err
}

// adaptAgain takes a group that may have come before its input's rule. What it has recorded from Prometheus's series has their label.
func (a api) adaptAgain(r *http.Request, reader *catalog.RuleGroup) (metrics []string, err error) {
	group := catalog.RuleGroup{Tenant: reader.Tenant, Namespace: reader.Namespace, YAML: moving.OriginOf(reader.YAML).Written}
	if a.admission.withParser(r, group.Tenant, func() { err = a.check(&group, true) }); err != nil {
		return nil, nil // It can only stay as it is.
	}
	into := a.surroundings(r.Context(), group.Tenant)
	into.IsRecorded = func(string) bool { return false }
	return a.storeAdapted(r, group, new(reader.ETag()), into)
}

// storeAdapted returns the metrics that the group continues, or did until now.
func (a api) storeAdapted(r *http.Request, group catalog.RuleGroup, ifMatch *string, into moving.Tenant) (metrics []string, _ error) {
	if err := a.adapt(r, &group, into); err != nil {
		return nil, err
	}
	continued := moving.OriginOf(group.YAML).Continued
	for _, g := range a.catalog.RuleGroups(group.Tenant) {
		if g.Namespace == group.Namespace && g.Name == group.Name {
			continued = append(continued, moving.OriginOf(g.YAML).Continued...)
		}
	}
	for _, c := range continued {
		metrics = append(metrics, c.Metric)
	}
	slices.Sort(metrics)
	return slices.Compact(metrics), a.catalog.PutRuleGroup(r.Context(), group, ifMatch)
}
