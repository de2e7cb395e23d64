package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/harborlight/tidemark/lab/bench/account"
	"github.com/harborlight/tidemark/lab/fleet"
	"github.com/harborlight/tidemark/lab/pager"
	"github.com/harborlight/tidemark/lab/panel"
)

type report struct {
	Load struct {
		Tenants         int     `json:"tenants"`
		Series          int     `json:"series"`
		PointsPerSecond int     `json:"points_per_second"`
		Rules           int     `json:"rules"`
		QPS             float64 `json:"queries_per_second"`
	} `json:"load"`
	MachineCores int              `json:"machine_cores"`
	Phases       []*phase         `json:"phases"`
	Recoveries   []recovery       `json:"recoveries,omitempty"`
	History      []figure         `json:"history,omitempty"`
	Pages        pager.Verdict    `json:"pages"`
	Findings     []finding        `json:"false_pages,omitempty"`
	PageDelay    latency          `json:"page_delay"`
	Checked      int              `json:"answers_checked"`
	Wrong        int              `json:"answers_wrong"`
	Audits       latency          `json:"audits"`
	FailingRules int              `json:"rules_failing"` // among those of the audited tenants
	Points       int64            `json:"points_acknowledged"`
	DiskBytes    int64            `json:"disk_bytes"`
	DiskByKind   map[string]int64 `json:"disk_bytes_by_extension"`
	// BytesPerPoint is for one replica, and includes logs and whatever is not yet compacted.
	BytesPerPoint float64       `json:"disk_bytes_per_point"`
	Problems      []string      `json:"problems,omitempty"`
	Unfinished    string        `json:"unfinished,omitempty"` // why the run ended early
	Slowest       []slowQuery   `json:"slowest_queries"`      // of each class, in the whole run
	Crashed       []string      `json:"crashed,omitempty"`    // the logs of nodes that ended by themselves
	Part          *account.Part `json:"part,omitempty"`       // for `bench merge`, with --part
}

// A phase is a stretch of the run, and what was measured in it.
type phase struct {
	Name            string    `json:"name"`
	Began           time.Time `json:"began"`
	Seconds         float64   `json:"seconds"`
	PointsPerSecond int       `json:"points_per_second"` // acknowledged, a flood's included
	resources
	Latencies map[string]latency `json:"latencies,omitempty"`
	Figures   map[string]float64 `json:"figures,omitempty"` // that not every phase has
	Course    []second           `json:"course,omitempty"`

	from, to time.Time
	victims  []int
	sharing  []bool // by tenant: it has a partition in common with the noisy one
}

// A second is what ended in one second of a phase.
type second struct {
	Points   int     `json:"points"` // acknowledged, a flood's included
	WriteP99 float64 `json:"write_p99_ms"`
	QueryMax float64 `json:"query_max_ms"`
}

// The names of latencies, besides one for each class of query.
const (
	allQueries     = "queries"
	allWrites      = "writes"
	visibility     = "visibility"
	evaluation     = "evaluation delay"
	sharingQueries = "queries, sharing"
	sharingWrites  = "writes, sharing"
	// Before is what the same tenants had in the steady phase.
	sharingQueriesBefore = "their queries, before"
	sharingWritesBefore  = "their writes, before"
	flood                = "flood's requests"
)

// A rule's window belongs to the phase in which it is due, this long after its end.
const windowDue = 20 * time.Second

const slowDashboard = 200 * time.Millisecond

func classRow(c panel.Class) string { return "queries: " + string(c) }

