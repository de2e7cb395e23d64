// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// A marked test asserts the right behaviour, as any other does. It begins like this, after any call of t.Parallel:
//
//	if knownbug.Open(t, "A1", "points after the restart") {
//		return
//	}
//
// The mark runs the test again in a child process, where it does nothing, and judges how that ends. So a test may show
// its bug by a crash as well. Whoever fixes the bug removes those three lines, and the section "Known issue" of its page in the journal.
// With SHOW_KNOWN_BUGS=1 in the environment, marks do nothing, and the tests fail in the ordinary way.
//
// Invariants:
//   - A marked test passes only if what it printed as it failed matches the symptom, which is a regular expression.
//   - A marked test that no longer shows its bug fails, unless the mark says that the bug depends on timing.
package knownbug

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const showVariable = "SHOW_KNOWN_BUGS"

// Open expects the test to fail with the symptom of the bug. The caller must return at once if the result is true.
func Open(t *testing.T, id, symptom string) bool {
	t.Helper()
	return expect(t, bug{id: id, symptom: regexp.MustCompile(symptom)})
}

// OpenByChance is Open for a bug that depends on timing, so that its test may also pass.
func OpenByChance(t *testing.T, id, symptom string) bool {
	t.Helper()
	return expect(t, bug{id: id, symptom: regexp.MustCompile(symptom), byChance: true})
}

type bug struct {
	id       string
	symptom  *regexp.Regexp
	byChance bool
}

func expect(t *testing.T, b bug) bool {
	t.Helper()
	if os.Getenv(showVariable) != "" {
		return false
	}
	output, err := again(t).CombinedOutput()
	var exit *exec.ExitError
	if err != nil && !errors.As(err, &exit) {
		t.Fatalf("running the test in a child process: %v", err)
	}
	failed := err != nil
	if err := b.judge(failed, string(output)); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	t.Logf("bug %s is open, and showed in this run: %t", b.id, failed)
	return true
}

// again returns the command that runs this test alone, with the flags that its package defines.
func again(t *testing.T) *exec.Cmd {
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	args := []string{"-test.run=" + strings.Join(levels, "/")}
	if deadline, ok := t.Deadline(); ok {
		// The child times out first, so that its stacks are the ones shown.
		args = append(args, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			args = append(args, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = append(os.Environ(), showVariable+"=1")
	return cmd
}

// judge returns an error unless the test ended as it should while the bug is open.
func (b bug) judge(failed bool, output string) error {
	switch {
	case strings.Contains(output, "WARNING: DATA RACE"):
		return fmt.Errorf("the test of bug %s met a data race, which no mark excuses", b.id)
	case failed && !b.symptom.MatchString(output):
		return fmt.Errorf("the test failed without the symptom of bug %s, which is %q, so something else is wrong", b.id, b.symptom)
	case !failed && !b.byChance:
		return fmt.Errorf("the test no longer shows bug %s; if that is fixed, remove the mark and the known issue on its page", b.id)
	}
	return nil
}
