package rules

import (
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A shape is a rule group in which one part is repeated. In each repetition, § stands for its number.
type shape struct {
	name, head, part, tail string
}

// text repeats the part so many times, or as often as fits in a group.
func (s shape) text(times int) []byte {
	text := []byte(s.head)
	for i := range times {
		part := strings.ReplaceAll(s.part, "§", strconv.Itoa(i))
		if part == "" || len(text)+len(part)+len(s.tail) > MaxBytes {
			break
		}
		text = append(text, part...)
	}
	return append(text, s.tail...)
}

const ruleList = "name: g\nrules:\n"

var ordinary = shape{"ordinary", ruleList, `- alert: HighErrorRate§
  expr: sum by (host) (rate(errors{job="api-§", code=~"5.."}[5m])) / sum by (host) (rate(requests{job="api-§"}[5m])) > 0.05
  for: 5m
  labels: {severity: page, team: storage}
  annotations:
    summary: "{{ $labels.host }} fails {{ $value | humanizePercentage }} of its requests"
`, ""}

func shapes() []shape {
	rule := func(name, fields string) shape { return shape{name, ruleList, "- {alert: A§, " + fields + "}\n", ""} }
	expr := func(name, text string) shape { return rule(name, "expr: '"+text+"'") }
	template := func(name, text string) shape { return rule(name, "expr: up, annotations: {a: '§"+text+"'}") }
	times := strings.Repeat
	var labels, templates string
	for i := range 200 {
		labels += "a" + strconv.Itoa(i) + ": b,"
		templates += "a" + strconv.Itoa(i) + ": '{{§|print}}',"
	}
	return []shape{
		ordinary,
		expr("small rules", "up"),
		{"repeated keys", "", "name: g\n", ""},
		{"unknown keys", "", "key§: g\n", ""},
		{"many labels", ruleList + "- alert: A\n  expr: up\n  labels:\n", "    a§: b\n", ""},
		{"wrong types", "name: g\nrules: [", "a,", "]"},
		{"keys without values", "name: g\nrules: {", "a,", "}"},
		{"nesting", "name: ", "[", ""},
		{"comments", ruleList, "#\n\n", ""},
		{"alias of itself", "name: g\nrules: &r [", "*r,", "]"},
		{"aliases of aliases", "rules:\n- &a [a,a,a,a,a,a,a,a,a]\n", "- &b [*a,*a,*a,*a,*a]\n- &a [*b,*b,*b,*b,*b]\n", ""},
		{"aliases of a rule", ruleList + "- &r {alert: A, expr: up, labels: {" + labels + "}}\n", "- *r\n", ""},
		{"aliases of a name", ruleList + "- {alert: &n " + times("n", 400_000) + ", expr: up}\n", "- {alert: *n, expr: up}\n", ""},
		{"the group's templates", "labels: {a: '" + times("{{1}}", 100) + "'}\n" + ruleList, "- {alert: A, expr: up}\n", ""},
		rule("labels", "expr: up, labels: {"+labels+"}"),
		rule("many templates", "expr: up, labels: {"+templates+"}"),
		template("long templates", times("{{1}}", 3000)),
		template("simple templates", times("{{$value}}a", 1400)),
		template("nested templates", "{{"+times("(", 7000)+"1"+times(")", 7000)+"}}"),
		{"one huge template", ruleList + "- {alert: A, expr: up, labels: {a: '", "{{$a§:=$value}}", "'}}"},
		expr("long sums", "a"+times("+a", 2400)),
		expr("short sums", "a"+times("+a", 20)),
		expr("nested calls", times("abs(", 2000)+"a"+times(")", 2000)),
		expr("matchers", "a{"+times(`b=~"a.b",`, 100)+"}"),
		expr("enumerable regexes", "a{"+times(`b=~"[a-p][a-p]",`, 100)+"}"),
		expr("long enumerable regexes", `a{b=~"`+times("x", 2000)+`[a-p][a-p]"}`),
		expr("alternatives", `a{b=~"`+times("x§|", 1000)+`y"}`),
		expr("repetitions", `a{b=~"(a?b){900}"}`),
		expr("classes", `a{b=~"\\pL\\pN\\pL"}`),
		expr("wildcards", `a{b=~"`+times(".", 900)+`"}`),
		expr("folded case", `a{b=~"(?i)`+times(`[B-\\x{1E942}]`, 20)+`"}`),
		expr("replacements", `label_replace(a, "b", "$1", "c", "`+times("(a|b.)", 100)+`")`),
	}
}

// A usage is what parsing a group took. The bytes allocated, most of them soon garbage, stand for work, since they do not depend on the machine.
type usage struct {
	kept, allocated int
	processor       time.Duration
}

func processorTime() time.Duration {
	var r syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &r) // The arguments are valid.
	return time.Duration(r.Utime.Nano())
}

