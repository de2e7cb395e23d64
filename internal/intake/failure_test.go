package intake

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/intake/limits"
)

// Only a refusal that may be retried holds the watermark.
func TestAFailureOfUnknownCauseBecomesARefusalThatMayBeRetried(t *testing.T) {
	refusal, ok := errors.AsType[*limits.Refusal](classify(errors.New("something new")))
	require.True(t, ok)
	require.False(t, refusal.Final)
	require.Contains(t, refusal.Detail, "something new")
	require.True(t, IsFinal(classify(decode.Invalid(errors.New("a bad label")))))
	require.NoError(t, classify(nil))
}
