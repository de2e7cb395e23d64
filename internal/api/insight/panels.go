package insight

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/util/strutil"
)

// A dashboard's queries are PromQL only once their variables are filled in, so they are searched as text.

const (
	variableSyntax = `\$\{(\w+)[^}]*\}|\$(\w+)|\[\[(\w+)[^\]]*\]\]`
	stringSyntax   = `"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|` + "`[^`]*`"
)

var (
	variable = regexp.MustCompile(variableSyntax)
	// nameMatcher matches __name__="x", __name__=~"x" and {"x"}.
	nameMatcher = regexp.MustCompile(`__name__["']?\s*(=~?)\s*(` + stringSyntax + `)|\{\s*(` + stringSyntax + `)\s*[,}]`)
	// nameOrOther has, as its first group, a name that may hold variables. It also matches the places where no metric is
	// named, so that their variables are passed over: lists of labels, offsets, strings, matchers and ranges.
	nameOrOther = regexp.MustCompile(`\b(?:by|without|on|ignoring|group_left|group_right)\s*\([^)]*\)|(?:\boffset\s|@)\s*[^\s)]+|` +
		`((?:[\w:.]|` + variableSyntax + `)+)|` + stringSyntax + `|\{(?:` + stringSyntax + `|\$\{[^}]*\}|[^}])*\}|\[[^\]]*\]`)
	infoCall = regexp.MustCompile(`\binfo\s*\(`)
)

// namePatterns returns regular expressions for the metrics that a dashboard's queries read without spelling them out.
// unknown says that some metric's whole name is a variable whose values the dashboard does not list.
func namePatterns(document []byte) (patterns []string, unknown bool) {
	var root any
	if json.Unmarshal(document, &root) != nil {
		return nil, true
	}
	p := panels{isOpen: map[string]bool{}}
	p.walk(root)
	slices.Sort(p.patterns)
	return slices.Compact(p.patterns), slices.ContainsFunc(p.wholeNames, func(name string) bool { return p.isOpen[name] })
}

type panels struct {
	patterns []string
	// wholeNames are the variables that stand where a metric's name could.
	wholeNames []string
	// isOpen has the variables whose values come from a query, or are typed in.
	isOpen map[string]bool
}

func (p *panels) walk(node any) {
	switch node := node.(type) {
	case []any:
		for _, child := range node {
			p.walk(child)
		}
	case map[string]any:
		if name, ok := node["name"].(string); ok && (node["type"] == "query" || node["type"] == "textbox") {
			p.isOpen[name] = true
		}
		for key, child := range node {
			if text, ok := child.(string); ok && (key == "expr" || key == "query") {
				p.addQuery(text)
			}
			p.walk(child)
		}
	}
}

func (p *panels) addQuery(text string) {
	if infoCall.MatchString(text) {
		p.patterns = append(p.patterns, "target_info")
	}
	for _, match := range nameMatcher.FindAllStringSubmatch(text, -1) {
		value, err := strutil.Unquote(match[2] + match[3])
		if err == nil && match[1] == "=~" {
			p.addName(value, strings.Clone)
		} else if err == nil {
			p.addName(value, regexp.QuoteMeta)
		}
	}
	for _, match := range nameOrOther.FindAllStringSubmatch(text, -1) {
		if variable.MatchString(match[1]) {
			p.addName(match[1], regexp.QuoteMeta)
		}
	}
}

// addName takes each variable of a name for any text. quote makes a regular expression of what lies between them.
func (p *panels) addName(name string, quote func(string) string) {
	parts := variable.Split(name, -1)
	if strings.Trim(strings.Join(parts, ""), "^$()") == "" {
		for _, match := range variable.FindAllStringSubmatch(name, -1) {
			p.wholeNames = append(p.wholeNames, strings.Join(match[1:], ""))
		}
		return
	}
	for i := range parts {
		parts[i] = quote(parts[i])
	}
	p.patterns = append(p.patterns, strings.Join(parts, "(?:.*)"))
}
