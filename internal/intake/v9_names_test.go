package intake

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/release"
)

func TestOldNamesAreEndedOnlyForAWhileAfterFinalizing(t *testing.T) {
	var fresh, upgraded v9Names
	require.Equal(t, decode.CurrentNames, fresh.naming(release.V10, 0))
	require.Equal(t, decode.V9Names, upgraded.naming(release.V9, 0))
	require.Equal(t, decode.EndingV9Names, upgraded.naming(release.V10, time.Hour))
	require.Equal(t, decode.EndingV9Names, upgraded.naming(release.V10, time.Hour+9*time.Minute))
	require.Equal(t, decode.CurrentNames, upgraded.naming(release.V10, time.Hour+10*time.Minute))
}
