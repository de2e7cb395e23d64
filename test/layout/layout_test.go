// Package layout keeps the shape of the repository as docs/architecture.md draws it.
package layout

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	root     = "../.."
	internal = "github.com/harborlight/tidemark/internal/"
	lab      = "github.com/harborlight/tidemark/lab/"
)

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}

func goList(t *testing.T, args ...string) []string {
	cmd := exec.Command("go", append([]string{"list", "-tags", "faults"}, args...)...)
	cmd.Dir = root
	out, err := cmd.Output()
	require.NoError(t, err)
	return strings.Split(strings.TrimSpace(string(out)), "\n")
}

// rows gives each folder's place in the table of docs/architecture.md, from 1 at the top.
func rows(t *testing.T) map[string]int {
	_, table, _ := strings.Cut(read(t, root+"/docs/architecture.md"), "| `internal/` |")
	row := map[string]int{}
	for i, line := range regexp.MustCompile("(?m)^\\| (`.*?) \\|").FindAllStringSubmatch(table, -1) {
		for name := range strings.SplitSeq(line[1], ", ") {
			row[strings.Trim(name, "`")] = i + 1
		}
	}
	return row
}

func TestImportsRunDownward(t *testing.T) {
	row := rows(t)
	folder := func(path string) string {
		name, _, _ := strings.Cut(strings.TrimPrefix(path, internal), "/")
		return name
	}
	for _, line := range goList(t, "-f", "{{.ImportPath}} {{join .Imports ` `}}", "./internal/...") {
		paths := strings.Fields(line)
		from := folder(paths[0])
		assert.Positive(t, row[from], "%s is not in docs/architecture.md", from)
		for _, path := range paths[1:] {
			assert.False(t, strings.HasPrefix(path, lab), "%s imports %s", paths[0], path)
			if to := folder(path); strings.HasPrefix(path, internal) && to != from {
				assert.Greater(t, row[to], row[from], "%s imports %s", paths[0], path)
			}
		}
	}
}

func TestTheLabKnowsTheServerOnlyAsAClientDoes(t *testing.T) {
	for _, path := range goList(t, "-deps", "./lab/...") {
		if strings.HasPrefix(path, internal) {
			assert.Equal(t, internal+"localcluster", path)
		}
	}
}

func TestEveryPackageSaysWhatItIsFor(t *testing.T) {
	for _, line := range goList(t, "-f", "{{.ImportPath}} {{.Doc}}", "./internal/...", "./lab/...") {
		assert.Contains(t, line, " Package ")
	}
}

func TestTheProgramLeavesOutHeavyAndTestOnlyLibraries(t *testing.T) {
	unwanted := regexp.MustCompile(`^github.com/prometheus/prometheus/(tsdb|rules|notifier|storage/remote|web/.*)$|azure-sdk|k8s.io|tidemark/lab/|testify|^testing$`)
	for _, path := range goList(t, "-deps", "./cmd/tidemark") {
		assert.NotRegexp(t, unwanted, path)
	}
}

// Alertmanager's packages bring both with them, and cannot be had without. journal/pager.md says what that costs.
func TestOnlyAlertmanagerBringsInGRPCAndTheAWSSDK(t *testing.T) {
	heavy := regexp.MustCompile(`aws-sdk|google.golang.org/grpc$`)
	alertmanagers := goList(t, "-deps", "github.com/prometheus/alertmanager/config/receiver")
	for _, line := range goList(t, "-deps", "-f", "{{.ImportPath}} {{join .Imports ` `}}", "./cmd/tidemark") {
		paths := strings.Fields(line)
		if paths[0] == internal+"bucket" {
			// It may use the parts that are in the program anyway.
			paths = slices.DeleteFunc(paths, func(path string) bool { return slices.Contains(alertmanagers, path) })
		}
		if slices.ContainsFunc(paths[1:], heavy.MatchString) {
			assert.Contains(t, alertmanagers, paths[0])
		}
	}
}

func TestEveryDependencyHasItsReason(t *testing.T) {
	reasons := read(t, root+"/CONTRIBUTING.md")
	for file, direct := range map[string]string{"go.mod": `(?m)^\t(\S+) v\S+$`, "web/package.json": `"(\S+)": "\^`} {
		for _, name := range regexp.MustCompile(direct).FindAllStringSubmatch(read(t, root+"/"+file), -1) {
			assert.True(t, strings.Contains(reasons, "`"+name[1]+"`"), "CONTRIBUTING.md gives no reason for %s", name[1])
		}
	}
}

var relativeLink = regexp.MustCompile(`\]\(([^):#]+)(#[^)]*)?\)`)

func TestLinksLeadSomewhere(t *testing.T) {
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git"):
			return fs.SkipDir
		case filepath.Ext(path) != ".md":
			return nil
		}
		for _, target := range relativeLink.FindAllStringSubmatch(read(t, path), -1) {
			_, err := os.Stat(filepath.Join(filepath.Dir(path), target[1]))
			assert.NoError(t, err, "a link in %s", path)
		}
		return nil
	}))
}

func TestBubblesAreStartedInTheWayThatTheRaceDetectorSurvives(t *testing.T) {
	for _, line := range goList(t, "-f", "{{range .TestGoFiles}}{{$.Dir}}/{{.}} {{end}}{{range .XTestGoFiles}}{{$.Dir}}/{{.}} {{end}}", "./internal/...", "./lab/...") {
		for path := range strings.FieldsSeq(line) {
			assert.False(t, strings.Contains(read(t, path), "synctest.Test("), "%s must use bubble.Test", path)
		}
	}
}
