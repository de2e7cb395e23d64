package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A suite is one way to compile and run tests.
type suite struct {
	flags    []string
	packages string
	// program is the file in bin/ that the tests start as a node.
	program string
	// names is a regular expression for the tests that belong to the suite.
	names string
	// onlyTagged leaves out the tests in files that are compiled without flags too.
	onlyTagged bool
}

var suites = map[string]suite{
	"quick": {packages: "./...", program: "tidemark-faults", names: "."},
	"race":  {flags: []string{"-race"}, packages: "./...", program: "tidemark-raced", names: "."},
	"e2e":   {flags: []string{"-tags=e2e"}, packages: "./test/e2e", program: "tidemark-raced", names: "."},
	"s3":    {flags: []string{"-tags=e2e"}, packages: "./test/cluster", program: "tidemark-raced", names: "InS3"},
	"slow":  {flags: []string{"-tags=slow"}, packages: "./...", program: "tidemark-faults", onlyTagged: true},

	"faults": {flags: []string{"-tags=faults"}, packages: "./test/faults", program: "tidemark-faults", names: "."},
}

// compile builds the suites' test programs for the wanted folders, and returns their tests.
func compile(ctx context.Context, suiteNames []string, wanted func(dir string) bool) ([]test, error) {
	var (
		mu    sync.Mutex
		tests []test
	)
	for _, name := range suiteNames {
		s, ok := suites[name]
		if !ok {
			return nil, fmt.Errorf("there is no suite %q: see test/pool/suites.go", name)
		}
		patterns, err := s.patterns(ctx, wanted)
		if err != nil {
			return nil, err
		}
		// One command compiles what the packages share, which the commands below would each compile at the same time.
		args := slices.Concat([]string{"list", "-export", "-test"}, s.flags)
		for dir := range patterns {
			args = append(args, "./"+dir)
		}
		if _, err := output(ctx, ".", "go", args...); err != nil && len(patterns) > 0 {
			return nil, err
		}
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for dir, pattern := range patterns {
			group.Go(func() error {
				found, err := testProgram{name, dir}.build(ctx, pattern)
				mu.Lock()
				defer mu.Unlock()
				tests = append(tests, found...)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
	}
	return tests, nil
}

// patterns returns, for each wanted folder, a regular expression for the suite's tests there.
func (s suite) patterns(ctx context.Context, wanted func(dir string) bool) (map[string]string, error) {
	files, err := testFiles(ctx, s.flags, s.packages)
	if err != nil {
		return nil, err
	}
	files = slices.DeleteFunc(files, func(file string) bool { return !wanted(filepath.Dir(file)) })
	patterns := map[string]string{}
	if !s.onlyTagged {
		for _, file := range files {
			patterns[filepath.Dir(file)] = s.names
		}
		return patterns, nil
	}
	untagged, err := testFiles(ctx, nil, s.packages)
	if err != nil {
		return nil, err
	}
	names := map[string][]string{}
	for _, file := range slices.DeleteFunc(files, func(file string) bool { return slices.Contains(untagged, file) }) {
		declared, err := testsIn(file)
		if err != nil {
			return nil, err
		}
		for _, name := range declared {
			names[filepath.Dir(file)] = append(names[filepath.Dir(file)], name)
		}
	}
	for dir := range names {
		patterns[dir] = "^(" + strings.Join(names[dir], "|") + ")$"
	}
	return patterns, nil
}

// testsIn returns the names of the tests that a file declares.
func testsIn(file string) (names []string, _ error) {
	source, err := os.ReadFile(file)
	for _, match := range regexp.MustCompile(`(?m)^func (Test\w+)\(\w+ \*testing\.T\)`).FindAllSubmatch(source, -1) {
		names = append(names, string(match[1]))
	}
	return names, err
}

// testFiles returns the paths, from the repository's root, of the test files that are compiled with the flags.
func testFiles(ctx context.Context, flags []string, packages string) ([]string, error) {
	const format = `{{range .TestGoFiles}}{{$.ImportPath}}/{{.}} {{end}}{{range .XTestGoFiles}}{{$.ImportPath}}/{{.}} {{end}}`
	out, err := output(ctx, ".", "go", slices.Concat([]string{"list", "-f", format}, flags, []string{packages})...)
	return strings.Fields(strings.ReplaceAll(out, "github.com/harborlight/tidemark/", "")), err
}

// A testProgram is the tests of one folder, as one suite compiles them.
type testProgram struct{ suite, dir string }

func (p testProgram) path() string { return inBin("tests", p.suite, p.dir+".test") }

func (p testProgram) build(ctx context.Context, pattern string) (tests []test, err error) {
	args := slices.Concat([]string{"test", "-c", "-vet=off", "-ldflags=-w", "-o", p.path()}, suites[p.suite].flags)
	if _, err := output(ctx, p.dir, "go", args...); err != nil {
		return nil, err
	}
	names, err := output(ctx, p.dir, p.path(), "-test.list", pattern)
	for name := range strings.FieldsSeq(names) {
		if !strings.HasPrefix(name, "Benchmark") {
			tests = append(tests, test{p, name})
		}
	}
	return tests, err
}

func inBin(elements ...string) string {
	bin, _ := filepath.Abs("bin") // It fails only without a working folder, where costs.txt could not have been read.
	return filepath.Join(bin, filepath.Join(elements...))
}

func output(ctx context.Context, dir, program string, args ...string) (string, error) {
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stderr = dir, &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s in %s: %w\n%s", program, args[0], dir, err, &complaint)
	}
	return string(out), nil
}
