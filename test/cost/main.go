// Command cost runs a 24th of Harborlight on two builds side by side, and prints what each stage of the work costs in each.
//
//	make check-cost OLD=COMMIT
//
// Both runs share the machine and the minute, so trust their ratios more than their figures. It is a benchmark, and fails
// only if a run does, as for a wrong answer or a false page.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"

	"github.com/google/pprof/profile"

	"github.com/harborlight/tidemark/internal/server/worktime"
)

// load has 6.25 million series and 370,000 points a second, with rules and dashboards, behind a load balancer.
const load = "--probes --scale 1.25 --serve-arg=--memory=3GiB --mix host=600,service=295,tenant=100,large=5 --qps 62.5 " +
	"--rules 16667 --interval 16800ms --fill 3m --write-requests 6000 --warmup 45s --duration 40s"

// A phase is what the benchmark reports of a stretch of its run.
type phase struct {
	Name      string
	Cores     float64
	GiB       float64 `json:"peak_resident_gib"`
	Latencies map[string]struct {
		P99 float64 `json:"p99_ms"`
	}
}

type measurement struct {
	phase
	// shares has each stage's fraction of the first node's profile.
	shares map[string]float64
}

func main() {
	lab := flag.String("lab", "bin/tidemark-lab", "the benchmark")
	before := flag.String("old", "", "the program to compare with")
	after := flag.String("new", "bin/tidemark", "the program under test")
	out := flag.String("out", "bin/cost", "the folder for each run's log, report and profiles")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	var results [2]measurement
	var errs [2]error
	var runs sync.WaitGroup
	cores := max(1, runtime.NumCPU()/4) // The rest are for the two benchmarks.
	for i, program := range []string{*before, *after} {
		args := append(strings.Fields(load), "--binary", program, "--cpus", fmt.Sprintf("%d-%d", i*cores, (i+1)*cores-1))
		dir := filepath.Join(*out, []string{"old", "new"}[i])
		runs.Go(func() { results[i], errs[i] = measure(ctx, *lab, append(args, flag.Args()...), dir) })
	}
	runs.Wait()
	err := errors.Join(errs[:]...)
	if err == nil {
		err = printTable(os.Stdout, results[0], results[1])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func measure(ctx context.Context, lab string, args []string, dir string) (measurement, error) {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)); err != nil {
		return measurement{}, err
	}
	log, err := os.Create(filepath.Join(dir, "log.txt"))
	if err != nil {
		return measurement{}, err
	}
	defer log.Close()
	cmd := exec.CommandContext(ctx, lab, append([]string{"bench", "--profiles", dir, "--output", filepath.Join(dir, "report.json")}, args...)...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // It stops its nodes first.
	if err := cmd.Run(); err != nil {
		return measurement{}, fmt.Errorf("%w: see %s", err, log.Name())
	}
	return readMeasurement(dir)
}

func readMeasurement(dir string) (measurement, error) {
	const steady = "steady"
	text, textErr := os.ReadFile(filepath.Join(dir, "report.json"))
	encoded, profileErr := os.ReadFile(filepath.Join(dir, steady+".cpu.pprof"))
	if err := errors.Join(textErr, profileErr); err != nil {
		return measurement{}, err
	}
	var report struct{ Phases []phase }
	sampled, err := profile.ParseData(encoded)
	if err := errors.Join(err, json.Unmarshal(text, &report)); err != nil {
		return measurement{}, err
	}
	for _, p := range report.Phases {
		if p.Name == steady {
			return measurement{p, worktime.SharesOf(sampled, stages())}, nil
		}
	}
	return measurement{}, fmt.Errorf("the report in %s has no steady phase", dir)
}
