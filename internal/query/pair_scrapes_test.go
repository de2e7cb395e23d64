package query_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/watermark"
)

// sendScrapes writes one value of a target's metric, as one half has scraped it at some times.
func (p pairedNode) sendScrapes(metric, instance, half string, v float64, times []float64) {
	s := model.Series{Labels: model.FromStrings("__name__", metric, "job", "j", "instance", instance, model.HalfLabel, half)}
	for _, at := range times {
		s.Points = append(s.Points, model.Point{T: afterEpoch(at), V: v})
	}
	p.Write("t", s)
}

// sendReports writes what a half says of its scrapes. From 100 s to 130 s they time out, or else find the target empty.
func (p pairedNode) sendReports(half string, offset float64, timeOut, areEmpty bool) {
	for _, at := range scrapeTimes(5, offset, 200) {
		up, samples, duration := 1.0, 7.0, 0.25
		if at >= 100 && at <= 130 && timeOut {
			up, samples, duration = 0, 0, 4
		} else if at >= 100 && at <= 130 && areEmpty {
			samples = 0
		}
		for metric, v := range map[string]float64{
			"up": up, "scrape_samples_scraped": samples, "scrape_samples_post_metric_relabeling": samples, "scrape_duration_seconds": duration,
		} {
			p.sendScrapes(metric, "i", half, v, []float64{at})
		}
	}
}

func TestAPairShowsTheReportOfTheScrapeWhoseUpItShows(t *testing.T) {
	for _, preferredFails := range []bool{true, false} {
		p := newPairedNode(t)
		p.sendReports(p.preferred, 0, preferredFails, false)
		p.sendReports(p.other, 2, !preferredFails, false)
		for _, expr := range []string{
			"scrape_samples_scraped == 0 and up == 1", "sum(scrape_samples_post_metric_relabeling) < 7", "scrape_duration_seconds > 1",
			"max(max_over_time(scrape_duration_seconds[1m])) > 1", "sort(scrape_duration_seconds) > 1", "changes(scrape_samples_scraped[20s]) > 0",
		} {
			assert.Empty(t, p.graph(expr, 50, 190, 1), expr)
		}
	}
}

func TestAPairShowsTheReportsOfATargetThatIsDownOrEmpty(t *testing.T) {
	for expr, fail := range map[string][2]bool{
		"scrape_duration_seconds > 1 and scrape_samples_scraped == 0 and up == 0": {true, true},
		"scrape_duration_seconds < 1 and scrape_samples_scraped == 0 and up == 1": {true, false},
		"scrape_samples_scraped == 0 and up == 1":                                 {false, false},
	} {
		p := newPairedNode(t)
		p.sendReports(p.preferred, 0, fail[0], true)
		p.sendReports(p.other, 2, fail[1], true)
		assert.Len(t, p.graph(expr, 105, 129, 1), 25, expr)
	}
}

// lags reports whether a selected series may still change, when a source has been silent from one second until another.
func (p pairedNode) lags(selector string, from, until float64) bool {
	held, limit := afterEpoch(from), afterEpoch(until)
	silence := watermark.Trouble{Span: watermark.Span{From: held + 1, To: limit}, Strangers: true}
	outlook := watermark.Outlook{Tenant: held, Unseen: limit, Limit: limit, Troubles: []watermark.Trouble{silence}}
	a, err := p.Nodes[0].Instant(p.t.Context(), "t", selector, time.UnixMilli(limit), query.Options{Background: true, Outlook: &outlook})
	require.NoError(p.t, err)
	return slices.ContainsFunc(a.Lagging, func(s query.LaggingSeries) bool { return s.Watermark < limit })
}

func TestOnlyTheReportsOfAFailedScrapeWaitForTheLateHalf(t *testing.T) {
	for _, fails := range []bool{true, false} {
		p := newPairedNode(t)
		p.sendReports("b", 0, fails, true)
		for _, metric := range []string{"up", "scrape_samples_scraped", "scrape_duration_seconds"} {
			p.sendScrapes(metric, "i", "a", 1, scrapeTimes(5, 2, 90))
			assert.Equal(t, fails, p.lags(metric, 80, 200), metric)
		}
	}
}

