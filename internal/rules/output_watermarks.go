package rules

import (
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// outputWatermarks tells the watermark of each output of a rule: the least among the series that could change it.
type outputWatermarks struct {
	analysis
	outlook *watermark.Outlook
	series  []query.LaggingSeries
	// lagging has, for each influence, the least watermark among its lagging series that share their kept labels.
	lagging []map[string]int64
	// vouched has, for each influence, the kept labels of its series that vouch for an absence.
	vouched   []map[string]bool
	strangers strangers
}

// strangers are the watermarks of the series that have never been seen, and may be waiting in one sender.
//
// A sender that is seen to fail will bring them, and may bring any. One that is only silent may be dead, and is awaited
// for hours. It is taken to bring none into an aggregate that has had none of its series. But a pod may move to a
// place that is cut off, so it may have the successor of any series that a group has lost.
type strangers struct{ ofFailing, ofAny int64 }

func noStrangers() strangers { return strangers{math.MaxInt64, math.MaxInt64} }

func strangersOf(o *watermark.Outlook) strangers {
	failing := watermark.Outlook{Troubles: slices.DeleteFunc(slices.Clone(o.Troubles), o.IsSilence)}
	return strangers{ofFailing: failing.Strangers(), ofAny: o.Strangers()}
}

func (s strangers) and(other strangers) strangers {
	return strangers{min(s.ofFailing, other.ofFailing), min(s.ofAny, other.ofAny)}
}

func (a analysis) watermarks(o *watermark.Outlook, lagging []query.LaggingSeries) outputWatermarks {
	n := len(a.influences)
	w := outputWatermarks{
		analysis: a, outlook: o, series: lagging, strangers: strangersOf(o),
		lagging: make([]map[string]int64, n), vouched: make([]map[string]bool, n),
	}
	for i, in := range a.influences {
		w.lagging[i] = map[string]int64{}
		w.vouched[i] = map[string]bool{}
		for _, d := range lagging {
			if !in.selects(d.Labels) {
				continue
			}
			key := in.kept.project(d.Labels)
			if d.Vouches {
				w.vouched[i][key] = true
			}
			if mark, ok := w.lagging[i][key]; !ok || d.Watermark < mark {
				w.lagging[i][key] = d.Watermark
			}
		}
	}
	return w
}

// withoutHarmless returns the watermarks by the other selectors alone, if some more series lag.
func (w outputWatermarks) withoutHarmless(more []query.LaggingSeries) outputWatermarks {
	rest := w.analysis.withoutHarmless().watermarks(w.outlook, slices.Concat(w.series, more))
	rest.strangers = w.strangers
	return rest
}

// least returns the earliest watermark of any series that the rule has selected.
func (w outputWatermarks) least() int64 {
	mark := w.outlook.Limit
	for _, marks := range w.lagging {
		for _, m := range marks {
			mark = min(mark, m)
		}
	}
	return mark
}

// of takes the labels of an alert or of a recorded series.
func (w outputWatermarks) of(output model.Labels) int64 {
	has := func(label string) bool { return len(output.Get(label)) > 0 }
	mark := w.unseenBound(w.outlook, has)
	for i, in := range w.influences {
		key := in.kept.project(output)
		if least, ok := w.lagging[i][key]; ok {
			mark = min(mark, least)
		}
		// A stranger could change any aggregate or absence, but for that of a host which is known to be another sender's.
		mayMeetStrangers, isVouchedFor := !in.safe(has) && !in.isTidemarks(), w.vouched[i][key] || w.vouchesForHost(in, output)
		if mayMeetStrangers && !(isVouchedFor && in.namesHost(output)) {
			mark = min(mark, w.strangers.ofFailing)
		}
		// An absence that no series vouches for could be anyone's.
		if mayMeetStrangers && in.exposure != aggregated && !isVouchedFor {
			mark = min(mark, w.strangers.ofAny)
		}
		// It could also have taken the place of a partner that has a gap.
		if w.vouched[i][key] && in.isReplaceable(output) {
			mark = min(mark, w.strangers.ofFailing)
		}
		for _, refused := range w.outlook.Refused {
			if refused.Watermark < mark && in.couldReach(refused.Pattern, output) {
				mark = refused.Watermark
			}
		}
	}
	return mark
}

// vouchesForHost reports whether a selector's series can reach an output only if they are of its host, and a series of that host
// of the same metric, or of its alternative, shows that it is not an awaited sender's. Any other metric may come by another way.
func (w outputWatermarks) vouchesForHost(in influence, output model.Labels) bool {
	for i, other := range w.influences {
		isAlike := other.metric() != "" && (other.metric() == in.metric() || other.metric() == in.alternative)
		sharesHost := func(label string) bool {
			return len(output.Get(label)) > 0 && in.kept.has(label) && other.kept.has(label)
		}
		if len(w.vouched[i]) > 0 && isAlike && slices.ContainsFunc([]string{"host", "instance"}, sharesHost) && w.vouched[i][other.kept.project(output)] {
			return true
		}
	}
	return false
}

// isTidemarks reports whether the selector names a metric that no sender writes.
func (in influence) isTidemarks() bool { return strings.HasPrefix(in.metric(), model.UsagePrefix) }

// metric returns the name that the selector asks for, or the empty string.
func (in influence) metric() string {
	if i := slices.IndexFunc(in.equal, func(m *labels.Matcher) bool { return m.Name == model.MetricName }); i >= 0 {
		return in.equal[i].Value
	}
	return ""
}
