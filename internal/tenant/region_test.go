package tenant

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHandoverWithoutRoomForNamesMarksAnyMetric(t *testing.T) {
	few := Handover{}.WithFormer(map[string]time.Duration{"kept": time.Hour})
	many := map[string]time.Duration{"kept": time.Minute}
	for i := range 20_000 {
		many[fmt.Sprint("metric", i)] = 2 * time.Minute
	}
	full := few.WithFormer(many)
	require.Len(t, few.Former, 1)
	require.Equal(t, time.Hour, full.Former["kept"])
	require.Equal(t, 2*time.Minute, full.Former[""])
	require.LessOrEqual(t, full.Bytes(), mostFormerBytes+formerBytes(""))
}
