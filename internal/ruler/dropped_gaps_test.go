package ruler

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/release"
)

const (
	wholeRecorder = `{record: whole, expr: load}`
	holedRecorder = `{record: holed, expr: costly}`
	falseAlert    = `{alert: False, expr: '` + fewPoints + `'}`
)

func moveHoled(w *world) {
	w.loadSlowly("new", holedRecorder)
	w.loadSlowly("g", wholeRecorder)
}

// The hole lasts from 300 s to 900 s, and leaves the readers' range at 8,100 s. The rules are changed at 1,200 s.
func TestAHoleIsRememberedWhenItsRecorderMoves(t *testing.T) {
	for name, change := range map[string]func(w *world){
		"to another group": moveHoled,
		"with its whole group": func(w *world) {
			w.loadSlowly("new", holeRecorders)
			w.delete("g")
		},
		"to other labels": func(w *world) {
			w.loadSlowly("g", wholeRecorder+`, {record: holed, expr: costly, labels: {host: a}}`)
		},
		"and back": func(w *world) {
			moveHoled(w)
			w.runTo(1600)
			w.loadSlowly("g", holeRecorders)
			w.delete("new")
		},
		"from beside its reader, which is edited again while the catalog finishes nothing": func(w *world) {
			w.fail("catalog", true)
			w.loadSlowly("new", holedRecorder)
			w.loadSlowly("g", wholeRecorder+", "+falseAlert)
			assert.NotContains(w.t, w.runTo(1600), "False", "a false page")
			w.loadSlowly("g", wholeRecorder+", "+falseAlert+", {record: third, expr: load}")
			assert.NotContains(w.t, w.runTo(2000), "False", "a false page")
			w.fail("catalog", false)
		},
		"before it has a reader": func(w *world) {
			w.delete("reader")
			moveHoled(w)
			w.runTo(2000)
			w.loadSlowly("later", falseAlert)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, "http://a")
				w.send(`load{host="a"} 0-9000=1`)
				w.send(`costly{host="a"} 0-2200=1 2200-9000=9`)
				w.loadSlowly("g", holeRecorders)
				w.loadSlowly("reader", falseAlert)
				w.loadSlowly("others", weeklyAlert+`, {alert: High, expr: holed > 5}, {alert: FalseIfEarly, expr: '`+fewPoints+`'}`)
				w.makeHole(300)
				change(w)
				pages := w.runTo(2600)
				assert.Contains(t, pages, `High{host="a"} fires`, "a missed page")
				assert.Empty(t, w.superseded)
				for i := range nodes {
					w.restart(i)
				}
				pages += w.runTo(5000)
				w.fail("bucket", true) // A group that then waits is evaluated early.
				pages += w.runTo(5600)
				w.fail("bucket", false)
				assert.NotContains(t, pages+w.runTo(8700), "False", "a false page")
				assert.NotContains(t, w.status(), "fails", "it never resumes")
			})
		})
	}
}

// The catalog is lost before it has finished the revision with the rule. It is revived as catalog.Snapshot.Restarted does that.
func TestAHoleIsRememberedThoughTheCatalogIsRevivedAsItsRecorderMoves(t *testing.T) {
	if knownbug.Open(t, "W57", "a false page") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`load{host="a"} 0-2200=1`)
		w.send(`costly{host="a"} 0-2200=1`)
		w.loadSlowly("g", holeRecorders)
		w.loadSlowly("reader", falseAlert)
		w.makeHole(300)
		w.fail("catalog", true)
		moveHoled(w)
		require.Empty(t, w.runTo(1600))
		w.mu.Lock()
		w.version++
		w.superseded = nil
		for i, g := range w.groups {
			w.groups[i] = new(*g)
			w.groups[i].Revision = w.version
		}
		w.mu.Unlock()
		w.fail("catalog", false)
		assert.NotContains(t, w.runTo(2100), "False", "a false page")
	})
}

func TestNoGapIsKeptBeforeTheUpgradeIsFinalized(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		synctest.Wait()
		for _, n := range w.nodes {
			n.scheduler.cfg.ClusterVersion = func() release.Version { return release.DroppedGaps - 1 }
		}
		w.send(`costly{host="a"} 0-2000=1`)
		w.loadSlowly("g", holeRecorders)
		w.makeHole(300)
		moveHoled(w)
		w.runTo(1800)
		assert.Empty(t, w.superseded)
		assert.Empty(t, w.dropped)
		assert.Empty(t, w.nodes[0].replicas[0].state.Group(1).Gaps())
	})
}

func TestAGapHasItsOldFormatUntilTheUpgradeIsFinalized(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		synctest.Wait()
		for _, n := range w.nodes {
			n.scheduler.cfg.ClusterVersion = func() release.Version { return release.GapHistories - 1 }
		}
		w.send(`costly{host="a"} 0-1300=1`)
		w.loadSlowly("g", holeRecorders+`, {record: again, expr: holed}`)
		w.makeHole(300)
		gaps := w.nodes[0].replicas[0].state.Group(1).Gaps()
		assert.Len(t, gaps, 2)
		for _, gap := range gaps {
			assert.Equal(t, rulestate.Gap{From: gap.From, To: gap.To, Cause: gap.Cause}, gap, "a node of the last release cannot decode that")
		}
	})
}

// Before the upgrade is finalized, a retired rule gets a gap if it finishes what it had recorded ahead. Here a Define keeps one instead.
func TestTheGapOfARetiredRuleReachesTheCatalogOnlyByTheClusterVersion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		w.send(`costly{host="a"} 0-2000=1`)
		w.loadSlowly("g", holeRecorders)
		w.makeHole(300)
		w.fail("catalog", true)
		moveHoled(w)
		w.runTo(1600)
		synctest.Wait()
		assert.NotEmpty(t, w.nodes[0].replicas[0].state.Group(1).Gaps())
		for _, n := range w.nodes {
			n.scheduler.cfg.ClusterVersion = func() release.Version { return release.DroppedGaps - 1 }
		}
		w.fail("catalog", false)
		w.runTo(1800)
		assert.Empty(t, w.superseded)
		assert.Empty(t, w.dropped, "a node of the last release cannot decode that change")
	})
}
