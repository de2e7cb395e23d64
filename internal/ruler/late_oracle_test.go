package ruler

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/tenant"
)

var (
	lateSeeds     = flag.Uint64("late.seeds", 4, "how many generated histories to play with late senders and without")
	firstLateSeed = flag.Uint64("late.from", 0, "the first of their seeds")
)

// A lateHistory has generated rules, rhythms, values, edits and elections. The seed alone decides those, so that it can be
// played with punctual senders and with late ones, which fail where nothing sees it.
type lateHistory struct {
	*world
	*rand.Rand
	isLate bool
	// sharesGroup says that the recorders and their readers are in one group.
	sharesGroup bool
	// longest is the most that a sender is late, in seconds.
	longest int
	// rules has the text of each rule by its name.
	rules map[string]string
}

// The values change until changesEnd, and the senders stop at sendersEnd.
const changesEnd, sendersEnd = 450, 1000

func (h *lateHistory) oneOf(options ...string) string { return options[h.IntN(len(options))] }

func (h *lateHistory) leaf(metrics []string) string {
	m := h.oneOf(metrics...)
	r := m + "[" + h.oneOf("20s", "40s", "1m") + "]"
	return h.oneOf(m, m, m, m+" offset 20s", "avg_over_time("+r+")", "max_over_time("+r+")", "min_over_time("+r+")", "count_over_time("+r+")",
		"abs(delta("+r+"))", "last_over_time("+r+")", "changes("+r+")", "20 * rate("+r+")", "((time() - timestamp("+m+")) / 5)", "avg_over_time("+m+"[1m:15s])")
}

func (h *lateHistory) expression(metrics []string) string {
	leaf := func() string { return h.leaf(metrics) }
	aggregate := func() string {
		return h.oneOf("sum", "avg", "max", "min", "count", "stddev") + h.oneOf("", " by (job) ", " by (host) ") + "(" + leaf() + ")"
	}
	switch h.IntN(10) {
	case 0, 1, 2:
		return leaf()
	case 3, 4, 5:
		return aggregate()
	case 6:
		return "(" + leaf() + h.oneOf(" - ", " + ") + leaf() + ")"
	case 7:
		return "(" + leaf() + h.oneOf(" and ", " unless ") + h.oneOf("", "on (job) ") + leaf() + " > 4)"
	case 8:
		return h.oneOf("quantile(0.5, ", "2 * count(4 < ") + leaf() + ")"
	}
	return "(5 * sum(" + leaf() + ") / sum(" + leaf() + "))"
}

func (h *lateHistory) alerts(prefix string, n int, metrics ...string) string {
	var list []string
	for i := range n {
		name := fmt.Sprint(prefix, i)
		h.rules[name] = fmt.Sprintf("expr: '%s %s %d.37%s', for: %s, keep_firing_for: %s",
			h.expression(metrics), h.oneOf(">", "<"), 2+h.IntN(6), h.oneOf("", "", " unless on () costly"), h.oneOf("0s", "0s", "30s", "2m"), h.oneOf("0s", "0s", "0s", "20s"))
		list = append(list, "{alert: "+name+", "+h.rules[name]+"}")
	}
	return strings.Join(list, ", ")
}

// sendHost has a host write x and y by a rhythm of its own. One that is late may send its newest points first.
func (h *lateHistory) sendHost(host int) {
	step, isIrregular := []int{2, 5, 5, 15}[h.IntN(4)], host == 1 && h.IntN(3) == 0
	from, length := 150+h.IntN(200), 25+h.IntN(h.longest-25)
	to := from + length
	if h.IntN(4) == 0 && !isIrregular {
		to -= length / 3
	}
	for _, metric := range []string{"x", "y"} {
		ls := model.FromStrings("__name__", metric, "host", fmt.Sprint("h", host), "job", fmt.Sprint("j", host%2))
		value := 1.0
		for at := host; at < sendersEnd+h.longest+400; at += step {
			if isIrregular {
				step = 1 + h.IntN(25)
			}
			if at < changesEnd && h.IntN(35) < step {
				value = float64(1 + h.IntN(9))
			}
			h.store(h.sent, ls, h.epoch+int64(at)*1000, value)
		}
		if h.isLate && host < 2 {
			h.failUnseen(ls.Prometheus().String(), from, to, from+length)
		}
	}
}

