package main

import (
	"fmt"
	"io"
	"sync"
)

// A report prints each failure as it happens, and a line for each test program once all its tests have ended.
type report struct {
	mu       sync.Mutex
	out      io.Writer
	expected int
	programs map[testProgram]*tally
	passed   costs
	failed   []test
}

type tally struct {
	tests, passed int
	sum           cost
}

func newReport(out io.Writer, tests []test) *report {
	r := &report{out: out, expected: len(tests), programs: map[testProgram]*tally{}, passed: costs{}}
	for _, t := range tests {
		if r.programs[t.testProgram] == nil {
			r.programs[t.testProgram] = &tally{}
		}
		r.programs[t.testProgram].tests++
	}
	return r
}

func (r *report) add(t test, res result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if res.err != nil {
		r.failed = append(r.failed, t)
		fmt.Fprintf(r.out, "%sFAIL %s: %v\n", res.output, t, res.err)
		return
	}
	r.passed[t] = res.cost
	program := r.programs[t.testProgram]
	program.passed++
	program.sum.seconds += res.seconds
	program.sum.coreSeconds += res.coreSeconds
	if program.passed == program.tests {
		fmt.Fprintf(r.out, "ok   %-5s %-32s %4d tests, in all %5.0f s and %5.0f s of processor time\n",
			t.suite, t.dir, program.tests, program.sum.seconds, program.sum.coreSeconds)
	}
}

// close prints the summary, and returns an error unless every test has run and passed.
func (r *report) close() error {
	for _, t := range r.failed {
		fmt.Fprintln(r.out, "failed:", t)
	}
	fmt.Fprintf(r.out, "%d passed, %d failed\n", len(r.passed), len(r.failed))
	if len(r.passed) < r.expected {
		return fmt.Errorf("%d of %d tests did not pass", r.expected-len(r.passed), r.expected)
	}
	return nil
}
