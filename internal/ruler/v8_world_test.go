package ruler

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/partition/rulestate/rulestatepb"
	"github.com/harborlight/tidemark/internal/query"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
)

// No build begins a gap any more, so the tests of their readers have the world do it. A rule that would owe its window
// fails or loses its series instead, and the log adds the gap that cluster version 8 noted for that.

var errHole = fmt.Errorf("%w: a hole of version 8", query.ErrExecution)

func newV8World(t *testing.T) *world {
	w := newWorld(t, "http://a")
	w.leavesGaps.Store(true)
	return w
}

func (w *world) Tenant(string) (*tenant.Tenant, bool) {
	if !w.leavesGaps.Load() {
		return w.withAcceptance(), true
	}
	skipping := *w.tenant
	skipping.Settings.SkipOwedWindows = true
	return &skipping, true
}

func (w *world) leavesHole(expr string) bool {
	if !w.leavesGaps.Load() {
		return false
	}
	return (w.fails("block") && strings.Contains(expr, "[1w]")) ||
		(strings.Contains(expr, "costly") && slices.ContainsFunc([]string{"bug-in-rule", "bug-in-engine", "sandbox", "kernels"}, w.fails))
}

// withGaps is called under the world's lock.
func (r *fakeReplica) withGaps(entry []byte) []byte {
	if !r.w.leavesGaps.Load() {
		return entry
	}
	var m rulestatepb.Entry
	assert.NoError(r.w.t, codec.UnmarshalStrict(entry, &m))
	for _, op := range m.Ops {
		a := op.GetAdvance()
		for _, source := range slices.Concat(r.w.groups, r.w.superseded) {
			state := r.state.Group(source.Created)
			if a == nil || a.Skipped || state == nil || source.Created != a.Group || source.Revision != state.Revision {
				continue
			}
			if g, err := rules.Parse(source.YAML.Bytes()); err == nil {
				addGaps(a, g, state)
			}
		}
	}
	return codec.AppendProto(nil, &m)
}

func addGaps(a *rulestatepb.Advance, g *rules.Group, state *rulestate.Group) {
	begun := false
	for _, r := range g.Rules {
		before := state.Rule(r.Key)
		change := &rulestatepb.Change{Rule: uint64(r.Key), Error: []byte(before.Error)}
		i := slices.IndexFunc(a.Changes, func(c *rulestatepb.Change) bool { return c.Rule == change.Rule })
		if i >= 0 {
			change = a.Changes[i]
		}
		// Version 8 also showed a gap to the rest of its first window.
		if begun {
			change.Put = nil
		}
		cause := a.Window
		switch text := string(change.Error); {
		case r.Recording && strings.Contains(text, errHole.Error()):
			cause--
		case !strings.Contains(text, "were not recorded"):
			continue
		}
		if i < 0 {
			a.Changes = append(a.Changes, change)
		}
		change.Gap = &rulestatepb.Gap{From: a.Window, To: a.Window, Cause: cause, Interval: g.Interval.Milliseconds(), Revision: state.Revision,
			Metric: []byte(r.Name)}
		if before.Gap.IsZero() {
			begun = true
		} else {
			change.Gap.From = min(before.Gap.From, a.Window)
		}
	}
}

// The gap lasts from 300 s to 900 s, and the reader's range leaves it at 4,500 s.
func TestAGapOfVersion8HoldsThePagesThatItMayCause(t *testing.T) {
	const recorders = `{record: whole, expr: load}, {record: holed, expr: costly}`
	for name, change := range map[string]func(w *world){
		"before the catalog has it": func(w *world) {},
		"once its recorder has moved": func(w *world) {
			w.fail("catalog", false)
			w.load(`{name: new, interval: 2m, rules: [`+recorders+`]}`, 1)
			w.delete("g")
			w.runTo(1500)
			require.Empty(w.t, w.superseded)
			require.Empty(w.t, w.GapsAwaited())
			require.Len(w.t, w.DroppedGaps(""), 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newV8World(t)
				w.send(`load{host="a"} 0-9000=1`)
				w.send(`costly{host="a"} 0-2200=1 2200-5000=9`)
				w.load(`{name: g, interval: 2m, rules: [`+recorders+`]}`, 0)
				w.runTo(300)
				w.fail("bug-in-rule", true)
				w.runTo(900)
				w.fail("bug-in-rule", false)
				w.runTo(1200)
				w.leavesGaps.Store(false)
				w.fail("catalog", true)
				w.mu.Lock()
				w.awaited = []model.Partition{0, 1}
				w.mu.Unlock()
				for i := range nodes {
					w.restart(i)
				}
				change(w)
				w.load(`{name: reader, interval: 2m, rules: [{alert: High, expr: holed > 5},
					{alert: Few, expr: 'count_over_time(holed[1h]) < count_over_time(whole[1h]) - 2'}]}`, 1)
				pages := w.runTo(4900)
				assert.Contains(t, pages, `High{host="a"} fires from 2`, "a missed page")
				assert.NotRegexp(t, `Few{host="a"} fires from`, pages, "a false page")
				assert.Contains(t, w.runTo(5900), `Few{host="a"} fires from`, "a missed page")
			})
		})
	}
}
