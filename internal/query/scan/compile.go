package scan

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model/regex"
)

// MaxRegexSize bounds the regular expressions of a query together, in the steps of package regex.
// They then compile in about half a second, which cannot be interrupted.
const MaxRegexSize = 200_000

// RegexTooLarge is the error of a query that is over MaxRegexSize.
func RegexTooLarge() error {
	return budget.Exceeded("regex_size", "its regular expressions have over %d steps; use smaller repetition counts, "+
		"and fewer groups and negated classes", MaxRegexSize)
}

// compile makes a task's matchers usable. The task is a copy, so that they are garbage once it is done.
func (x *execution) compile(ctx context.Context, t *Task) (err error) {
	if t.Matchers, err = x.compiled(ctx, t.Matchers); err == nil && t.Tags != nil {
		t.Tags = new(*t.Tags)
		t.Tags.Matchers, err = x.compiled(ctx, t.Tags.Matchers)
	}
	return err
}

func (x *execution) compiled(ctx context.Context, matchers []*labels.Matcher) ([]*labels.Matcher, error) {
	isRegex := func(m *labels.Matcher) bool { return m.Type >= labels.MatchRegexp }
	if !slices.ContainsFunc(matchers, isRegex) {
		return matchers, nil
	}
	compiled := slices.Clone(matchers)
	for i, m := range matchers {
		if !isRegex(m) {
			continue
		}
		build := func() (err error) {
			compiled[i], err = labels.NewMatcher(m.Type, m.Name, m.Value)
			return err
		}
		if x.regexSize <= regex.Small {
			x.regexSize += regex.MatcherSize(m.Value, regex.Small)
		}
		var err error
		if x.regexSize <= regex.Small {
			err = build()
		} else {
			err = x.compileLarge(ctx, m.Value, build)
		}
		if err != nil {
			return nil, err
		}
	}
	return compiled, nil
}

// compileLarge runs build once the node has the memory for the pattern, and a core that no small query needs.
func (x *execution) compileLarge(ctx context.Context, pattern string, build func() error) error {
	return Parallel(ctx, 1, UninterruptedTurns, func(ctx context.Context, _ int) error {
		size := regex.MatcherSize(pattern, MaxRegexSize)
		if size > MaxRegexSize {
			return RegexTooLarge()
		}
		if err := x.lease.Grow(int64(size) * regex.BytesPerStep); err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		return build()
	})
}