func TestAFailedScrapeDoesNotWaitForAHalfThatHasNeverHadItsOldTarget(t *testing.T) {
	p := newPairedNode(t)
	p.sendScrapes("up", "old", "b", 0, scrapeTimes(10, 50, 200))
	p.sendScrapes("up", "recent", "b", 0, scrapeTimes(10, 95, 200))
	p.sendScrapes("up", "new", "b", 0, scrapeTimes(10, 120, 200))
	p.sendScrapes("up", "reached", "b", 1, scrapeTimes(10, 120, 200))
	for selector, lags := range map[string]bool{
		`up{instance="old"}`: false, `up{instance="reached"}`: false, `up{instance="new", __replica__="b"}`: false,
		`up{instance="new"}`: true, `up{instance="recent"}`: true,
	} {
		assert.Equal(t, lags, p.lags(selector, 100, 200), selector)
	}
}

// Half a is late. Half b has failed to scrape once, or never.
func TestAStaleMarkerThatIsAHistogramDoesNotMakeUpForALateHalf(t *testing.T) {
	for _, failedAt := range []float64{152, 0} {
		p := newPairedNode(t)
		for half, times := range map[string][]float64{"a": scrapeTimes(5, 5, 105), "b": scrapeTimes(5, 2, 202)} {
			s := model.Series{Labels: model.FromStrings("__name__", "wait", "instance", "i", model.HalfLabel, half)}
			for _, at := range times {
				h := &histogram.FloatHistogram{Count: at, ZeroCount: at}
				if at == failedAt {
					h = &histogram.FloatHistogram{Sum: staleMarker(at)}
				}
				s.Histograms = append(s.Histograms, model.Histogram{T: afterEpoch(at), Data: model.AppendHistogram(nil, h)})
			}
			p.Write("t", s)
		}
		assert.Equal(t, failedAt != 0, p.lags("wait", 100, 200))
	}
}

// Both halves go from a scrape each 20 s to one each 5 s, and miss none.
func TestAPairsWindowHasOneHalfsPointsAfterAChangeOfInterval(t *testing.T) {
	p := newPairedNode(t)
	for offset := range 20 {
		instance := fmt.Sprint(offset)
		for half, first := range map[string]int{p.preferred: offset, p.other: (offset + 7) % 20} {
			p.sendScrapes("up", instance, half, 1, append(scrapeTimes(20, float64(first), 299), scrapeTimes(5, float64(300+first%5), 400)...))
		}
		sum := func(matcher string) []float64 {
			return p.at(fmt.Sprintf(`sum_over_time(up{instance=%q,%s}[2m])`, instance, matcher), 315.5)
		}
		halves := append(sum(`__replica__="a"`), sum(`__replica__="b"`)...)
		require.Len(t, halves, 2)
		assert.Subset(t, halves, sum(""), "the sum is neither half's")
	}
}

// Half a is cut off, and b cannot reach the targets in a's zone. One of those is new, so none of a's points of it have come.
func TestANewTargetsFailedScrapeWaitsForTheLateHalf(t *testing.T) {
	simulate(t, func(w world) {
		const held, limit = epoch + 600_000, epoch + 700_000
		p := pairedNode{Cluster: w.Cluster, t: w.T}
		p.sendScrapes("up", "old", "a", 1, scrapeTimes(10, 400, 630))
		p.sendScrapes("up", "old", "b", 1, scrapeTimes(10, 404, 624))
		p.sendScrapes("up", "old", "b", 0, scrapeTimes(10, 634, 704))
		p.sendScrapes("up", "new", "b", 0, scrapeTimes(10, 644, 704))
		trouble := watermark.Trouble{Span: watermark.Span{From: held + 30_000, To: limit}}
		outlook := watermark.Outlook{Tenant: held, Unseen: limit, Limit: limit, Troubles: []watermark.Trouble{trouble}}
		for _, target := range []string{"old", "new"} {
			expr := fmt.Sprintf("up{instance=%q} == 0", target)
			a, err := w.Nodes[0].Instant(w.Context(), "t", expr, time.UnixMilli(limit), query.Options{Background: true, Outlook: &outlook})
			require.NoError(w, err)
			require.Len(w, a.Value, 1)
			require.Len(w, a.Lagging, 1, "the up of the %s target is taken for complete", target)
		}
	})
}
