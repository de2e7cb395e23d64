package adminapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARangeIsWidenedToWhatIsKeptAndSaysSo(t *testing.T) {
	at := func(text string) time.Time {
		parsed, err := time.Parse("2006-01-02 15:04", "2027-"+text)
		require.NoError(t, err)
		return parsed
	}
	for _, c := range []struct {
		from, to, wantFrom, wantTo string
		warnings                   int
		complete                   bool
	}{
		{"06-10 10:15", "06-10 10:45", "06-10 10:00", "06-10 11:00", 0, true},
		{"05-01 00:00", "06-01 00:00", "05-01 00:00", "06-01 00:00", 0, true},
		{"04-30 22:00", "05-20 22:00", "04-30 00:00", "05-21 00:00", 1, true},
		{"01-01 00:00", "06-01 00:00", "03-07 00:00", "06-01 00:00", 1, false},
	} {
		all := Costs{Complete: true}
		all.hoursOf(at(c.from).UnixMilli(), at(c.to).UnixMilli(), at("06-15 12:00"))
		require.Equal(t, []any{at(c.wantFrom), at(c.wantTo), c.warnings, c.complete}, []any{all.From, all.To, len(all.Warnings), all.Complete})
	}
}
