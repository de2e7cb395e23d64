package account

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// The least processor time that the work could take with three copies, in seconds. journal/where-the-time-goes.md has how
// each was counted.
const (
	floorOfPoint, floorOfWrite, floorOfQuery, floorOfRule = 300e-9, 19.5e-6, 530e-6, 20e-6
	floorOfRounds                                         = 0.4 // cores
	ruleInterval                                          = 30  // seconds
)

// A report is being printed, in Markdown.
type report struct {
	w      io.Writer
	parts  []Part
	totals map[string]float64
	nodes  []machine // by place; empty for one that left no samples
	others []machine
}

func (r *report) print() {
	r.totals = map[string]float64{}
	for _, part := range r.parts {
		for name, n := range part.Totals {
			r.totals[name] += n
		}
	}
	sampled := len(slices.DeleteFunc(slices.Clone(r.nodes), func(m machine) bool { return len(m) == 0 }))
	fmt.Fprintf(r.w, "# %d of %d parts, and samples of %d of %d nodes\n", len(r.parts), r.parts[0].Of, sampled, len(r.nodes))
	r.header("In all", "")
	for _, name := range slices.Sorted(maps.Keys(r.totals)) {
		r.row(name, int64(r.totals[name]))
	}
	for i, p := range mergePhases(r.parts) {
		fmt.Fprintf(r.w, "\n## %s: %.0f s from %s, %.0f points/s, senders at most %.0f s behind\n",
			p.Name, p.seconds(), p.From.Format(time.TimeOnly), float64(p.Points)/p.seconds(), p.Backlog)
		uses := make([]use, len(r.nodes))
		for node, m := range r.nodes {
			uses[node] = m.during(p.From, p.To).use()
		}
		r.requests(i, p)
		r.tails(i, p, uses)
		r.time(p, uses)
		r.machines(p, uses)
	}
	r.course()
	fmt.Fprint(r.w, "\n## Problems\n\n")
	for _, part := range r.parts {
		for _, problem := range part.Problems {
			fmt.Fprintf(r.w, "- Part %d: %s\n", part.Number, problem)
		}
	}
}

func (r *report) header(names ...string) {
	fmt.Fprintf(r.w, "\n| %s |\n|%s\n", strings.Join(names, " | "), strings.Repeat("---|", len(names)))
}

func (r *report) row(cells ...any) {
	for _, cell := range cells {
		if v, ok := cell.(float64); ok {
			cell = fmt.Sprintf("%.1f", v)
		}
		fmt.Fprint(r.w, "| ", cell, " ")
	}
	fmt.Fprintln(r.w, "|")
}

func (r *report) requests(index int, p Phase) {
	if len(p.Rows) == 0 {
		return
	}
	r.header("Requests", "Count", "p50, ms", "p99, ms", "Most, ms", "Refused, marked, failed or wrong")
	row := func(name string, h Histogram) { r.row(name, h.count(), h.ms(50), h.ms(99), h.ms(100), h.Bad) }
	for _, name := range slices.Sorted(maps.Keys(p.Rows)) {
		row(name, p.Rows[name])
	}
	if first := r.parts[0]; first.Number == 1 && index < len(first.Phases) {
		row("queries of part 1, which has the largest tenant", first.Phases[index].Rows[Queries])
	}
	var free Histogram
	for _, part := range r.parts {
		if index < len(part.Phases) && part.Phases[index].Limit == "" {
			free.merge(part.Phases[index].Rows[Queries])
		}
	}
	if n := free.count(); 0 < n && n < p.Rows[Queries].count() {
		row("queries of the parts that were no limit", free)
	}
	names := waitNames()
	r.header(append([]string{"Answered queries waited, mean ms"}, names[:]...)...)
	for _, among := range []struct {
		name     string
		from, to int64
	}{{"p40 to p60", 40, 60}, {"Slowest 1%", 99, 100}} {
		cells := []any{among.name}
		for _, ms := range p.Waits.between(among.from, among.to) {
			cells = append(cells, ms)
		}
		r.row(cells...)
	}
	for _, part := range r.parts {
		if index < len(part.Phases) && part.Phases[index].Limit != "" {
			fmt.Fprintf(r.w, "\nPart %d was itself a limit: %s\n", part.Number, part.Phases[index].Limit)
		}
	}
}

