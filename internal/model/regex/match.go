package regex

import (
	"context"
	"io"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
)

// The work of matching is counted in instructions run, each of which takes about ten nanoseconds.
const (
	// workPerCheck is done between two calls of a context's Err.
	workPerCheck = 10_000
	// A match that could take more than maxUninterrupted is fed its value one character at a time.
	maxUninterrupted = 500_000
	// maxRepetitions is the most that Go's syntax allows, also for nested counts.
	maxRepetitions = 1000
)

// A meter bounds the work of matching one pattern, and calls the context's Err as that work is done.
type meter struct {
	pattern string
	// A match runs at most fixed instructions, and perByte more for each byte of its value.
	// They are crude bounds from the pattern's length until a value makes it worth parsing the pattern.
	fixed, perByte int
	parsed         bool
	unchecked      int
}

func newMeter(pattern string) meter {
	most := len(pattern)
	if strings.Contains(pattern, "{") {
		most *= maxRepetitions
	}
	return meter{pattern: pattern, fixed: most, perByte: most}
}

// work bounds the work of matching a value of some length.
func (m *meter) work(length int) int {
	if !m.parsed && m.fixed+m.perByte*length > workPerCheck {
		m.parsed = true
		if tree, err := syntax.Parse(m.pattern, syntax.Perl|syntax.DotNL); err == nil {
			repeated, _ := repeatedInstructions(tree)
			m.fixed = runningSteps(tree, instructions(tree))
			m.perByte = runningSteps(tree, repeated)
		}
	}
	return m.fixed + m.perByte*length
}

// repeatedInstructions counts those that a match may run at more than one place in the value: the
// ones in loops, and the ones after a part whose length varies. It also reports whether re's length does.
func repeatedInstructions(re *syntax.Regexp) (n int, varies bool) {
	switch re.Op {
	case syntax.OpStar, syntax.OpPlus, syntax.OpRepeat:
		return instructions(re), true
	}
	for _, sub := range re.Sub {
		if varies && re.Op == syntax.OpConcat {
			n += instructions(sub)
			continue
		}
		inSub, subVaries := repeatedInstructions(sub)
		n += inSub
		varies = varies || subVaries
	}
	return n, varies || re.Op == syntax.OpAlternate || re.Op == syntax.OpQuest
}

func (m *meter) spend(ctx context.Context, work int) error {
	m.unchecked += work
	if m.unchecked < workPerCheck {
		return nil
	}
	m.unchecked = 0
	return ctx.Err()
}

// reader feeds a value to a regexp, and ends early if the context has ended.
type reader struct {
	ctx   context.Context
	meter *meter
	rest  []byte
	err   error
}

func (r *reader) ReadRune() (c rune, size int, err error) {
	if r.err == nil {
		r.err = r.meter.spend(r.ctx, r.meter.perByte)
	}
	if r.err != nil || len(r.rest) == 0 {
		return 0, 0, io.EOF
	}
	c, size = utf8.DecodeRune(r.rest)
	r.rest = r.rest[size:]
	return c, size, nil
}

// A Matcher is a labels.Matcher that can be interrupted. It is not safe for concurrent use.
type Matcher struct {
	*labels.Matcher
	meter meter
	slow  *Regexp // compiled for the first value that needs it
}

// NewMatcher wraps m.
func NewMatcher(m *labels.Matcher) Matcher {
	if m.Type < labels.MatchRegexp || !strings.ContainsAny(m.Value, operators) {
		return Matcher{Matcher: m, meter: meter{fixed: 1}}
	}
	return Matcher{Matcher: m, meter: newMeter(m.Value)}
}

// AppendMatchers wraps each of some matchers.
func AppendMatchers(dst []Matcher, matchers []*labels.Matcher) []Matcher {
	for _, m := range matchers {
		dst = append(dst, NewMatcher(m))
	}
	return dst
}

// An Allowance bounds the matching of a caller that has no deadline. The zero Allowance is a whole one.
type Allowance struct{ spent int }

// Accepts reports whether m accepts a value. If that might take the work done
// so far over about half a second, it does not try, and reports that it does not know.
func (a *Allowance) Accepts(m *Matcher, value string) (accepted, known bool) {
	const allowed = 50_000_000
	work := m.meter.work(len(value))
	if work > allowed-a.spent {
		return false, false
	}
	a.spent += work
	return m.Matches(value), true
}

// Accepts reports whether the matcher accepts a value. It fails if the context ends.
func (m *Matcher) Accepts(ctx context.Context, value []byte) (bool, error) {
	if work := m.meter.work(len(value)); work <= maxUninterrupted {
		return m.Matches(unsafe.String(unsafe.SliceData(value), len(value))), m.meter.spend(ctx, work)
	}
	if m.slow == nil {
		var err error
		m.slow, err = compileMatcher(m.Value)
		if err != nil {
			return false, err
		}
	}
	r := &reader{ctx: ctx, meter: &m.meter, rest: value}
	return m.slow.re.MatchReader(r) == (m.Type == labels.MatchRegexp), r.err
}

// compileMatcher allows for a pattern that ends inside \Q, which would quote the closing anchor.
func compileMatcher(pattern string) (*Regexp, error) {
	if re, err := Compile(pattern); err == nil {
		return re, nil
	}
	return Compile(pattern + `\E`)
}

// A Regexp is a pattern as label_replace reads it. It is not safe for concurrent use.
type Regexp struct {
	re    *regexp.Regexp
	meter meter
}

// Compile anchors a pattern at both ends, and lets its dots match line breaks.
func Compile(pattern string) (*Regexp, error) {
	anchored := "^(?s:" + pattern + ")$"
	re, err := regexp.Compile(anchored)
	if err != nil {
		return nil, err
	}
	return &Regexp{re: re, meter: newMeter(anchored)}, nil
}

// Find returns the places of a value's submatches, or nil if it does not match. It fails if the context ends.
func (re *Regexp) Find(ctx context.Context, value []byte) ([]int, error) {
	if work := re.meter.work(len(value)); work <= maxUninterrupted {
		return re.re.FindSubmatchIndex(value), re.meter.spend(ctx, work)
	}
	r := &reader{ctx: ctx, meter: &re.meter, rest: value}
	found := re.re.FindReaderSubmatchIndex(r)
	return found, r.err
}

// Expand fills in a template's $1 and $name from what Find returned.
func (re *Regexp) Expand(template, value []byte, found []int) []byte {
	return re.re.Expand(nil, template, value, found)
}
