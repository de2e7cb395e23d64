package query

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"sync/atomic"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model/regex"
	"github.com/harborlight/tidemark/internal/query/plan"
	"github.com/harborlight/tidemark/internal/query/scan"
)

// Limits on the text of a query. They are far beyond what dashboards send, and
// keep parsing and evaluation from using memory out of proportion to it.
const (
	maxQueryBytes = 256 << 10
	maxTotalBytes = 1 << 20 // of a rule group's expressions, which YAML's aliases can repeat
	maxTerms      = 5000    // names, numbers and operators; the parser's time grows with their square
)

const (
	smallBytes = 2 << 10
	// bytesPerCharacter is about the size of a syntax tree and its plan, for each character of the text.
	bytesPerCharacter = 32
)

var promQL parser.Parser = dialect{Parser: newParser(true), plain: newParser(false)}

func newParser(dottedNames bool) parser.Parser {
	return parser.NewParser(parser.Options{
		EnableUnquotedUTF8Names: dottedNames, EnableExperimentalFunctions: true, EnableBinopFillModifiers: true,
	})
}

// A dialect parses PromQL in which names may have dots. That would make a name of "bool.5", so text that is valid
// without such names means what it does in Prometheus.
type dialect struct {
	parser.Parser
	plain parser.Parser
}

func (d dialect) ParseExpr(text string) (parser.Expr, error) {
	if expr, err := d.plain.ParseExpr(text); err == nil {
		return expr, nil
	}
	expr, err := d.Parser.ParseExpr(text)
	if err != nil {
		return nil, err
	}
	if spaced := withSpaceAfterBool(text, expr); spaced != text {
		return d.Parser.ParseExpr(spaced)
	}
	return expr, nil
}

var boolAndNumber = regexp.MustCompile(`(?i)^bool\.\d`)

// withSpaceAfterBool parts each "bool.5" that follows a comparison. No other keyword can stand where a name can, and
// have a number after it.
func withSpaceAfterBool(text string, parsed parser.Expr) string {
	var cuts []int
	parser.Inspect(parsed, func(n parser.Node, _ []parser.Node) error {
		if e, ok := n.(*parser.BinaryExpr); ok && e.Op.IsComparisonOperator() && !e.ReturnBool {
			if at := int(e.RHS.PositionRange().Start); boolAndNumber.MatchString(text[at:]) {
				cuts = append(cuts, at+len("bool"))
			}
		}
		return nil
	})
	slices.Sort(cuts)
	spaced := []byte(text)
	for _, at := range slices.Backward(cuts) {
		spaced = slices.Insert(spaced, at, ' ')
	}
	return string(spaced)
}

// Parser returns the parser behind Parse, without its limits.
func Parser() parser.Parser { return promQL }

