package query

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/scan"
	"github.com/harborlight/tidemark/internal/tenant"
)

// noteShortRecords marks a read of what rules recorded without points that came afterwards. A selector that names no metric,
// as that of a listing, is only warned. Rules have their own way round such records.
func (r *read) noteShortRecords(task *scan.Task) {
	if r.tenant == nil || len(r.tenant.ShortRecords) == 0 || r.options.Background {
		return
	}
	names := regex.CompileSmall(slices.DeleteFunc(slices.Clone(task.Matchers), func(m *labels.Matcher) bool { return m.Name != model.MetricName }))
	selects := func(metric string) bool {
		return metric == "" || !slices.ContainsFunc(names, func(m *labels.Matcher) bool { return !m.Matches(metric) })
	}
	for _, short := range slices.Backward(r.tenant.ShortRecords) {
		if task.MaxT < short.From || short.To < task.MinT || r.tenant.Settings.AcceptsLoss(short.To) || !r.selectsShort(short, selects) {
			continue
		}
		name := "a selected metric"
		if short.Metric != "" {
			name = short.Metric
		}
		text := fmt.Sprintf("rules recorded %s from %s to %s without some points that came later; "+
			"an administrator ends this mark by setting loss_accepted_until=%d", name, dateOf(short.From), dateOf(short.To), short.To/1000)
		if len(names) > 0 {
			r.shortRecords = "incomplete: " + text
		} else {
			r.copyNotice = text
		}
		return
	}
}

func (r *read) selectsShort(short tenant.ShortRecord, selects func(metric string) bool) bool {
	if short.Metric != "" {
		return selects(short.Metric)
	}
	for metric := range r.cfg.Recorded(r.id) {
		if selects(metric) {
			return true
		}
	}
	return false
}
