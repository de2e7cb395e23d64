// Package match runs Alertmanager's matchers, which routes, inhibition rules, silences and filters are made of.
//
// They mean what they do in Alertmanager, but their work is bounded. A pattern that is too large is refused before it is
// compiled, and matching calls its context's Err method often, where the work can be paused or stopped.
package match

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/alertmanager/featurecontrol"
	"github.com/prometheus/alertmanager/matcher/compat"
	"github.com/prometheus/alertmanager/pkg/labels"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

// maxSteps bounds the regular expressions of one list. It has room for some 500 host names.
const maxSteps = 10_000

// AllowAnyName has Alertmanager's packages accept names such as service.name, as its own program does. They keep that
// choice in a variable of theirs, so this must be called before they parse anything.
var AllowAnyName = sync.OnceFunc(func() { compat.InitFromFlags(slog.New(slog.DiscardHandler), featurecontrol.NoopFlags{}) })

// A List accepts the labels that all its matchers do. The zero List accepts any. It is not safe for concurrent use.
type List struct {
	matchers []matcher
	steps    int
}

type matcher struct {
	*pagerstate.Matcher
	pattern *regex.Regexp
}

// Compile returns the List of some matchers.
func Compile(matchers []*pagerstate.Matcher) (l List, err error) {
	for _, m := range matchers {
		compiled := matcher{Matcher: m}
		if m.Regex {
			// In Alertmanager, unlike in PromQL, a dot does not match a line break.
			pattern := "(?-s:" + m.Value + ")"
			l.steps += regex.Size(pattern, maxSteps)
			if l.steps > maxSteps {
				return List{}, fmt.Errorf("the regular expression for %s is too large; shorten it, or split it over several", m.Name)
			}
			compiled.pattern, err = regex.Compile(pattern)
			if err != nil {
				return List{}, fmt.Errorf("the matcher for %s: %w", m.Name, err)
			}
		}
		l.matchers = append(l.matchers, compiled)
	}
	return l, nil
}

// FromAlertmanager converts matchers that Alertmanager has parsed.
func FromAlertmanager(parsed []*labels.Matcher) (matchers []*pagerstate.Matcher) {
	for _, m := range parsed {
		matchers = append(matchers, &pagerstate.Matcher{
			Name: m.Name, Value: m.Value,
			Regex:   m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp,
			Negated: m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp,
		})
	}
	return matchers
}

// operator finds the first operator of a matcher, after a name that may be quoted.
var operator = regexp.MustCompile(`^(\s*(?:"(?:[^"\\]|\\.)*"|[^=!~"]+)\s*)(=~|!~|!=|=)`)

// Parse reads one matcher, such as job=~"api.*".
func Parse(text string) (*pagerstate.Matcher, error) {
	AllowAnyName()
	text = strings.TrimSpace(text)
	if strings.HasPrefix(text, "{") && strings.HasSuffix(text, "}") {
		text = text[1 : len(text)-1]
	}
	parts := operator.FindStringSubmatch(text)
	if parts == nil {
		return nil, errors.New(`a matcher must be like name="value", with =, !=, =~ or !~`)
	}
	// Alertmanager's parser would compile a pattern of any size, so it is given an equality, and only one.
	value := strings.TrimSpace(text[len(parts[0]):])
	if !quoted.MatchString(value) {
		value = `"` + value + `"`
	}
	if !quoted.MatchString(value) {
		return nil, errors.New("a matcher's value has a stray quote or backslash; put it in double quotes, and give each matcher by itself")
	}
	m, err := compat.Matcher(parts[1]+"="+value, "api")
	if err != nil {
		return nil, err
	}
	return &pagerstate.Matcher{Name: m.Name, Value: m.Value, Regex: strings.HasSuffix(parts[2], "~"), Negated: parts[2][0] == '!'}, nil
}

// listed finds the first matcher of a list. A name without double quotes has only letters, digits and _.:/- in it, so that
// nothing that was put around the matcher becomes part of it. A value without them must not look like further matchers, hold
// a brace or a curly double quote, or begin with any kind of quote. web/src/alerting/matchers.ts has the same rule.
var listed = regexp.MustCompile(`^\s*((?:"(?:[^"\\]|\\.)*"|[\pL\pN_.:/-]+)\s*(?:=~|!~|!=|=)\s*(?:"(?:[^"\\]|\\.)*"|[^\s",=~{}'\x60“”„«»‘’][^",=~{}“”„«»]*|))\s*(?:,\s*|$)`)

// misleading finds what a value is unlikely to be meant with: an invisible character, a quotation mark of any script at its
// start, or one at its end.
var misleading = regexp.MustCompile(`[\p{Cf}\x{34f}\x{115f}\x{1160}\x{3164}\x{fe00}-\x{fe0f}\x{ffa0}]|[=~]\s*[\p{Pi}\p{Pf}‚「『＂＇]|[\p{Pi}\p{Pf}」』＂＇'\x60]\s*$`)

// ParseList reads one or more matchers with commas between them, such as {env!="prod", job=~"api.*"}. The braces may be left out.
func ParseList(text string) (matchers []*pagerstate.Matcher, _ error) {
	text = strings.TrimSpace(text)
	if strings.HasPrefix(text, "{") && strings.HasSuffix(text, "}") {
		text = text[1 : len(text)-1]
	}
	for len(matchers) == 0 || text != "" {
		first := listed.FindStringSubmatch(text)
		if first == nil {
			return nil, errors.New(`matchers must be like name="value", with =, !=, =~ or !~, and have commas between them`)
		}
		if misleading.MatchString(first[1]) && !strings.HasSuffix(first[1], `"`) {
			return nil, fmt.Errorf("%+q has an invisible character or a quotation mark in its value; leave that out, or put the value in double quotes", first[1])
		}
		m, err := Parse(first[1])
		if err != nil {
			return nil, err
		}
		matchers = append(matchers, m)
		text = text[len(first[0]):]
	}
	return matchers, nil
}

var quoted = regexp.MustCompile(`^"(?:[^"\\]|\\.)*"$`)

// Bytes estimates the memory of the list's matchers.
func (l List) Bytes() int {
	return len(l.matchers)*pagerstate.MatcherBytes + l.steps*regex.BytesPerStep
}

// IsPartOf reports whether each of the list's matchers is among some others.
func (l List) IsPartOf(others []*pagerstate.Matcher) bool {
	return !slices.ContainsFunc(l.matchers, func(m matcher) bool {
		return !slices.ContainsFunc(others, func(other *pagerstate.Matcher) bool { return proto.Equal(m.Matcher, other) })
	})
}

// Accepts reports whether the labels match. Once ctx has ended the answer means nothing, so the caller must check for that
// before it acts.
func (l List) Accepts(ctx context.Context, ls model.Labels) bool {
	for _, m := range l.matchers {
		if ctx.Err() != nil || m.accepts(ctx, ls.Get(m.Name)) == m.Negated {
			return false
		}
	}
	return true
}

func (m matcher) accepts(ctx context.Context, value []byte) bool {
	if m.pattern == nil {
		return m.Value == string(value)
	}
	found, _ := m.pattern.Find(ctx, value) // The only error is the context's.
	return found != nil
}
