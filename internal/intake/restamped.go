package intake

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/succession"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// stampsSpread is the time that tenant.TagsApplyFrom leaves every node to hear of new stamps.
const stampsSpread = time.Second

// A flush is what must be remembered of a Datadog request's series, which it may give up while it is stored.
type flush struct {
	hosts          map[string]bool
	oldest, newest int64
	// metrics is nil unless some host's stamps were known to be changing.
	metrics map[string]bool
	// shared is sharedTags, if the flush may have tags that have not been announced.
	shared map[string][]succession.Tag
}

// noteFlush comes before the storing of the builder's series.
func (in *Intake) noteFlush(r *request, b *decode.Builder) {
	t := r.tenant
	if !r.Datadog || !t.Settings.DatadogHostTags {
		return
	}
	mayBeRenamed := b.SignHasOtherTags || (r.Pace == tenant.DatadogPace() && r.unconfirmed)
	if len(t.Learned) == 0 && !t.TagKeys.HasHosts() && !mayBeRenamed {
		return
	}
	r.flush = flush{hosts: map[string]bool{}, oldest: b.Oldest, newest: b.Newest}
	var last []byte
	for i := range b.Series {
		if host := b.Series[i].Labels.Get(model.HostLabel); !bytes.Equal(host, last) {
			last, r.flush.hosts[string(host)] = host, true
		}
	}
	if mayBeRenamed || r.isJustRenamed() {
		r.flush.shared = r.sharedTags(b)
	}
	if len(r.restamped(t)) > 0 {
		r.flush.metrics = map[string]bool{}
		for i := range b.Series {
			r.flush.metrics[string(b.Series[i].Labels.Get(model.MetricName))] = true
		}
	}
}

// restamped returns the stamps of the flush's hosts, where it has points from before a change or from soon after it.
func (r *request) restamped(t *tenant.Tenant) map[string]tenant.Learned {
	hosts := map[string]tenant.Learned{}
	for host := range r.flush.hosts {
		stamps := t.Learned[tenant.LearnedKey(host)]
		if host == r.adding && !slices.Equal(stamps.Tags, r.added) { // The catalog is full, or out of reach.
			stamps = stamps.Announce(r.added, r.flush.newest)
		}
		if stamps.PeriodOf(r.flush.oldest-tenant.RenamingLasts.Milliseconds()) < len(stamps.Former) {
			hosts[host] = stamps
		}
	}
	return hosts
}

// endRestamped ends the series that a change of their host's stamps has renamed. It must follow the storing of the flush:
// of two requests that pass each other, one then finds the other's points. The request holds the watermark meanwhile, so
// rules see a successor and its predecessor's end, or neither.
func (in *Intake) endRestamped(ctx context.Context, r *request) error {
	if len(r.flush.hosts) == 0 {
		return nil
	}
	if err := in.endByStored(ctx, r); err != nil || !r.isLearned {
		return err
	}
	// The rest of the flush may still be on its way through nodes that have yet to hear of the stamps.
	r.isLearned = false
	clock.Sleep(ctx, stampsSpread)
	return in.endByStored(ctx, r)
}

func (in *Intake) endByStored(ctx context.Context, r *request) error {
	// The catalog may have changed since the request was decoded.
	t, ok := in.writer.catalog.Tenant(r.Tenant)
	if !ok || t.Generation != r.tenant.Generation {
		return nil
	}
	hosts, f := r.restamped(t), &r.flush
	if len(hosts) == 0 {
		return nil
	}
	periods, rules := map[string][]succession.Period{}, in.rulesFor(r, nil)
	for host, stamps := range hosts {
		periods[host] = periodsOf(stamps, &rules)
	}
	// The request with the sign also answers for those of its flush that came before the host was stamped.
	if f.metrics[decode.AgentsSign] {
		return in.endByPeriods(ctx, r, periods, nil, f.metrics)
	}
	return in.endByPeriods(ctx, r, periods, slices.Collect(maps.Keys(f.metrics)), f.metrics)
}

// endByPeriods ends the series of some metrics, or with nil of all, that some hosts' changes of tags have renamed.
// stamped is as in succession.Endings.
func (in *Intake) endByPeriods(ctx context.Context, r *request, periods map[string][]succession.Period, metrics []string, stamped map[string]bool) error {
	f, reach := &r.flush, tenant.RenamingLasts.Milliseconds()
	byHost, err := in.readByHost(ctx, r, f.oldest-reach, f.newest+reach, slices.Collect(maps.Keys(periods)), metrics)
	if err != nil {
		return err
	}
	var endings []model.Series
	for host, own := range periods {
		endings = append(endings, succession.Endings(byHost[host], own, stamped, f.oldest-reach/2, f.newest+reach/2)...)
	}
	return in.endRenamed(ctx, r, endings)
}

func (in *Intake) readByHost(ctx context.Context, r *request, minT, maxT int64, hosts, metrics []string) (map[string][]model.Series, error) {
	matchers := []*labels.Matcher{matchAny(model.HostLabel, hosts)}
	if metrics != nil {
		matchers = append(matchers, matchAny(model.MetricName, metrics))
	}
	found, err := in.readStored(ctx, r, minT, maxT, matchers...)
	byHost := map[string][]model.Series{}
	for _, s := range found {
		host := string(s.Labels.Get(model.HostLabel))
		byHost[host] = append(byHost[host], s)
	}
	return byHost, err
}

func periodsOf(stamps tenant.Learned, rules *decode.Rules) []succession.Period {
	periods := make([]succession.Period, len(stamps.Former)+1)
	for i := range periods {
		p := &periods[i]
		if p.Until = math.MaxInt64; i < len(stamps.Former) {
			p.Until = stamps.Former[i].Until
		}
		p.Tags = succession.TagsOf(decode.TagLabels(stamps.TagsOf(i), rules))
	}
	return periods
}
