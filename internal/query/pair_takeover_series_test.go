package query_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
)

// briefRole has role 1 in only one scrape of the other half, which comes some offset after the preferred half's tenth.
// The preferred half then misses some scrapes, which it either reports as failed or not at all.
func briefRole(t *testing.T, interval, offset, missed float64, reports bool) pairedNode {
	p, seenAt := newPairedNode(t), 10*interval+offset
	target := changingTarget{instance: "i", steady: []string{"up"}, roleAt: changingAt(seenAt-0.1, seenAt+0.1)}
	fails := func(at float64) bool { return at > 10.5*interval && at < (10.5+missed)*interval }
	times := slices.DeleteFunc(scrapeTimes(interval, 0, 20*interval), func(at float64) bool { return fails(at) && !reports })
	p.Write("t", target.scrapedBy(p.preferred, times, 0, fails)...)
	p.Write("t", target.scrapedBy(p.other, scrapeTimes(interval, offset, 20*interval), 0, neverFails)...)
	return p
}

func TestASeriesThatWaitedForAFailedHalfIsShownForAnInterval(t *testing.T) {
	const expr, stepsPerInterval = `role{role="1"}`, 5
	for _, interval := range []float64{15, 60, 120} {
		for _, offset := range []float64{1, interval / 2, interval - 1} {
			for _, missed := range []float64{0, 1, 100} {
				for _, reports := range []bool{false, true} {
					t.Run(fmt.Sprint(interval, offset, missed, reports), func(t *testing.T) {
						p, step := briefRole(t, interval, offset, missed, reports), interval/stepsPerInterval
						want, ofRules := stepsPerInterval*int(min(missed, 1)), 0
						require.Len(t, p.graph(expr, 9*interval, 19*interval, step), want)
						for at := 9 * interval; at <= 19*interval; at += step {
							ofRules += len(p.graph(expr, at, at, 1))
						}
						require.Equal(t, want, ofRules)
					})
				}
			}
		}
	}
}

func TestALabelThatChangesTwiceAtATakeoverShowsOneSeries(t *testing.T) {
	if knownbug.Open(t, "T730", `count by \(cluster, instance\) \(role\) > 1`) {
		return
	}
	briefRole(t, 15, 5, 100, false).requireOneRoleEach(1, 100, 280, 1)
}

// The target's series override the label cluster, which up keeps.
func TestAPairShowsOneSeriesWhileAnHonoredLabelChanges(t *testing.T) {
	const targets = 15
	p := newPairedNode(t)
	for i := range targets {
		target := changingTarget{instance: fmt.Sprint(i), cluster: "honored", roleAt: changingAt(300 + float64(i))}
		exporter := changingTarget{instance: target.instance, cluster: "own", steady: []string{"up"}, roleAt: changingAt()}
		for n, half := range []string{p.preferred, p.other} {
			times := scrapeTimes(15, float64(7*n), 600)
			p.Write("t", target.scrapedBy(half, times, 0, neverFails)...)
			p.Write("t", slices.DeleteFunc(exporter.scrapedBy(half, times, 0, neverFails), func(s model.Series) bool { return s.Labels.Get("role") != nil })...)
		}
	}
	p.requireOneRoleEach(targets, 100, 580, 1)
}
