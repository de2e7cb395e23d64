package intake

import (
	"cmp"
	"context"
	"math"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/forward"
	"github.com/harborlight/tidemark/internal/intake/limits"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/tenant/relabel"
)

// Containment applies a team's own rules to its series. See package containment.
type Containment interface {
	limits.Containment
	Filter(*tenant.Tenant) relabel.Filter
	IsCurrent(*tenant.Tenant) bool
}

// filterFor returns nil unless the tenant has metric_relabel_configs.
func (in *Intake) filterFor(t *tenant.Tenant) decode.Filter {
	if t.Settings.MetricRelabelConfigs == "" {
		return nil
	}
	return in.containment.Filter(t)
}

// restsOnSettings reports whether decoding has left something out by settings that may be out of date.
func (in *Intake) restsOnSettings(b *decode.Builder, r *request) bool {
	return b.BreaksSettings || (b.Dropped != decode.Dropped{} && !in.containment.IsCurrent(r.tenant))
}

// omittedPoints counts the points of the series that were left out.
func (job *write) omittedPoints() (n int) {
	for i, state := range job.states {
		if state == omitted {
			n += len(job.sorted[i].Points) + len(job.sorted[i].Histograms)
		}
	}
	return n
}

// noteRejection must precede a final refusal. The series that it leaves out are lost, so answers must be able to say
// so.
func (in *Intake) noteRejection(ctx context.Context, r *request, job *write) error {
	if in.noteRejected == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, min(forward.Timeout, r.deadline-in.clock.Mono()))
	defer cancel()
	rejection := job.rejection(r.tenant.Settings.SeriesBudgets)
	if rejection.From <= rejection.Until && in.noteRejected(ctx, r.tenant, rejection) != nil {
		return limits.Refuse(limits.Unavailable, 2*time.Second,
			"tenant %s rejects some of these series, and the catalog cannot be reached to note their loss", r.Tenant)
	}
	return nil
}

// rejection describes the series that were left out.
func (job *write) rejection(budgets tenant.SeriesBudgets) tenant.Rejection {
	var positions []int
	var series []model.Labels
	for i, state := range job.states {
		if state == omitted {
			positions, series = append(positions, i), append(series, job.sorted[i].Labels)
		}
	}
	var r tenant.Rejection
	job.widen(&r, tenant.Chosen, positions)
	r.Scope = budgets.ScopeOf(series)
	return r
}

// widen makes a rejection cover some of the sorted series.
func (job *write) widen(r *tenant.Rejection, cause tenant.Causes, positions []int) {
	if len(r.Metrics) == 0 {
		*r = tenant.Rejection{From: math.MaxInt64, Until: math.MinInt64}.For(cause)
	}
	listed := map[string]bool{}
	for _, metric := range r.Metrics {
		listed[metric] = true
	}
	for _, i := range positions {
		s := &job.sorted[i]
		if metric := s.Labels.Get(model.MetricName); !listed[string(metric)] {
			listed[string(metric)] = true
			r.Metrics = append(r.Metrics, string(metric))
		}
		for _, p := range s.Points {
			r.From, r.Until = min(r.From, p.T), max(r.Until, p.T)
		}
		for _, h := range s.Histograms {
			r.From, r.Until = min(r.From, h.T), max(r.Until, h.T)
		}
	}
}

// noteDoubts has answers warn of the series that a write has found to have two writers, or repeated deltas.
func (in *Intake) noteDoubts(ctx context.Context, r *request, job *job) error {
	rivalled := job.builder.Merged
	if len(job.rivalled.Metrics) > 0 {
		rivalled = new(job.rivalled.Union(*cmp.Or(rivalled, &job.rivalled)))
	}
	var deltas []tenant.Rejection
	if len(job.repeated.Metrics) > 0 {
		deltas = append(deltas, job.repeated)
	}
	if doubled := job.builder.Doubled; doubled != nil && !in.version().WritesV11() {
		deltas = append(deltas, *doubled)
		job.warning = cmp.Or(job.warning, strings.TrimPrefix(doubled.Warning(), "rejected: "))
	}
	if (rivalled == nil && deltas == nil) || in.noteRejected == nil {
		return nil
	}
	// A call follows that may block, so the request is no part of a convoy.
	r.Task.StepAside()
	ctx, cancel := context.WithTimeout(ctx, min(forward.Timeout, r.deadline-in.clock.Mono()))
	defer cancel()
	if rivalled != nil && in.noteRejected(ctx, r.tenant, *rivalled) != nil {
		return limits.Refuse(limits.Unavailable, 2*time.Second,
			"some of these series have another writer, and the catalog cannot be reached to note that for tenant %s", r.Tenant)
	}
	// A refusal would gain nothing: after one, the next repeat is expected.
	ctx, cancel = context.WithTimeout(ctx, repeatTimeout)
	defer cancel()
	for _, doubt := range deltas {
		_ = in.noteRejected(ctx, r.tenant, doubt)
	}
	return nil
}

// repeatTimeout outlasts an election of the catalog.
const repeatTimeout = 3 * time.Second
