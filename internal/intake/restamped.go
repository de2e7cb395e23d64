package intake

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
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

// endRestamped ends the series that a change of their host's stamps has renamed. It must follow the storing of the
// builder's points: of two requests that pass each other, one then finds the other's. The request holds the watermark
// meanwhile, so rules see a successor and its predecessor's end, or neither.
func (in *Intake) endRestamped(ctx context.Context, b *decode.Builder, r *request) error {
	if !r.Datadog || !r.tenant.Settings.DatadogHostTags {
		return nil
	}
	if err := in.endByStored(ctx, b, r); err != nil || !r.isLearned {
		return err
	}
	// The rest of the flush may still be on its way through nodes that have yet to hear of the stamps.
	r.isLearned = false
	clock.Sleep(ctx, stampsSpread)
	return in.endByStored(ctx, b, r)
}

func (in *Intake) endByStored(ctx context.Context, b *decode.Builder, r *request) error {
	hosts, metrics := in.restampedHosts(b, r)
	if len(hosts) == 0 {
		return nil
	}
	matchers := []*labels.Matcher{matchAny(model.HostLabel, slices.Collect(maps.Keys(hosts)))}
	// The request with the sign also answers for those of its flush that came before the host was stamped.
	if !metrics[decode.AgentsSign] {
		matchers = append(matchers, matchAny(model.MetricName, slices.Collect(maps.Keys(metrics))))
	}
	reach := tenant.RenamingLasts.Milliseconds()
	found, err := in.readStored(ctx, r, b.Oldest-reach, b.Newest+reach, matchers...)
	if err != nil {
		return err
	}
	byHost := map[string][]model.Series{}
	for _, s := range found {
		host := string(s.Labels.Get(model.HostLabel))
		byHost[host] = append(byHost[host], s)
	}
	var endings []model.Series
	rules := in.rulesFor(r, nil)
	for host, stamps := range hosts {
		endings = append(endings, succession.Endings(byHost[host], periodsOf(stamps, &rules), b.Oldest-reach/2, b.Newest+reach/2)...)
	}
	return in.endRenamed(ctx, r, endings)
}

// restampedHosts returns the stamps of the builder's hosts that have points from before a change or soon after it, and
// those hosts' metrics. It goes by the catalog as it is now, which may be later than the request's.
func (in *Intake) restampedHosts(b *decode.Builder, r *request) (hosts map[string]tenant.Learned, metrics map[string]bool) {
	t, ok := in.writer.catalog.Tenant(r.Tenant)
	if !ok || t.Generation != r.tenant.Generation || (len(t.Learned) == 0 && r.adding == "") {
		return nil, nil
	}
	hosts, metrics = map[string]tenant.Learned{}, map[string]bool{}
	var host string
	var isNear bool
	for i := range b.Series {
		if own := b.Series[i].Labels.Get(model.HostLabel); string(own) != host {
			host = string(own)
			stamps := t.Learned[tenant.LearnedKey(host)]
			if host == r.adding && !slices.Equal(stamps.Tags, r.added) { // The catalog is full, or out of reach.
				stamps = stamps.Announce(r.added, b.Newest)
			}
			if isNear = stamps.PeriodOf(b.Oldest-tenant.RenamingLasts.Milliseconds()) < len(stamps.Former); isNear {
				hosts[host] = stamps
			}
		}
		if isNear {
			metrics[string(b.Series[i].Labels.Get(model.MetricName))] = true
		}
	}
	return hosts, metrics
}

func periodsOf(stamps tenant.Learned, rules *decode.Rules) []succession.Period {
	periods := make([]succession.Period, len(stamps.Former)+1)
	for i := range periods {
		p := &periods[i]
		if p.Until = math.MaxInt64; i < len(stamps.Former) {
			p.Until = stamps.Former[i].Until
		}
		for _, tag := range succession.TagsOf(decode.AnnouncementOf("", stamps.TagsOf(i), rules).Info) {
			if key, isTag := strings.CutPrefix(tag.Key, model.HostTagPrefix); isTag {
				p.Tags = append(p.Tags, succession.Tag{Key: key, Value: tag.Value})
			}
		}
	}
	return periods
}
