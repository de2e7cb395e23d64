package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
)

const (
	quickRoute         = `receiver: a, group_by: [alertname, host], group_wait: 10s, group_interval: 10s`
	critInhibitsWarn   = `inhibit_rules: [{source_matchers: [alertname=Crit], target_matchers: [alertname=Warn], equal: [host]}]`
	critRule, warnRule = `{alert: Crit, expr: crit > 5}`, `{alert: Warn, expr: warn > 5}`
)

// timeInterval configures the interval x, between two whole minutes of the world.
func (w *world) timeInterval(from, to int) string {
	at := func(second int) string { return time.UnixMilli(w.epoch + int64(second)*1000).UTC().Format("15:04") }
	return fmt.Sprintf(`time_intervals: [{name: x, time_intervals: [{times: [{start_time: %q, end_time: %q}]}]}]`, at(from), at(to))
}

// A muting is a history of the alert Warn, and what its receiver is to hear.
type muting struct {
	series, route     string
	silence, interval [2]int
	// want leaves open whether the alert is resolved if it has only one line.
	want []string
	// notBefore is a second until which a cut leaves it muted.
	notBefore int
}

func mutings() map[string]muting {
	const lateWarn, lateCrit, warn, crit = `warn{late="yes"} `, "\n" + `crit{late="yes"} `, "warn ", "\ncrit "
	paged := []string{"a: Warn fires", "a: Warn resolved"}
	return map[string]muting{
		"a silence begins after it":       {series: lateWarn + "0-100=1 100-160=9 160-990=1", silence: [2]int{240, 600}, want: paged, notBefore: 599},
		"a mute interval begins after it": {series: lateWarn + "0-100=1 100-160=9 160-990=1", route: "mute_time_intervals: [x]", interval: [2]int{240, 600}, want: paged, notBefore: 599},
		"a silence begins while it fires": {series: lateWarn + "0-100=1 100-400=9 400-990=1", silence: [2]int{240, 600}, want: paged[:1], notBefore: 599},
		"only its first spell is unmuted": {series: lateWarn + "0-70=1 70-110=9 110-150=1 150-260=9 260-990=1", silence: [2]int{140, 600}, want: paged[:1]},
		"it ends before a silence":        {series: lateWarn + "0-160=9 160-990=1", silence: [2]int{240, 600}, want: paged},
		"it ends in a silence":            {series: lateWarn + "0-100=9 100-990=1", silence: [2]int{0, 200}},
		"it outlasts a silence":           {series: lateWarn + "0-260=9 260-990=1", silence: [2]int{0, 200}, want: paged},
		"it follows a late inhibitor":     {series: lateWarn + "0-200=1 200-240=9 240-990=1" + lateCrit + "0-70=1 70-180=9 180-990=1", want: paged},
		"its inhibitor's end is late":     {series: warn + "0-200=1 200-240=9 240-990=1" + lateCrit + "0-100=9 100-990=1", want: paged},
		"its inhibitor really lasts":      {series: warn + "0-200=1 200-240=9 240-990=1" + lateCrit + "0-270=9 270-990=1"},
		"its inhibitor came and went":     {series: lateWarn + "0-100=1 100-160=9 160-990=1" + crit + "0-80=1 80-200=9 200-990=1"},
		"it ends before its inhibitor":    {series: lateWarn + "0-100=9 100-990=1" + crit + "0-200=9 200-990=1"},
		"its inhibitor's spell is queued": {series: lateWarn + "0-210=1 210-250=9 250-990=1" + lateCrit + "0-70=1 70-170=9 170-200=1 200-270=9 270-990=1"},
	}
}

