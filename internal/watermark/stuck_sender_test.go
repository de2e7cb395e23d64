package watermark

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/model"
)

// A stuckCase is a sender that has been failing for ten minutes, and a series with a point every 15 s up to last.
type stuckCase struct {
	failed   Identity
	sender   model.SenderTag
	last     int64
	siblings bool
}

const stuckSince, stuckUntil = 10 * minute, 20 * minute

func (c stuckCase) watermark() int64 {
	o := Outlook{Tenant: stuckSince, Unseen: stuckUntil, Limit: stuckUntil, Horizon: 90 * second}
	o.Troubles = []Trouble{{Span: Span{stuckSince + 1, stuckSince + 15*second}, Identity: c.failed, Stuck: true, Strangers: true}}
	if c.siblings {
		o = o.WithSiblings()
	}
	e := Evidence{Target: 7, Sender: c.sender, IsStale: func(int) bool { return false }}
	for at := int64(stuckSince - History); at <= c.last; at += 15 * second {
		e.Times = append(e.Times, at)
	}
	mark, _ := o.Series(e)
	return mark
}

func selfReporting() model.SenderTag {
	return model.SenderTag(0).For([]model.Series{{Labels: model.FromStrings("host", "a")}})
}

func TestEverySeriesThatAFailingSenderMayHoldIsAwaited(t *testing.T) {
	here, before := model.TagAddress("10.0.0.7"), model.TagAddress("10.0.0.8")
	for name, c := range map[string]stuckCase{
		"its address changed as it got stuck":                {Identity{Address: here, Targets: SeveralTargets}, before, stuckSince, false},
		"it was down for a minute, and has a new address":    {Identity{Address: here}, before | selfReporting(), stuckSince - minute, false},
		"another of its queues filled minutes later":         {Identity{Targets: SeveralTargets}, 0, stuckSince + 4*minute, false},
		"the same, and the request was never read":           {Identity{}, 0, stuckSince + 4*minute, false},
		"the same, of a host that has the request's address": {Identity{Address: here}, here | selfReporting(), stuckSince + 4*minute, false},
		"the request had a point out of the series' rhythm":  {Identity{Targets: OneTarget, Target: 7}, 0, stuckUntil, false},
		"it had a new series of the host with that address":  {Identity{Address: here}, here | selfReporting(), stuckUntil, true},
	} {
		assert.Less(t, c.watermark(), int64(stuckUntil), "%s: taken for complete", name)
	}
}

func TestASeriesThatHasArrivedDoesNotWaitForAStuckSender(t *testing.T) {
	here, elsewhere := model.TagAddress("10.0.0.7"), model.TagAddress("10.0.0.8")
	for name, c := range map[string]stuckCase{
		"it is in another queue of that sender":   {Identity{Address: here, Targets: SeveralTargets}, here, stuckUntil, false},
		"its host has the sender's address":       {Identity{here, OneTarget, 8}, here | selfReporting(), stuckUntil, true},
		"it is another agent's on the same host":  {Identity{here, OneTarget, 7}, elsewhere | selfReporting(), stuckUntil, false},
		"its host has another address":            {Identity{Address: here}, elsewhere | selfReporting(), stuckUntil, true},
		"its host died later, at another address": {Identity{Address: here, Targets: SeveralTargets}, elsewhere, stuckSince + minute, false},
	} {
		assert.EqualValues(t, stuckUntil, c.watermark(), name)
	}
}

// Nothing is known of the failed request, and the series has had every point that its timer would give.
func TestASeriesThatLooksWholeAwaitsNoRequestThatNamesNobody(t *testing.T) {
	for name, c := range map[string]stuckCase{
		"the request had a point out of the series' rhythm":  {Identity{}, 0, stuckUntil, false},
		"it had a new series of a host that sends by itself": {Identity{}, selfReporting(), stuckUntil, true},
	} {
		assert.EqualValues(t, stuckUntil, c.watermark(), name)
	}
}

