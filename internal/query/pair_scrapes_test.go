package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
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

func TestAPairShowsTheReportOfTheScrapeWhoseUpItShows(t *testing.T) {
	if knownbug.Open(t, "T622", "neither half has an empty scrape that succeeded") {
		return
	}
	p := newPairedNode(t)
	for _, metric := range []string{"up", "scrape_samples_scraped"} {
		p.sendScrapes(metric, "i", p.preferred, 1, scrapeTimes(5, 0, 95))
		p.sendScrapes(metric, "i", p.preferred, 0, scrapeTimes(5, 100, 130))
		p.sendScrapes(metric, "i", p.preferred, 1, scrapeTimes(5, 135, 200))
		p.sendScrapes(metric, "i", p.other, 1, scrapeTimes(5, 2, 200))
	}
	require.Empty(t, p.graph("scrape_samples_scraped == 0 and up == 1", 50, 190, 5), "neither half has an empty scrape that succeeded")
}

// Both halves go from a scrape each 20 s to one each 5 s, and miss none.
func TestAPairsWindowHasOneHalfsPointsAfterAChangeOfInterval(t *testing.T) {
	if knownbug.Open(t, "T628", "the sum is neither half's") {
		return
	}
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
	if knownbug.Open(t, "T621", "the up of the new target is taken for complete") {
		return
	}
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
