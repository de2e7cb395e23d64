package world

import (
	"fmt"
	"strings"
)

// Rule names one of the alert rules that every ruled rack has.
//
// A rule's value is the end of the window that it was evaluated for, so each
// notification says which window it speaks of. The Metronome is the exception.
type Rule string

const (
	// Metronome raises a new alert for every window. Its window label is the
	// window's end, and its value is how many points the evaluator saw there.
	Metronome Rule = "Metronome"

	NoData    Rule = "NoData"    // a host that was heard lately is silent
	FewHosts  Rule = "FewHosts"  // a count falls short
	LowSum    Rule = "LowSum"    // a sum falls short
	OddRatio  Rule = "OddRatio"  // two metrics that arrive together disagree; never true
	Breach    Rule = "Breach"    // a host's load is high
	Sustained Rule = "Sustained" // the same, for two more windows
	Chained   Rule = "Chained"   // a recording rule's output is missing or odd; never true

	// Only varied hosts have these.
	Gap    Rule = "Gap"    // a host has too few points, so that even one that is missing fires it
	Absent Rule = "Absent" // the rack's second host is silent
)

// GapRules are those that missing points would trip at once.
func GapRules() []Rule { return []Rule{NoData, FewHosts, LowSum, OddRatio} }

// Rules are all of a rack's alert rules but the Metronome.
func (w *World) Rules() []Rule {
	rules := append(GapRules(), Breach, Sustained, Chained)
	if w.Varied {
		rules = append(rules, Gap, Absent)
	}
	return rules
}

// PerHost reports whether the rule's alerts have a host label.
func (r Rule) PerHost() bool {
	return r == NoData || r == Breach || r == Sustained || r == Gap || r == Absent
}

// pending is how many windows the rule waits before it fires.
func (r Rule) pending() int64 {
	if r == Sustained {
		return 2
	}
	return 0
}

// The ranges of the rules about silent hosts, in scrapes. Every other rule reads one interval.
const (
	gapScrapes    = 4
	silentScrapes = 3
	heardScrapes  = 20
)

// Reach is how far before a window's end a point can affect its alerts.
func (w *World) Reach() int64 { return heardScrapes * w.Scrape.Milliseconds() }

// Condition is the PromQL that has a result while the rule holds for a rack.
func (w *World) Condition(rule Rule, rack int) string {
	scrape := w.Scrape.Milliseconds()
	hosts := w.Racks[rack].Size
	over := func(fn, metric string, scrapes int64) string {
		return fmt.Sprintf(`%s_over_time(%s{rack="%d"}[%dms])`, fn, metric, rack, scrapes*scrape)
	}
	switch rule {
	case NoData:
		return over("max", "verify_up", heardScrapes) + " unless " + over("max", "verify_up", silentScrapes)
	case FewHosts:
		return fmt.Sprintf("(count(%s) or vector(0)) < %d", over("max", "verify_load", 2), hosts)
	case LowSum:
		return fmt.Sprintf("(sum(%s) or vector(0)) < %d", over("sum", "verify_up", 2), 2*hosts)
	case OddRatio:
		return w.ratio(rack) + " != 1"
	case Breach, Sustained:
		return fmt.Sprintf("%s > %d", over("max", "verify_load", 1), breachLevel)
	case Gap:
		return fmt.Sprintf("%s < %d", over("count", "verify_load", gapScrapes), gapScrapes)
	case Absent:
		return fmt.Sprintf(`absent_over_time(verify_up{rack="%d",host="%d"}[%dms])`, rack, w.Racks[rack].From+1, silentScrapes*scrape)
	case Chained:
		return fmt.Sprintf(`(sum(sum_over_time(verify:ratio{rack="%d"}[%dms] offset 1ms)) or vector(0)) != 1`, rack, 2*scrape)
	}
	return fmt.Sprintf("sum(%s) or vector(0)", over("count", "verify_load", 2))
}

func (w *World) ratio(rack int) string {
	return fmt.Sprintf(`sum(sum_over_time(verify_up{rack="%[1]d"}[%[2]dms])) / sum(count_over_time(verify_load{rack="%[1]d"}[%[2]dms]))`,
		rack, w.Interval.Milliseconds())
}

