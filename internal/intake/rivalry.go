package intake

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/intake/variant"
	"github.com/harborlight/tidemark/internal/tenant"
)

// noteRivalry warns of the series of which a leader has stored some points apart, and gives the item its other ack.
func (job *write) noteRivalry(item *forward.Item) {
	rivalry, otherwise := item.Ack.Rivalry()
	job.rivalry = cmp.Or(job.describeRivalry(item, rivalry), job.rivalry)
	job.warning = cmp.Or(job.warning, limits.ConflictingSenders+": "+job.rivalry+". Each one's points are stored, and queries show one at a time")
	item.Ack = otherwise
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