func (h *lateHistory) play() (pages, records string) {
	if !h.isLate {
		h.tenant.Settings.ConfirmSeconds = new(0.0)
	}
	for host := range 4 {
		h.sendHost(host)
	}
	raw, readers := h.alerts("Raw", 10, "x", "y"), h.alerts("Rec", 5, "r0", "r1")
	h.rules["r0"], h.rules["r1"] = h.expression([]string{"x", "y"}), h.expression([]string{"x", "y", "r0"})
	recorders := fmt.Sprintf(`{record: r0, expr: '%s'}, {record: r1, expr: '%s'}`, h.rules["r0"], h.rules["r1"])
	groups := []struct{ name, rules string }{{"raw", raw}, {"recorders", recorders}, {"readers", readers}}
	if h.sharesGroup {
		groups[1].rules, groups[2].rules = recorders+", "+readers, "{record: other, expr: x}"
	}
	put := func(i, edit int) {
		h.load(fmt.Sprintf(`{name: %s, interval: 10s, rules: [%s, {alert: Never, expr: x > %d}]}`, groups[i].name, groups[i].rules, 100+edit), i%partitions)
	}
	h.runTo(70)
	for i := range groups {
		put(i, 0)
	}
	for at := 100; at < 600; at += 20 + h.IntN(60) {
		pages += h.runTo(at)
		switch action, group, node := h.IntN(6), h.IntN(len(groups)), h.IntN(nodes); {
		case action == 0:
			put(group, at)
		case action == 1 && h.isLate:
			h.elect(group%partitions, node, false)
		case action == 2 && h.isLate:
			h.fail("gap checks", !h.fails("gap checks"))
		case action == 3 && h.isLate && h.longest > 100:
			h.fail("series", !h.fails("series"))
		}
	}
	h.fail("gap checks", false)
	h.fail("series", false)
	pages += h.runTo(sendersEnd + h.longest)
	return pages, h.points(`{__name__=~"r0|r1"}`)
}

// A spell is the seconds in which an alert fires.
type spell struct{ from, to int }

func (s spell) overlaps(other spell) bool { return s.from < other.to && other.from < s.to }

var pageLine = regexp.MustCompile(`^a: (R\w+{.*?}) (fires from|resolved at) (\d+)s`)

// spellsOf returns those of each alert, cut off at a time.
func spellsOf(pages string, until int) map[string][]spell {
	all := map[string][]spell{}
	for line := range strings.Lines(pages) {
		if m := pageLine.FindStringSubmatch(line); m != nil {
			at, _ := strconv.Atoi(m[3])
			if n := len(all[m[1]]); m[2] == "fires from" {
				all[m[1]] = append(all[m[1]], spell{at, math.MaxInt})
			} else if n > 0 {
				all[m[1]][n-1].to = at
			}
		}
	}
	for alert, spells := range all {
		all[alert] = slices.DeleteFunc(spells, func(s spell) bool { return s.from >= until })
		for i, s := range all[alert] {
			all[alert][i].to = min(s.to, until)
		}
	}
	return all
}

var reportedList = regexp.MustCompile(`spells=("(?:[^"\\]|\\.)*")`)

// reportedSpells returns those that the reports among some pages list.
func (w *world) reportedSpells(pages string) map[string][]spell {
	var listed strings.Builder
	for _, m := range reportedList.FindAllStringSubmatch(pages, -1) {
		list, err := strconv.Unquote(m[1])
		assert.NoError(w.t, err)
		for _, e := range w.readReport("a", list) {
			fmt.Fprintln(&listed, e.alert, e.text)
		}
	}
	return spellsOf(pagedOrListed(listed.String()), math.MaxInt)
}

// pointsUntil cuts each line of world.points off at a time.
func pointsUntil(points string, until int) (kept []string) {
	for line := range strings.Lines(points) {
		end := strings.LastIndex(line, "}") + 1
		for _, p := range strings.Fields(line[end:]) {
			var at int
			var value float64
			if n, _ := fmt.Sscanf(p, "%ds=%g", &at, &value); n == 2 { // Sums are taken in any order.
				p = strings.Replace(fmt.Sprintf("%ds=%.7f", at, value), "=-0.0000000", "=0.0000000", 1)
			}
			if at < until {
				kept = append(kept, line[:end]+" "+p)
			}
		}
	}
	return kept
}

// A lateOutcome is what a history has paged and recorded for the time in which its values change, and a little after.
type lateOutcome struct {
	spells map[string][]spell
	// paged and reported are not cut off.
	paged, reported map[string][]spell
	records         []string
	rules           map[string]string
	short           tenant.ShortRecords
}

