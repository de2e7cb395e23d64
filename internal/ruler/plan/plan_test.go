package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/watermark"
)

const (
	second, minute, year = 1000, 60_000, 366 * 86_400_000
	// window is the lane's next.
	window = 1_800_000_000_000
)

type change func(*Lane)

// at puts the watermark and the limit so far beyond the window.
func at(mark, limit int64) change {
	return func(l *Lane) {
		l.Outlook = &watermark.Outlook{Tenant: window + mark, Limit: window + limit}
		l.Now, l.Clock = window+limit+15*second, window+limit+15*second
	}
}

func editedAt(since int64) change {
	return func(l *Lane) { l.Revision.Superseded, l.Revision.EndedAt = true, window+since }
}

func handsOverBy(since int64) change {
	return func(l *Lane) {
		l.Revision.HandedOverBy = window + since
		l.State.Rules = []rulestate.Rule{{Outputs: map[string]struct{}{"a series": {}}}}
	}
}

func in(t Tier) change { return func(l *Lane) { l.Tier = t } }

func setBack(by, leapt int64) change {
	return func(l *Lane) { l.State.Left, l.State.SetBack, l.Leapt = window+by, by, leapt }
}

func TestNext(t *testing.T) {
	var (
		held, behind    = at(-second, minute), at(2*minute, 2*minute)
		rest, evaluate  = Action{}, Action{Verb: Evaluate}
		giveWay, rewind = Action{Verb: GiveWay}, Action{Verb: Rewind}
		withTurn        = func(l *Lane) { l.HasTurn = true }
		withoutPlace    = func(l *Lane) { l.HasPassPlace = false }
		afterLongHold   = func(l *Lane) { at(10*minute, 10*minute)(l); l.Tier, l.NextPass = Old, window+9*minute }
	)
	for name, c := range map[string]struct {
		changes []change
		want    Action
	}{
		"on time":                         {nil, evaluate},
		"the watermark is at the window":  {[]change{at(0, 0)}, rest},
		"an offset has yet to pass":       {[]change{func(l *Lane) { l.Revision.Wait = minute }}, rest},
		"a fixed time has yet to pass":    {[]change{func(l *Lane) { l.Revision.Pinned = window + minute }}, rest},
		"a gap is yet to be confirmed":    {[]change{func(l *Lane) { l.RetryAt = window + minute }}, rest},
		"new":                             {[]change{func(l *Lane) { l.State = nil }}, Action{Verb: Define}},
		"the state has an older revision": {[]change{func(l *Lane) { l.Revision.Number++ }}, Action{Verb: Define}},
		"the catalog has an older one":    {[]change{func(l *Lane) { l.State.Revision++ }}, rest},

		"held":                              {[]change{held}, Action{Verb: Yield, Tier: Early}},
		"held, with a place":                {[]change{held, in(Early)}, Action{Verb: PassEarly}},
		"held, with a turn":                 {[]change{held, withTurn}, Action{Verb: PassEarly, TakesPassPlace: true}},
		"held, with a turn and no room":     {[]change{held, withTurn, withoutPlace}, Action{Verb: Yield, Tier: Early}},
		"behind":                            {[]change{behind}, Action{Verb: Yield, Tier: Old}},
		"behind, with a place":              {[]change{behind, in(Old)}, evaluate},
		"behind, with a turn":               {[]change{behind, withTurn}, evaluate},
		"after a long hold":                 {[]change{afterLongHold}, Action{Verb: PassEarly, TakesPassPlace: true}},
		"after a long hold, with no room":   {[]change{afterLongHold, withoutPlace}, evaluate},
		"after a long hold and a slow pass": {[]change{afterLongHold, func(l *Lane) { l.IsRested = false }}, evaluate},

		"edited after the window":         {[]change{editedAt(1)}, evaluate},
		"edited at the window":            {[]change{editedAt(0)}, giveWay},
		"edited before it, and held":      {[]change{held, editedAt(-1)}, giveWay},
		"edited after it, and held":       {[]change{held, in(Early), editedAt(1)}, Action{Verb: PassEarly}},
		"an alert is added":               {[]change{editedAt(1), func(l *Lane) { l.Revision.OnlyAddsAlerts = true }}, giveWay},
		"edited under a future date":      {[]change{editedAt(year)}, giveWay},
		"a year's offset is taken back":   {[]change{editedAt(1), func(l *Lane) { l.Revision.Wait, l.Revision.WaitsLess = year, true }}, giveWay},
		"a future time is taken back":     {[]change{editedAt(1), func(l *Lane) { l.Revision.Pinned, l.Revision.PinsEarlier = window+year, true }}, giveWay},
		"a metric has been taken over":    {[]change{editedAt(0), handsOverBy(0)}, giveWay},
		"it is about to be":               {[]change{editedAt(0), handsOverBy(20 * second)}, rest},
		"by a slow group":                 {[]change{editedAt(0), handsOverBy(4 * minute)}, Action{Verb: LeaveHandover}},
		"by one, but it has no series":    {[]change{editedAt(0), handsOverBy(4 * minute), func(l *Lane) { l.State.Rules = nil }}, giveWay},
		"by one, after it recorded ahead": {[]change{editedAt(0), handsOverBy(4 * minute), func(l *Lane) { l.RecordedAhead = true }}, rest},

		"the date is set back":          {[]change{at(-year, -year)}, rewind},
		"the clock has yet to start":    {[]change{at(-year, -year), func(l *Lane) { l.Clock = 0 }}, rest},
		"a rule is from a future date":  {[]change{func(l *Lane) { l.State.Rules = []rulestate.Rule{{Since: window + year}} }}, rewind},
		"the date leaps, unconfirmed":   {[]change{at(-second, year), in(Early)}, rest},
		"the watermark has followed it": {[]change{at(year, year)}, Action{Verb: Resume, From: window + year - 3*minute}},
		"an old date is set right":      {[]change{at(60*minute, 60*minute), setBack(60*minute, 60*minute)}, Action{Verb: Resume, From: window + 60*minute}},
		"it was only held for as long":  {[]change{at(60*minute, 60*minute), setBack(60*minute, 0), in(Old)}, evaluate},
	} {
		l := &Lane{
			State:    &rulestate.Group{ID: 1, Revision: 7, Last: window - 30*second, Next: window},
			Revision: Revision{Number: 7, Interval: 30 * time.Second},
			Horizon:  90 * second, IsRested: true, HasPassPlace: true,
		}
		for _, apply := range append([]change{at(second, second)}, c.changes...) {
			apply(l)
		}
		assert.Equal(t, c.want, Next(l), name)
	}
}
