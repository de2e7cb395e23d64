package query_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/query"
)

func (d dice) aboutHistograms() question {
	q := d.question()
	total := d.of("histogram_count", "histogram_sum", "histogram_avg")
	metric, all := d.of("native", "native", "requests_total"), d.of("native", `{host=~".+"}`)
	quantile := "histogram_quantile(0.9, sum by (Zone) (" + d.of("rate", "irate") + "(" + metric + "[4m])))"
	q.expr = d.of(
		fmt.Sprintf("sum by (Zone) (%s(%s(%s[%s])))", total, d.of("rate", "increase"), metric, d.of("1m", "9m")),
		fmt.Sprintf("%s(%s %s) * 2", total, metric, d.of("", "offset 1m", "@ 1800001800")),
		fmt.Sprintf("max_over_time(%s(rate(native[2m]))[5m:20s])", total),
		fmt.Sprintf("%s by (Zone) (%s)", d.of("count", "group"), d.of(all, "last_over_time("+all+"[2m])")),
		fmt.Sprintf("%s_over_time(native[3m])", d.of("count", "present", "absent", "ts_of_last")),
		d.of("timestamp(native)", "absent(native)", "cpu.load and on (host) native"),
		fmt.Sprintf(d.of(total+"(%s)", "histogram_stddev(%s)", "histogram_stdvar(%s)", "histogram_fraction(0.7, 1.5, %s)"),
			fmt.Sprintf("sum %s (%s(%s[3m]))", d.of("", "by (Zone)", "by (host)"), d.of("rate", "increase", "irate"), metric)),
		fmt.Sprintf("histogram_quantile(%s, %s(native[2m]))", d.of("0", "0.6", "1"), d.of("rate", "increase", "irate")),
		quantile+" and sum by (Zone) (histogram_count(increase(native[5m]))) > 3.3",
	)
	return q
}

// Sending every histogram to Prometheus's engine takes more memory than a large query may have.
func TestTheNodesMakeFloatsOfNativeHistograms(t *testing.T) {
	t.Parallel()
	for seed, resharded := range []int{0, 16} {
		answered := compareRandomly(t, uint64(seed), 3, 4, resharded, 200, dice.aboutHistograms)
		require.Zero(t, answered[query.Raw])
		require.Positive(t, answered[query.Fused])
	}
}

func TestTheRarerWindowsMatchPrometheus(t *testing.T) {
	t.Parallel()
	answered := compareRandomly(t, 1, 3, 4, 0, 100, func(d dice) question {
		q := d.question()
		call := d.of("integral(%s)", "integral(%s, 1)", "double_exponential_smoothing(%s, 0.3, 0.1)", "ts_of_"+d.of("first", "last", "max", "min")+"_over_time(%s)")
		q.expr = fmt.Sprintf(call, d.of("requests_total", "cpu.load", "odd")+d.of("[30s]", "[7m] offset 1m"))
		return q
	})
	require.Len(t, answered, 1)
	require.Greater(t, answered[query.Fused], 80, "few answers are empty")
}

func TestTheNodesMakeFloatsOfAPairsHistograms(t *testing.T) {
	p := newPairedNode(t)
	p.sendHistograms("h", "a", p.preferred, scrapeTimes(15, 0, 300)...)
	p.sendHistograms("h", "a", p.other, scrapeTimes(15, 4, 900)...)
	p.sendHistograms("alone", "a", p.other, scrapeTimes(15, 4, 900)...)
	for _, expr := range []string{"histogram_count(%s)", "count(%s)", "count_over_time(%s[5m])", "histogram_sum(rate(%s[1m]))", "histogram_quantile(0.5, rate(%s[1m]))"} {
		graph := func(metric string) map[string]uint64 { return p.graph(fmt.Sprintf(expr, metric), 400, 1300, 10) }
		require.NotEmpty(t, graph("h"), expr)
		require.Equal(t, graph("alone"), graph("h"), expr)
	}
}
