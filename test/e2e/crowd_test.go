//go:build e2e

package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/lab/verify"
	"github.com/harborlight/tidemark/lab/verify/fault"
)

var crowdSeries = flag.Int("crowd", 0, "share each site's cluster with the 1,000 tenants and 15,000 rules of a fault test, sending so many series")

// A crowd is a fault test's load and checker, on a cluster whose faults are ours to make.
type crowd struct {
	t       *testing.T
	address string
}

// startCrowdedCluster returns once the crowd's rules are running. Its verdict comes when the test ends.
func startCrowdedCluster(t *testing.T, alertmanager string) (*localcluster.Cluster, *crowd) {
	const warmup = 150 * time.Second
	c := &crowd{t, localcluster.FreeAddress()}
	cluster := clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 512, Alertmanagers: []string{alertmanager, "http://" + c.address}})
	cfg := verify.Config{
		Seed: rand.Uint64N(1e6), Faults: []fault.Kind{}, Duration: 3 * time.Minute, Speed: 1, Load: verify.StandIn(1).Thinned(*crowdSeries),
		URLs: cluster.URLs(), Listen: c.address, Dir: must(os.MkdirTemp("", "tidemark-crowd-")),
	}
	judged := make(chan struct{})
	go func() {
		defer close(judged)
		report, err := verify.Run(context.WithoutCancel(t.Context()), cfg)
		var text strings.Builder
		_ = report.Print(&text)
		t.Logf("the crowd of seed %d, whose record is in %s:\n%s", cfg.Seed, cfg.Dir, &text)
		if err != nil || !report.Passed() {
			t.Error("the crowd's promises were not kept:", err, report.Violations)
		}
	}()
	t.Cleanup(func() { <-judged })
	time.Sleep(warmup)
	return cluster, c
}

// expect tells the crowd, if there is one, of a fault that the nodes' health checks will not show.
func (c *crowd) expect(d time.Duration) {
	if c != nil {
		status, answer := call("POST", "http://"+c.address+"/faults", fmt.Sprintf(`{"nodes": [0, 1, 2], "seconds": %g}`, d.Seconds()))
		require.Equal(c.t, http.StatusOK, status, answer)
	}
}