// RuleGroups returns a rack's recording group and the alerting group that reads it, as YAML.
func (w *World) RuleGroups(rack int) [2]string {
	head := func(name string) string {
		return fmt.Sprintf("name: %s-%d\ninterval: %dms\nrules:\n", name, rack, w.Interval.Milliseconds())
	}
	labels := fmt.Sprintf("  labels: {rack: \"%d\"}\n", rack)
	recording := head("record") + fmt.Sprintf("- record: verify:ratio\n  expr: '%s'\n", w.ratio(rack)) + labels

	var b strings.Builder
	b.WriteString(head("alert"))
	add := func(rule Rule, expr string) {
		fmt.Fprintf(&b, "- alert: %s\n  expr: '%s'\n  for: %dms\n", rule, expr, rule.pending()*w.Interval.Milliseconds())
		b.WriteString(labels + `  annotations: {value: '{{ printf "%.3f" $value }}'}` + "\n")
	}
	// Half a millisecond early, so that rounding can't decide a window that ends exactly then.
	armed := fmt.Sprintf("%.4f", (float64(w.Armed)-0.5)/1000)
	add(Metronome, fmt.Sprintf(`count_values("window", vector(time()) > %s) * on () group_left () (%s)`, armed, w.Condition(Metronome, rack)))
	for _, rule := range w.Rules() {
		add(rule, fmt.Sprintf("(%s) * 0 + time() > %s", w.Condition(rule, rack), armed))
	}
	return [2]string{recording, b.String()}
}

// RuleCount is how many rules there are in all.
func (w *World) RuleCount() (n int) {
	for _, r := range w.Racks {
		if r.Ruled {
			n += len(w.Rules()) + 2 // with the Metronome and the recording rule
		}
	}
	return n
}

// An Alert is a rule, and what it is about. Host is Any unless the rule is per host.
type Alert struct {
	Rule       Rule
	Rack, Host int
}

// Alerts lists what a rack's rules can raise, the Metronome aside.
func (w *World) Alerts(rack int) []Alert {
	var alerts []Alert
	for _, rule := range w.Rules() {
		if !rule.PerHost() {
			alerts = append(alerts, Alert{rule, rack, Any})
			continue
		}
		for h := w.Racks[rack].From; h < w.Racks[rack].To; h++ {
			alerts = append(alerts, Alert{rule, rack, h})
		}
	}
	return alerts
}

// points counts what a host really measured in the last few scrapes up to a time.
func (w *World) points(host int, end, scrapes int64) (n int) {
	from, to := w.Scrapes(host, end-scrapes*w.Scrape.Milliseconds(), end)
	for s := from; s < to; s++ {
		if w.Alive(host, s) {
			n++
		}
	}
	return n
}

// WindowPoints is the Metronome's right value.
func (w *World) WindowPoints(rack int, window int64) (n int) {
	for h := w.Racks[rack].From; h < w.Racks[rack].To; h++ {
		n += w.points(h, window, 2)
	}
	return n
}

// Holds reports whether an alert's condition is true at a window, once all data has come.
func (w *World) Holds(a Alert, window int64) bool {
	rack := w.Racks[a.Rack]
	switch {
	case window < w.Armed:
	case a.Rule == NoData:
		return w.points(a.Host, window, silentScrapes) == 0 && w.points(a.Host, window, heardScrapes) > 0
	case a.Rule == Absent:
		return a.Host == rack.From+1 && w.points(a.Host, window, silentScrapes) == 0
	case a.Rule == Gap:
		points := w.points(a.Host, window, gapScrapes)
		return 0 < points && points < gapScrapes
	case a.Rule == FewHosts:
		heard := 0
		for h := rack.From; h < rack.To; h++ {
			heard += min(w.points(h, window, 2), 1)
		}
		return heard < rack.Size
	case a.Rule == LowSum:
		return w.WindowPoints(a.Rack, window) < 2*rack.Size
	case a.Rule == Breach, a.Rule == Sustained:
		from, to := w.Scrapes(a.Host, window-w.Scrape.Milliseconds(), window)
		for s := from; s < to; s++ {
			if w.Alive(a.Host, s) && covers(w.Hosts[a.Host].breaches, s) {
				return true
			}
		}
	}
	return false
}

// An Episode is one page: the alert fires for the windows [Fires, Resolves).
type Episode struct {
	Alert
	Fires, Resolves int64
}

// EpisodeAt returns the episode in which the alert is firing at a window, if there is one.
func (w *World) EpisodeAt(a Alert, window int64) (Episode, bool) {
	step := w.Interval.Milliseconds()
	if a.Rule == Metronome {
		return Episode{a, window, window + step}, window >= w.Armed
	}
	if !w.Holds(a, window) {
		return Episode{}, false
	}
	e := Episode{a, window, window}
	for w.Holds(a, e.Fires-step) {
		e.Fires -= step
	}
	for w.Holds(a, e.Resolves) {
		e.Resolves += step
	}
	e.Fires += a.Rule.pending() * step
	return e, e.Fires <= window
}
