//go:build slow

package cluster

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

var restoreSeeds = flag.Int("restore-seeds", 2, "how many seeds TestARestoreGivesWhatTheSourceAnswered runs")

// A randomHistory writes, records, deletes, reshards and changes retentions, for tenants whose names are used again.
type randomHistory struct {
	*rand.Rand
	t          *testing.T
	n          *localcluster.Node
	partitions map[string]int
	// sent has the tenant, host and millisecond of each point so far.
	sent map[string]bool
}

func TestARestoreGivesWhatTheSourceAnswered(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*restoreSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s3 := startProxiedS3(t, versitygw)
			c := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 6, Env: s3.env, Args: func(int) []string {
				return []string{"--block-duration", "2s", "--bucket", "s3://metrics/history"}
			}})
			h := randomHistory{
				rand.New(rand.NewPCG(seed, 0)), t, c.Nodes[0], map[string]int{"a": 1, "b": 1, "c": 1}, map[string]bool{},
			}
			source := shell{node: h.n, env: s3.env}
			team{t, h.n.URL, "a"}.must("PUT", "/admin/tenants/_default", `{"partitions": 1, "lateness_seconds": 1}`)
			h.run(40)
			source.run(t, "backup s3://metrics/backups/earlier", 0)
			h.run(40)

			// The rules go on writing, so the clusters are compared up to a time that they have passed.
			until := time.Now().Add(-time.Second)
			for id := range h.partitions {
				h.write(id)
				eventually(t, func(t *assert.CollectT) {
					require.NotEmpty(t, answerOf(t, h.n, id, "timestamp(marker) > "+fmt.Sprint(until.Unix()+1), time.Now()))
				})
			}
			source.run(t, "backup s3://metrics/backups/full", 0)
			source.run(t, "backup s3://metrics/backups/incremental --since earlier", 0)
			for _, from := range []string{"s3://metrics/backups/full", "s3://metrics/backups/incremental", "--from-bucket s3://metrics/history"} {
				if from[0] == '-' {
					letSealingCatchUp(c.Nodes)
					time.Sleep(25 * time.Second) // Lists, documents and the catalog are each saved within ten seconds.
				}
				fresh := start(t, 1).Nodes[0]
				shell{node: fresh, env: s3.env}.run(t, "restore "+from, 0)
				if from[0] == '-' {
					acceptLoss(t, []*localcluster.Node{fresh})
				}
				for id := range h.partitions {
					const all = `{__name__=~".+"}[30d]`
					require.Equal(t, answerOf(t, h.n, id, all, until), answerOf(t, fresh, id, all, until), "tenant %s from %s", id, from)
				}
			}
		})
	}
}

// letSealingCatchUp waits while a node has more than a few periods to seal, as it has on a slow machine after a history of so
// many days. Only sealed points are in the bucket. The rules go on writing, so there may always be some, and that is no failure.
func letSealingCatchUp(nodes []*localcluster.Node) {
	comesTrue(waitLimit, func() bool {
		return !slices.ContainsFunc(nodes, func(n *localcluster.Node) bool { return ownMetric(n, "tidemark_shard_unsealed_periods") > 3 })
	})
}

// answerOf returns the result of a query, which must be complete.
func answerOf(t require.TestingT, n *localcluster.Node, tenant, expr string, at time.Time) []any {
	query := url.Values{"query": {expr}, "time": {fmt.Sprint(at.Unix())}, "partial_response": {"false"}}
	return decode[struct{ Data struct{ Result []any } }](t, call("GET", n.URL+"/api/v1/query?"+query.Encode(), "", "X-Scope-OrgID", tenant)).Data.Result
}

func (h randomHistory) run(steps int) {
	for range steps {
		id := string(rune('a' + h.IntN(len(h.partitions))))
		m := team{h.t, h.n.URL, id}
		h.write(id)
		switch h.IntN(10) {
		case 0, 1:
			from := time.Now().Add(-time.Duration(h.IntN(6*24)) * time.Hour)
			m.must("POST", fmt.Sprintf("/api/v1/admin/tsdb/delete_series?start=%d&end=%d&match[]=%s",
				from.Unix(), from.Add(48*time.Hour).Unix(), url.QueryEscape(fmt.Sprintf(`{host="%d"}`, h.IntN(8)))), "")
		case 2:
			h.partitions[id] = min(h.partitions[id]+1, 6)
			m.must("PUT", "/admin/tenants/"+id, fmt.Sprintf(`{"partitions": %d}`, h.partitions[id]))
		case 3:
			m.must("PUT", "/admin/tenants/"+id, fmt.Sprintf(`{"retention_days": %d}`, 1+h.IntN(6)))
		case 4:
			if h.IntN(2) == 0 {
				m.must("DELETE", "/admin/tenants/"+id, "")
			}
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// write sends points of some days, none of which is near the end of a retention, and sees that the tenant has its rules.
func (h randomHistory) write(id string) {
	var series []prompb.TimeSeries
	hasSecondValue := false
	for range 10 {
		s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: "m"}, {Name: "host", Value: fmt.Sprint(h.IntN(8))}}}
		at := time.Now().Add(-time.Duration(h.IntN(6))*24*time.Hour - time.Duration(h.IntN(2)*h.IntN(600))*time.Minute)
		s.Samples = []prompb.Sample{{Timestamp: at.UnixMilli(), Value: h.NormFloat64()}}
		series = append(series, s)
		key := fmt.Sprint(id, s.Labels, at.UnixMilli())
		hasSecondValue, h.sent[key] = hasSecondValue || h.sent[key], true
	}
	eventually(h.t, func(t *assert.CollectT) {
		a := post(h.n.URL, remoteWrite(series...), "X-Scope-OrgID", id, "X-Tidemark-Backfill", "true")
		rightlyRefused := hasSecondValue && strings.HasPrefix(a.body, "conflicting_values")
		if a.status/100 != 2 && !rightlyRefused {
			require.Contains(t, a.body, "too old")
		}
	})
	team{h.t, h.n.URL, id}.must("POST", "/prometheus/config/v1/rules/n", `{name: g, interval: 1s, rules: [
  {record: total, expr: "sum(m)"}, {alert: Cut, expr: m > 0, labels: {cut: '{{ slice "ü" 0 1 }}'}}, {record: marker, expr: "vector(1)"}]}`)
}