// Parse parses PromQL in which names may have dots.
func Parse(text string) (parser.Expr, error) {
	if err := CheckSize(1, text); err != nil {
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
	if err := CheckSize(1, texts...); err != nil {
		return nil, err
	}
	selectors, err := promQL.ParseMetricSelectors(texts)
	if err != nil {
		return nil, failure{ErrBadQuery, err}
	}
	return selectors, nil
}

// ParsingLarge is Parsing for texts that may take long to parse. It first waits for memory and a core, as a query
// does. The time that this takes is noted in the options, and counts towards the query's timeout.
func (e *Engine) ParsingLarge(ctx context.Context, tenant string, o *Options, texts []string, parse func() error) error {
	_, stats, err := e.run(ctx, tenant, *o, func(ctx context.Context, r *read) error {
		r.fetched = true // There is no answer that needs a watermark.
		return r.parsing(ctx, texts, func(context.Context) error { return parse() })
	})
	o.spent += stats.Total
	return err
}

// parsing calls parse on a core that no small query needs, once the read has the memory for the result.
func (r *read) parsing(ctx context.Context, texts []string, parse func(context.Context) error) error {
	return r.onCore(ctx, scan.UninterruptedTurns, func(ctx context.Context) error {
		size, err := checkSize(scan.MaxRegexSize, texts...)
		if err != nil {
			return err
		}
		if err := cmp.Or(r.lease.Grow(int64(size*regex.BytesPerStep+totalLength(texts)*bytesPerCharacter)), ctx.Err()); err != nil {
			return err
		}
		return parse(ctx)
	})
}

// isSmall reports whether some texts can be parsed in a few milliseconds.
func isSmall(texts ...string) bool {
	if totalLength(texts) > smallBytes {
		return false
	}
	_, err := checkSize(regex.Small, texts...)
	return err == nil
}

func totalLength(texts []string) (bytes int) {
	for _, text := range texts {
		bytes += len(text)
	}
	return bytes
}

// CheckSize checks what must be checked before parsing, which compiles the matchers.
// Expressions that will be in memory together are checked together. Between them, they may have the regular
// expressions of so many queries.
func CheckSize(queries int, texts ...string) error {
	_, err := checkSize(queries*scan.MaxRegexSize, texts...)
	return err
}

// checkSize returns the size of the texts' regular expressions, and fails as soon as that is over a limit.
func checkSize(regexLimit int, texts ...string) (regexSize int, _ error) {
	bytes := 0
	for _, text := range texts {
		if len(text) > maxQueryBytes {
			return 0, budget.Exceeded("query_length", "it is %d bytes long, and the most is %d", len(text), maxQueryBytes)
		}
		terms, size := measure(text, min(regexLimit-regexSize, scan.MaxRegexSize))
		bytes += len(text)
		regexSize += size
		switch {
		case terms > maxTerms:
			return 0, budget.Exceeded("query_length", "it has %d terms, and the most is %d; split it up, or use recording rules", terms, maxTerms)
		case bytes > maxTotalBytes:
			return 0, budget.Exceeded("query_length", "its expressions have over %d bytes between them; split it up", maxTotalBytes)
		case size > scan.MaxRegexSize || regexSize > regexLimit:
			return 0, scan.RegexTooLarge()
		}
	}
	return regexSize, nil
}

// measure counts an expression's terms, and the size of its regular expressions,
// without parsing it. It stops early once that size is over the limit.
func measure(text string, limit int) (terms, regexSize int) {
	var previous byte // the last character of the term before
	for i := 0; i < len(text) && regexSize <= limit; i++ {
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
			regexSize += stringSize(previous, text[from:min(i+1, len(text))], limit-regexSize)
		case ' ', '\t', '\n', '\r', ')', ']', '}':
		default:
			if i == 0 || !inWord(c) || !inWord(text[i-1]) {
				terms++
			}
			previous = c
		}
	}
	return terms, regexSize
}

// stringSize is the size of a quoted string as a regular expression. Any string that is
// not a matcher's value may be the pattern of a label_replace.
func stringSize(previous byte, quoted string, limit int) int {
	if previous == '=' {
		return 0
	}
	pattern, _ := strutil.Unquote(quoted)
	if previous == '~' {
		return regex.MatcherSize(pattern, limit)
	}
	return regex.Size(pattern, limit)
}

func inWord(c byte) bool {
	return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= ':') || c == '_' || c == '.' || c >= utf8.RuneSelf
}

// Prepared is an expression that is known to parse. It is safe for concurrent use.
type Prepared struct {
	text string
	plan *plan.Plan // nil if the expression needs the engine
	// shortcut is nil unless the plan may have guards.
	shortcut *shortcut
	// hasCounterSubquery says that it must be rewritten if it meets deltas.
	hasCounterSubquery bool
	// recording is nil unless a rule records samples of some selector, and metDeltas says that it last found deltas there.
	recording *recording
	metDeltas atomic.Bool
	// isRecorded says that it is the expression of a recording rule.
	isRecorded bool
	// ratedMetrics are those whose rate it takes, and passesOnPoints says that some stored values reach its result. See samplings.go.
	ratedMetrics   []string
	passesOnPoints bool
	// isAtStartOrEnd says that it can be planned only once the query's times are known.
	isAtStartOrEnd bool
	// named has its namedLabels, once a tenant with tags has evaluated it.
	named atomic.Pointer[[]string]
	// points is how many it read when it was last evaluated by itself.
	points atomic.Int64
	// wasQuick says that its last evaluation succeeded within scan.FastLaneLimit.
	wasQuick atomic.Bool
}

// Prepare does once the work that all evaluations of expr share.
func Prepare(expr string) (*Prepared, error) {
	parsed, err := Parse(expr)
	if err != nil {
		return nil, err
	}
	return PrepareParsed(expr, parsed), nil
}

// PrepareParsed is Prepare for a caller that has what Parse gave for the text. It does not change that.
func PrepareParsed(text string, parsed parser.Expr) *Prepared {
	p := &Prepared{text: text, plan: plan.New(parsed), hasCounterSubquery: len(counterSubqueries(parsed)) > 0}
	p.ratedMetrics, p.passesOnPoints = metricsNamedBy(rated(parsed)), len(appendReaching(nil, parsed, keepsTotals())) > 0
	if p.plan != nil {
		p.shortcut = newShortcut(text, parsed)
	}
	p.isAtStartOrEnd = p.plan == nil && len(atStartOrEnd(parsed)) > 0
	return p
}

// String returns the expression as it was given.
func (p *Prepared) String() string { return p.text }
