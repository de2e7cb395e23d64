package ruler

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
)

// There is a delta of 1 in each second, so each recorded point must be the seconds since the one before it.
func TestEachDeltaIsRecordedOnceWhereverItsRuleGoes(t *testing.T) {
	for seed := range 4 * *oracleSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(summedMetric + `{host="a",__temporality__="delta"} 0-900=1` + "\n" + `other{late="yes"} 0-900=1`)
				moveARecorderOfDeltas(w, rand.New(rand.NewPCG(seed, 902)), []string{"", "sender", "agents", "writes"}[seed%4])
				found := w.find([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "total")})
				require.Len(t, found, 1)
				points := found[0].Floats
				require.Greater(t, points[len(points)-1].T, w.epoch+500_000)
				for i, p := range points[1:] {
					require.EqualValues(t, p.T/1000-points[i].T/1000, p.F, "at %s of %s", w.format(p.T), w.points("total"))
				}
				require.Len(t, w.RuleRevisions(""), len(w.RuleGroups("")), "old revisions are kept for good")
			})
		})
	}
}

func moveARecorderOfDeltas(w *world, r *rand.Rand, fault string) {
	ownReader := []string{"", ", {alert: Own, expr: total < 0}"}[r.IntN(2)]
	put := func(home int) {
		interval, spaces := []string{"7s", "10s", "25s"}[r.IntN(3)], []string{"", " "}[r.IntN(2)]
		w.load(fmt.Sprintf(`{name: g%d, interval: %s, rules: [{record: total, expr: sum without (zone)%s(%s)}%s]}`,
			home, interval, spaces, summedMetric, ownReader), home%partitions)
	}
	if fault == "sender" { // Only what is read is recorded ahead.
		w.load(`{name: reader, interval: 10s, rules: [{alert: Low, expr: total < 0}]}`, 0)
	}
	home := 0
	put(home)
	for at := 60; at < 450; at += 60 {
		w.runTo(at)
		w.fail(fault, r.IntN(3) > 0)
		w.runTo(at + 1 + r.IntN(10))
		how := r.IntN(3)
		if how > 0 {
			home++
		}
		put(home)
		if how == 2 {
			w.runTo(at + 40)
		}
		w.delete(fmt.Sprint("g", home-1))
	}
	w.fail(fault, false)
	w.runTo(650)
}

func TestASeriesThatEndsAsItsRuleLeavesTheSecondOfTwoGroupsIsMarkedStale(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		for i := range 150 {
			w.send(fmt.Sprintf(`load{host="%d"} %[1]d-%d=9`, i, i+1))
		}
		w.send(`load{host="always"} 0-300=9`)
		w.load(`{name: old, interval: 3s, rules: [{record: busy, expr: load > 5}]}`, 0)
		w.load(`{name: reader, interval: 5s, rules: [{alert: Busy, expr: busy, for: 45s}]}`, 1)
		w.runTo(30)
		w.load(`{name: new, interval: 20s, rules: [{record: busy, expr: load > 5}]}`, 1)
		pages := w.runTo(90)
		w.delete("old")
		require.Regexp(t, `^a: Busy{host="always"} fires from \d+s\n$`, pages+w.runTo(250))
	})
}
