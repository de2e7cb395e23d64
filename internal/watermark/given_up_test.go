package watermark

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/model"
)

// A sender is within its retry horizon of 90 s when it waits for a minute after a node's short absence.
func TestASenderWithALongFirstBackoffIsAwaitedAfterAShortAbsence(t *testing.T) {
	if knownbug.Open(t, "F13", "given up within the horizon") {
		return
	}
	for name, story := range map[string][]string{
		"a known sender, after a clean stop": {"roam 1 1 20", "goodbye 1", "wait 3", "start 1", "wait 5", "roam 2 1 19", "wait 50"},
		"a new sender, after a crash":        {"start 1", "wait 58"},
	} {
		s := newScenario(t)
		s.playAll(story...)
		assert.Negative(t, relative(s.state.Outlook(s.terms).Unseen), "%s: given up within the horizon", name)
	}
}

// Each try of a request from 0 s meets the restart of another node, and so leaves no record.
func TestASenderThatMeetsANewFailureAtEveryTryIsAwaited(t *testing.T) {
	if knownbug.Open(t, "F14", "given up while failures go on") {
		return
	}
	s := newScenario(t)
	s.playAll("start 1", "wait 60", "start 2", "wait 60", "start 3", "wait 60", "start 1", "wait 60", "start 2", "wait 60")
	assert.Negative(t, relative(s.state.MarkFor(s.terms)), "given up while failures go on")
}

func TestEverySeriesThatAFailingSenderMayHoldIsAwaited(t *testing.T) {
	if knownbug.Open(t, "F15", "taken for complete") {
		return
	}
	const stuckAt, limit = 10 * minute, 20 * minute
	here, before := model.TagAddress("10.0.0.7"), model.TagAddress("10.0.0.8")
	self := model.SenderTag(0).For([]model.Series{{Labels: model.FromStrings("host", "a")}})
	for name, c := range map[string]struct {
		failed   Identity
		sender   model.SenderTag
		last     int64
		siblings bool
	}{
		"its address changed as it got stuck":                {Identity{Address: here, Targets: SeveralTargets}, before, stuckAt, false},
		"another of its queues filled minutes later":         {Identity{Targets: SeveralTargets}, 0, stuckAt + 4*minute, false},
		"the request had a point out of the series' rhythm":  {Identity{}, 0, limit, false},
		"it had a new series of a host that sends by itself": {Identity{}, self, limit, true},
	} {
		o := Outlook{Tenant: stuckAt, Unseen: limit, Limit: limit, Horizon: 90 * second}
		o.Troubles = []Trouble{{Span: Span{stuckAt + 1, stuckAt + 15*second}, Identity: c.failed, Stuck: true, Strangers: true}}
		if c.siblings {
			o = o.WithSiblings()
		}
		e := Evidence{Sender: c.sender, IsStale: func(int) bool { return false }}
		for at := int64(stuckAt - History); at <= c.last; at += 15 * second {
			e.Times = append(e.Times, at)
		}
		mark, _ := o.Series(e)
		assert.Less(t, mark, int64(limit), "%s: taken for complete", name)
	}
}