func (r *run) report() *report {
	rep := &report{MachineCores: runtime.NumCPU(), Phases: r.phases, Pages: r.pager.Verdict(), Points: r.points.Load()}
	if r.past != nil {
		rep.History = r.past.figures
	}
	rep.Load.Tenants = len(r.fleet.Tenants)
	rep.Load.Series = r.fleet.Series()
	rep.Load.Rules = r.rules
	rep.Load.QPS = r.qps
	rep.Load.PointsPerSecond = int(fleet.PointsPerSecond(r.fleet.Hosts))
	for i, p := range r.phases {
		p.Began = p.from
		p.Seconds = round(p.to.Sub(p.from).Seconds())
		p.resources = r.meter.during(p.from, p.to)
		if i > 0 {
			r.sumUp(p)
		}
	}
	for _, s := range r.played {
		rep.Recoveries = append(rep.Recoveries, r.recoveryFrom(s.phase, s.until))
	}
	rep.PageDelay = pageDelays(rep.Pages, func(pager.Page) bool { return true })
	rep.Audits = summarize(r.audits.all())
	for _, answers := range []*record{&r.queries, &r.probes, &r.audits} {
		l := summarize(answers.all())
		rep.Checked += l.Count - l.Refused - l.Failed
		rep.Wrong += l.Wrong
		rep.Problems = append(rep.Problems, answers.problems()...)
	}
	// Only the writes that began before the last phase ended: the run's end cuts off others.
	if l := summarize(r.writes.during(r.phases[0].to, r.phases[len(r.phases)-1].to)); l.Refused+l.Failed > 0 {
		rep.Problems = append(rep.Problems, r.writes.problems()...)
	}
	if queued := r.client.Queued(); queued > 0 {
		rep.Problems = append(rep.Problems, fmt.Sprintf("%d writes had to wait for a connection inside the benchmark, where the nodes see them only by their --probes", queued))
	}
	rep.FailingRules = len(r.failingRules.all())
	rep.Problems = slices.Concat(rep.Problems, rep.Pages.Examples, r.failingRules.problems())
	for _, page := range rep.Pages.FalsePages[:min(rep.Pages.False, maxFindings)] {
		rep.Findings = append(rep.Findings, r.attempts.explain(page, r.agents))
	}
	rep.DiskByKind = diskUse(r.servers.dirs())
	rep.Crashed = r.servers.crashed()
	rep.Slowest = r.slowest.list()
	for _, bytes := range rep.DiskByKind {
		rep.DiskBytes += bytes
	}
	rep.BytesPerPoint = round(float64(rep.DiskBytes) / float64(max(1, rep.Points)) / float64(r.servers.copies()))
	return rep
}

func (r *run) sumUp(p *phase) {
	queries := r.queries.during(p.from, p.to)
	writes := r.writes.during(p.from, p.to)
	noise := r.noise.during(p.from, p.to)
	p.PointsPerSecond = int(float64(pointsOf(writes)+pointsOf(noise)) / p.Seconds)
	if p.victims != nil && r.system.tidemark {
		writes = filter(writes, func(e event) bool { return !slices.Contains(p.victims, int(e.node)) })
		p.Figures["writable_seconds"] = untilWritable(writes, p.from)
	}
	if slow := filter(queries, func(e event) bool { return e.took > slowDashboard }); len(slow) > 0 {
		last := slices.MaxFunc(slow, func(a, b event) int { return cmp.Compare(a.at, b.at) })
		p.Figures["queries_over_200_ms"] = float64(len(slow))
		p.Figures["last_of_those_at_second"] = round(time.Unix(0, last.at).Sub(p.from).Seconds())
	}
	p.Latencies = map[string]latency{
		allQueries: summarize(queries),
		allWrites:  summarize(writes),
		flood:      summarize(noise),
		visibility: summarize(r.probes.during(p.from, p.to)),
		evaluation: spread(delaysOf(r.pager.Windows(p.from.Add(-windowDue), p.to.Add(-windowDue)))),
	}
	for i, class := range panel.Classes() {
		p.Latencies[classRow(class)] = summarize(filter(queries, func(e event) bool { return int(e.class) == i }))
	}
	if p.sharing != nil {
		shares := func(e event) bool { return p.sharing[e.tenant] }
		p.Latencies[sharingQueries] = summarize(filter(queries, shares))
		p.Latencies[sharingWrites] = summarize(filter(writes, shares))
		steady := r.phases[1]
		p.Latencies[sharingQueriesBefore] = summarize(filter(r.queries.during(steady.from, steady.to), shares))
		p.Latencies[sharingWritesBefore] = summarize(filter(r.writes.during(steady.from, steady.to), shares))
	}
	p.sumUpPages(r.pager.Verdict())
	p.Course = r.course(p)
	if len(noise) > 0 && len(p.Course) >= 2*stretch && p.Figures != nil {
		p.Figures["worst_30_s_points_per_second"], p.Figures["best_30_s_points_per_second"] = extremes(p.Course)
	}
	maps.DeleteFunc(p.Latencies, func(_ string, l latency) bool { return l.Count == 0 })
}

