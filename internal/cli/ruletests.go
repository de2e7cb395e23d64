package cli

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/cli/ruletest"
)

// A testOutcome is that of one test of rules. It has passed if it has no Failures.
type testOutcome struct {
	File     string   `json:"file"`
	Test     string   `json:"test"`
	Failures []string `json:"failures,omitempty"`
}

func testCommand(c *invocation) *cobra.Command {
	return action("test FILE...", "Run promtool's unit tests of rules, without a cluster", 1, many, func(paths []string) error {
		var outcomes []testOutcome
		for _, path := range paths {
			ofFile, err := c.runTests(path)
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			outcomes = append(outcomes, ofFile...)
		}
		failed := slices.DeleteFunc(slices.Clone(outcomes), func(o testOutcome) bool { return len(o.Failures) == 0 })
		err := c.show(outcomes, func(t table) {
			for _, o := range failed {
				t.printf("FAILED %s, %s", o.File, o.Test)
				for line := range strings.Lines(strings.Join(o.Failures, "\n")) {
					t.row("  " + strings.TrimSuffix(line, "\n"))
				}
			}
			t.printf("%s passed.", plural(len(outcomes)-len(failed), "test"))
		})
		if err == nil && len(failed) > 0 {
			return fmt.Errorf("%s failed", plural(len(failed), "test"))
		}
		return err
	})
}

func (c *invocation) runTests(path string) (outcomes []testOutcome, _ error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	file, err := ruletest.Parse(text)
	if err != nil {
		return nil, err
	}
	paths, err := findRuleFiles(filepath.Dir(path), file.RuleFiles)
	if err != nil {
		return nil, err
	}
	var texts [][]byte
	for _, path := range paths {
		// Each is read by itself, since a test has no namespaces in which two groups could clash.
		read, err := readRuleFiles([]string{path}, nil)
		if err != nil {
			return nil, err
		}
		for _, namespace := range slices.Sorted(maps.Keys(read.ruleSet)) {
			for _, name := range slices.Sorted(maps.Keys(read.ruleSet[namespace])) {
				texts = append(texts, []byte(read.ruleSet[namespace][name]))
			}
		}
	}
	groups, err := file.Groups(texts)
	if err != nil {
		return nil, err
	}
	for i, test := range file.Tests {
		outcomes = append(outcomes, testOutcome{path, cmp.Or(test.Name, fmt.Sprint("test ", i+1)), file.Run(c.ctx, test, groups)})
	}
	return outcomes, nil
}

// findRuleFiles takes patterns from the folder of their test. One that matches nothing would let "no alert fires" pass.
func findRuleFiles(folder string, patterns []string) (paths []string, _ error) {
	plainFolder := strings.NewReplacer("*", "[*]", "?", "[?]", "[", "[[]").Replace(folder)
	for _, pattern := range patterns {
		whole := pattern
		if !filepath.IsAbs(pattern) {
			whole = filepath.Join(plainFolder, pattern)
		}
		found, err := filepath.Glob(whole)
		if len(found) == 0 {
			return nil, fmt.Errorf("rule_files: %s, from the test's own folder: %w", pattern, cmp.Or(err, os.ErrNotExist))
		}
		paths = append(paths, found...)
	}
	return slices.Compact(slices.Sorted(slices.Values(paths))), nil
}
