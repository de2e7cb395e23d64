package reads

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// headlines are the queries whose times are figures of their own.
var headlines = []struct {
	figure, query, what string
	perSeries           bool
}{
	{"even_us", "large/rate-even/panel", "An hour's sum of rates, even timestamps: processor µs a series", true},
	{"uneven_us", "large/rate-uneven/panel", "The same with uneven timestamps", true},
	{"native_ms", "large/native-quantile/panel", "A quantile of native histograms: ms", false},
	{"rule_ms", "large/throttled-containers/rule", "A Kubernetes-style rule: processor ms", false},
	{"million_ms", "million/rate-million/panel", "A panel of a million series: ms", false},
}

// gap is our time over the peer's, or 0 if either has none.
func (r result) gap() float64 { return ratio(r.Ours.Wall, r.Peer.Wall) }

func ratio(a, b float64) float64 {
	if b <= 0 {
		return 0
	}
	return a / b
}

// geometricMean leaves out the results of other data sets, and those whose figure is 0. It also says how many remain.
func geometricMean(results []result, set string, figure func(result) float64) (mean float64, n int) {
	for _, r := range results {
		if f := figure(r); f > 0 && strings.HasPrefix(r.Name, set+"/") {
			mean, n = mean+math.Log(f), n+1
		}
	}
	return math.Exp(mean / float64(n)), n
}

type report struct {
	out     *tabwriter.Writer
	results []result
	earlier map[string]timing
	figures []string
}

// printReport gives the worst gaps first, or without a peer the slowest queries, and ends with a line of figures.
func printReport(out io.Writer, results, earlier []result, top int) {
	r := report{out: tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), results: slices.Clone(results), earlier: map[string]timing{}}
	for _, e := range earlier {
		r.earlier[e.Name] = e.Ours
	}
	slices.SortStableFunc(r.results, func(a, b result) int {
		return cmp.Or(cmp.Compare(b.gap(), a.gap()), cmp.Compare(b.Ours.Wall, a.Ours.Wall))
	})
	r.ranking(top)
	r.means()
	r.headlines()
	r.figure("queries", float64(len(results)))
	r.list("unlike", "Not timed on the peer", 30, func(res result) string { return res.Unlike })
	r.list("refused", "REFUSED", 400, func(res result) string { return res.Refused })
	r.list("wrong", "WRONG", 4000, func(res result) string { return res.Wrong })
	fmt.Fprintf(r.out, "\n%s\n", strings.Join(r.figures, " "))
	r.out.Flush()
}

// number has three digits, or all that come before the point.
func number(v float64) string {
	if v >= 100 {
		return fmt.Sprintf("%.0f", v)
	}
	return fmt.Sprintf("%.3g", v)
}

func cell(v float64) string {
	if v > 0 {
		return number(v)
	}
	return "-"
}

func (r *report) figure(name string, v float64) { r.figures = append(r.figures, name+"="+number(v)) }

func (r *report) overEarlier(res result) float64 {
	return ratio(res.Ours.Processor, r.earlier[res.Name].Processor)
}

func (r *report) ranking(top int) {
	fmt.Fprintln(r.out, "query\tgap\tms\tpeer\tprocessor ms\tpeer\tover earlier\tseries\trows\tpath")
	for _, res := range r.results[:min(top, len(r.results))] {
		fmt.Fprintf(r.out, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%s\n", res.Name, cell(res.gap()), cell(res.Ours.Wall), cell(res.Peer.Wall),
			cell(res.Ours.Processor), cell(res.Peer.Processor), cell(r.overEarlier(res)), res.Series, res.Rows, res.Path)
	}
	if worst := r.results[0].gap(); worst > 0 {
		r.figure("worst_gap", worst)
	}
}

func (r *report) means() {
	columns := []struct {
		suffix string
		of     func(result) float64
	}{
		{"_lead", func(res result) float64 { return ratio(res.Peer.Wall, res.Ours.Wall) }},
		{"_processor_lead", func(res result) float64 { return ratio(res.Peer.Processor, res.Ours.Processor) }},
		{"_mean_ms", func(res result) float64 { return res.Ours.Wall }},
		{"_processor_ms", func(res result) float64 { return res.Ours.Processor }},
		{"_over_earlier", r.overEarlier},
	}
	fmt.Fprintln(r.out, "\ngeometric mean (of so many)\tpeer's time over ours\tin processor time\tour ms\tour processor ms\tover earlier")
	for _, set := range dataSets {
		line := set.name
		for _, column := range columns {
			mean, n := geometricMean(r.results, set.name, column.of)
			line += fmt.Sprintf("\t%s (%d)", cell(mean), n)
			if n > 0 {
				r.figure(set.name+column.suffix, mean)
			}
		}
		if _, n := geometricMean(r.results, set.name, func(result) float64 { return 1 }); n > 0 {
			fmt.Fprintln(r.out, line)
		}
	}
}

func (r *report) headlines() {
	fmt.Fprintln(r.out)
	for _, h := range headlines {
		i := slices.IndexFunc(r.results, func(res result) bool { return res.Name == h.query && res.Ours.Wall > 0 })
		if i < 0 {
			continue
		}
		res := r.results[i]
		of := func(t timing) float64 {
			switch {
			case h.perSeries:
				return t.Processor * 1000 / float64(res.Series)
			case strings.HasSuffix(h.query, "/rule"):
				return t.Processor
			}
			return t.Wall
		}
		fmt.Fprintf(r.out, "%s\t%s\tpeer %s\t%d series\n", h.what, cell(of(res.Ours)), cell(of(res.Peer)), res.Series)
		r.figure(h.figure, of(res.Ours))
	}
}

// list prints and counts the results that have some remark, of which --save has the whole.
func (r *report) list(figure, title string, width int, remark func(result) string) {
	var n float64
	for _, res := range r.results {
		if remark(res) != "" {
			n++
			fmt.Fprintf(r.out, "%s: %s: %.*s\n", title, res.Name, width, remark(res))
		}
	}
	r.figure(figure, n)
}
