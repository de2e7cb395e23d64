package plan

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

const (
	minuteMillis = int64(time.Minute / time.Millisecond)
	dayMillis    = 24 * 60 * minuteMillis
)

// silencedWorld has one receiver, and a silence of all alerts named Down until a time.
func silencedWorld(t *testing.T, until int64) (*world, *pagerstate.Silence) {
	w := newWorld(t)
	w.configure(`{route: {receiver: a}, receivers: [{name: a, webhook_configs: [{url: "http://a"}]}]}`)
	s := &pagerstate.Silence{Id: "s", Matchers: []*pagerstate.Matcher{{Name: "alertname", Value: "Down"}}, StartsAt: w.now, EndsAt: until, UpdatedAt: w.now}
	w.commit(&pagerstate.Change{Silences: []*pagerstate.Silence{s}})
	return w, s
}

// The date is a day ahead, and is then set right. The alert had been resolved, and the receiver told.
func TestAResolvedAlertStaysResolvedWhenTheDateIsSetBack(t *testing.T) {
	w, _ := silencedWorld(t, epoch+1)
	w.now = epoch + dayMillis
	w.post([]string{"Down"}, epoch+40*dayMillis)
	w.run(w.now + minuteMillis)
	w.post([]string{"Down"}, w.now)
	require.Contains(t, strings.Join(w.run(w.now+5*minuteMillis), ""), "resolved Down")
	w.now -= dayMillis
	require.Empty(t, w.run(epoch+12*60*minuteMillis))

	w.post([]string{"Down"}, epoch+40*dayMillis)
	require.Contains(t, strings.Join(w.run(w.now+minuteMillis), ""), "firing Down", "once it really fires again")
}

// A silence is expired by hand while the date is a day ahead. The API goes on listing it as expired, so it cannot be expired again.
func TestAnExpiredSilenceMutesNothingWhenTheDateIsSetBack(t *testing.T) {
	w, s := silencedWorld(t, epoch+7*dayMillis)
	w.now = epoch + dayMillis
	w.commit(&pagerstate.Change{Silences: []*pagerstate.Silence{{Id: s.Id, Matchers: s.Matchers, StartsAt: s.StartsAt, EndsAt: w.now, UpdatedAt: w.now}}})
	w.now = epoch + 10*minuteMillis
	w.post([]string{"Down"}, epoch+40*dayMillis)
	require.NotEmpty(t, w.run(epoch+dayMillis/2))
}