func playLateHistory(t *testing.T, seed uint64, longest int, isLate bool) (outcome lateOutcome) {
	bubble.Test(t, func(t *testing.T) {
		h := &lateHistory{world: newWorld(t, "http://a"), Rand: rand.New(rand.NewPCG(seed, 9)), isLate: isLate, longest: longest, rules: map[string]string{}}
		h.sharesGroup = seed%2 == 1
		pages, records := h.play()
		outcome = lateOutcome{spellsOf(pages, changesEnd+200), spellsOf(pages, math.MaxInt), h.reportedSpells(pages), pointsUntil(records, changesEnd+200), h.rules, nil}
		for _, r := range h.shortRecords() {
			outcome.short = append(outcome.short, tenant.ShortRecord{Metric: r.Metric, From: (r.From - h.epoch) / 1000, To: (r.To - h.epoch) / 1000})
		}
	})
	return outcome
}

func (o lateOutcome) describe(alert string) string {
	return fmt.Sprintf("%s (%s; r0: %s; r1: %s)", alert, o.rules[alert[:strings.Index(alert, "{")]], o.rules["r0"], o.rules["r1"])
}

// checkNoneIsLost requires that each spell of the alerts whose names have a prefix has paged, or is in a report.
func (o lateOutcome) checkNoneIsLost(t *testing.T, late lateOutcome, prefix string) {
	for alert, spells := range o.spells {
		for _, s := range spells {
			s.to = o.paged[alert][slices.IndexFunc(o.paged[alert], s.overlaps)].to
			isTold := slices.ContainsFunc(slices.Concat(late.paged[alert], late.reported[alert]), s.overlaps)
			assert.True(t, isTold || !strings.HasPrefix(alert, prefix), "a lost breach: %v, of %s, which paged %v and reported %v",
				s, o.describe(alert), late.paged[alert], late.reported[alert])
		}
	}
}

func forEachLateSeed(t *testing.T, check func(t *testing.T, seed uint64)) {
	for seed := *firstLateSeed; seed < *firstLateSeed+*lateSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			check(t, seed)
		})
	}
}

// Two of four senders are up to 100 s late. Each page starts inside a spell of the punctual run and ends with it, none is lost,
// and all records are the same.
func TestSendersThatAreLateWithinTheirConfirmationChangeNoPageAndNoRecord(t *testing.T) {
	forEachLateSeed(t, func(t *testing.T, seed uint64) {
		want, got := playLateHistory(t, seed, 100, false), playLateHistory(t, seed, 100, true)
		assert.NotEmpty(t, want.spells)
		assert.Equal(t, want.records, got.records, "wrong records: r0: %s; r1: %s", want.rules["r0"], want.rules["r1"])
		assert.Empty(t, got.short, "whole records are marked")
		want.checkNoneIsLost(t, got, "R")
		for alert, spells := range got.spells {
			for _, s := range spells {
				i := slices.IndexFunc(want.spells[alert], func(truth spell) bool { return truth.from <= s.from && s.from < truth.to })
				if assert.GreaterOrEqual(t, i, 0, "a false page: %v, not %v, of %s", s, want.spells[alert], want.describe(alert)) {
					assert.Equal(t, want.spells[alert][i].to, s.to, "a wrong end: %v, not %v, of %s", s, want.spells[alert], want.describe(alert))
				}
			}
		}
	})
}

// The senders are up to 10 minutes late, and queries fail. Such a gap pages, as a dead host must. But each true spell on raw series is
// told of all the same, none twice, and each record that differs is marked.
func TestSendersThatAreLateBeyondTheirConfirmationLoseNoPageAndLeaveNoRecordUnmarked(t *testing.T) {
	forEachLateSeed(t, func(t *testing.T, seed uint64) {
		want, got := playLateHistory(t, seed, 600, false), playLateHistory(t, seed, 600, true)
		want.checkNoneIsLost(t, got, "Raw")
		for alert, spells := range got.spells {
			if strings.Contains(want.describe(alert), "costly") {
				continue // ALERTS lacks a spell that has paged early, if its windows then fail.
			}
			all := slices.Concat(spells, got.reported[alert])
			for i, s := range all {
				assert.False(t, slices.ContainsFunc(all[:i], s.overlaps), "a spell is told twice: %v, of %s", all, want.describe(alert))
			}
		}
		for _, record := range slices.Concat(want.records, got.records) {
			if slices.Contains(want.records, record) != slices.Contains(got.records, record) && !strings.HasSuffix(record, "stale") {
				m := recordLine.FindStringSubmatch(record)
				at, _ := strconv.ParseInt(m[2], 10, 64)
				assert.True(t, got.short.Cover(tenant.ShortRecord{Metric: m[1], From: at, To: at}),
					"%s is not marked by %v: r0: %s; r1: %s", record, got.short, want.rules["r0"], want.rules["r1"])
			}
		}
	})
}

var recordLine = regexp.MustCompile(`__name__="(r.)".* (\d+)s=`)