func (r *run) course(p *phase) []second {
	course := make([]second, p.to.Sub(p.from)/time.Second)
	byEnd := func(of *record) [][]event {
		ended := make([][]event, len(course))
		for _, e := range of.during(p.from.Add(-time.Minute), p.to) {
			if at := time.Unix(0, e.at).Add(e.took).Sub(p.from); at >= 0 && int(at/time.Second) < len(ended) {
				ended[at/time.Second] = append(ended[at/time.Second], e)
			}
		}
		return ended
	}
	writes := byEnd(&r.writes)
	noise := byEnd(&r.noise)
	queries := byEnd(&r.queries)
	for i := range course {
		course[i] = second{Points: pointsOf(writes[i]) + pointsOf(noise[i]), WriteP99: summarize(writes[i]).P99, QueryMax: summarize(queries[i]).Max}
	}
	return course
}

func pointsOf(writes []event) (points int) {
	for _, e := range writes {
		points += int(e.points)
	}
	return points
}

// A flood's throughput is judged over this many seconds.
const stretch = 30

// extremes gives the points a second of the worst and the best stretch.
func extremes(course []second) (worst, best float64) {
	var rates []float64
	for ; len(course) >= stretch; course = course[1:] {
		points := 0
		for _, s := range course[:stretch] {
			points += s.Points
		}
		rates = append(rates, float64(points/stretch))
	}
	return slices.Min(rates), slices.Max(rates)
}

// untilWritable is how long after a fault the last of the writes that it held up had ended.
// Those are the ones begun in its first 10 s that took over half a second, or did not succeed.
func untilWritable(writes []event, fault time.Time) float64 {
	var last time.Duration
	for _, e := range writes {
		began := time.Unix(0, e.at).Sub(fault)
		if began < 10*time.Second && (e.took > time.Second/2 || e.outcome != good) {
			last = max(last, began+e.took)
		}
	}
	return round(last.Seconds())
}

// failure is nil unless the system broke a promise.
func (r *report) failure() error {
	if len(r.Crashed) > 0 {
		return fmt.Errorf("nodes crashed: see %s", strings.Join(r.Crashed, ", "))
	}
	if p := r.Pages; r.Wrong+p.False+p.Missed+p.FalseResolutions > 0 {
		return fmt.Errorf("%d wrong answers, %d false pages, %d missed pages, %d false resolutions", r.Wrong, p.False, p.Missed, p.FalseResolutions)
	}
	if r.Unfinished != "" {
		return fmt.Errorf("the run did not finish: %s", r.Unfinished)
	}
	return nil
}

