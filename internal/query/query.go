// Package query answers PromQL, series and label queries from a cluster.
package query

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/harborlight/tidemark/internal/series"
)

// Kinds of failure, to be told apart with errors.Is. A query whose caller has
// gone fails with its context's error.
var (
	// ErrBadQuery: the query can't be parsed, or its arguments make no sense.
	ErrBadQuery = errors.New("bad query")
	// ErrExecution: PromQL has no answer for this data, as with a many-to-many match.
	ErrExecution = errors.New("query cannot be evaluated")
	// ErrLimit: the query is over the limit that the error's text names.
	ErrLimit = errors.New("query over a limit")
	// ErrUnavailable: the cluster can't take the query now; it may later.
	ErrUnavailable = errors.New("query unavailable")
)

// Options are a caller's wishes for one query. The zero value suits a dashboard.
type Options struct {
	// Background work, such as rules, yields to dashboards.
	Background bool
	// View, if set, saves the query its own probe. The answer then holds
	// everything acknowledged before Engine.View was called.
	View *View
}

// Coverage says how far an answer can be trusted.
type Coverage struct {
	// Complete is true only if the answer reflects every point acknowledged
	// before the query began.
	Complete bool
	// Missing are the partitions for which that could not be established.
	Missing []series.Partition
	// Watermark is the time before which no more data was on its way when the
	// query began, or 0 if that is not known.
	Watermark int64
}

// Answer is the result of a PromQL query. The caller owns all of it.
type Answer struct {
	Coverage
	Value    parser.Value
	Warnings annotations.Annotations
}

// Engine answers queries for any tenant. It is safe for concurrent use.
type Engine struct{}

// View is how far some tenants' partitions had got at one moment. Any number
// of queries may share it.
type View struct{}

// Prepared is an expression that is known to parse. It is immutable.
type Prepared struct{ text string }

// Parse parses PromQL in which names may have dots.
func Parse(expr string) (parser.Expr, error) { return Parser().ParseExpr(expr) }

// Parser returns the parser behind Parse.
func Parser() parser.Parser {
	return parser.NewParser(parser.Options{EnableUnquotedUTF8Names: true, EnableExperimentalFunctions: true, EnableBinopFillModifiers: true})
}

// Prepare does once the work that all evaluations of expr share.
func Prepare(expr string) (*Prepared, error) {
	if _, err := Parse(expr); err != nil {
		return nil, errors.Join(ErrBadQuery, err)
	}
	return &Prepared{text: expr}, nil
}

// String returns the expression as it was given.
func (p *Prepared) String() string { return p.text }

// View probes the partitions of the tenants. Queries that start together share
// probes anyway; a View is for queries that run one after the other.
func (e *Engine) View(ctx context.Context, tenants ...string) (*View, error) {
	return nil, ErrUnavailable
}

// Evaluate is Instant for a prepared expression.
func (e *Engine) Evaluate(ctx context.Context, tenant string, p *Prepared, at time.Time, o Options) (*Answer, error) {
	return nil, ErrUnavailable
}

// Instant evaluates expr at one time.
func (e *Engine) Instant(ctx context.Context, tenant, expr string, at time.Time, o Options) (*Answer, error) {
	return nil, ErrUnavailable
}

// Range evaluates expr at every step from start to end.
func (e *Engine) Range(ctx context.Context, tenant, expr string, start, end time.Time, step time.Duration, o Options) (*Answer, error) {
	return nil, ErrUnavailable
}
