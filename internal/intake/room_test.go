package intake_test

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/writeapi"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
)

// underEachLimit plays a test for each way to allow the metric m_v 100 series, and to reject the rest.
func underEachLimit(t *testing.T, test func(t *testing.T, f *fleet)) {
	for name, limit := range map[string]func(*tenant.Settings){
		"max_series":            func(s *tenant.Settings) { s.MaxSeries, s.OverSeriesLimit = 100, tenant.Reject },
		"max_series_per_metric": func(s *tenant.Settings) { s.MaxSeriesPerMetric = 100 },
		"series_budgets":        func(s *tenant.Settings) { s.SeriesBudgets = []tenant.SeriesBudget{{Label: "job", MaxSeries: 100}} },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *cluster) {
				c.configure("team", func(s *tenant.Settings) { s.Partitions, s.InfluxBucketLabel = 1, false; limit(s) })
				test(t, &fleet{cluster: c})
			})
		})
	}
}

// sendLines writes a point of m_v for each of a range of hosts.
func (f *fleet) sendLines(from, to int, at time.Time) response {
	var lines strings.Builder
	for h := from; h < to; h++ {
		fmt.Fprintf(&lines, "m,job=j,host=h%d v=1 %d\n", h, at.UnixNano())
	}
	w := httptest.NewRecorder()
	for _, route := range writeapi.Routes(f.intake) {
		if route.Pattern == "POST /api/v2/write" {
			route.Serve(w, httptest.NewRequest(http.MethodPost, "/api/v2/write?bucket=b", strings.NewReader(lines.String())), "team")
		}
	}
	return response{ResponseRecorder: w}
}

func TestAReplicaThatIsBehindIsNotCounted(t *testing.T) {
	underEachLimit(t, func(t *testing.T, f *fleet) {
		team, _ := f.Tenant("team")
		replicas := f.Replicas(team.Layout.First())
		f.sendLines(0, 100, time.Now()).is(t, 204, "")
		f.leadAll(replicas[1])
		f.nodes[replicas[0]-1].returning.Store(true)
		f.deleteSeries(shard.Deletion{Tenant: "team", MinT: math.MinInt64, MaxT: math.MaxInt64}, "job", "j")
		time.Sleep(15 * time.Second)
		f.sendLines(100, 200, time.Now()).is(t, 204, "")
		f.sendLines(200, 201, time.Now()).is(t, 400, "")
	})
}

func TestABacklogIsJudgedByTheSeriesOfItsOwnTime(t *testing.T) {
	underEachLimit(t, func(t *testing.T, f *fleet) {
		const outage = 60
		began := time.Now().Add(-outage * time.Minute)
		send := func(from, to int, at time.Time) (answer response) {
			for range 10 {
				if answer = f.sendLines(from, to, at); answer.Code != http.StatusServiceUnavailable {
					break
				}
				time.Sleep(2 * time.Second)
			}
			return answer
		}
		// Its 30 pods are replaced every ten minutes, so 90 at most would have been active.
		for minute := 0; minute < outage; minute += 2 {
			send(minute/10*30, minute/10*30+30, began.Add(time.Duration(minute)*time.Minute)).is(t, 204, "")
		}
		send(1000, 1005, time.Now()).is(t, 204, "")
		send(2000, 2200, began.Add(5*time.Minute)).is(t, 400, "") // A burst is no less of one for being late.
	})
}

func TestNoLimitRefusesARunningSeriesUnderItsNewName(t *testing.T) {
	underEachLimit(t, func(t *testing.T, f *fleet) {
		f.sendLines(0, 80, time.Now()).is(t, 204, "")
		time.Sleep(15 * time.Second)
		f.edit(func(t *tenant.Tenant) {
			t.Renamings = []tenant.Renaming{{At: time.Now().UnixMilli(), Former: t.Settings.Naming()}}
			t.Settings.InfluxBucketLabel = true
		})
		time.Sleep(2 * time.Minute)
		f.sendLines(0, 40, time.Now()).is(t, 204, "")
		f.sendLines(80, 100, time.Now()).is(t, 204, "")
		f.sendLines(1000, 1500, time.Now()).is(t, 400, "") // A burst takes all the room that is left.
		time.Sleep(15 * time.Second)
		before := f.count(`bucket="b"`)
		f.sendLines(30, 110, time.Now()).is(t, 400, "")
		require.Equal(t, before+40, f.count(`bucket="b"`), "the other running series, and none that is new")
		time.Sleep(15 * time.Second)
		f.sendLines(0, 100, time.Now()).is(t, 204, "")
	})
}
