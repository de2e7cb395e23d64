package promapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/query"
)

const (
	maxForm      = 1 << 20
	maxSelectors = 100
	// endOfTime, in seconds, is where times are clamped so that their milliseconds fit.
	endOfTime = 9e15
)

// Prometheus's clients spell an open end of a range with these, which RFC 3339 does not allow.
const (
	earliest = "-292273086-05-16T16:47:06Z"
	latest   = "292277025-08-18T07:12:54.999999999Z"
)

// request reads parameters, and remembers the first that is wrong.
type request struct {
	*http.Request
	ctx    context.Context
	tenant string
	err    error
	// filter narrows every read of the request. It was made of so many filters.
	filter  query.Filter
	filters int
}

func (a api) newRequest(ctx context.Context, w http.ResponseWriter, r *http.Request, tenant string) *request {
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	err := a.chunks.awaitBody(r)
	if err == nil {
		err = r.ParseForm()
	}
	if err == nil {
		err = r.ParseMultipartForm(maxForm)
		if errors.Is(err, http.ErrNotMultipart) {
			err = nil
		}
	}
	if err != nil {
		err = fmt.Errorf("reading the parameters: %w", err)
	}
	return &request{Request: r, ctx: ctx, tenant: tenant, err: err}
}

func (q *request) fail(name, format string, args ...any) {
	if q.err == nil {
		q.err = fmt.Errorf("invalid parameter %q: %s", name, fmt.Sprintf(format, args...))
	}
}

func (q *request) require(names ...string) {
	for _, name := range names {
		if q.Form.Get(name) == "" {
			q.fail(name, "it is missing")
		}
	}
}

func (q *request) boolean(name string, absent bool) bool {
	text := q.Form.Get(name)
	if text == "" {
		return absent
	}
	b, err := strconv.ParseBool(text)
	if err != nil {
		q.fail(name, "%q is neither true nor false", text)
	}
	return b
}

// limit is 0 if there is none.
func (q *request) limit() int {
	text := q.Form.Get("limit")
	if text == "" {
		return 0
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 0 {
		q.fail("limit", "%q is not a whole number of at least 0", text)
	}
	return n
}

// millis reads a time.
func (q *request) millis(name string, absent int64) int64 {
	text := q.Form.Get(name)
	switch text {
	case "":
		return absent
	case earliest:
		return math.MinInt64
	case latest:
		return math.MaxInt64
	}
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(seconds) {
		whole, fraction := math.Modf(max(-endOfTime, min(seconds, endOfTime)))
		return int64(whole)*1000 + int64(math.Round(fraction*1000))
	}
	t, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		q.fail(name, "cannot parse %q to a valid timestamp; give Unix seconds or RFC 3339", text)
	}
	return t.UnixMilli()
}

// duration is 0 if there is none.
func (q *request) duration(name string) time.Duration {
	text := q.Form.Get(name)
	if text == "" {
		return 0
	}
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds >= 0 && seconds < math.MaxInt64/1e9 {
		return time.Duration(math.Round(seconds * 1e9))
	}
	d, err := model.ParseDuration(text)
	if err != nil {
		q.fail(name, "cannot parse %q to a valid duration; give seconds, or a duration such as 1m30s", text)
	}
	return time.Duration(d)
}

func (q *request) options() query.Options {
	resolution := q.Form.Get("resolution")
	if !slices.Contains([]string{"", "auto", "raw", "estimate"}, resolution) {
		q.fail("resolution", "%q is not a resolution; give auto, raw or estimate", resolution)
	}
	return query.Options{
		Timeout: q.duration("timeout"), Lookback: q.duration("lookback_delta"), HoldMemory: true, Filter: q.filter,
		RecordInterval: q.duration("record_interval"),
		Raw:            resolution == "raw", Estimate: resolution == "estimate",
		NoCache: strings.Contains(q.Header.Get("Cache-Control"), "no-store"),
	}
}

// search reads the parameters of the series and label endpoints.
func (q *request) search(engine Engine) (query.Search, query.Options, error) {
	s := query.Search{MinT: q.millis("start", math.MinInt64), MaxT: q.millis("end", math.MaxInt64), Limit: q.limit()}
	if s.MaxT < s.MinT {
		q.fail("end", "end timestamp must not be before start time")
	}
	texts := q.Form["match[]"]
	if len(texts) > maxSelectors {
		q.fail("match[]", "there are %d selectors, and the most is %d", len(texts), maxSelectors)
		texts = nil
	}
	o := q.options()
	err := engine.Parsing(q.ctx, q.tenant, &o, texts, func() (err error) {
		s.Selectors, err = query.ParseSelectors(texts)
		if slices.ContainsFunc(s.Selectors, matchesEverything) {
			q.fail("match[]", "match[] must contain at least one non-empty matcher")
		}
		return err
	})
	if errors.Is(err, query.ErrBadQuery) {
		q.fail("match[]", "%v", err)
	}
	return s, o, cmp.Or(q.err, err)
}

func matchesEverything(matchers []*labels.Matcher) bool {
	for _, m := range matchers {
		if !m.Matches("") {
			return false
		}
	}
	return true
}