func (r *report) tails(index int, p Phase, uses []use) {
	r.header("From which second", "Half", "90%", "All", "The last")
	var parts []finish
	name := fmt.Sprintf("parts: senders within %d s", backlogLimit)
	for _, part := range r.parts {
		f := finish{part.caughtUp(p.Span), func() string {
			return fmt.Sprintf("part %d, with %.0f%% of the points", part.Number, 100*part.Totals[OfferedPoints]/r.totals[OfferedPoints])
		}}
		if index == 0 {
			name, f.second = "parts: filled", part.Phases[0].To.Sub(p.From).Seconds()
		}
		parts = append(parts, f)
	}
	r.row(tail(name, parts)...)
	for _, g := range goalsOf(p) {
		var nodes []finish
		for node, m := range r.nodes {
			if whole := m.during(p.From, p.To); len(m) > 0 && !slices.Contains(p.Victims, node) {
				second := reached(p.Span, func(from, to time.Time) bool { return g.missed(m.during(from, to), whole) })
				nodes = append(nodes, finish{second, func() string { return whyLast(p, node, uses) }})
			}
		}
		r.row(tail(g.name, nodes)...)
	}
}

// time divides the cores of the nodes' machines, without those that the phase's fault took out.
func (r *report) time(p Phase, uses []use) {
	var all use
	work, programs := map[string]float64{}, map[string]float64{}
	for node, u := range uses {
		if slices.Contains(p.Victims, node) {
			continue
		}
		all = use{
			node: all.node + u.node, programs: all.programs + u.programs, interrupts: all.interrupts + u.interrupts,
			disk: all.disk + u.disk, withheld: all.withheld + u.withheld, idle: all.idle + u.idle, gib: all.gib + u.gib,
		}
		for kind, cores := range u.work {
			work[kind] += cores
		}
		for name, cores := range r.nodes[node].during(p.From, p.To).rates(cpuOfProgram) {
			programs[name] += cores
		}
	}
	r.header("The machines' time", "Cores", "%", "Of which")
	row := func(name string, cores float64, detail string) {
		r.row(name, cores, 100*cores/max(1e-9, all.cores()), detail)
	}
	row("Computing", all.node-work["network"], largest(work, "network", len(work)))
	row("Sending: the nodes' calls and HTTP", work["network"], "")
	row("Sending: interrupts", all.interrupts, "")
	row("Other programs", all.programs, "all programs: "+largest(programs, "", 4))
	row("Idle, with the disk awaited", all.disk, "")
	row("Withheld by the hosts", all.withheld, "")
	row("Idle", all.idle, "")
	floor := floorOfRounds + (floorOfPoint*float64(p.Points)+floorOfWrite*float64(p.Rows[Writes].count())+floorOfQuery*float64(p.Rows[Queries].count()))/p.seconds()
	if len(p.Rows) > 0 {
		floor += floorOfRule * r.totals[Rules] / ruleInterval
	}
	fmt.Fprintf(r.w, "\nThe nodes used %.1f cores, which is %.1f times the limit of %.1f, and %.1f GiB at their peaks.\n", all.node, all.node/floor, floor, all.gib)
	var busy, withheld []float64
	for _, m := range r.others {
		u := m.during(p.From, p.To).use()
		busy, withheld = append(busy, u.programs+u.interrupts), append(withheld, u.withheld)
	}
	if len(r.others) > 0 {
		fmt.Fprintf(r.w, "The %d other machines used %.1f cores each and %.1f at most. Their hosts withheld %.1f, and %.1f at most.\n",
			len(r.others), rank(busy, 50), rank(busy, 100), rank(withheld, 50), rank(withheld, 100))
	}
}

