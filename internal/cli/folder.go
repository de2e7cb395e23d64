package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/api/dashboardapi"
	"github.com/harborlight/tidemark/internal/cli/ruletest"
	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// maxFolderDepth ends a loop of symbolic links.
	maxFolderDepth = 16

	folderLayout = `In the folder and below it:
  settings.yml       the tenant's settings, at the top
  alertmanager.yml   its pager, at the top; its templates are the files that it names, and every *.tmpl
  *.json             a dashboard, whose ID is the file's name
  *.yml, *.yaml      rules, in the namespace of the file's path from the folder; also *.rules
Tests of rules, files of other kinds, and names that begin with a dot are passed over.`
)

// A folder is all that a team keeps as code. Nothing in it depends on the working directory.
type folder struct {
	rules      ruleFiles
	dashboards map[string][]byte
	settings   tenant.Overrides
	// external has the labels that groups could declare once the settings are applied. planSettings sets it, if there are any settings.
	external map[string]string
	// pager is the document to post, or nil.
	pager []byte
	// templates has the paths of the files that end in .tmpl.
	templates []string
	// origins has the file that gave each thing of which there may be only one.
	origins map[string]string
}

// listFiles returns the paths below a folder, with slashes. It follows symbolic links, as in a mounted ConfigMap.
func listFiles(root, below string) (names []string, _ error) {
	if strings.Count(below, "/") > maxFolderDepth {
		return nil, fmt.Errorf("%s is over %d folders deep; does a symbolic link lead back up?", filepath.Join(root, below), maxFolderDepth)
	}
	entries, err := os.ReadDir(filepath.Join(root, below))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		found := []string{path.Join(below, entry.Name())}
		info, err := os.Stat(filepath.Join(root, found[0]))
		if err == nil && info.IsDir() {
			found, err = listFiles(root, found[0])
		}
		if err != nil {
			return nil, err
		}
		names = append(names, found...)
	}
	return names, nil
}

// readFolder checks all that can be checked without a cluster, and names every file that is at fault.
func readFolder(root string, external externalLabelsFlag) (*folder, error) {
	if info, err := os.Stat(root); err == nil && !info.IsDir() {
		return nil, misuse("%s is a file; name its folder, or use tidemark rules, pager or settings apply", root)
	}
	names, err := listFiles(root, "")
	if err != nil {
		return nil, err
	}
	f := &folder{
		rules:      ruleFiles{ruleSet{}, external, map[string][]string{}, checkAsTheClusterWill},
		dashboards: map[string][]byte{}, origins: map[string]string{},
	}
	var errs []error
	for _, name := range names {
		if err := f.add(root, name); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", filepath.Join(root, name), err))
		}
	}
	if len(errs) > 0 {
		return nil, fmt.Errorf("%w\nNothing was changed. %s", errors.Join(errs...), folderLayout)
	}
	switch {
	case len(f.templates) > 0 && (f.pager == nil || wholeDocument.Match(f.pager)):
		return nil, fmt.Errorf("%s has templates, but no plain alertmanager.yml at its top for them to go with", root)
	case f.pager != nil && !wholeDocument.Match(f.pager):
		patterns := amconfig.TemplatePatterns(f.pager)
		for _, name := range names {
			if !isKnownKind(name) && slices.ContainsFunc(patterns, func(pattern string) bool { return namesInFolder(pattern, name) }) {
				f.templates = append(f.templates, filepath.Join(root, name))
			}
		}
		f.pager, err = documentOf(f.pager, root, f.templates)
	}
	return f, err
}

func isKnownKind(name string) bool {
	return slices.Contains([]string{".yml", ".yaml", ".rules", ".json", ".tmpl"}, strings.ToLower(path.Ext(name)))
}

// namesInFolder reports whether one of a pager's patterns means a file of the folder. A pattern for another place, such as
// /etc/alertmanager/templates/*, is taken to mean the files that end like it, but never all files at the top.
func namesInFolder(pattern, name string) bool {
	if filepath.IsLocal(pattern) {
		matched, _ := path.Match(path.Clean(pattern), name)
		return matched
	}
	return amconfig.EndsAlike(pattern, name) && (path.Base(pattern) != "*" || strings.Contains(name, "/"))
}

// checkAsTheClusterWill finds what the cluster refuses in a group by itself, so that it does not stop an apply half way.
func checkAsTheClusterWill(g *rules.Group) error {
	return cmp.Or(g.CheckPinned(time.Now().UnixMilli()), g.CheckReadsAhead(nil))
}

func (f *folder) isEmpty() bool { return len(f.origins)+len(f.rules.ruleSet) == 0 }

func (f *folder) add(root, name string) error {
	extension, stem := strings.ToLower(path.Ext(name)), strings.TrimSuffix(name, path.Ext(name))
	if !isKnownKind(name) {
		return nil
	}
	text, err := readText(filepath.Join(root, name))
	if err != nil {
		return err
	}
	claim := func(what string) error {
		if other, taken := f.origins[what]; taken {
			return fmt.Errorf("%s is %s too; rename or remove one", other, what)
		}
		f.origins[what] = name
		return nil
	}
	switch isYAML := extension == ".yml" || extension == ".yaml"; {
	case extension == ".tmpl":
		f.templates = append(f.templates, filepath.Join(root, name))
		return nil
	case isYAML && strings.EqualFold(stem, "settings"):
		if f.settings, err = parseSettingsFile(text); err == nil {
			err = f.settings.CheckPatterns()
		}
		return errors.Join(claim("the settings"), err)
	case isYAML && strings.EqualFold(stem, "alertmanager"):
		f.pager = append([]byte{}, text...)
		return claim("the pager")
	case extension == ".json":
		f.dashboards[path.Base(stem)] = text
		return errors.Join(claim("the dashboard "+path.Base(stem)), dashboardapi.Check(path.Base(stem), text))
	case ruletest.IsTest(text):
		// If it had rules too and were passed over, --prune would delete them.
		_, err := ruletest.Parse(text)
		return err
	}
	return f.rules.parse(text, stem)
}
