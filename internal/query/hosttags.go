package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/hosttags"
	"github.com/harborlight/tidemark/internal/query/kernel"
	"github.com/harborlight/tidemark/internal/query/raw"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// This file is the coordinator's part in package hosttags. Every selector of an expression gets the same keys, which are
// all that the expression names. Otherwise the two sides of a{env="prod"} / b would no longer match.

// namedLabels lists the labels that an expression selects, groups, joins or computes by.
func namedLabels(expr parser.Expr) (names []string) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			names = append(names, tenant.NamesIn(n.LabelMatchers)...)
		case *parser.AggregateExpr:
			if !n.Without {
				names = append(names, n.Grouping...)
			}
		case *parser.BinaryExpr:
			if m := n.VectorMatching; m != nil {
				if names = append(names, m.Include...); m.On {
					names = append(names, m.MatchingLabels...)
				}
			}
		case *parser.Call:
			for _, arg := range argumentsThatNameLabels(n) {
				if text, ok := withoutParens(arg).(*parser.StringLiteral); ok {
					names = append(names, text.Val)
				}
			}
		}
		return nil
	})
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func argumentsThatNameLabels(call *parser.Call) parser.Expressions {
	switch call.Func.Name {
	case "label_replace":
		return call.Args[3:4]
	case "label_join":
		return call.Args[3:]
	case "sort_by_label", "sort_by_label_desc":
		return call.Args[1:]
	}
	return nil
}

// namedLabels parses the expression again the first time, so that the tenants without tags do not pay for the list.
func (p *Prepared) namedLabels() []string {
	if p.named.Load() == nil {
		expr, _ := promQL.ParseExpr(p.text) // It has parsed before.
		p.named.Store(new(namedLabels(expr)))
	}
	return *p.named.Load()
}

// namesAny reports whether the expression names one of some keys.
func (p *Prepared) namesAny(keys tenant.TagKeys) bool {
	return keys.Len() > 0 && slices.ContainsFunc(p.namedLabels(), keys.Has)
}

// tagKeys returns those of the read's tenant, with all that were noted before the read began.
func (r *read) tagKeys(ctx context.Context) tenant.TagKeys {
	if r.tenant == nil || r.options.Upkeep {
		return tenant.TagKeys{}
	}
	if r.keys == nil {
		r.confirmRetention(ctx, math.MaxInt64) // This brings the catalog up to date if the nodes know of later keys.
		r.keys = &r.tenant.TagKeys
		if now, ok := r.cfg.Catalog.Tenant(r.id); ok && now.Generation == r.tenant.Generation {
			r.keys = &now.TagKeys
		}
	}
	return *r.keys
}

// noteNames has the read's selectors get the tags that an expression names.
func (r *read) noteNames(ctx context.Context, p *Prepared) error {
	keys := r.tagKeys(ctx)
	if keys.Len() == 0 && (r.tenant != nil || !tenant.IsSeveral(r.id)) {
		return nil
	}
	if p.named.Load() == nil {
		if err := r.reparsing(ctx, p.text, func(context.Context) error { p.namedLabels(); return nil }); err != nil {
			return err
		}
	}
	r.named = p.namedLabels()
	r.joinsTags = slices.ContainsFunc(r.named, keys.Has) || slices.ContainsFunc(tenant.NamesIn(r.options.Filter.parts...), keys.Has)
	// An announcement can give tags to earlier points.
	r.options.NoCache = r.options.NoCache || r.joinsTags
	return nil
}

// joinTags returns the tasks with the Tags that they need.
func (r *read) joinTags(ctx context.Context, tasks []scan.Task) ([]scan.Task, error) {
	all := r.tagKeys(ctx)
	if (all.Len() == 0 && r.options.Filter.IsZero()) || len(tasks) == 0 {
		return tasks, nil
	}
	tasks = slices.Clone(tasks)
	// A tenant without keys may have announcements too, of hosts whose series are stored with their tags.
	named := slices.Concat(r.named, r.confineToStoredLabels(tasks, all))
	if all.Len() == 0 {
		return tasks, nil
	}
	minT, maxT, listsNames := int64(math.MaxInt64), int64(math.MinInt64), false
	for _, t := range tasks {
		named = append(append(named, tenant.NamesIn(t.Matchers)...), t.Label)
		if t.Kind == scan.LabelNames {
			named, listsNames = append(named, all.OfHosts...), true
		}
		minT, maxT = min(minT, t.MinT), max(maxT, t.MaxT)
	}
	isUnused := func(key string) bool { return !slices.Contains(named, key) || key == r.replicaLabel() }
	wanted := slices.DeleteFunc(slices.Clone(named), func(key string) bool { return isUnused(key) || !all.IsOfHosts(key) })
	if listsNames && all.Overflows {
		wanted = []string{hosttags.AllKeys}
	}
	hosts, err := r.readHosts(ctx, slices.Compact(slices.Sorted(slices.Values(wanted))), tasks, minT, maxT)
	keys := tenant.TagKeys{OfHosts: slices.Sorted(slices.Values(hosts.Keys())), Repeated: slices.DeleteFunc(slices.Clone(all.Repeated), isUnused)}
	for i := range tasks {
		if t := &tasks[i]; t.Kind != scan.Cardinality {
			t.Matchers, t.Tags = hosttags.Split(t.Matchers, hosts, keys)
		}
	}
	return tasks, err
}

