package amconfig

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Alertmanager loads the files that the list "templates" names, in its order, and a later definition replaces an earlier one.
// The list has paths on the tenant's own machine, so only their ends can be compared with a document's names.

// A TemplateFile is one of a document's template_files.
type TemplateFile struct {
	Name, Text string
	// place is that of the last pattern that names it, counted from 1. Files that none names come first.
	place int
	// unsure says that it may be in any of several folders of the list.
	unsure bool
}

// MayPrecede reports whether Alertmanager might load a file before one that comes earlier in Config.Templates.
func (f TemplateFile) MayPrecede(earlier TemplateFile) bool { return f.unsure && earlier.place > 0 }

// TemplatePatterns returns the list "templates" of a configuration. Accept finds what is wrong with one that has none.
func TemplatePatterns(config []byte) []string {
	var top struct{ Templates []string }
	_ = yaml.Unmarshal(config, &top)
	return top.Templates
}

// HaveSeveralFolders reports whether it takes more than a file's own name to tell where the patterns put it in the order.
func HaveSeveralFolders(patterns []string) bool {
	return slices.ContainsFunc(patterns, func(p string) bool {
		return path.Dir(p) != path.Dir(patterns[0]) || strings.ContainsAny(path.Dir(p), "*?[")
	})
}

// EndsAlike reports whether the end of a pattern matches the end of a path, as far back as both go.
func EndsAlike(pattern, name string) bool {
	ofPattern, ofName := strings.Split(path.Clean(pattern), "/"), strings.Split(name, "/")
	both := min(len(ofPattern), len(ofName))
	matched, _ := path.Match(path.Join(ofPattern[len(ofPattern)-both:]...), path.Join(ofName[len(ofName)-both:]...))
	return matched // A malformed pattern matches nothing.
}

// naming returns the patterns that name a file: as they are, or else as the end of a longer path, or else by its own name.
// It is unsure if the file may be in any of several folders.
func naming(patterns []string, name string) (_ []string, unsure bool) {
	for way, names := range []func(pattern string) bool{
		func(p string) bool { matched, _ := path.Match(path.Clean(p), name); return matched },
		func(p string) bool {
			return EndsAlike(p, name) && strings.Count(path.Clean(p), "/") >= strings.Count(name, "/")
		},
		func(p string) bool { return EndsAlike(p, path.Base(name)) },
	} {
		if found := slices.DeleteFunc(slices.Clone(patterns), func(p string) bool { return !names(p) }); len(found) > 0 {
			showsItsFolder := way == 0 || (way == 1 && len(found) == 1 && strings.Contains(name, "/"))
			return found, !showsItsFolder && HaveSeveralFolders(found)
		}
	}
	return nil, false
}

func (c *Config) addTemplates(patterns []string, files map[string]string) {
	places, used := map[string]int{}, map[string]bool{}
	for i, pattern := range patterns {
		places[pattern] = i + 1
	}
	asGlobDoes := func(a, b string) int { return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/")) }
	for _, name := range slices.SortedFunc(maps.Keys(files), asGlobDoes) {
		found, unsure := naming(patterns, name)
		f := TemplateFile{Name: name, Text: files[name], unsure: unsure}
		for _, pattern := range found {
			f.place, used[pattern] = max(f.place, places[pattern]), true
		}
		c.Templates = append(c.Templates, f)
	}
	slices.SortStableFunc(c.Templates, func(a, b TemplateFile) int { return cmp.Compare(a.place, b.place) })
	if i := slices.IndexFunc(patterns, func(p string) bool { return !used[p] }); i >= 0 {
		c.UnmatchedTemplates = patterns[i]
	}
}
