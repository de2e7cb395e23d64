package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/harborlight/tidemark/internal/rules"
)

// A ruleSet holds groups by namespace and name, as YAML in one layout so that they can be compared.
type ruleSet map[string]map[string]string

func (s ruleSet) add(namespace string, g rules.Definition) error {
	if _, twice := s[namespace][g.Name]; twice {
		return fmt.Errorf("namespace %s has two groups named %q", namespace, g.Name)
	}
	text, err := rules.EncodeYAML(g)
	if err != nil {
		return err
	}
	if s[namespace] == nil {
		s[namespace] = map[string]string{}
	}
	s[namespace][g.Name] = string(text)
	return nil
}

// namespaceOf returns a file's path less its extension. The path is relative to the working
// directory if the file is below it, so that each way to spell it gives the same namespace.
func namespaceOf(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	here, err := os.Getwd()
	if err != nil {
		return "", err
	}
	if relative, err := filepath.Rel(here, path); err == nil && filepath.IsLocal(relative) {
		path = relative
	}
	return filepath.ToSlash(strings.TrimSuffix(path, filepath.Ext(path))), nil
}

// ruleFiles are the groups of some files.
type ruleFiles struct {
	ruleSet
	external externalLabelsFlag
	// unstated has, by namespace, the groups for which nothing says whether they have external labels.
	unstated map[string][]string
	// check, if set, judges each group further.
	check func(*rules.Group) error
}

// readRuleFiles reads ordinary Prometheus rule files. A file may name its namespace, as mimirtool's do.
func readRuleFiles(paths []string, external externalLabelsFlag) (ruleFiles, error) {
	set := ruleFiles{ruleSet{}, external, map[string][]string{}, nil}
	var errs []error
	for _, path := range paths {
		if err := set.read(path); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", path, err))
		}
	}
	return set, errors.Join(errs...)
}

func (s ruleFiles) read(path string) error {
	text, err := readText(path)
	if err != nil {
		return err
	}
	ownNamespace, err := namespaceOf(path)
	if err != nil {
		return err
	}
	return s.parse(text, ownNamespace)
}

// parse takes each YAML document of a file in turn. mimirtool's files may have one for each of several namespaces.
func (s ruleFiles) parse(text []byte, ownNamespace string) error {
	strict := yaml.NewDecoder(bytes.NewReader(text))
	strict.KnownFields(true)
	withLines := yaml.NewDecoder(bytes.NewReader(text))
	for first := true; ; first = false {
		var document ruleFile
		var located ruleDocument[yaml.Node]
		err := cmp.Or(rules.WithoutIdleFields(strict.Decode(&document)), withLines.Decode(&located))
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		// An empty file stands for an empty namespace, but a separator at the end of a file does not.
		if first || !reflect.ValueOf(document).IsZero() {
			if err := s.addDocument(document, located, ownNamespace, text); err != nil {
				return err
			}
		}
		if err != nil {
			return nil
		}
	}
}

// addAll checks and adds the groups of one document. nodes say where they are in the file's text.
func (s ruleFiles) addAll(namespace string, groups []rules.Definition, text []byte, nodes []yaml.Node) error {
	if s.ruleSet[namespace] == nil {
		s.ruleSet[namespace] = map[string]string{}
	}
	for i, g := range groups {
		if g.ExternalLabels == nil {
			g.ExternalLabels = s.external
		}
		if g.ExternalLabels == nil {
			s.unstated[namespace] = append(s.unstated[namespace], g.Name)
		}
		if err := s.add(namespace, g); err != nil {
			return err
		}
		parsed, err := rules.Parse([]byte(s.ruleSet[namespace][g.Name]))
		if err != nil {
			return fmt.Errorf("group %q: %w", g.Name, locate(err, text, nodes, i))
		}
		if s.check != nil {
			if err := s.check(parsed); err != nil {
				return fmt.Errorf("group %q: %w", g.Name, err)
			}
		}
	}
	return nil
}

// locate repeats an error with the file's own line numbers, by parsing the group with all else blanked out.
func locate(err error, text []byte, groups []yaml.Node, i int) error {
	lines := strings.Split(string(text), "\n")
	if i+1 < len(groups) {
		lines = lines[:groups[i+1].Line-1]
	}
	first := groups[i].Line - 1
	indent := groups[i].Column - 1
	if groups[i].Style == yaml.FlowStyle || first >= len(lines) || indent > len(lines[first]) {
		return err
	}
	clear(lines[:first])
	if next := slices.IndexFunc(lines, func(line string) bool { return strings.HasPrefix(line, "---") }); next > first {
		lines = lines[:next]
	}
	lines[first] = strings.Repeat(" ", indent) + lines[first][indent:]
	if _, located := rules.Parse([]byte(strings.Join(lines, "\n"))); located != nil {
		return located
	}
	return err
}

// A ruleChange is what it takes to make one running group like the files.
type ruleChange struct {
	Action    string `json:"action"`
	Namespace string `json:"namespace"`
	Group     string `json:"group"`
	Before    string `json:"before,omitempty"`
	After     string `json:"after,omitempty"`
}

// checkRelated returns an error if applying s would delete every running group of a namespace.
// That is how it looks when two different files have been given the same namespace.
func (s ruleSet) checkRelated(running ruleSet, flag string) error {
	for _, namespace := range slices.Sorted(maps.Keys(s)) {
		names := slices.Sorted(maps.Keys(running[namespace]))
		if len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return s[namespace][name] != "" }) {
			return fmt.Errorf("this would delete every running group of namespace %s, such as %q, so nothing was changed. "+
				`If they are another file's, begin this file with "namespace: NAME"; otherwise add %s`, namespace, names[0], flag)
		}
	}
	return nil
}

// inSafeOrder puts recorders before their readers, and new groups before the deletion of old ones, so that a renamed
// group leaves nothing unwatched.
func inSafeOrder(changes []ruleChange) []ruleChange {
	var texts [][]byte
	for _, change := range changes {
		texts = append(texts, []byte(change.After))
	}
	var puts, deletions []ruleChange
	for _, i := range rules.LoadOrder(texts) {
		if changes[i].After == "" {
			deletions = append(deletions, changes[i])
		} else {
			puts = append(puts, changes[i])
		}
	}
	return append(puts, deletions...)
}

// changesFrom compares only the namespaces that s has.
func (s ruleSet) changesFrom(running ruleSet) []ruleChange {
	changes := []ruleChange{}
	for _, namespace := range slices.Sorted(maps.Keys(s)) {
		names := slices.AppendSeq(slices.Collect(maps.Keys(s[namespace])), maps.Keys(running[namespace]))
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			c := ruleChange{
				Action: "update", Namespace: namespace, Group: name, Before: running[namespace][name],
				After: s[namespace][name],
			}
			switch {
			case c.Before == c.After:
				continue
			case c.Before == "":
				c.Action = "create"
			case c.After == "":
				c.Action = "delete"
			}
			changes = append(changes, c)
		}
	}
	return changes
}
