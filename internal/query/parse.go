package query

import (
	"regexp/syntax"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/harborlight/tidemark/internal/query/budget"
	"github.com/harborlight/tidemark/internal/query/plan"
)

// Limits on the text of a query. They are far beyond what dashboards send, and
// keep parsing and evaluation from using memory out of proportion to it.
const (
	maxQueryBytes = 256 << 10
	maxTotalBytes = 1 << 20 // of a rule group's expressions, which YAML's aliases can repeat
	maxTerms      = 5000    // names, numbers and operators; the parser's time grows with their square
	maxRegexSize  = 200_000 // of all a query's regular expressions, with repetitions written out
)

var promQL = parser.NewParser(parser.Options{
	EnableUnquotedUTF8Names: true, EnableExperimentalFunctions: true, EnableBinopFillModifiers: true,
})

// Parser returns the parser behind Parse, without its limits.
func Parser() parser.Parser { return promQL }

// Parse parses PromQL in which names may have dots.
func Parse(text string) (parser.Expr, error) {
	if err := Weigh(text); err != nil {
		return nil, err
	}
	expr, err := promQL.ParseExpr(text)
	if err != nil {
		return nil, failure{ErrBadQuery, err}
	}
	return expr, nil
}

// ParseSelectors parses series selectors, such as the match[] parameter holds.
func ParseSelectors(texts []string) ([][]*labels.Matcher, error) {
	if err := Weigh(texts...); err != nil {
		return nil, err
	}
	selectors, err := promQL.ParseMetricSelectors(texts)
	if err != nil {
		return nil, failure{ErrBadQuery, err}
	}
	return selectors, nil
}

// Weigh checks what must be checked before parsing, which compiles the matchers.
// Expressions that will be in memory together are weighed together.
func Weigh(texts ...string) error {
	bytes, regexes := 0, 0
	for _, text := range texts {
		if len(text) > maxQueryBytes {
			return budget.Exceeded("query_length", "it is %d bytes long, and the most is %d", len(text), maxQueryBytes)
		}
		terms, steps := measure(text)
		bytes = bytes + len(text)
		regexes = regexes + steps
		switch {
		case terms > maxTerms:
			return budget.Exceeded("query_length", "it has %d terms, and the most is %d; split it up, or use recording rules", terms, maxTerms)
		case bytes > maxTotalBytes:
			return budget.Exceeded("query_length", "its expressions have over %d bytes between them; split it up", maxTotalBytes)
		case regexes > maxRegexSize:
			return budget.Exceeded("regex_size", "its regular expressions have over %d steps once their repetitions are written out; use smaller counts", maxRegexSize)
		}
	}
	return nil
}

// measure counts an expression's terms, and the steps of its regular expressions, without parsing it.
func measure(text string) (terms, regexes int) {
	for i := 0; i < len(text); i++ {
		switch c := text[i]; c {
		case '#':
			for i < len(text) && text[i] != '\n' && text[i] != '\r' {
				i++
			}
		case '"', '\'', '`':
			from := i
			for i++; i < len(text) && text[i] != c; i++ {
				if text[i] == '\\' && c != '`' {
					i++
				}
			}
			// Any string may be a regular expression, but only a count or an escape lets one outgrow its text.
			if literal := text[from:min(i+1, len(text))]; strings.Contains(literal, "{") || strings.Contains(literal, `\`) {
				pattern, _ := strutil.Unquote(literal)
				regexes += regexSize(pattern)
			}
		case ' ', '\t', '\n', '\r', ')', ']', '}':
		default:
			if i == 0 || !inWord(c) || !inWord(text[i-1]) {
				terms++
			}
		}
	}
	return terms, regexes
}

func inWord(c byte) bool {
	return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= ':') || c == '_' || c == '.' || c >= utf8.RuneSelf
}

func regexSize(pattern string) int {
	re, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return 0
	}
	var size func(*syntax.Regexp) int
	size = func(re *syntax.Regexp) int {
		n := max(1, len(re.Rune)/2)
		for _, sub := range re.Sub {
			n += size(sub)
		}
		if re.Op == syntax.OpRepeat {
			n *= max(1, re.Min, re.Max)
		}
		return n
	}
	return size(re)
}

// Prepared is an expression that is known to parse. It is safe for concurrent use.
type Prepared struct {
	text string
	plan *plan.Plan // nil if the expression needs the engine
	// points is how many it read when it was last evaluated by itself.
	points atomic.Int64
}

// Prepare does once the work that all evaluations of expr share.
func Prepare(expr string) (*Prepared, error) {
	parsed, err := Parse(expr)
	if err != nil {
		return nil, err
	}
	return &Prepared{text: expr, plan: plan.New(parsed)}, nil
}

// String returns the expression as it was given.
func (p *Prepared) String() string { return p.text }
