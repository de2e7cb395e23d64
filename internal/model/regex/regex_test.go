package regex_test

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model/regex"
)

// counting counts the calls of Err.
type counting struct {
	context.Context
	calls int
}

func (c *counting) Err() error {
	c.calls++
	return c.Context.Err()
}

func TestLongValuesGetTheSameAnswersWhileTheContextIsAsked(t *testing.T) {
	long := strings.Repeat("a", 5000)
	for _, pattern := range []string{`(?:a?[ab]?){200}(a*)(é?)`, `(?:.?a?){200}(.*)\Q.)`, `(?i)(?:A?b?){200}A+\x{fffd}?`} {
		for _, value := range []string{long, long + "é", long + "\n.)", long + "\xff", long + "c"} {
			for _, kind := range []labels.MatchType{labels.MatchRegexp, labels.MatchNotRegexp} {
				ctx := &counting{Context: t.Context()}
				m := regex.NewMatcher(labels.MustNewMatcher(kind, "a", pattern))
				got, err := m.Accepts(ctx, []byte(value))
				require.NoError(t, err)
				require.Equal(t, m.Matches(value), got, "%s at %q", pattern, value[len(long):])
				require.Greater(t, ctx.calls, 100)
			}
			if re, err := regex.Compile(pattern); err == nil {
				found, err := re.Find(t.Context(), []byte(value))
				require.NoError(t, err)
				require.Equal(t, regexp.MustCompile("^(?s:"+pattern+")$").FindStringSubmatchIndex(value), found)
			}
		}
	}
}

func TestAMatchEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	pattern, value := strings.Repeat(`(?:a?[ab]?){1000}`, 30), []byte(strings.Repeat("a", 1<<20))
	m := regex.NewMatcher(labels.MustNewMatcher(labels.MatchRegexp, "a", pattern))
	_, err := m.Accepts(ctx, value)
	require.ErrorIs(t, err, context.Canceled)
	re, err := regex.Compile(pattern)
	require.NoError(t, err)
	_, err = re.Find(ctx, value)
	require.ErrorIs(t, err, context.Canceled)
}

func TestTheListsThatDashboardsSendStayCheap(t *testing.T) {
	const limit = 200_000
	for _, format := range []string{`host%d`, `h%d\.example\.com:9100`, `10.0.%d.1:9100`, `pod-%d-.*`} {
		names := make([]string, 5000)
		for i := range names {
			names[i] = fmt.Sprintf(format, i*7919%10007)
		}
		for _, around := range []string{`%s`, `(%s)`, `^(?:%s)(:[0-9]+)?$`} {
			pattern := fmt.Sprintf(around, strings.Join(names, "|"))
			require.Less(t, regex.MatcherSize(pattern, limit), limit, "%s in %s", format, around)
			m := regex.NewMatcher(labels.MustNewMatcher(labels.MatchRegexp, "a", pattern))
			// Feeding the value in by the character would ask the context, and would not use Prometheus's tables.
			ctx := &counting{Context: t.Context()}
			_, err := m.Accepts(ctx, []byte("h1234.example.com:9100"))
			require.NoError(t, err)
			require.LessOrEqual(t, ctx.calls, 1, "%s in %s", format, around)
		}
	}
}

func FuzzSize(f *testing.F) {
	for _, pattern := range []string{`(a|[|)]\|)*\`, `[^]\]][[:alpha:]]\Q(`, `(?i)[é-\x{1000}]\pL{3}`} {
		f.Add(pattern)
	}
	f.Fuzz(func(t *testing.T, pattern string) {
		require.GreaterOrEqual(t, regex.MatcherSize(pattern, regex.Small), 0)
	})
}