// slowdown allows for the race detector, under which folding a class's case takes over ten times as long.
func slowdown() time.Duration {
	info, ok := debug.ReadBuildInfo()
	if ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 10
	}
	return 1
}

func liveHeap() (m runtime.MemStats) {
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&m)
	return m
}

// parseWithinBounds requires that a group takes bounded work, and keeps no more memory than it is charged for.
func parseWithinBounds(t *testing.T, text []byte) usage {
	const noise = 64 << 10
	maxAllocated := 256<<20 + 768*len(text)
	before := liveHeap()
	began := processorTime()
	g, err := Parse(text)
	took := processorTime() - began
	after := liveHeap()
	u := usage{kept: int(after.HeapAlloc) - int(before.HeapAlloc), allocated: int(after.TotalAlloc - before.TotalAlloc), processor: took}
	runtime.KeepAlive(text)
	if err != nil {
		t.Logf("%d kB: allocated %d MB in %v: %.90q", len(text)/1000, u.allocated/1e6, took, err)
		require.Less(t, len(err.Error()), 4096)
	} else {
		t.Logf("%d kB: allocated %d MB in %v, kept %d kB, charged %d kB", len(text)/1000, u.allocated/1e6, took, u.kept/1000, g.Bytes/1000)
		require.LessOrEqual(t, u.kept, g.Bytes+noise)
	}
	require.Less(t, u.allocated, maxAllocated)
	return u
}

func TestParsingIsBoundedAndChargedFor(t *testing.T) {
	for _, s := range shapes() {
		t.Run(s.name, func(t *testing.T) {
			// A tenth of the largest group shows the same growth, and spares minutes under the race detector.
			parseWithinBounds(t, s.text(1+MaxBytes/10/len(s.part)))
		})
	}
}

func TestAMegabyteOfOrdinaryRulesFitsInOneGroupAndFortyThousandInOneTenant(t *testing.T) {
	g, err := Parse(ordinary.text(MaxBytes))
	require.NoError(t, err)
	require.Less(t, g.Bytes/len(g.Rules)*40_000, tenant.Defaults().MaxRuleBytes)
}

// FuzzParseResources repeats a part, since no mutation would otherwise come upon a megabyte of the same trouble.
func FuzzParseResources(f *testing.F) {
	for _, s := range shapes() {
		if len(s.head)+len(s.part) < 4096 {
			f.Add(s.head, s.part, s.tail, uint8(1))
		}
	}
	f.Fuzz(func(t *testing.T, head, part, tail string, doublings uint8) {
		u := parseWithinBounds(t, shape{head: head, part: part, tail: tail}.text(1<<(doublings%21)))
		require.Less(t, u.processor, 5*time.Second*slowdown())
	})
}

func TestGroupsThatAllFeedEachOtherTakeBoundedMemory(t *testing.T) {
	const groups = 1000
	flow := mustParse(t, "{record: a, expr: a}").Flow()
	flows := map[uint64]Flow{}
	for id := range uint64(groups) {
		flows[id] = flow
	}
	before := liveHeap()
	g := NewGraph(flows)
	for id := range uint64(groups) {
		require.Len(t, g.Dependencies(id), groups-1)
		require.False(t, g.Waits(id, 100, 200, (id+1)%groups, 150))
	}
	require.Less(t, int(liveHeap().HeapAlloc)-int(before.HeapAlloc), groups*groupOverhead*2)
	runtime.KeepAlive(g)
}
