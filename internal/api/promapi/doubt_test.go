package promapi

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/query"
)

func TestALeapOnTrialMarksTheQueriesThatLookBackLessFar(t *testing.T) {
	leap := heartbeat.Unconfirmed{Behind: 20 * time.Minute}
	for expr, marked := range map[string]bool{
		"up": true, "sum(up) or vector(0)": true, "rate(m[10m])": true, "rate(m[1h]) / up": true, "up @ end()": true, "m[10m:1m]": true,
		"count_over_time(m[1h])": false, "1 + 1": false, "up @ 1000": false, "m[1h:1m]": false, "up offset 1d": false,
	} {
		assert.Equal(t, marked, concerns(leap, expr, query.Options{}), expr)
	}
	assert.False(t, concerns(leap, "up", query.Options{Lookback: time.Hour}))
	assert.True(t, concerns(errors.New("the date is ahead"), "count_over_time(m[1h])", query.Options{}))
	assert.False(t, concerns(nil, "up", query.Options{}))
}
