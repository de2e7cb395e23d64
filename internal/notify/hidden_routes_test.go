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
	const lasts = 10 * time.Minute
	a := &questioned{until: time.Hour}
	a.config = "route: {group_interval: 15m}"
	assert.GreaterOrEqual(t, lasts+resolvedAfter(t, 30*time.Minute, lasts, a), 15*time.Minute, "it is resolved before its group's turn")
}
