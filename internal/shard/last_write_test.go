package shard

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

const anHour = 3_600_000

// withLiveSeries returns a shard with one series that has long come through intake 7, and a function that writes to it.
func withLiveSeries(t *testing.T, lasting bool) (*Shard, func(from Origin, at int64, v float64)) {
	sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	put := func(from Origin, at int64, v float64) {
		from.Lasting = lasting
		sh.Append("acme", from, []model.Series{point("acme", at, v, "__name__", "load")})
	}
	for i := range int64(10) {
		put(Origin{Via: 7, At: anHour + i}, anHour+i, 1)
	}
	return sh, put
}

func TestWhichWritesTakeASeriesOffItsIntakesRoll(t *testing.T) {
	stale := math.Float64frombits(value.StaleNaN)
	for name, c := range map[string]struct {
		from       Origin
		v          float64
		was, isNow int // on the roll before cluster version 3, and from then on
	}{
		"a backfill":       {Origin{Sender: model.BackfillTag}, 1, 0, 1},
		"a rule's output":  {Origin{}, 1, 0, 0},
		"another intake's": {Origin{Via: 8}, 1, 0, 0},
		"a stale marker":   {Origin{Via: 7}, stale, 1, 0},
	} {
		for lasting, want := range map[bool]int{false: c.was, true: c.isNow} {
			sh, put := withLiveSeries(t, lasting)
			c.from.At = anHour + 1000
			put(c.from, anHour+1000, c.v)
			require.Equal(t, want, sh.CountSeries(7, anHour)["acme"].Sticky, "%s, lasting: %v", name, lasting)
		}
	}
}

func TestStaleMarkersDoNotMakeASeriesRoam(t *testing.T) {
	sh, put := withLiveSeries(t, true)
	for i := range int64(5) {
		put(Origin{Via: 7, At: 2 * anHour}, 2*anHour+2*i, math.Float64frombits(value.StaleNaN))
		put(Origin{Via: 7, At: 2 * anHour}, 2*anHour+2*i+1, 1)
	}
	require.Equal(t, 1, sh.CountSeries(7, 0)["acme"].Sticky)
}

func TestASeriesThatIsExpectedIsNotForgotten(t *testing.T) {
	sh, _ := withLiveSeries(t, true)
	sh.ForgetExcept(2*anHour, func(tenant string, via uint32, at int64) bool { return tenant == "acme" && via == 7 && at == anHour })
	require.Equal(t, 1, sh.CountSeries(0, 0)["acme"].All)
	sh.ForgetExcept(2*anHour, func(string, uint32, int64) bool { return false })
	require.Zero(t, sh.Active("acme"))
}

func TestOneMoveOfAnOldSeriesIsNoSignOfRoaming(t *testing.T) {
	sh, put := withLiveSeries(t, true)
	at := int64(2 * anHour)
	roamersAfter := func(vias ...uint32) int {
		for _, via := range vias {
			at += 1000
			put(Origin{Via: via, At: at}, at, 1)
		}
		return sh.CountRunning([]WrittenSeries{{Tenant: "acme", Via: model.AnySource, To: at}})[0]
	}
	require.Zero(t, roamersAfter(7, 7, 7, 7, 8))
	require.Equal(t, 1, roamersAfter(9))
	require.Zero(t, roamersAfter(9, 9, 9, 9))
}

func TestRunningSeriesAreCountedUpToTheEndOfEachSelection(t *testing.T) {
	sh := openShard(t, New(Config{}), 0, vfstest.NewMemory(), nil)
	for i, metric := range []string{"a", "b", "c"} {
		at := anHour + 60_000*int64(i)
		sh.Append("acme", Origin{Via: 7, At: at, Lasting: true}, []model.Series{point("acme", at, 1, "__name__", metric)})
	}
	until := func(to int64) WrittenSeries { return WrittenSeries{Tenant: "acme", To: anHour + to} }
	require.Equal(t, []int{2, 0, 1}, sh.CountRunning([]WrittenSeries{until(60_000), until(-1000), until(59_000)}))
}
