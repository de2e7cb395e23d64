package rules

import (
	"regexp"
	"slices"
	"strings"
	"text/template/parse"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// unknownText stands, in the text of a template's query, for a part that is known only as the template runs.
// It is valid in a metric's name, a label's name and a string.
const unknownText = "tidemark_unknown_text"

var printfVerb = regexp.MustCompile(`%([-+# .*0-9]|\[\d+\])*[a-zA-Z%]`)

// TemplateReads returns what the queries in the rule's labels and annotations may read. A query whose metrics cannot be
// told from the template gives a Read without matchers.
func (r *Rule) TemplateReads() (reads []Read) {
	add := func(l labels.Label) {
		for _, text := range templateQueries(l.Value) {
			found, err := readsOfText(text)
			if err != nil && strings.Contains(text, unknownText) {
				found = []Read{{}}
			}
			for _, read := range found {
				read.Matchers = withoutUnknown(read.Matchers)
				reads = append(reads, read)
			}
		}
	}
	if !r.Recording {
		r.Labels.Range(add)
		r.Annotations.Range(add)
	}
	return reads
}

// withoutUnknown returns matchers that select whatever the given ones may, for any unknownText.
func withoutUnknown(matchers []*labels.Matcher) (known []*labels.Matcher) {
	for _, m := range matchers {
		switch {
		case !strings.Contains(m.Name+m.Value, unknownText):
			known = append(known, m)
		case m.Name != model.MetricNameLabel:
		case m.Type == labels.MatchEqual && strings.ReplaceAll(m.Value, unknownText, "") != "":
			pattern, err := labels.NewMatcher(labels.MatchRegexp, m.Name, strings.ReplaceAll(regexp.QuoteMeta(m.Value), unknownText, ".*"))
			if err != nil {
				return nil
			}
			known = append(known, pattern)
		default:
			return nil
		}
	}
	return known
}

// templateQueries returns the text of each query in a template that has been compiled.
func templateQueries(text string) []string {
	if !strings.Contains(text, "query") {
		return nil
	}
	main, trees := parse.New(""), map[string]*parse.Tree{}
	main.Mode = parse.SkipFuncCheck
	_, _ = main.Parse(preamble+text, "", "", trees) // It was parsed with its group.
	f := queryFinder{variables: map[string]string{}}
	for _, tree := range trees {
		f.walk(tree.Root)
	}
	slices.Sort(f.queries)
	return slices.Compact(f.queries)
}

// A queryFinder follows the strings of a template through print, printf and variables, to the calls of query.
type queryFinder struct {
	variables map[string]string
	queries   []string
}

func (f *queryFinder) walk(list *parse.ListNode) {
	if list == nil {
		return
	}
	for _, node := range list.Nodes {
		switch n := node.(type) {
		case *parse.ActionNode:
			f.text(n.Pipe)
		case *parse.TemplateNode:
			if n.Pipe != nil {
				f.text(n.Pipe)
			}
		case *parse.IfNode:
			f.text(n.Pipe)
			f.branch(&n.BranchNode, f.variable("."))
		case *parse.RangeNode:
			f.text(n.Pipe)
			f.branch(&n.BranchNode, unknownText)
		case *parse.WithNode:
			f.branch(&n.BranchNode, f.text(n.Pipe))
		}
	}
}

func (f *queryFinder) branch(n *parse.BranchNode, dot string) {
	outer := f.variable(".")
	f.variables["."] = dot
	f.walk(n.List)
	f.variables["."] = outer
	f.walk(n.ElseList)
}

func (f *queryFinder) variable(name string) string {
	if text, ok := f.variables[name]; ok {
		return text
	}
	return unknownText
}

// text returns what a node prints as, and notes the queries in it.
func (f *queryFinder) text(node parse.Node) string {
	switch n := node.(type) {
	case *parse.StringNode:
		return n.Text
	case *parse.NumberNode:
		return n.Text
	case *parse.VariableNode, *parse.DotNode:
		return f.variable(n.String())
	case *parse.ChainNode:
		f.text(n.Node)
	case *parse.PipeNode:
		var piped []string
		for _, command := range n.Cmds {
			piped = []string{f.call(command, piped)}
		}
		for _, v := range n.Decl {
			// Which of two values a variable has may depend on a branch.
			if old, twice := f.variables[v.String()]; twice && old != piped[0] {
				f.variables[v.String()] = unknownText
			} else {
				f.variables[v.String()] = piped[0]
			}
		}
		return piped[0]
	}
	return unknownText
}

func (f *queryFinder) call(command *parse.CommandNode, piped []string) string {
	function, ok := command.Args[0].(*parse.IdentifierNode)
	if !ok {
		return f.text(command.Args[0])
	}
	var args []string
	for _, arg := range command.Args[1:] {
		args = append(args, f.text(arg))
	}
	args = append(args, piped...)
	switch joined := strings.Join(args, ""); {
	case function.Ident == "query":
		f.queries = append(f.queries, joined)
	case len(args) == 0 || len(joined) > maxTemplateBytes: // Variables can double a text again and again.
	case function.Ident == "print":
		return joined
	case function.Ident == "printf":
		return fillIn(args[0], args[1:])
	}
	return unknownText
}

// fillIn is printf for plain verbs. From the first other verb on, what is printed is unknown.
func fillIn(format string, args []string) string {
	return printfVerb.ReplaceAllStringFunc(format, func(verb string) string {
		if verb == "%%" {
			return "%"
		}
		arg := unknownText
		if len(verb) > len("%s") {
			args = nil
		} else if len(args) > 0 {
			arg, args = args[0], args[1:]
		}
		if strings.HasSuffix(verb, "q") {
			return "`" + arg + "`"
		}
		return arg
	})
}