// confineToStoredLabels returns the labels that the read's filter names. A filter may be all that keeps a token from
// other teams' series, so a series must pass it both as it is stored and with its host's tags. The announcements are hidden.
func (r *read) confineToStoredLabels(tasks []scan.Task, keys tenant.TagKeys) (names []string) {
	if r.options.Filter.IsZero() {
		return nil
	}
	for i := range tasks {
		tasks[i].Matchers = append(slices.Clip(tasks[i].Matchers), labels.MustNewMatcher(labels.MatchNotEqual, model.MetricName, model.HostInfoMetric))
	}
	names = tenant.NamesIn(r.options.Filter.parts...)
	if err := keys.Check(names); err != nil {
		r.addNotice(fmt.Sprintf("the token's selector, or a filter, leaves out the series whose stored labels do not match it: %v", err))
	}
	return names
}

// unmarkInherited takes model.InheritedLabel off each series in the results of some tasks, unless another has its other labels.
func (r *read) unmarkInherited(ctx context.Context, tasks []scan.Task, results [][][]byte) error {
	for i, t := range tasks {
		if t.Tags == nil || len(t.Tags.Hosts) == 0 || !(t.ReadsPoints() || t.Kind == scan.Series) {
			continue
		}
		err := r.onCore(ctx, 0, func(ctx context.Context) error { return r.unmark(ctx, t.Kind, results[i]) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *read) unmark(ctx context.Context, kind scan.Kind, results [][]byte) error {
	// marks has a mark for each series, and shared the series that come with different ones.
	marks, shared := map[string]string{}, map[string]bool{}
	note := func(ls model.Labels) (model.Labels, error) {
		plain, mark := string(kernel.AppendWith(nil, ls, model.InheritedLabel, nil)), string(ls.Get(model.InheritedLabel))
		if other, seen := marks[plain]; seen && other != mark {
			shared[plain] = true
		}
		marks[plain] = mark
		return ls, cmp.Or(ctx.Err(), r.lease.Grow(int64(2*len(ls))))
	}
	strip := func(ls model.Labels) (model.Labels, error) {
		if plain := kernel.AppendWith(nil, ls, model.InheritedLabel, nil); !shared[string(plain)] {
			ls = plain
		}
		return ls, ctx.Err()
	}
	for _, change := range []func(model.Labels) (model.Labels, error){note, strip} {
		for i, result := range results {
			var err error
			if results[i], err = relabelResult(kind, result, change); err != nil {
				return err
			}
		}
	}
	return nil
}

// relabelResult returns a copy of a node's series, or of their points, with other labels.
func relabelResult(kind scan.Kind, result []byte, change func(model.Labels) (model.Labels, error)) (list []byte, _ error) {
	if kind != scan.Series {
		return raw.Relabel(result, change)
	}
	err := scan.DecodeLists([][]byte{result}, func(series []byte) error {
		ls, err := change(series)
		list = codec.AppendBytes(list, ls)
		return err
	})
	return list, err
}

// CheckStored returns a *tenant.TagKeyError unless some selectors pick the same stored series as they do in a query.
func (e *Engine) CheckStored(ctx context.Context, id string, selectors [][]*labels.Matcher) error {
	if err := e.cfg.Catalog.Sync(ctx); err != nil {
		return err
	}
	t, ok := e.cfg.Catalog.Tenant(id)
	if !ok {
		return nil
	}
	names := tenant.NamesIn(selectors...)
	if err := t.TagKeys.Check(names); err != nil || !slices.ContainsFunc(names, t.TagKeys.IsOfHosts) {
		return err
	}
	// The catalog had no room for some keys, so only the announcements have them all.
	announcements := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, model.MetricName, model.HostInfoMetric)}}
	announced, err := e.LabelNames(ctx, id, Search{Selectors: announcements, MinT: math.MinInt64, MaxT: math.MaxInt64}, Options{})
	if err != nil {
		return err
	}
	for _, name := range names {
		if t.TagKeys.IsOfHosts(name) && slices.Contains(announced.Items, model.HostTagPrefix+name) {
			return &tenant.TagKeyError{Key: name, OfHosts: true}
		}
	}
	if !announced.Complete {
		return errors.New("the tags of the tenant's Datadog hosts cannot all be read just now; try again, or select by host or by metric")
	}
	return nil
}
