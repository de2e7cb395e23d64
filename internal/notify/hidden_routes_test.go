package notify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
)

func TestALatePageOutlastsALongGroupIntervalThatIsHidden(t *testing.T) {
	if knownbug.Open(t, "W23", "it is resolved before its group's turn") {
		return
	}
	const lasts = 11 * time.Minute
	a := &questioned{until: time.Hour}
	a.config = "route: {group_interval: 15m}"
	shown := lasts + resolvedAfter(t, 5*time.Minute, lasts, a)
	assert.True(t, shown >= 15*time.Minute || len(a.reports) > 0, "it is resolved before its group's turn")
}