// largest lists at most so many values, among those that show in one decimal.
func largest(cores map[string]float64, except string, most int) string {
	var words []string
	for _, name := range slices.SortedFunc(maps.Keys(cores), func(a, b string) int { return cmp.Or(cmp.Compare(cores[b], cores[a]), cmp.Compare(a, b)) }) {
		if cores[name] >= 0.05 && name != except && len(words) < most {
			words = append(words, fmt.Sprintf("%s %.1f", name, cores[name]))
		}
	}
	return strings.Join(words, ", ")
}

func (r *report) machines(p Phase, uses []use) {
	r.header("Node", "Cores", "Withheld", "Idle", "Yardstick, µs", "Wait for a core, ms", "GiB", "Million series", "Leads",
		"Round trip, ms", "p90", "Sent, MB/s", "Resent a second", "Disk, MB/s", "Disk busy, %", "Log sync, mean ms", "Writes", "In the node, mean ms", "p99, ms", "Last in queries", "p99, ms")
	for node, u := range uses {
		m := r.nodes[node].during(p.From, p.To)
		writes, queries := p.ByNode[node].Rows[Writes], p.ByNode[node].Rows[Queries]
		r.row(node, u.node, u.withheld, u.idle+u.disk, int(1000*u.yardstickMs), u.delayMs, u.gib, rank(m.gauge(nodeSeries), 100)/1e6, int(u.leads),
			1000*rank(m.gauge(roundTrip), 50), 1000*rank(m.gauge(roundTrip), 90),
			m.rate(sentBytes)/1e6, m.rate(resentSegments), m.rate(diskWritten)/1e6, 100*m.rate(diskBusy), m.meanMs(syncSeconds),
			writes.count(), m.meanMs(writeSeconds), writes.ms(99), queries.count(), queries.ms(99))
	}
}

func (r *report) course() {
	stretches := map[int64]Span{}
	for _, part := range r.parts {
		for _, s := range part.Stretches {
			sum := stretches[s.From.Unix()]
			sum.merge(s)
			stretches[s.From.Unix()] = sum
		}
	}
	phases := mergePhases(r.parts)
	fmt.Fprint(r.w, "\n## The course of the run\n")
	r.header("From", "Phase", "Thousand points/s", "Behind, s", "Write p50, ms", "p99", "Bad", "Query p50, ms", "p99", "Bad", "Window p50, s", "p99",
		"Rules/s", "Early/s", "New leaders", "Cores", "Withheld", "GiB")
	for _, at := range slices.Sorted(maps.Keys(stretches)) {
		s, name := stretches[at], ""
		for _, p := range phases {
			if s.To.After(p.From) && s.From.Before(p.To) {
				name = p.Name
			}
		}
		var rules, early, elected, cores, withheld, gib float64
		for _, m := range r.nodes {
			m = m.during(s.From, s.To)
			rules, early = rules+m.rate("tidemark_rule_evaluations_total"), early+m.rate("tidemark_rule_early_evaluations_total")
			elected += m.increase(`tidemark_raft_events_total{event="elected"}`)
			u := m.use()
			cores, withheld, gib = cores+u.node, withheld+u.withheld, gib+u.gib
		}
		w, q, windows := s.Rows[Writes], s.Rows[Queries], s.Rows[Windows]
		r.row(s.From.Format(time.TimeOnly), name, int(float64(s.Points)/s.seconds()/1000), s.Backlog, w.ms(50), w.ms(99), w.Bad,
			q.ms(50), q.ms(99), q.Bad, windows.ms(50)/1000, windows.ms(99)/1000, int(rules), int(early), int(elected), cores, withheld, gib)
	}
}
