package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	common "github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/model"
)

// A live series has a point in every minute, so a shorter part has no fewer series. A part with too many is cut in two by
// a pattern on one label, and by its negation. Whatever the pattern is, each series is then in exactly one of the two.

// hasTooManySeries takes a part that is too large, and reports whether some minute of it is too.
func hasTooManySeries(ctx context.Context, p Part) bool {
	if p.MaxT-p.MinT < shortestMillis {
		return true
	}
	for _, half := range p.halves() {
		if errors.Is(half.read(ctx, half.Span, stopAtAPoint), errTooLarge) {
			return hasTooManySeries(ctx, half)
		}
	}
	return false
}

// splitBySeries returns two parts that each have some of a selection's series, or none if no label tells those apart.
func (r Remote) splitBySeries(ctx context.Context, sel Selection) ([]Part, error) {
	listed := sel
	names, err := r.list(ctx, "labels", listed)
	if err == nil && len(names) == 0 {
		// A source selects series before it looks at their times, so those of other times can make a part too large.
		listed.Span = Span{MinT: 0, MaxT: time.Now().UnixMilli()}
		names, err = r.list(ctx, "labels", listed)
	}
	// A matcher on a tag of Datadog's is applied after the series are selected, so it makes no part smaller.
	names = slices.DeleteFunc(names, func(name string) bool { return name != model.HostLabel && r.TagKeys.Has(name) })
	for _, name := range names {
		values, err := r.list(ctx, "label/"+common.EscapeName(name, common.ValueEncodingEscaping)+"/values", listed)
		if err != nil {
			return nil, err
		}
		if pattern := patternOfSome(values); pattern != "" {
			return r.cut(sel, name, pattern), nil
		}
	}
	// Each label has one value, but no list says whether some series lack it. So each is tried, once.
	const present = "(?s).+"
	for _, name := range names {
		isTried := slices.ContainsFunc(sel.Matchers, func(m *labels.Matcher) bool { return m.Name == name && m.Value == present })
		if !isTried && name != model.MetricName {
			return r.cut(sel, name, present), nil
		}
	}
	return nil, err
}

func (r Remote) cut(sel Selection, name, pattern string) (parts []Part) {
	for _, kind := range []labels.MatchType{labels.MatchRegexp, labels.MatchNotRegexp} {
		parts = append(parts, r.part(Selection{sel.Span, append(slices.Clip(sel.Matchers), labels.MustNewMatcher(kind, name, pattern))}))
	}
	return parts
}

// list asks an endpoint of Prometheus's API, beside that of remote read, for some names or values of labels.
func (r Remote) list(ctx context.Context, endpoint string, sel Selection) ([]string, error) {
	matchers := []string{model.MetricName + `!=""`}
	for _, m := range sel.Matchers {
		matchers = append(matchers, m.String())
	}
	query := url.Values{
		"match[]": {"{" + strings.Join(matchers, ",") + "}"}, "limit": {"1000"},
		"start": {common.Time(sel.MinT).String()}, "end": {common.Time(sel.MaxT).String()},
	}
	var body []byte
	err := client.Retry(ctx, defaultPatience, r.Waiting, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(r.Patience, defaultPatience))
		defer cancel()
		answer, err := r.beside(ctx, endpoint+"?"+query.Encode())
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		body, err = io.ReadAll(answer.Body)
		return err
	})
	if err != nil {
		return nil, err
	}
	var answer struct{ Data []string }
	err = json.Unmarshal(body, &answer)
	return answer.Data, err
}

// patternOfSome returns a short pattern that matches some of the values and not all, or "" if they are all alike. It
// goes by the last place in which they differ, since a list that is cut short has only similar beginnings.
func patternOfSome(values []string) string {
	const none = -1
	for fromEnd := 0; ; fromEnd++ {
		seen := map[rune]bool{}
		for _, value := range values {
			if runes := []rune(value); fromEnd < len(runes) {
				seen[runes[len(runes)-1-fromEnd]] = true
			} else {
				seen[none] = true
			}
		}
		if len(seen) > 1 {
			var class strings.Builder
			for _, c := range slices.Sorted(maps.Keys(seen))[len(seen)/2:] {
				fmt.Fprintf(&class, `\x{%x}`, c)
			}
			return "(?s).*[" + class.String() + "]" + strings.Repeat(".", fromEnd)
		}
		if len(seen) == 0 || seen[none] {
			return ""
		}
	}
}