// The load balancer goes down 2 s after the last point, and the next is taken 8 s after that one.
func TestOnlyATimersRhythmIsTrustedInASilence(t *testing.T) {
	for name, c := range map[string]struct {
		seconds []int64
		want    int64
	}{
		"gaps of 15 to 18 s": {[]int64{5, 20, 36, 51, 67, 82, 100}, 100 * second},
		"gaps of 16 s":       {[]int64{4, 20, 36, 52, 68, 84, 100}, 112*second - 1},
	} {
		o := Outlook{Tenant: 87 * second, Unseen: 87 * second, Limit: 110 * second, Lateness: 15 * second, Horizon: 90 * second}
		o.Troubles = []Trouble{{Span: Span{o.Tenant + 1, 133 * second}}}
		e := Evidence{IsStale: func(int) bool { return false }}
		for _, at := range c.seconds {
			e.Times = append(e.Times, at*second)
		}
		mark, _ := o.Series(e)
		assert.Equal(t, min(c.want, o.Limit), mark, name)
	}
}

// One queue of a scraper was stuck for ten minutes, and another stopped four minutes into that. Now the first is working off its backlog.
func TestAQueueThatStoppedLaterIsAwaitedWhileTheFirstCatchesUp(t *testing.T) {
	terms := Terms{Tenant: "acme", Lateness: 15 * second, Horizon: 90 * second}
	const reached, stopped = stuckSince + minute, stuckSince + 4*minute
	backlog := trouble{kind: Backlog, from: markCeiling(reached - 1), to: reached, identity: Identity{Targets: SeveralTargets}}
	o := backlog.outlook(terms, stuckUntil, true)
	o.Horizon = terms.Horizon
	e := Evidence{IsStale: func(int) bool { return false }}
	for at := int64(stuckSince); at <= stopped; at += 15 * second {
		e.Times = append(e.Times, at)
	}
	mark, awaited := o.Series(e)
	assert.True(t, awaited)
	assert.Less(t, mark, int64(stopped+15*second))
}

// A host with irregular intervals had a request fail, and has gone on since. Any moment between two of its points could have had another.
func TestAnIrregularSeriesWaitsForNoMoreThanAHorizon(t *testing.T) {
	const limit, horizon = 200 * second, 90 * second
	failed := Trouble{Span: Span{100*second + 1, 120 * second}, Retried: true}
	o := Outlook{Tenant: 100 * second, Unseen: limit, Limit: limit, Lateness: 15 * second, Horizon: horizon, Troubles: []Trouble{failed}}
	e := Evidence{Times: []int64{61 * second}, IsStale: func(int) bool { return false }}
	for i := range 27 {
		e.Times = append(e.Times, e.Times[i]+[]int64{9, 2, 5, 3, 7}[(i+1)%5]*second)
	}
	mark, awaited := o.Series(e)
	assert.True(t, awaited)
	assert.EqualValues(t, limit-horizon-1, mark)
}

// A host that writes about once a minute failed for 90 s, and then sent its newest point first. It has a horizon to send the rest.
func TestAnIrregularSeriesThatHasJustGoneOnIsAwaited(t *testing.T) {
	const failed, wentOn, lateness, horizon = 305 * second, 395 * second, 15 * second, 90 * second
	e := Evidence{Times: []int64{50 * second, 130 * second, 175 * second, 240 * second, 300 * second, wentOn}, IsStale: func(int) bool { return false }}
	for clock := int64(wentOn); clock < wentOn+horizon; clock += 5 * second {
		limit := clock - lateness
		o := Outlook{
			Tenant: failed - 1, Unseen: max(failed-1, limit-horizon), Limit: limit, Lateness: lateness, Horizon: horizon,
			Troubles: []Trouble{{Span: Span{failed, wentOn - second}}},
		}
		mark, _ := o.Series(e)
		assert.Less(t, mark, int64(failed), "%d s after it went on", (clock-wentOn)/second)
	}
}
