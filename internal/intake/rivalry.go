package intake

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

// noteRivalry warns of the series of which a leader has stored some points apart, and gives the item its other ack.
func (job *write) noteRivalry(item *forward.Item) {
	rivalry, otherwise := item.Ack.Rivalry()
	job.rivalry = cmp.Or(job.describeRivalry(item, rivalry), job.rivalry)
	job.warning = cmp.Or(job.warning, limits.ConflictingSenders+": "+job.rivalry+". Each one's points are stored, and queries show one at a time")
	item.Ack = otherwise
}

// keepRivalsApart names, to the leaders, the second writers of series that a resharding has just moved. A series is new to
// its new partition, which would otherwise take their first switch there for a restart.
func (in *Intake) keepRivalsApart(ctx context.Context, j *job, r *request) error {
	t, window := r.tenant, variant.Window.Milliseconds()
	if t.Layout.Fixed() || !j.hasVariants || len(t.Rejections) == 0 || !t.Layout.Straddles(j.builder.Oldest-window, j.builder.Newest) || in.version().WritesV11() {
		return nil
	}
	type suspect struct {
		series *model.Series
		as     variant.Stream
	}
	var suspects []suspect
	var halves []model.SeriesID
	var times []int64
	hasher := model.NewHasher(t.Seed(in.writer.seed), t.ID)
	for i := range j.builder.Series {
		s := &j.builder.Series[i]
		id, before, stream := hasher.ID(s.Labels), firstTime(s)-window, variant.Of(s)
		if stream.Kind() == 0 || t.Layout.Route(id, before) == t.Layout.Route(id, j.builder.Newest) || !hasHadRivals(t, s, before) {
			continue
		}
		for _, as := range slices.Backward(stream.AsSecondWriter()) {
			suspects, halves, times = append(suspects, suspect{s, as}), append(halves, as.HalfOf(id)), append(times, before)
		}
	}
	if len(suspects) == 0 {
		return nil
	}
	r.Task.StepAside()
	active, sure := in.limiter.AreActive(ctx, t, halves, times)
	if !sure {
		return limits.Refuse(limits.Unavailable, time.Second, "tenant %s has been resharded, and a partition cannot say just now who writes some series", t.ID)
	}
	for n, s := range suspects {
		if active[n] != 0 {
			variant.Attach(s.series, s.as)
		}
	}
	return nil
}

// hasHadRivals reports whether some series of a metric has had several writers since a time.
func hasHadRivals(t *tenant.Tenant, s *model.Series, since int64) bool {
	metric := string(s.Labels.Get(model.MetricName))
	return slices.ContainsFunc(t.Rejections, func(noted tenant.Rejection) bool {
		return noted.Why()&tenant.ConflictingSenders != 0 && noted.Until >= since && (noted.OfAnyMetric() || slices.Contains(noted.Metrics, metric))
	})
}

// describeRivalry has answers warn of the series that an ack names, and says how to keep the first one's writers apart.
func (job *write) describeRivalry(item *forward.Item, rivalry forward.Rivalry) string {
	positions := job.locate(nil, item)
	if len(positions) == 0 {
		return ""
	}
	job.widen(&job.rivalled, tenant.ConflictingSenders, positions)
	job.rivalled.From = min(job.rivalled.From, rivalry.Since)
	var remedies []string
	for _, part := range variant.Differences(rivalry.Holder, rivalry.Rival) {
		remedies = append(remedies, remedy(part, &job.tenant.Settings))
	}
	if len(remedies) == 0 {
		remedies = []string{"something that is no label, such as when they started; give each a label of its own, such as service.instance.id"}
	}
	return fmt.Sprintf("series %.300s has several writers, which differ in %s",
		job.sorted[positions[0]].Labels.WithoutHalf().String(), strings.Join(remedies, ". They also differ in "))
}

// remedy names a difference between two writers, and what would keep it in their series' labels.
func remedy(part variant.Part, s *tenant.Settings) string {
	switch {
	case part == variant.Name && s.OTLPTranslationStrategy != tenant.NoTranslation:
		return "an empty attribute, or the name, type or unit that was sent, of which otlp_translation_strategy may make one name; rename one metric"
	case part == variant.Name:
		return "an empty attribute, or the name, type or unit that was sent, as the fields of `disk io_time` and `disk_io time` do, or a histogram jobs and a counter jobs_count; rename one metric"
	case part == variant.Scope && !s.OTLPScopeLabels:
		return "their scope; set otlp_scope_labels=true for the tenant"
	case part == variant.Scope:
		return "their scope, whose label an attribute hides; rename that attribute"
	case part == variant.Version && !s.OTLPScopeLabels:
		return "their scope's version; set otlp_scope_labels=true and otlp_scope_version_label=always for the tenant"
	case part == variant.Version:
		return "their scope's version; set otlp_scope_version_label=always for the tenant"
	case part == variant.Resource && !s.OTLPExactLabels:
		return "an attribute of their resource; set otlp_exact_labels=true for the tenant if a point hides it, or else add it, such as process.pid, to otlp_promote_resource_attributes"
	case part == variant.Resource:
		return "an attribute of their resource; add it, such as process.pid, to otlp_promote_resource_attributes, or give each a service.instance.id of its own"
	case part == variant.HostTags:
		return "a tag of their host, which one sends itself and the other is stored with; give one a tag of its own, " +
			"or set datadog_host_tags=false for the tenant, which renames such hosts' series once"
	case !s.InfluxBucketLabel:
		return "their bucket; set influx_bucket_label=true for the tenant"
	}
	return "their bucket, which the tag influx_bucket hides; rename that tag"
}
