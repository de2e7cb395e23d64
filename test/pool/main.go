// Command pool runs the tests of several suites side by side, each test in a process of its own, longest first.
//
//	go run ./test/pool [flags] SUITE...
//
// "go test" gives a package one process. Under the race detector a process on fake time keeps to one core, so a large
// package takes minutes while other cores idle. A long test that starts last does the same to a suite. The pool knows
// from costs.txt how long each test takes and how many cores it keeps busy, and fills the machine by that and by the
// load that it measures. A test that the table lacks still runs. The Makefile builds the programs that the tests start.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"time"
)

const costsFile = "test/pool/costs.txt"

type options struct {
	suites                 []string
	match, omit            string
	cores                  float64
	timeout                time.Duration
	record, onlyNew, check bool
}

func main() {
	var o options
	flag.StringVar(&o.match, "match", "", "run only the packages whose folder matches this regular expression")
	flag.StringVar(&o.omit, "omit", "^$", "leave out the packages whose folder matches this regular expression")
	flag.Float64Var(&o.cores, "cores", float64(runtime.GOMAXPROCS(0)), "how many cores to fill")
	flag.DurationVar(&o.timeout, "timeout", 30*time.Minute, "how long one test may take")
	flag.BoolVar(&o.record, "record", false, "write what the tests took into "+costsFile)
	flag.BoolVar(&o.onlyNew, "new", false, "run only the tests that "+costsFile+" lacks")
	flag.BoolVar(&o.check, "check", false, "run nothing, and fail if "+costsFile+" lacks a test of nodes")
	flag.Parse()
	o.suites = flag.Args()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, o); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) error {
	match, matchErr := regexp.Compile(o.match)
	omit, omitErr := regexp.Compile(o.omit)
	costs, costsErr := readCosts(costsFile)
	if err := errors.Join(matchErr, omitErr, costsErr); err != nil {
		return err
	}
	if o.check {
		return costs.checkComplete()
	}
	// Compiling keeps the machine busy, which shows how much of it the host grants before the first test starts.
	watching, stop := context.WithCancel(ctx)
	defer stop()
	machine := watchMachine(watching)
	tests, err := compile(ctx, o.suites, func(dir string) bool { return match.MatchString(dir) && !omit.MatchString(dir) })
	if err != nil {
		return err
	}
	tests = slices.DeleteFunc(tests, func(t test) bool { return t.suite == "quick" && !costs.isQuick(t) })
	for _, t := range tests {
		tests = append(tests, costs.subtestsOf(t)...)
	}
	all := slices.Clone(tests)
	tests = slices.DeleteFunc(tests, func(t test) bool { _, known := costs[t]; return known && o.onlyNew })
	if len(tests) == 0 {
		return errors.New("no test was chosen: name a suite, and check -match and -omit")
	}

	report := newReport(os.Stdout, tests)
	schedule(ctx, tests, costs, o.cores, machine, func(t test) { report.add(t, t.run(ctx, costs.subtestsOf(t), o.timeout)) })
	err = report.close()
	if o.record {
		err = errors.Join(err, record(all, report.passed))
	}
	return err
}

// record reads the table again, since another pool may have written it meanwhile.
func record(tests []test, passed costs) error {
	table, err := readCosts(costsFile)
	if err != nil {
		return err
	}
	table.update(tests, passed)
	return table.write(costsFile)
}
