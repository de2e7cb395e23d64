package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A cost is what a test took, with the processes that it started.
type cost struct{ seconds, coreSeconds float64 }

// costs has each test that starts nodes, and each other test that takes a second or more.
type costs map[test]cost

const costsHeading = "# Suite, folder, test, seconds and processor seconds. POOL=-record makes a test target write them.\n"

func readCosts(path string) (costs, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("run this in the repository's root: %w", err)
	}
	table := costs{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), costsHeading)) {
		var t test
		var c cost
		if _, err := fmt.Sscan(line, &t.suite, &t.dir, &t.name, &c.seconds, &c.coreSeconds); err != nil {
			return nil, fmt.Errorf("%s: the line %q: %w", path, line, err)
		}
		table[t] = c
	}
	return table, nil
}

func (table costs) write(path string) error {
	var lines []string
	for t, c := range table {
		if t.startsNodes() || max(c.seconds, c.coreSeconds) >= 1 {
			lines = append(lines, fmt.Sprintf("%s %.1f %.1f\n", t, max(c.seconds, 0.1), c.coreSeconds))
		}
	}
	slices.Sort(lines)
	return os.WriteFile(path, []byte(costsHeading+strings.Join(lines, "")), 0o644)
}

// update takes in the costs of the tests that passed, and forgets tests that have left the programs that ran.
func (table costs) update(ran []test, passed costs) {
	programs := map[testProgram]bool{}
	for _, t := range ran {
		programs[t.testProgram] = true
	}
	maps.DeleteFunc(table, func(t test, _ cost) bool { return programs[t.testProgram] && !slices.Contains(ran, t) })
	maps.Copy(table, passed)
}

// checkComplete fails unless each test of nodes has a row. A guess starts ahead of the tests that really are long.
func (table costs) checkComplete() error {
	known := map[string]bool{}
	for t := range table {
		known[t.dir+" "+t.name] = true
	}
	var missing []string
	for _, dir := range foldersWithNodes() {
		files, _ := filepath.Glob(dir + "/*_test.go") // The pattern is valid.
		for _, file := range files {
			names, err := testsIn(file)
			if err != nil {
				return err
			}
			for _, name := range names {
				if !known[dir+" "+name] {
					missing = append(missing, dir+" "+name)
				}
			}
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("%s lacks these tests; run `make test-clusters POOL='-record -new'`:\n%s", costsFile, strings.Join(missing, "\n"))
	}
	return nil
}

// of returns a test's cost, or a guess. A new test of nodes may be long, so the guess has it start early.
func (table costs) of(t test) cost {
	if c, ok := table[t]; ok {
		return c
	}
	if t.startsNodes() {
		return cost{seconds: 120, coreSeconds: 80}
	}
	return cost{seconds: 0.5, coreSeconds: 0.5}
}

// subtestsOf returns the subtests that the table names. Adding their lines by hand splits up a very long test, which
// is right only if the test asserts nothing about its subtests together.
func (table costs) subtestsOf(t test) (subtests []test) {
	for listed := range table {
		if listed.testProgram == t.testProgram && strings.HasPrefix(listed.name, t.name+"/") {
			subtests = append(subtests, listed)
		}
	}
	return subtests
}

// coresFor returns how many cores to set aside for a test.
func (table costs) coresFor(t test) float64 {
	c := table.of(t)
	busy := c.coreSeconds / c.seconds
	if t.startsNodes() {
		// Nodes work in bursts and against deadlines, so they get room to spare.
		return max(0.75, 2.25*busy)
	}
	// A test that was starved while its cost was recorded looks like one that idles. Giving it less than a core would
	// crowd the machine more with each recording.
	return max(1, busy)
}

// isQuick reports whether a test belongs in "make test", by what it costs under the race detector.
func (table costs) isQuick(t test) bool {
	t.suite = "race"
	c := table.of(t)
	return c.seconds < 5 && c.coreSeconds < 5 && len(table.subtestsOf(t)) == 0
}
