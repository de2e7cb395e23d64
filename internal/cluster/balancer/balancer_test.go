package balancer

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
)

// The first node holds both partitions, and the second none. The large tenant's partition is the last to have a leader.
func TestANodeWithoutSeriesIsToldWhichTenantsAreLarge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		networks := rpctest.New(t, 2)
		usage := []map[string]statuspoll.Usage{{"small": {Series: 199}, "tiny": {Series: 1}}, {"large": {Series: 800}}}
		var led atomic.Uint32
		statuspoll.Serve(networks[0], func(q statuspoll.Request) (report statuspoll.Report) {
			for p := range multiraft.Group(led.Load()) {
				r := statuspoll.Replica{Group: p, Leading: true}
				if q.AllTenants {
					r.Usage = usage[p]
				}
				report.Replicas = append(report.Replicas, r)
			}
			return report
		})
		var told statuspoll.ToldShares
		statuspoll.Serve(networks[1], func(q statuspoll.Request) statuspoll.Report {
			told.Note(q)
			return statuspoll.Report{}
		})
		shareOf := told.Or(func(string) float64 { return 0 })
		b := New(Config{Network: networks[0]})
		v := view{cluster: catalog.Cluster{Partitions: 2}, members: []catalog.Member{{ID: 1}, {ID: 2}}}
		pollTwice := func(leaders uint32, allTenants bool) {
			led.Store(leaders)
			b.poll(t.Context(), v, allTenants, nil)
			b.poll(t.Context(), v, false, nil)
		}

		pollTwice(1, true)
		pollTwice(2, false)
		assert.Equal(t, 0.8, shareOf("large"))
		assert.Zero(t, shareOf("tiny"))
		pollTwice(1, true)
		assert.Equal(t, 0.8, shareOf("large"), "during an election")
	})
}
