package receiver

import (
	"fmt"
	htmltemplate "html/template"
	"maps"
	"slices"
	texttemplate "text/template"
	"text/template/parse"

	"github.com/prometheus/alertmanager/template"

	"github.com/harborlight/tidemark/internal/notify/pager/amconfig"
)

// flawOf returns Accepted.Flaw. It reads the templates, since running them would miss the branches that a made-up alert does not take.
func flawOf(c *amconfig.Config) string {
	defined := defaultTrees()
	definedIn := map[string]amconfig.TemplateFile{}
	for _, file := range c.Templates {
		trees := treesOf(file.Text)
		for _, name := range slices.Sorted(maps.Keys(trees)) {
			earlier := definedIn[name]
			if name != "" && file.MayPrecede(earlier) && trees[name].Root.String() != defined[name].Root.String() {
				return fmt.Sprintf("%s and %s both define the template %q, and \"templates\" does not show which is loaded later: "+
					"name each with its folder, as in shared/chat.tmpl", earlier.Name, file.Name, name)
			}
			defined[name], definedIn[name] = trees[name], file
		}
	}
	seen := map[string]bool{}
	for _, r := range c.Receivers {
		for _, in := range r.Integrations {
			for _, text := range in.Templates {
				name, found := firstUndefined(text, defined, seen)
				if !found {
					continue
				}
				advice := "send the file that defines it"
				if c.UnmatchedTemplates != "" {
					advice = fmt.Sprintf("nothing in template_files matches %q, and the server's files are never read", c.UnmatchedTemplates)
				}
				return fmt.Sprintf("receiver %q, %s: template %q not defined: %s", r.Name, in.Name, name, advice)
			}
		}
	}
	return ""
}

func defaultTrees() map[string]*parse.Tree {
	var root *texttemplate.Template
	_, _ = template.FromGlobs(nil, func(text *texttemplate.Template, _ *htmltemplate.Template) { root = text }) // It has worked before.
	trees := map[string]*parse.Tree{}
	for _, t := range root.Templates() {
		trees[t.Name()] = t.Tree
	}
	return trees
}

// treesOf returns the templates that a text defines, and its own under the empty name. The text has been parsed before.
func treesOf(text string) map[string]*parse.Tree {
	trees, own := map[string]*parse.Tree{}, parse.New("")
	own.Mode = parse.SkipFuncCheck
	_, _ = own.Parse(text, "", "", trees)
	return trees
}

// firstUndefined follows a text's calls of templates, but for those that have been seen.
func firstUndefined(text string, defined map[string]*parse.Tree, seen map[string]bool) (name string, found bool) {
	own := treesOf(text)
	if own[""] == nil {
		return "", false
	}
	for todo := []parse.Node{own[""].Root}; len(todo) > 0; todo = todo[1:] {
		switch n := todo[0].(type) {
		case *parse.ListNode:
			if n != nil {
				todo = append(todo, n.Nodes...)
			}
		case *parse.IfNode:
			todo = append(todo, n.List, n.ElseList)
		case *parse.RangeNode:
			todo = append(todo, n.List, n.ElseList)
		case *parse.WithNode:
			todo = append(todo, n.List, n.ElseList)
		case *parse.TemplateNode:
			switch {
			case own[n.Name] != nil:
				todo = append(todo, own[n.Name].Root)
				own[n.Name] = &parse.Tree{} // It may call itself.
			case defined[n.Name] == nil:
				return n.Name, true
			case !seen[n.Name]:
				seen[n.Name], todo = true, append(todo, defined[n.Name].Root)
			}
		}
	}
	return "", false
}