// play may cut off the series with late="yes" from 60 s to 300 s.
func (c muting) play(t *testing.T, start func(*world, string) *realPager, cut bool) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "http://a")
		for _, n := range w.nodes {
			n.clock.creeps.Store(true)
		}
		interval := w.timeInterval(c.interval[0], max(c.interval[1], 60))
		p := start(w, fmt.Sprintf(`route: {%s, routes: [{%s}]}, %s, %s`, quickRoute, c.route, critInhibitsWarn, interval))
		p.silence("alertname=Warn", c.silence[0], c.silence[1])
		w.send(c.series)
		w.load(`{name: crit, interval: 10s, rules: [`+critRule+`]}`, 0)
		w.load(`{name: warn, interval: 10s, rules: [`+warnRule+`]}`, 1)
		warnings := func() []string {
			return slices.DeleteFunc(p.told(), func(line string) bool {
				return !strings.Contains(line, "Warn") || (len(c.want) == 1 && strings.HasSuffix(line, "resolved"))
			})
		}
		w.runTo(60)
		w.fail("sender", cut)
		w.runTo(300)
		w.fail("sender", false)
		if w.runTo(c.notBefore); cut && c.notBefore != 0 {
			assert.Empty(t, warnings(), "a muted alert has paged")
		}
		w.runTo(800)
		assert.ElementsMatch(t, c.want, warnings(), "the receiver has heard something else")
	})
}

func TestAnAlertIsMutedByTheTimeOfItsData(t *testing.T) {
	for name, c := range mutings() {
		t.Run(name+", on time", func(t *testing.T) { c.play(t, (*world).startPager, false) })
		t.Run(name+", with a cut", func(t *testing.T) { c.play(t, (*world).startPager, true) })
	}
}

// changedByACut are the mutings in which a mute begins at an outside Alertmanager before it hears of the alert's end.
var changedByACut = []string{"it ends before a silence"}

func TestAnOutsideAlertmanagerSwallowsNoPageForBeingLate(t *testing.T) {
	for name, c := range mutings() {
		t.Run(name+", on time", func(t *testing.T) { c.play(t, (*world).startAlertmanager, false) })
		if !slices.Contains(changedByACut, name) {
			t.Run(name+", with a cut", func(t *testing.T) { c.play(t, (*world).startAlertmanager, true) })
		}
	}
}

func TestAnOutsideAlertmanagerDoesNotPageARouteThatWasMutedForALateAlert(t *testing.T) {
	if knownbug.Open(t, "T710", "the receiver has heard something else") {
		return
	}
	// The route without a mute hears of the alert, so it can be neither withdrawn nor kept from the other.
	c := mutings()["it ends in a silence"]
	c.silence, c.interval, c.want = [2]int{}, [2]int{0, 180}, []string{"b: Warn fires"}
	c.route = "receiver: b, continue: true}, {mute_time_intervals: [x]"
	c.play(t, (*world).startAlertmanager, true)
}

func TestAnOutsideAlertmanagerPassesOnAResolutionThatComesLateIntoASilence(t *testing.T) {
	if knownbug.Open(t, "U1501", "the receiver has heard something else") {
		return
	}
	mutings()["it ends before a silence"].play(t, (*world).startAlertmanager, true)
}

func TestAnAlertDoesNotPageWhileWhatInhibitsItIsLate(t *testing.T) {
	if knownbug.Open(t, "T711", "the receiver has heard something else") {
		return
	}
	muting{series: "warn 0-200=1 200-240=9 240-990=1\n" + `crit{late="yes"} 0-100=1 100-270=9 270-990=1`}.play(t, (*world).startPager, true)
}

func TestAnAlertWhoseSilenceEndsInAHoldWaitsOnlyForItsOwnDataAndNotForEver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t)
		p := w.startPager(`route: {` + quickRoute + `}`)
		p.silence("alertname=Warn", 0, 400)
		w.send(`warn{host="1"} 0-600=9` + "\n" + `warn{host="2",late="yes"} 0-600=9`)
		w.load(`{name: g, interval: 1m, rules: [`+warnRule+`]}`, 0)
		w.runTo(150)
		w.fail("sender", true)
		w.runTo(412 + int(w.tenant.Settings.LatenessSeconds))
		assert.Equal(t, []string{"a: Warn1 fires"}, p.told())
		w.fail("all replicas", true)
		w.runTo(420 + 3*3600)
		assert.Contains(t, p.told(), "a: Warn2 fires")
	})
}

// The edges of Crit, of Warn and of what mutes them lie a minute apart, so that no outcome hangs on the beat of a flush.
const historySlot, historySlots, historyHosts = 180, 6, 4

