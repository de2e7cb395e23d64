package pagerapi

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATimeIsReadAsAlertmanagerReadsIt(t *testing.T) {
	const none = -1
	want := time.Date(2027, 1, 9, 8, 30, 0, 0, time.UTC).UnixMilli()
	for text, want := range map[string]int64{
		`"2027-01-09T08:30:00Z"`: want, `"2027-01-09T08:30:00"`: want, `"2027-01-09T08:30:00.123456"`: want + 123,
		`"2027-01-09T09:30:00.000+0100"`: want, `"2027-01-09 08:30:00"`: want, `"2027-01-09T08:30Z"`: want,
		`""`: none, `null`: none, `"0001-01-01T00:00:00Z"`: none,
	} {
		var got Time
		require.NoError(t, json.Unmarshal([]byte(text), &got), text)
		require.Equal(t, want, got.or(none), text)
	}
	require.Error(t, json.Unmarshal([]byte(`"tomorrow"`), new(Time)))
}
