package pair

import (
	"slices"

	"github.com/harborlight/tidemark/internal/model"
)

// Prometheus writes a few series about each scrape, also about one that fails. These are the scrape's *reports*. A failure
// may be the half's own fault, so all the reports of a failed scrape give way to those of a half that reaches the target.

// UpMetric is the report that says whether a scrape succeeded.
const UpMetric = "up"

// A Report says how a metric tells of a failed scrape.
type Report uint8

// The kinds of metric, from the one that tells least.
const (
	NoReport Report = iota
	// MuteReport may have any value for a failed scrape.
	MuteReport
	// SizeReport is 0 for a failed scrape, and for an empty one. It is taken for the first unless an UpReport denies that.
	SizeReport
	// UpReport is 0 for a failed scrape, and for no other.
	UpReport
)

// ReportOf returns the kind of a series' metric.
func ReportOf(l model.Labels) Report {
	switch string(l.Get(model.MetricName)) {
	case UpMetric:
		return UpReport
	case samplesScraped, samplesKept, "scrape_body_size_bytes":
		return SizeReport
	case "scrape_duration_seconds", "scrape_series_added":
		return MuteReport
	}
	return NoReport
}

const samplesScraped, samplesKept = "scrape_samples_scraped", "scrape_samples_post_metric_relabeling"

// Informants names the metrics from which the series could LearnFailures, the surest first.
func (p *Pair) Informants() []string {
	hasZero := func(h half) bool { return slices.Contains(h.stored.V, 0) }
	switch {
	case len(p.halves) == 1:
	case p.report == MuteReport:
		return []string{UpMetric, samplesScraped, samplesKept}
	case p.report == SizeReport && slices.ContainsFunc(p.halves, hasZero):
		return []string{UpMetric}
	}
	return nil
}

// LearnFailures takes from another report of the same target which scrapes have failed. It must come before any choice.
func (p *Pair) LearnFailures(informant *Pair) {
	for rank := range p.halves {
		h := &p.halves[rank]
		theirs := slices.IndexFunc(informant.halves, func(o half) bool { return o.sender == h.sender })
		if theirs < 0 {
			continue
		}
		learned := make([]bool, h.stored.Len())
		for i, t := range h.stored.T {
			// A size other than 0 has no Informants, and must not be judged otherwise for a 0 elsewhere in the graph.
			isInDoubt := p.report == MuteReport || valueAt(&h.stored, i) == 0
			if at, ok := slices.BinarySearch(informant.halves[theirs].stored.T, t); ok && isInDoubt {
				learned[i] = informant.hasFailed(&informant.halves[theirs], at)
			} else {
				learned[i] = p.hasFailed(h, i)
			}
		}
		h.learnedFailures, h.streak = learned, streak{}
	}
}

// FailedAt reports whether a half's point at some time is the report of a failed scrape.
func (p *Pair) FailedAt(rank int, t int64) bool {
	at, ok := slices.BinarySearch(p.halves[rank].stored.T, t)
	return ok && p.hasFailed(&p.halves[rank], at)
}

func (p *Pair) hasFailed(h *half, at int) bool {
	if h.learnedFailures != nil {
		return h.learnedFailures[at]
	}
	return p.report >= SizeReport && valueAt(&h.stored, at) == 0
}

// hasFailedBetween reports whether any half has failed a scrape from one time until just before another.
func (p *Pair) hasFailedBetween(from, until int64) bool {
	for i := 0; i < len(p.halves) && !p.survey().isAllLive; i++ {
		h := &p.halves[i]
		for at := countBefore(h.stored.T, from); at < h.stored.Len() && h.stored.T[at] < until; at++ {
			if p.hasFailed(h, at) {
				return true
			}
		}
	}
	return false
}

// hasFailedFrom is true if hasFailed is, for any stored point from one on.
func (p *Pair) hasFailedFrom(h *half, from int) bool {
	if h.learnedFailures != nil {
		return slices.Contains(h.learnedFailures[from:], true)
	}
	return p.report >= SizeReport && slices.Contains(h.stored.V[from:], 0)
}