// pagesOfHistory plays the history of a seed, and returns who was paged for what.
func pagesOfHistory(t *testing.T, seed uint64, start func(*world, string) *realPager, withCuts bool) (pages []string) {
	bubble.Test(t, func(t *testing.T) {
		random, cuts := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
		someSlots := func() (from, to int) {
			from = 120 + historySlot*random.IntN(historySlots)
			return from, from + historySlot*(1+random.IntN(3))
		}
		w := newWorld(t, "http://a")
		kind := []string{"mute", "active"}[random.IntN(2)]
		from, to := someSlots()
		interval := w.timeInterval(from, to)
		if kind == "active" { // The next working hours begin once the history is over.
			interval = strings.Replace(interval, "times: [", `times: [{start_time: "00:35", end_time: "24:00"}, `, 1)
		}
		p := start(w, fmt.Sprintf(`route: {%s, routes: [{receiver: b, %s_time_intervals: [x], continue: true}, {}]}, %s, %s`, quickRoute, kind, critInhibitsWarn, interval))
		for host := range historyHosts {
			lateness := []string{"", `,late="yes"`}
			ofWarn := lateness[random.IntN(2)]
			w.send(fmt.Sprintf(`crit{host="%d"%s}`, host, lateness[random.IntN(2)]) + randomBreaches(random, 180))
			w.send(fmt.Sprintf(`warn{host="%d"%s}`, host, ofWarn) + randomBreaches(random, 60))
			w.send(fmt.Sprintf(`twin{host="%d"%s}`, host, ofWarn) + randomBreaches(random, 60))
			from, to := someSlots()
			p.silence(fmt.Sprint("host=", host), from, to)
		}
		w.load(`{name: crit, interval: 10s, rules: [`+critRule+`]}`, 0)
		w.load(`{name: warn, interval: 10s, rules: [`+warnRule+`]}`, random.IntN(partitions))
		w.load(`{name: twin, interval: 10s, rules: [{alert: Warn, expr: twin > 5}]}`, random.IntN(partitions))
		deleted, trouble := 60+historySlot*random.IntN(2*historySlots), []string{"sender", "sender", "agents", "log"}[cuts.IntN(4)]
		for at := 30; at < historySlot*(historySlots+1); at += 30 {
			if w.runTo(at); at == deleted {
				w.delete("twin")
			}
			if odds := map[bool]int{false: 3, true: 12}[w.fails(trouble)]; withCuts && cuts.IntN(odds) == 0 {
				w.fail(trouble, !w.fails(trouble))
			}
		}
		w.fail(trouble, false)
		w.runTo(2300)
		pages = slices.DeleteFunc(p.told(), func(line string) bool { return strings.HasSuffix(line, "resolved") })
	})
	return slices.Compact(slices.Sorted(slices.Values(pages)))
}

func randomBreaches(random *rand.Rand, from int) string {
	spans := fmt.Sprintf(" 0-%d=1", from)
	for range historySlots {
		spans += fmt.Sprintf(" %d-%d=%d", from, from+historySlot, []int{1, 1, 1, 9}[random.IntN(4)])
		from += historySlot
	}
	return spans + fmt.Sprintf(" %d-1400=1", from)
}

// seedsOfT712 are the histories in which a late page is a muted source of inhibition.
var seedsOfT712 = []uint64{4, 5, 6, 7, 13}

func TestAnOutsideAlertmanagerLosesNoLatePageThatCannotBeLeftFiring(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "T712", "an outside Alertmanager has lost a page") {
		return
	}
	for _, seed := range seedsOfT712 {
		want := pagesOfHistory(t, seed, (*world).startPager, false)
		require.Subset(t, pagesOfHistory(t, seed, (*world).startAlertmanager, true), want, "an outside Alertmanager has lost a page")
	}
}

func TestCutsChangeNeitherWhetherAnAlertPagesNorWhom(t *testing.T) {
	for seed := range uint64(14) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			want := pagesOfHistory(t, seed, (*world).startPager, false)
			assert.NotEmpty(t, want)
			assert.Equal(t, want, pagesOfHistory(t, seed, (*world).startPager, true))
			if slices.Contains(seedsOfT712, seed) {
				want = slices.DeleteFunc(want, func(page string) bool { return !strings.Contains(page, ": Warn") })
			}
			if seed == 13 { // Its survey takes this page for heard when an inhibition ends, which is also T712.
				want = slices.DeleteFunc(want, func(page string) bool { return page == "b: Warn3 fires" })
			}
			assert.Subset(t, pagesOfHistory(t, seed, (*world).startAlertmanager, true), want, "an outside Alertmanager has lost a page")
		})
	}
}