func (r *report) print(w io.Writer) {
	l := r.Load
	fmt.Fprintf(w, "\n%d tenants, %d series, %d points/s, %d rules, %v queries/s, on %d cores\n",
		l.Tenants, l.Series, l.PointsPerSecond, l.Rules, l.QPS, r.MachineCores)
	for _, f := range r.History {
		fmt.Fprintf(w, "  %s: %.10g\n", f.Name, f.Value)
	}
	for _, p := range r.Phases {
		p.print(w)
	}
	fmt.Fprintf(w, "\nanswers: %d checked, %d wrong; %d of them are audits of every point of a metric\n",
		r.Checked, r.Wrong, r.Audits.Count-r.Audits.Refused-r.Audits.Failed)
	fmt.Fprintf(w, "pages:   %d expected, %d missed, %d false, %d false resolutions, %d windows skipped; delay p50 %.0f s, max %.0f s\n",
		r.Pages.Expected, r.Pages.Missed, r.Pages.False, r.Pages.FalseResolutions, r.Pages.SkippedWindows, r.PageDelay.P50/1000, r.PageDelay.Max/1000)
	if r.FailingRules > 0 {
		fmt.Fprintf(w, "rules:   %d of the audited tenants' fail\n", r.FailingRules)
	}
	fmt.Fprintf(w, "disk:    %.2f GiB, %.2f bytes for each point and copy, logs included\n", float64(r.DiskBytes)/(1<<30), r.BytesPerPoint)
	for _, problem := range r.Problems {
		fmt.Fprintln(w, "  !", problem)
	}
	if r.Unfinished != "" {
		fmt.Fprintln(w, "  ! the run did not finish:", r.Unfinished)
	}
	printFindings(w, r.Findings)
	for _, recovery := range r.Recoveries {
		fmt.Fprintf(w, "\n%s\n", recovery)
	}
	fmt.Fprintf(w, "\n%s\n", r.summary())
}

func (p *phase) print(w io.Writer) {
	fmt.Fprintf(w, "\n%s: %.0f s, %d points/s, %.2f cores, %.2f GiB (benchmark %.1f cores, machine %.1f), backlog %.0f s at most and %.0f s at the end\n",
		p.Name, p.Seconds, p.PointsPerSecond, p.Cores, p.PeakGiB, p.ClientCores, p.MachineCores, p.PeakBacklog, p.LastBacklog)
	if p.BenchmarkLimit != "" {
		fmt.Fprintln(w, "  ! the benchmark itself was a limit:", p.BenchmarkLimit)
	}
	if len(p.Latencies) == 0 {
		return
	}
	rows := []string{allQueries}
	for _, class := range panel.Classes() {
		rows = append(rows, classRow(class))
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tcount\tp50 ms\tp99 ms\tmax ms\trefused or marked\tfailed\twrong\t")
	for _, name := range append(rows, sharingQueries, sharingQueriesBefore, allWrites, sharingWrites, sharingWritesBefore, flood, visibility, evaluation, breachPages, deathPages) {
		if l, ok := p.Latencies[name]; ok {
			fmt.Fprintf(table, "%-21s\t%d\t%.1f\t%.1f\t%.1f\t%d\t%d\t%d\t\n", name, l.Count, l.P50, l.P99, l.Max, l.Refused, l.Failed, l.Wrong)
		}
	}
	table.Flush()
	for _, name := range slices.Sorted(maps.Keys(p.Figures)) {
		fmt.Fprintf(w, "  %s: %.10g\n", strings.ReplaceAll(name, "_", " "), p.Figures[name])
	}
}

// summary is the steady phase and the verdicts on one line. Latencies are p99, in milliseconds.
func (r *report) summary() string {
	p := r.Phases[1]
	p99 := func(name string) float64 { return p.Latencies[name].P99 }
	return fmt.Sprintf("query=%.1f host=%.1f service=%.1f tenant=%.1f largest=%.1f write=%.1f evaluation=%.0f "+
		"points/s=%d cores=%.2f GiB=%.2f bytes/point=%.2f wrong=%d false=%d missed=%d",
		p99(allQueries), p99(classRow(panel.Host)), p99(classRow(panel.Service)), p99(classRow(panel.Tenant)), p99(classRow(panel.Largest)),
		p99(allWrites), p99(evaluation), p.PointsPerSecond, p.Cores, p.PeakGiB, r.BytesPerPoint, r.Wrong, r.Pages.False, r.Pages.Missed)
}
