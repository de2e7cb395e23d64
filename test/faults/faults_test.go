//go:build faults

// Package faults runs a fixed set of seeds and scenarios of "tidemark-lab verify"
// against real processes, each run in a process of its own:
//
//	go test -tags faults -timeout 60m ./test/faults
//
// When one fails, fix the system: its seed, load and timing are not to be changed to make it pass.
package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
	"github.com/harborlight/tidemark/lab/verify"
	"github.com/harborlight/tidemark/lab/verify/check"
	"github.com/harborlight/tidemark/lab/verify/fault"
)

// Between them the mixes have every kind of fault that no scenario has.
func mixes() []verify.Config {
	kinds := func(k ...fault.Kind) []fault.Kind { return k }
	return []verify.Config{
		{Seed: 1, Faults: kinds(fault.Kill, fault.KillMajority, fault.KillAll, fault.Restart, fault.RestartAll)},
		{Seed: 2, Faults: kinds(fault.Pause, fault.Stutter, fault.Lossy, fault.ClockAhead, fault.ClockBehind, fault.Reshard, fault.ReceiverDown)},
		{Seed: 3, Faults: kinds(fault.Isolate, fault.Deaf, fault.Mute, fault.CutLink, fault.Shatter, fault.Refuse)},
		{Seed: 4, Faults: kinds(fault.SlowDisk, fault.StalledDisk, fault.FullDisk, fault.StalledDisks, fault.FullDisks)},
		{Seed: 5, Faults: kinds(fault.Wipe, fault.Amnesia, fault.OldDisk, fault.BitRot)},
		{Seed: 6, Faults: kinds(fault.Kill, fault.Pause, fault.Isolate, fault.Join, fault.Drain), Nodes: 4},
		{Seed: 7, Nodes: 5},
		{Seed: 8, Faults: kinds(fault.Relapse)},
		{Seed: 9, BlockDuration: 2 * time.Second, Faults: kinds(fault.Kill, fault.KillAll, fault.Wipe, fault.BitRot, fault.Isolate, fault.SlowReads)},
		{Seed: 10, BlockDuration: 2 * time.Second, Bucket: true,
			Faults: kinds(fault.Kill, fault.Wipe, fault.Pause, fault.BucketDown, fault.BucketSlow, fault.BucketDamaged)},
		{Seed: 11, BlockDuration: 2 * time.Second, Delete: true, Faults: kinds(fault.Kill, fault.KillAll, fault.OldDisk, fault.Deaf, fault.Reshard)},
		{Seed: 29, Items: true, Faults: kinds(fault.WrongDate, fault.WrongDateAndKill)},
		{Seed: 24, Faults: kinds(fault.HiddenRelapse, fault.LateMount)},
		{Seed: 20, Items: true, Faults: kinds(fault.Kill, fault.KillAll, fault.Wipe, fault.Isolate, fault.ReceiverDown)},
		{Seed: 25, Items: true, Delete: true, Faults: kinds(fault.LateCalls, fault.OldCatalog)},
	}
}

func TestPromises(t *testing.T) {
	binary := nodeProgram(t)

	runApart(t, binary, "slow-nodes", func(t *testing.T) {
		testSlowNodes(t, binary)
	})
	runApart(t, binary, "upgrade", func(t *testing.T) {
		testUpgrade(t, binary)
	})
	runApart(t, binary, "full-stop", func(t *testing.T) {
		testFullStop(t, binary, clustertest.Version8)
	})
	runApart(t, binary, "full-stop-from-9", func(t *testing.T) {
		testFullStop(t, binary, clustertest.Version9)
	})
	runApart(t, binary, "full-stop-from-10", func(t *testing.T) {
		testFullStop(t, binary, clustertest.Version10)
	})
	for _, cfg := range mixes() {
		runApart(t, binary, fmt.Sprint("seed-", cfg.Seed), func(t *testing.T) {
			cfg.Binary = binary
			cfg.Duration = 2 * time.Minute
			cfg.Speed = 5
			report := run(t, cfg)
			if cfg.Items {
				require.Positive(t, report.Listings)
				require.Positive(t, report.PagerPages)
				require.Positive(t, report.UsageReadings)
			}
			for _, kind := range cfg.Faults {
				require.Positive(t, report.Faults[string(kind)], "the run never got to %s", kind)
			}
		})
	}
	// At this speed a scenario of page delay is held to every promise, but not to its target.
	runApart(t, binary, "real-balancer-and-sender", func(t *testing.T) {
		run(t, verify.Config{Binary: binary, Seed: 1, Scenario: "quick-restart", Speed: 5, Load: verify.Small(), Prometheus: "../../bin/prometheus"})
	})
	for _, s := range verify.Scenarios() {
		runApart(t, binary, s.Name, func(t *testing.T) {
			report := run(t, verify.Config{Binary: binary, Seed: 1, Scenario: s.Name, Speed: 5})
			if s.Trap {
				require.Positive(t, report.ControlFalsePages, "the fault would not have fooled a fixed delay, so it proves nothing")
			}
			switch s.Name {
			case "evaluator-killed":
				require.Positive(t, report.PendingAtFault)
			case "backup":
				require.Positive(t, report.Faults[string(fault.Backup)])
			case "partition-down":
				require.Less(t, report.UntouchedDelay, report.LongestDelay, "tenants waited for a partition that they don't use")
			}
		})
	}
}

// run keeps the evidence of a failure.
func run(t *testing.T, cfg verify.Config) check.Report {
	takeTheLane(t, &cfg)
	var err error
	cfg.Dir, err = os.MkdirTemp("", "tidemark-"+filepath.Base(t.Name())+"-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the evidence is in", cfg.Dir)
		} else {
			require.NoError(t, os.RemoveAll(cfg.Dir))
		}
	})
	report, err := verify.Run(t.Context(), cfg)
	var text strings.Builder
	require.NoError(t, report.Print(&text))
	for _, v := range report.Violations {
		fmt.Fprintln(&text, v)
	}
	t.Log("\n" + text.String())
	require.NoError(t, err)
	require.True(t, report.Passed(), "the first violations: %v", report.Violations[:min(3, len(report.Violations))])
	require.Positive(t, report.Pages)
	require.Positive(t, report.ReadsWithTenantWatermark, "no tenant's watermark could be read, so none was judged")

	file, err := os.Open(filepath.Join(cfg.Dir, "record.jsonl.zst"))
	require.NoError(t, err)
	defer file.Close()
	again, err := verify.Recheck(file)
	require.NoError(t, err)
	require.Equal(t, report, again, "the record alone must give the same report")
	return report
}
